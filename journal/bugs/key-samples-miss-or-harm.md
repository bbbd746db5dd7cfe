# Generated records miss a changed key, or end the planning worker

- **Found by** independent testing of 60ab15aa.
- **Symptoms.** An update from `customer / 1000` to `shop / 1000`, both `int`, was accepted, and a shop continued a customer's count. A key function that used a `long` as the scale of a `BigDecimal` ended the planning worker with the tasks of its other jobs, which 0.4.0 did not.
- **Cause.** Key functions are compared on generated records. The `int` samples are below 1,000, since nine digits had ended a worker, and the `long` samples still have nine.
- **Open.** No size of the samples avoids both. Comparing on records that the job has really read is untried.
- **Test.** None.

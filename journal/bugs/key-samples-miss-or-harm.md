# Generated records miss a changed key, or end the planning worker

- **Found by** independent testing of 60ab15aa.
- **Symptoms.** An update from `customer / 1000` to `shop / 1000`, both `int`, was accepted, and a shop continued a customer's count. A key function that used a `long` as the scale of a `BigDecimal` ended the planning worker with the tasks of its other jobs, which 0.4.0 did not.
- **Cause.** Key functions are compared on generated records. The `int` samples were below 1,000, since nine digits had ended a worker, and the `long` samples still had nine.
- **Fix.** No one size avoids both, so all numbers double from each sample to the next, [up to 2^28](key-sample-hangs-planning.md). The samples end once a call allocates 64 KiB more than the first one.
- **Test.** `FunctionUpdateTest.refusesAnotherIntComponentUnderEachDivisor` and `passesNoLargeSizeToAKeyFunctionThatAllocatesByIt`.
- **Cost.** At most as many calls as before. A function that allocates by a value for only a few of the samples can still meet a large one first.
- **Open.** Two functions can agree on all samples and differ on real records, which is an expected failure. No finite set of records, real or generated, proves that two functions are equal.
- **Not tried.** Keeping real records in each checkpoint would find more changes. But only a task could compare them, so an accepted update would fail afterwards. It would also fail one that moves a normalization from the key function to an earlier `map`, which is correct.

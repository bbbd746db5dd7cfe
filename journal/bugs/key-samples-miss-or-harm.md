# Generated records miss a changed key, or end the planning worker

- **Found by** independent testing of 60ab15aa.
- **Symptoms.** An update from `customer / 1000` to `shop / 1000`, both `int`, was accepted, and a shop continued a customer's count. A key function that used a `long` as the scale of a `BigDecimal` ended the planning worker with the tasks of its other jobs, which 0.4.0 did not.
- **Cause.** Key functions are compared on generated records. The `int` samples were below 1,000, since nine digits had ended a worker, and the `long` samples still had nine.
- **Fix.** No one size avoids both, so all numbers double from each sample to the next, [up to 2^28](key-sample-hangs-planning.md). The samples end once a call allocates 64 KiB more than the first one.
- **Test.** `FunctionUpdateTest.refusesAnotherIntComponentUnderEachDivisor` and `passesNoLargeSizeToAKeyFunctionThatAllocatesByIt`.
- **Cost.** At most as many calls as before. A function that allocates by a value for only a few of the samples can still meet a large one first.

## Real records

The generated strings have only digits, so `id.split("-")[0]` and `id.split("-")[1]` did not contradict each other. An update now also compares both functions on the first 1,000 records of its sources.

| question | options | choice |
| --- | --- | --- |
| where the records come from | each checkpoint; the log | The log. Checkpoints would keep records beyond their time to live, and only a task could compare them, after the update was accepted. |
| which code maps them | the former JAR; the new one; both | The new one, since the update may replace code that a record ends. The former key function gets them through the codec. So a normalization may move from the key function to a map. The former maps and filters take [only a record whose keys differ](upstream-change-refuses-equal-keys.md). |
| which records | the newest; the first | The first from the job's start. The newest may be unread ones of a new format, for which the update extends its function. |

- **Test.** In `FunctionUpdateTest`, `refusesExactlyTheKeyFunctionsThatDifferOnRealRecords` and the two tests after it.
- **Cost.** One request to a worker, beside the warm-up and before the job stops. Any failure of it, or 5 s, accepts the update with a line in the leader's log. It needs format 5.
- **Open.** Two functions can agree on all samples and differ on a later record, which is an expected failure. No finite set of records proves that two functions are equal. Inputs behind a flat-map or a keyed operator have only the generated samples.

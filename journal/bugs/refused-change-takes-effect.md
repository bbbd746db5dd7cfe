# A refused update or repair takes effect

- **Found by** an independent test of the core (a model).
- **Symptom.** A cancellation arrived while the store delayed an update's record, and was not repeated. The update got status 400, and the job published rows under its parameters. A repair did the same. With regions, the leader also exited with a `NullPointerException`.
- **Cause.** `JointRequest` accepted a failure at any time, and wrote its records regardless. The first region's listener then withdrew the requests that the other regions' listeners needed.
  A stop after crashes took the same path, also while a stored repair waited for its first commit.
- **Fix.** A failure before the write, including one during a state transfer, discards the records. From the start of the write, the request succeeds: a failure only ends a repair's wait, and the answer is `PENDING`.
- **Rejected.** Ignoring the later failures would delay a cancellation by up to 60 s behind a repair that cannot commit.
- **Test.** `InterruptedRequestTest`
- **Cost.** None.

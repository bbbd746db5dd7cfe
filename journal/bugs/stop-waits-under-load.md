# `job stop` waited 60 s for a sink that was down

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** Under load, the command took 61 to 63 s instead of the documented 10 s.
- **Cause.** Any change of the unpublished bytes counted as progress, and further input raises them.
- **Fix.** A rise counts only while no sink reports a stall.
- **Rejected.** Counting only a fall would give up on a working sink that is slower than its input.
- **Test.** `RequestProgressTest.stopsWaitingForAStalledSinkWhileInputContinues`.
- **Cost.** None.

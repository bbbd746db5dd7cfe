# The throttle slowed the sources while speculation ran on

**Found by** a review of the code at c5f77139.

**Symptom.** In the simulator, a task that was limited to a tenth of a thread made all 12,600 speculative calls of a window within the lead, where its share sufficed for 4,500.
Where speculation crowded a declared region, the throttle paused only sources and releases, so the watermark was late and the lag stayed.

**Cause.** One duration fed both `RequestRule` and `DutyCycle`. Speculation left it at 0, so that it would request no checkpoint.

**Fix.** `Task` passes two: the work that a rollback would repeat, and the busy time.

**Test.** `SpeculationPacingTest.limitsTheCallsOfAThrottledTaskToItsShare`.

**Cost.** A throttled task can reach the close with keys left, which it then fires as usual.

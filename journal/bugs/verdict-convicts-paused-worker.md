# The verdict on one worker rolled back another job

**Found by** a review of the code at c5f77139.

**Symptom.** In the simulator, a small region rolled back after a pause of 300 ms, if another job's worker was found silent during that pause.

**Cause.** A verdict keeps the next attempt off all workers whose heartbeat or keepalive is overdue. It did that by backdating their last heartbeat by 3 s, which `LossDetector` then read as a silence.

**Fix.** It sets a flag that makes the worker unavailable until its next heartbeat. Only a heartbeat writes the time.

**Test.** `StandbyTest.toleratesAPauseOf300MillisDuringTheVerdictOnAnotherJob`.

**Cost.** Each region on a failed machine waits for its own timeout. Such a pause still counts as an absence of the worker, and so lengthens the wait before a wide region spreads onto it.

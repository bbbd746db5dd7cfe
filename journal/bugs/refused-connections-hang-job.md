# A refused connection stopped a job for good

- **Found by** an independent test of the core (a model), and an independent test of recorded histories (a model) as `refused-connection-hangs-job`.
- **Symptom.** A firewall refused connections for seconds while no coordinator led. Afterwards all workers were available, and the job committed nothing, or one of its sinks never published again.
- **Cause.** A refusal fails the link as an ended process, and drops its frames. The worker left that to the leader, but its report expired after 5 s, and the attempt kept the failed link.
- **Fix.** The worker fails the attempt itself if no leader has replaced it within 5 s. Failing at once would race with the ordinary recovery. A worker that sends heartbeats a second after a refusal has not ended, so further refusals count as a [partition](rack-partition-never-recovers.md), and a lasting firewall rule moves the job to one side.
- **Test.** `FaultDetectionTest.finishesAfterConnectionsWereRefusedWithoutALeader` and `finishesDuringAPermanentFault`. The simulator now draws refusals.
- **Cost.** For two minutes after such a refusal, the real end of that worker is noticed after 3 s instead of at once.

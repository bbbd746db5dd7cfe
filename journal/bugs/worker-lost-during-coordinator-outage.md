# A worker that shut down during a coordinator outage was never replaced

- **Found by** an independent test of the core (a model).
- **Symptom.** Without coordinators, a worker ended and its address then fell silent. After their return, the job committed nothing and the worker kept its task.
- **Cause.** Its peers' links had failed, so they reported no more silence, and the leader waited for that confirmation.
- **Fix.** [A failed link ends its attempt](refused-connections-hang-job.md), and that failure is reported until a leader acts on it.
- **Test.** `FaultDetectionTest.finishesAfterConnectionsWereRefusedWithoutALeader`, and the simulator's refusals without a majority.
- **Cost.** None.

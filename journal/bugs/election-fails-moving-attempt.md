# An election during a move fails the attempt

- **Found by** `KubernetesTest`, whose update of all pods moves the job while a coordinator returns with an empty disk.
- **Symptom.** The job had the error `a change of leader interrupted a transition`. That error also hid the cause of an interrupted recovery.
- **Cause.** A new leader failed every attempt that it found fenced, before it had read any heartbeat.
- **Fix.** It continues the transition. A failure that a worker reports, or a lost worker, is recorded first as for any attempt.
- **Test.** `LeaderStopTest.continuesTheTransitionOfAReplacedLeader`, and `KubernetesTest`, which replaces coordinators and workers together.
- **Cost.** The new leader places the tasks anew, so an interrupted rebalancing is repeated later. If it has not yet seen the loss that began a recovery, the job's errors omit that loss.

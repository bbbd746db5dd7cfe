# A refused restore published output

**Found by** an independent test of the operator's tools or of the core (a model).

**Symptom.** An older savepoint was submitted by mistake. One sink refused it, while another published. The latest savepoint was then refused too.

**Cause.** Each shard checked and claimed by itself. One without output since the savepoint had no evidence against it.

**Fix.** The submission has a worker run `RestoreCheck` on every shard of every region before the job is stored. `TrialClaim` reads the progress and withdraws the claim.

**Failed attempts.** A first reproduction on real processes passed on 0.2.0, with both sinks in one region. The second has a sink without new output in a region of its own.

**Test.** `SinkProgressSimulationTest.restoresTheLatestSavepointAfterARefusedOne`.

**Cost.** A restore needs all its destinations at submission, and is refused if one is unreachable for about 20 s. One new control message.

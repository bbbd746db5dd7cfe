# A shutdown records no confirmation

**Found by** an independent test of the connectors (a model). It is open.

**Symptom.** `cluster stop` under load, and `cluster start` after the output topic's retention. In 2 of 3 runs the job needed `reset-sink`, which repeated 485 and 420 records.

**Cause.** A worker ends at SIGTERM as in a crash. Its last publication follows its last checkpoint, so nothing records that Kafka has confirmed it.
Once its records are removed, it cannot be told from a [partial commit](bug-partial-commit-removed.md). 0.2.0 assumed a complete one, and lost records otherwise.

**Attempt.** The [marker of a halted shard](bug-stop-forgets-confirmation.md) does not apply, since the job never halts. The worker would have to end its publications and write such markers within the 3 s before SIGKILL. That has not been tried.
`job stop` before `cluster stop` avoids the bug.

**Test.** `PublicationConfirmationTest.confirmsTheOutputAtAShutdown`, as an expected failure.

# A join that was added just after a rewind lacked its earlier versions

**Found by** a review of the code (a model), and shown in the simulator.

**Symptom.** An update before a rewind's first checkpoint made a rewound source the versions of a new join. It was accepted, with the versions from the rewind's offsets.

**Cause.** The planner treated the source as new and started it at the earliest offsets, and the leader then replaced that with the deployed start.

**Fix.** That update is refused, as it is after a checkpoint, unless `--allow-partial-results=JOIN:versions` accepts it.

**Test.** `JobRewindTest`.

**Cost.** None.

# Two sources on one topic acknowledged unsaved records

**Found by** an independent test (a model).

**Symptom.** A job read one topic twice. Its group's offset alternated between both positions, and showed no lag while the slower source had saved a tenth of the records.

**Cause.** The group was named after the job alone.

**Fix.** `Source.withOtherSources` shows each source the others of its graph. Kafka sources with the same topic and a common bootstrap server commit to `weir-<job name>.<source id>`.
The minimum in one group was rejected: the sources commit independently, and a bounded one would hold it for good.

**Test.** `GroupOffsetsTest.givesEachSourceOfOneTopicItsOwnGroup`.

**Cost.** Such a job has new group names, which its permissions and monitoring must cover.

# `reset-sink` dropped the output that the checkpoint held

**Found by** an independent test of the operator's tools or of the core (a model).

**Symptom.** With a store older than the destination, a row that was committed before the repair was never published.

**Cause.** The reset continued after the lower of the destination's sequence and the last staged chunk, although the job had published none of the chunks that it staged since the conflict began.

**Fix.** It continues after the [publication limit](older-store-skips-output.md).

**Test.** `SinkProgressSimulationTest.skipsNoChunkThatWasStagedBeforeTheProgressCheck`.

**Cost.** The output since the store's backup is repeated, as the manual states.

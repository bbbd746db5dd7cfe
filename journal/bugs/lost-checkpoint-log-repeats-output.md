# A lost checkpoint log repeats output

**Found by** an independent test of the core (a model). It is a limit in the manual, and stays one.

**Symptom.** A region's worker was killed and its checkpoint log deleted. The region stopped, and after the `reset-sink` that it named, 257 of 270 alerts were repeated.

**Cause.** The published output came from checkpoints that only the worker's memory and the log had. Both copies are gone.

**No fix is possible.** Take a job that numbers the records of a key, which arrive from two partitions, and a sink whose consumers have deleted what they read.
Let the store's checkpoint precede the records `a` and `b`, one in each partition. In one run `a` is processed, published as chunk 1 and committed in the log; in another, `b`. Then the worker and the log are lost.
The store, the input, the coordinators' committed id and the sink's progress are equal in both runs. But the first must continue with only `b`, and the second with only `a`, so any recovery repeats a record and loses one in one of them.

| attempt on paper | why it fails |
| --- | --- |
| Skip as many chunks or records as the sink has published. | The replay has other chunk boundaries and another order, so this turns visible repetition into silent loss. |
| Store the source offsets with the sink's progress, and replay silently up to them. | The state depends on the order in which partitions were merged, which offsets do not record. Later output would contradict what was published. |
| Keep a copy on the worker's disk. | The worker's machine is what a recovery must do without. |
| Write each checkpoint to a second durable system before its output. | That is `weir.checkpoint-log=none`, the default. |

**An attempt in code.** [`second-checkpoint-copy.patch`](../../experiments/README.md) lets each append also wait for a PUT, ignores that PUT's failure, and recovers from the store if the log is lost.
On real processes with a healthy store, it published 270 of 270 alerts once each (one run). With the store down for 2 s before the loss, 5 of 20 simulator seeds still stopped; the simulator lets failed PUTs take effect, which probably saved the others.
It was not adopted. The case with an outage remains, and every alert waits for the store again: [179 ms instead of 55 ms](../checkpoint-log.md#measurements) at p50 in an earlier measurement of the two writes, which is what the log exists to avoid.

So Weir stops, publishes nothing more, and names the repair and its effect. It repeats output only after an operator's command, and loses none.

**Test.** `CheckpointLogSimulationTest.stopsAtALostLogUntilItsSinksAreReset` checks the stop, and `recoversFromALogThatIsLostWithItsWorkersInAnOutageOfTheStore` is the expected failure. The log's durability is [an assumption](../../docs/guarantees.md#assumptions).

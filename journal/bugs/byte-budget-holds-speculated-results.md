# The byte budget held back finished results

**Found by** a review of the code at c5f77139.

**Symptom.** On 400 workers, a few tasks waited up to 1.6 s with their results, and the job needed a further checkpoint for them.

**Cause.** One close lowers the budget to 281 to 562 MB, for 290 MB of output, and the tasks split it evenly. It also counted speculated results, although their release has no firing that a write could overlap.

**Fix.** A sink edge does not count released results. The speculation's memory bounds them.

**Test.** `ByteBudgetSimulationTest`, in which one of 112 tasks has seven times its share. In three seeds, the close needed 5 checkpoints and committed after 1,081, 1,275 and 1,094 ms. It now needs one, and 626, 352 and 352 ms.
On 400 workers, the last task's wait for the budget fell from 370 and 142 ms to none, in the later closes of one run each.

**Limit.** Without speculation, the budget is still split evenly, so a task needs a checkpoint for each share of its output.
Dividing it among the tasks that it has stopped would take effect only two checkpoints later, and was not built.

**Cost.** A close's checkpoint can exceed the budget by the speculated bytes.

# A job never recovered when several workers were cut off from the others

- **Found by** an independent test (a model).
- **Symptom.** Two of nine workers lost their links to the others. The leader evicted healthy workers one by one, and output never resumed.
- **Cause.** It evicted one worker per attempt, the one with the most failing links, which is the root or a relay on either side. Each eviction doubled the next attempt's start timeout, and the quarantine ended before the evictions did.
- **Fix.** Workers report how many links they have. The leader evicts by the largest share of failing links, until no conflict is left. It evicts only one if some of them are starved or were silent, since an overload looks alike, and only then doubles the timeout. A quarantine lasts while the links stay silent.
- **Test.** `FaultDetectionTest.leavesTheSmallerSideOfAPartitionInOneRollback` and `finishesDuringAPermanentFault`.
- **Cost.** One more number in a suspicion. A silent link is given up after 2 minutes, so a lasting partition causes another rollback about that often.

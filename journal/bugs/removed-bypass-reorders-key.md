# The removal of a broadcast join's bypass reordered a key's records

- **Found by** the author of [a related fix](removed-join-reorders-held-records.md) (a model), with random updates in the simulator.
- **Symptom.** A keyed sink read a union of a broadcast join's results and its input. After an update removed the second branch, that branch's last records preceded earlier ones from the join.
- **Cause.** The new plan has no reorder buffer, so the sink released them at once. [`BroadcastSwitch`](broadcast-switch-reorders-key.md) checked only a join that had not been a broadcast join.
- **Fix.** It also refuses to remove the buffer behind an existing broadcast join while both hold records. The sink cannot order them, since it no longer receives offsets. A stateless keyed function before the sink keeps the buffer, and a second update removes it once the versions have passed those records.
- **Test.** `UpdatedPathOrderTest.keepsTheReorderBufferBehindABroadcastJoinUntilItIsEmpty`.
- **Cost.** Such a change can take two updates, and reads checkpoint indexes while the job is halted.

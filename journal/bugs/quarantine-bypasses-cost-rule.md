# One job's starved worker rolled back another job twice

**Found by** a review of the code at c5f77139.

**Symptom.** In the simulator, a worker was starved for 4 s, and a small region left it. The wide region of another job then left it too and returned, although that is worth its cost only after 22 s.

**Cause.** `MigrationPolicy` checked a placement against the available workers that no small region has reserved. It took a member that was unavailable for a reserved one.

**Fix.** The check includes all members, so it finds only reservations.

**Test.** `OverloadSimulationTest.keepsAWideRegionOnAWorkerThatAnotherJobHasLeftAsStarved`.

**Cost.** A wide region that shares a starved worker with its own small region leaves it after 22 s instead of 5, unless the small region's move takes one of its other workers.

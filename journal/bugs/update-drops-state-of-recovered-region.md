# An update erased the state of a region that had just recovered

- **Found by** an independent test of the core (a model).
- **Symptom.** A region had failed at every start, and committed its first checkpoints while an update was planned. Its running total went 999, 1000, 1.
- **Cause.** `RegionPlans` took a region without a checkpoint for an added one, and the update replaced its base with an assembled one. Only the regions that gave state were compared with their halted checkpoints.
- **Fix.** Such a region gets no assembled base unless it gains operators with state. Before any transfer, the halted checkpoint of every region must have the plan that the update was checked against.
  `RegionHistory` also judged a failure as recent by the number of regions, although they share the attempt numbers. It now compares it with the base.
- **Test.** `RegionUpdateTest.keepsTheStateThatARegionGainsWhileAnUpdateIsPlanned` and `keepsTheWindowsThatARegionGainsWhileAnUpdateWithoutACutIsPlanned`
- **Cost.** An update that meets this race and moves operators must be repeated.

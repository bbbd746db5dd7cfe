# `skip-record` refused a record that was held at a time jump

- **Found by** a review of the source's code (a model), and reproduced in the simulator.
- **How it showed.** A function failed on a record that the source had held until its jump was decided. The repair was refused, because the checkpoint "already contains the record".
- **Cause.** The repair compared the offset only with the partition's position, which is past the held records.
- **Fix.** The repair removes the record from the restored run, or from the spilled records. Its time stays in the run, so the other records keep their log times.
- **Test.** `PositionRepairTest.skipsARecordThatIsHeldAtATimeJump`.
- **Cost.** None.

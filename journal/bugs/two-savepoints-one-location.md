# Two savepoints to one location were both confirmed

- **Found by** an independent test of the interfaces (a model).
- **Symptom.** Two jobs were saved to one directory at the same time. Both requests succeeded, and a restore of one job had the state of the other.
- **Cause.** The leader checked that the location was empty, waited for a checkpoint, and then wrote, without reserving anything.
- **Fix.** Before its first write, a savepoint creates the object `claim` with a conditional write, and checks again that the location has no other. That also excludes other clusters and `savepoint build`. The claim is deleted after a success or a refusal. It stays after a failed write, which may still take effect.
- **Related.** Two runs of one `savepoint build --part` deleted and overwrote each other's files. Each run now names its own, and the part's description is a conditional write.
- **Test.** `SavepointSafetyTest.confirmsOneOfTwoConcurrentSavepointsToOneLocation`, and `BootstrapTest.keepsTheFilesOfTheFirstFinishedRunOfAPart`.
- **Cost.** Three more requests to the location. The files of a failed `--part` stay until the merge.

# A savepoint below a job's prefix was deleted with the job

- **Found by** an independent test of the interfaces (a model).
- **Symptom.** `job stop --savepoint STORE/jobs/ID/backup` was confirmed, and `job cancel` then deleted it.
- **Cause.** Any empty location was accepted, although the cluster deletes everything below a job's prefix.
- **Fix.** A location below `jobs/`, `coordinator/`, `restores/` or `savepoint-references/` of any cluster's store is refused, also through a symbolic link, and also for `savepoint build` and `--link-savepoint`. A parent counts as a store if it has `coordinator/cluster`.
- **Related.** The removal of empty directories also removed a symbolic link such as `store/jobs`, whatever its target held. It now stops at a link.
- **Test.** `SavepointLocationsTest.refusesLocationsThatAClusterManages`, `LinkedSavepointTest`, and `DirectoryStoreTest.keepsASymbolicLinkToADirectoryWithObjects`.
- **Cost.** None.

# The loss of one file in `.progress` made a former owner look current

- **Found by** a review of the assumptions of c5f77139.
- **Symptom.** Without the owner's file, a claim was offered the progress of a displaced job, which matches that job's checkpoint and savepoint. The owner's rows would then repeat.
- **Cause.** A directory of release 0.1.0, or one after two colliding claims, has no owner either.
- **Fix.** A claim beside other jobs' files adds an empty marker that names the owner. A marker without its progress file counts as absent progress, which needs a reset. A directory gets its marker at the next claim.
- **Test.** `FileSinkTest.offersNoFormerProgressAsTheLatestAfterTheLossOfAnyFile`.
- **Cost.** One listing for each claim, and one sync if the shard has had another owner. None for a publication.

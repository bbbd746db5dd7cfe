# `job stop --savepoint` found an occupied location only after the stop

- **Found by** an independent test of operations (a model).
- **Symptom.** The command stopped the job, and then failed since the location was not empty.
- **Cause.** The stop and the savepoint are two requests, and only the second knew the location.
- **Fix.** The stop request carries the location, and the leader first checks that it is allowed, empty and writable.
- **Test.** `LinkedSavepointTest`.
- **Cost.** None.

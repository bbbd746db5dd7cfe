# `job cancel` ended a job whose name was another job's id

- **Found by** an independent test of the interfaces (a model).
- **Symptom.** A job was submitted under the id of an earlier one. `job cancel` with the earlier job's name deleted the new job's state.
- **Cause.** The HTTP layer resolved the name to an id, and the leader resolved that id again, to the latest job whose id or name matched.
- **Fix.** An id takes precedence over a name. A name that is a job's id is refused, and a new id avoids the existing names.
- **Test.** `JobIdentityTest.refusesANameThatIsTheIdOfAnotherJob`.
- **Cost.** A job that an earlier release accepted under such a name must be addressed by its own id.

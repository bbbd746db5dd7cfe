# Three HTTP errors misled

- **Found by** an independent review of the interfaces (a model).
- **Symptom.** A follower answered `PUT` and `DELETE` with "no coordinator leads". The tasks of an unknown vertex were `[]` with status 200. A JAR that was never uploaded got only a path as its error.
- **Cause.** The follower resolved the job before it checked the method. An index beyond the vertices fell back to an empty list. The worker passed on a `NoSuchFileException`.
- **Fix.** An unknown method and an unknown vertex get 404 from any coordinator. The worker's loader names a missing JAR and how to upload it.
- **Test.** `ApiServerTest.reportsUnknownMethodsAndVerticesAsNotFound`.
- **Cost.** None.

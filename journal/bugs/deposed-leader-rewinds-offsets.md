# A deposed leader's delayed directive set a consumer group's offsets back

- **Found by** an independent test of the core (a model).
- **Symptom.** Regions shared a source, and the leader's outgoing packets were dropped for 5.5 s. When they arrived after the election, the group's offsets went back until the next commit. Such a directive also set or cleared the offset limits of a cut.
- **Cause.** The root's worker applied source directives in their order of arrival, also from different leaders. Halts were not affected: the root compares their request ids.
- **Fix.** The worker ignores the source directives of a message whose request id is below the attempt's highest. Each adoption raises the ids. Unlike a term, they also grow after the coordinators have lost their logs.
- **Test.** `DelayedDirectiveTest`.
- **Cost.** None. The messages are unchanged.

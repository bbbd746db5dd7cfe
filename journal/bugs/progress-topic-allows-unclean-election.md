# A progress topic kept the broker's unclean elections

- **Found by** independent testing with three brokers and Kafka's authorizer, before release 0.5.0.
- **Symptom.** The brokers allowed unclean elections, the output did not, and the sink could not describe the output. A stale replica became the progress topic's leader, and the job failed until `reset-sink`.
- **Cause.** With the output's settings unknown, `ProgressTopic` did not correct that setting, as release 0.4.0 did.
- **Fix.** Such an output counts as having no unclean elections, both when the topic is created and when it is corrected.
- **Test.** `PermissionTest`, in which two cases failed before.
- **Cost.** As in 0.4.0, a sink waits if it can describe such a progress topic but not alter it. A policy that refuses the setting at the creation leaves the topic with only `cleanup.policy`.

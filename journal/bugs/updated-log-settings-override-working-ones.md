# An update's settings of the checkpoint log overrode working ones

- **Found by** independent testing of [the fix for a changed password](password-change-blocks-logged-region.md), before its release.
- **Symptom.** After a refused update that named a silent Kafka address, the region's next recovery took 5.2 s instead of 0.3 s. An update that turned the log off and named another Kafka cluster left the topic behind.
- **Cause.** The leader tried the update's parameters first, also after its refusal. A deletion succeeds in a cluster that lacks the topic.
- **Fix.** It tries them only after the attempt's own have failed.
- **Test.** `LogRecoveryTest`.
- **Cost.** An obsolete address that is silent delays the update by Kafka's timeout for each read of the log.

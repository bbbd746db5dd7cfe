# The manual's way back to 0.3.0 failed at the sinks

- **Found by** independent testing of c5f77139.
- **Symptom.** 0.3.0 accepted the savepoint from before the upgrade, and then failed each attempt with "the progress metadata has formatVersion=3".
- **Cause.** A sink's first claim under 0.4.0 writes that version to its destination, and 0.3.0 decodes it before any override.
- **Fix.** 0.3.0 cannot change, so [the manual](../../docs/operations/upgrade.md#returning-to-such-a-release) has the steps that delete the progress.
- **Test.** None in the build, which has no 0.3.0. The steps were run against 3031a9f4 with a file, a Kafka and a PostgreSQL sink.
- **Cost.** None.

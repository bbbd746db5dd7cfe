# A restart before the end of a gap hid a lost version

- **Found by** a review of the check for [missing versions](../missing-versions.md).
- **Symptom.** A resumed job passed a gap, and restarted before the end of its backlog. It kept a version [whose replacement it had filtered](dropped-replacement-hides-version.md), without an error.
- **Cause.** A reader reads the retained offsets at the end of a gap, and the new one had seen no gap.
- **Fix.** The source passes its open gaps to each new reader.
- **Test.** `MissingVersionsTest.publishesNoRowWithALostVersionAfterARestartBeforeTheEndOfItsGap`, and `GapDetectorTest`.
- **Cost.** That read also follows such a restart.

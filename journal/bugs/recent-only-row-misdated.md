# A directory's only row is misdated into the last hour

- **Found by** the author of [the fix for a directory with one row](one-row-source-holds-watermark.md) (a model), and confirmed in the simulator. 0.2.0 confirms that row too.
- **Symptom.** A followed directory had one row, wrongly dated 10 minutes before the submission. After the idle timeout, its correct, older rows were rejected as late.
- **Cause.** The idle timeout confirms a recent only row, so that a union's windows close.
- **Open.** [No rule suits both a correct and a misdated row](one-row-source-holds-watermark.md). Waiting for a second row was tried, and caused that bug: correct input got no output.
  The rows go to `getRejects()`, or stop a job that does not consume those.
- **Test.** `IdlePartitionTest.confirmsNoOnlyRecordThatIsMisdatedIntoTheLastHour` is expected to fail. `confirmsTheOnlyRecordOfASourceIfItIsRecent` has the same row, and no successor.

**Closed** by [own time or reject](../own-time-or-reject.md): a first row always needs a successor, whatever its age.

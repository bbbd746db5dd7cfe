# A worker's crash stopped a job whose finished file had been overwritten

- **Found by** an independent review of [an earlier fix](finished-file-replaced.md) (a model), which introduced it.
- **Symptom.** The next export overwrote a finished file of `readOnce`. A later crash stopped the job until `accept-log`, although it never reads that file again.
- **Cause.** Every restore checked the content of finished files.
- **Fix.** A recovery keeps the stored fingerprint without a check. An update, a resumption and a savepoint's restore still check it. The code digest alone cannot identify a recovery, since an update after a rewrite may change no parameter, so the checkpoint must also be unaligned.
- **Test.** `FinishedFileTest.recoversAfterARewriteAndFailsAtTheNextUpdate`. The other tests of that class restarted workers in place of an update, and now update the job.
- **Cost.** If a failing job reaches no aligned checkpoint, an update that changes neither its JAR nor its parameters counts as a recovery.

# `skip-record` could not pass a compressed record above 16 MiB

**Found by** a review of the code (a model). It has no script.

**Symptom.** Every attempt failed at the record, also after `skip-record`, and after `set-position` to a later offset of its batch.

**Cause.** `RecordDecoder` threw before the runtime saw the record's offset, and while it skipped to a position.

**Fix.** The decoder discards the record's bytes as it decompresses them, and the reader passes the record with a decoder that fails. So it is an ordinary failing record, which `skip-record` drops.

**Test.** `SourceStallTest.passesACompressedRecordThatIsTooLarge`.

**Cost.** None.

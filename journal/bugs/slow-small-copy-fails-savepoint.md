# A slow copy of a small object failed a savepoint

- **Found by** an independent test of [the adaptive timeouts of S3 copies](slow-s3-copy-times-out.md) (a model).
- **Symptom.** `savepoint create` failed if the server needed 14 s for each copy of one small object.
- **Cause.** `UploadPacer` extends a timeout in proportion to the size, so the sixth attempt had only 11 s.
- **Fix.** `UploadClient` times each copy and each completion as that of at least 16 MiB. The timeouts are then 11 s, 30 s, 90 s and more, while the server answers a probe.
- **Test.** `S3FaultTest.waitsWhileTheServerCopiesASmallObject`.
- **Cost.** If the server answers probes and never the copy, the six attempts take about 50 minutes instead of one, as for a large object. That is computed, not measured.

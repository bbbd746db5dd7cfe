# A slow copy on the S3 server never succeeded

- **Found by** a review of the S3 store (a model), and reproduced with a scripted server.
- **Symptom.** If the server sent nothing for 14 s while it copied an object or completed a multipart upload, all six attempts failed. A savepoint needs the former, and a large flush the latter.
- **Cause.** Both requests had the socket timeout of 10 s, whatever the object's size.
- **Fix.** `UploadClient` sends them, each with its own `UploadPacer`. The timeout is 10 s and 1 s for each 16 MiB, and grows after an expiry if the server answers a probe.
  [A small object](slow-small-copy-fails-savepoint.md) counts as 16 MiB.
- **Test.** `S3FaultTest.waitsWhileTheServerWritesALargeObject`.
- **Cost.** A dead connection is noticed later during these requests. Not measured.

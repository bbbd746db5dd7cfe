# Requests on a hung mount stop the liveness probe

- **Found by** a review of c5f77139, and reproduced with a FIFO that has no writer.
- **Symptom.** With one blocked request for each core, `/health` did not answer, so Kubernetes would end a coordinator that still commits.
- **Cause.** Requests and scheduled savepoints ran on virtual threads, which keep their carriers during a call to a file system.
- **Fix.** Authenticated requests and scheduled savepoints run on platform threads. All else stays on virtual ones, so a client without a token starts no platform thread.
- **Test.** `ApiServerTest.answersItsProbeWhileRequestsBlockInTheFileSystem`.
- **Cost.** One platform thread for each request in progress.

# A connection that ended within an S3 XML response was not retried

- **Found by** an independent test of the state and the stores (a model).
- **How it showed.** One truncated answer to `CopyObject` failed a savepoint.
- **Cause.** The SDK reports it as a parse error, or before the first byte as an unchecked exception, and retries neither.
- **Fix.** An interceptor reads each XML body before it is parsed, and makes a failure retryable. A parse error is retried too.
- **Rejected.** Retrying only the parse error missed a body that ended at byte 0.
- **Test.** `S3FaultTest.repeatsACopyAndAListingWhoseResponsesAreTruncated`.
- **Cost.** A response of up to 1,000 keys is held in memory twice.

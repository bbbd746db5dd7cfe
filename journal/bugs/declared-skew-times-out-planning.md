# A start with a declared skew on several long logs timed out

- **Found by** independent testing of [the check of a declared skew](declared-skew-cuts-window.md).
- **Symptom.** Four sources started at `latest` of 16 million compressed JSON records, each with `weir.max-skew-ms`. The submission failed after 60 s with a timeout of planning. With one source it took 20.5 s. Release 0.4.0 took under 2 s for either.
- **Cause.** For each source in turn, `StartPlanner` decoded the oldest 128 MiB without a time limit, and discarded the result.
- **Fix.** The sources with a declaration share 5 s, in which each is read from its newest records backward. Whatever was read counts. A record that fails the decoder is omitted, and an outage ends the scan at that time instead of failing the submission.
- **Test.** In `StartPositionTest`, `endsTheScanOfALongLogAtItsTimeout` and `endsTheScanAtItsTimeoutWhileTheDecoderIsUnavailable`.
- **Cost.** That submission takes 8.2 s, and 6.4 s with one source (one run each, on 3 cores of a shared machine). A request that is in progress at the timeout is awaited.

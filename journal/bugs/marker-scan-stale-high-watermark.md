# A stale high watermark ended the scan for a transaction marker

- **Found by** a review of the [fix for aborted input](aborted-input-published.md) (a model). It was shown with a fake broker only.
- **Symptom.** The source read an aborted record whose marker lay beyond a new leader's high watermark, and whose transaction the broker did not list.
- **Cause.** `TransactionIndex.addScan` took a fetch's high watermark for the end of the log, and then let the broker's list decide.
- **Fix.** The scan ends without a marker only at the offset that `ListOffsets` returns. That request fails while the high watermark lags, and the partition reports the error until then.
- **Test.** `AbortedInputTest.waitsForAMarkerBeyondAStaleHighWatermark`.
- **Cost.** One request for a scan that finds no marker. A committed transaction also waits until the high watermark has passed its marker.

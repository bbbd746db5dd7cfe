package io.weir.connector.kafka;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.InvalidPositionException.Reason;
import io.weir.connector.kafka.PartitionIdentity.EndSample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Detects that compaction may have removed an unread tombstone from one partition. Kafka keeps one
 * for at least {@code delete.retention.ms} after the last stable offset has passed it. Producers
 * choose the timestamps, so only samples of that offset bound the age of a gap.
 */
final class TombstoneExpiry {
  private static final int MAX_SAMPLE_COUNT = 32;

  /** In the order of their offsets. The offsets before the first sample predate the first read. */
  private final List<EndSample> samples = new ArrayList<>();

  synchronized void addSample(EndSample sample) {
    samples.removeIf(each -> each.offset() >= sample.offset());
    samples.add(sample);
    if (samples.size() > MAX_SAMPLE_COUNT) {
      int densestIndex =
          IntStream.range(1, MAX_SAMPLE_COUNT)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      index ->
                          samples.get(index + 1).timeMillis()
                              - samples.get(index - 1).timeMillis()))
              .orElseThrow();
      samples.remove(densestIndex);
    }
  }

  /** The task has read all records before {@code nextOffset}. */
  synchronized void advanceOffset(long nextOffset) {
    while (samples.size() > 1 && samples.get(1).offset() <= nextOffset) {
      samples.removeFirst();
    }
  }

  /** Returns the sample for a checkpoint of the task's position, which trails the fetches. */
  synchronized @Nullable EndSample getFirstSample() {
    return samples.isEmpty() ? null : samples.getFirst();
  }

  /** Must precede {@link PartitionCursor#acceptData}. Fails like {@link PositionValidator}. */
  void checkResponse(
      BrokerClient client,
      TombstoneRetention retention,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    String gap = describeFetchedGap(client, retention, cursor, data);
    if (gap != null) {
      throw new UncheckedIOException(
          new InvalidPositionException(cursor.partition, Reason.TOMBSTONES_REMOVED, gap));
    }
    if (data.lastStableOffset() >= cursor.offset) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - cursor.requestNanos);
      long timeMillis = System.currentTimeMillis() - elapsedMillis;
      addSample(new EndSample(data.lastStableOffset(), timeMillis, retention.fetchMillis(client)));
    }
  }

  /**
   * Returns null unless the repair of an invalid position may pass an expired tombstone. It may
   * discard the samples of all partitions, so the gap need not be in {@code data}.
   */
  @Nullable String describeExpiredGap(
      BrokerClient client,
      TombstoneRetention retention,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    if (describeFetchedGap(client, retention, cursor, data) instanceof String gap) {
      return gap;
    }
    EndSample sample = getFirstSample();
    return sample == null
        ? null
        : describeExpiry(
            client,
            retention,
            sample,
            "compaction may have removed unread records of topic=" + retention.topic);
  }

  /** Returns null unless {@code data} has a gap that may have held an expired tombstone. */
  private @Nullable String describeFetchedGap(
      BrokerClient client,
      TombstoneRetention retention,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    long nextOffset = cursor.offset;
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      if (nextOffset >= cursor.endOffset) {
        break;
      }
      long gapEndOffset =
          lacksUnreadRecords(cursor, batch) ? batch.nextOffset() : batch.baseOffset();
      EndSample sample = findSample(nextOffset, Math.min(gapEndOffset, cursor.endOffset));
      if (sample != null) {
        // No later gap is older.
        return describeExpiry(
            client,
            retention,
            sample,
            "compaction has removed unread records at or after offset=%d of topic=%s partition=%d"
                .formatted(
                    Math.max(nextOffset, sample.offset()), retention.topic, cursor.partition));
      }
      nextOffset = Math.max(nextOffset, batch.nextOffset());
    }
    return null;
  }

  /** The gaps of a partly read batch that has not changed since were checked at that time. */
  private static boolean lacksUnreadRecords(PartitionCursor cursor, RecordBatch batch) {
    return batch instanceof DefaultRecordBatch actual
        && !actual.isControlBatch()
        && actual.countOrNull() < actual.nextOffset() - actual.baseOffset()
        && !BatchSignature.ofBatch(actual).equals(cursor.identity.lastBatch());
  }

  /** Returns the sample that bounds the age of a range of offsets, or null if none is sampled. */
  synchronized @Nullable EndSample findSample(long startOffset, long endOffset) {
    EndSample result = getFirstSample();
    if (result == null || Math.max(startOffset, result.offset()) >= endOffset) {
      return null;
    }
    for (EndSample sample : samples) {
      if (sample.offset() <= startOffset) {
        result = sample;
      }
    }
    return result;
  }

  private @Nullable String describeExpiry(
      BrokerClient client, TombstoneRetention retention, EndSample sample, String gap)
      throws IOException {
    // The cleaner may have run under either setting.
    long minRetentionMillis = Math.min(sample.retentionMillis(), retention.fetchMillis(client));
    return System.currentTimeMillis() - sample.timeMillis() <= minRetentionMillis
        ? null
        : "%s. They may date from %s, more than delete.retention.ms=%d ago, so a tombstone among them may have expired"
            .formatted(gap, Instant.ofEpochMilli(sample.timeMillis()), minRetentionMillis);
  }
}

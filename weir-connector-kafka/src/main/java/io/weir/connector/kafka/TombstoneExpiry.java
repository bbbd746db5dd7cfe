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
 *
 * <p>That period starts when compaction removes the earlier values of the key. So a tombstone whose
 * key a first read has seen remains for that period after the start of the read.
 */
final class TombstoneExpiry {
  private static final int MAX_SAMPLE_COUNT = 32;

  private static final long UNKNOWN_TIME_MILLIS = 0;

  /** In the order of their offsets. Each has the lowest retention that was seen since its time. */
  private final List<EndSample> samples = new ArrayList<>();

  /** True until a restored position has fetched {@link #refusal}. */
  private boolean mustFetchRefusal;

  private @Nullable EndSample refusal;

  /** A later sample must not replace {@code sample} while offsets before it are unread. */
  void restoreSample(EndSample sample, long nextOffset) {
    addSample(
        new EndSample(
            Math.min(sample.offset(), nextOffset), sample.timeMillis(), sample.retentionMillis()));
    mustFetchRefusal = true;
  }

  synchronized void addSample(EndSample sample) {
    samples.removeIf(each -> each.offset() >= sample.offset());
    samples.replaceAll(each -> each.withMaxRetention(sample.retentionMillis()));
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
    if (getFirstSample() == null && cursor.identity.lastBatch() != null) {
      // A position of release 0.2.0 can have any age.
      addSample(new EndSample(cursor.offset, UNKNOWN_TIME_MILLIS, retention.fetchMillis(client)));
    }
    String gap = describeFetchedGap(client, retention, cursor, data);
    if (gap != null) {
      throw new UncheckedIOException(
          new InvalidPositionException(cursor.partition, Reason.TOMBSTONES_REMOVED, gap));
    }
    if (data.lastStableOffset() >= cursor.offset) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - cursor.requestNanos);
      long timeMillis = System.currentTimeMillis() - elapsedMillis;
      long retentionMillis = retention.fetchMillis(client);
      if (getFirstSample() == null) {
        addSample(new EndSample(cursor.offset, timeMillis, retentionMillis));
      }
      addSample(new EndSample(data.lastStableOffset(), timeMillis, retentionMillis));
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
            cursor.partition,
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
            cursor.partition,
            sample,
            "compaction has removed unread records at or after offset=%d of topic=%s partition=%d"
                .formatted(nextOffset, retention.topic, cursor.partition));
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
    if (result == null || startOffset >= endOffset) {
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
      BrokerClient client,
      TombstoneRetention retention,
      int partition,
      EndSample sample,
      String gap)
      throws IOException {
    // The cleaner may have run under any of the settings.
    long minRetentionMillis = Math.min(sample.retentionMillis(), retention.fetchMillis(client));
    if (mustFetchRefusal) {
      refusal = retention.refusals.fetchRefusal(client, partition);
      mustFetchRefusal = false;
    }
    long refusedMillis = sample.timeMillis();
    if (refusal != null && refusal.timeMillis() >= sample.timeMillis()) {
      refusedMillis = refusal.timeMillis();
      minRetentionMillis = Math.min(minRetentionMillis, refusal.retentionMillis());
    }
    if (System.currentTimeMillis() - sample.timeMillis() <= minRetentionMillis) {
      return null;
    }
    retention.refusals.storeRefusal(
        client, partition, new EndSample(sample.offset(), refusedMillis, minRetentionMillis));
    return "%s. They may have been unread since %s, more than delete.retention.ms=%d ago, so a tombstone among them may have expired. That setting must exceed the job's first read, and its longest stop or lag"
        .formatted(
            gap,
            sample.timeMillis() == UNKNOWN_TIME_MILLIS
                ? "an unknown time"
                : Instant.ofEpochMilli(sample.timeMillis()),
            minRetentionMillis);
  }
}

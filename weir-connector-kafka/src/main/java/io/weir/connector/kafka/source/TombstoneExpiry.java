package io.weir.connector.kafka.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.InvalidPositionException.Reason;
import io.weir.connector.kafka.client.BatchSignature;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.source.PartitionIdentity.EndSample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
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
 * key a first read has seen remains for that period after the start of the read, and none that
 * matters has expired while the log has all records that the job has read.
 */
public final class TombstoneExpiry {
  private static final int MAX_SAMPLE_COUNT = 32;

  private static final long UNKNOWN_TIME_MILLIS = 0;

  /** In the order of their offsets. Each has the lowest retention that was seen since its time. */
  private final List<EndSample> samples = new ArrayList<>();

  /** True until a restored position has fetched {@link #refusal}. */
  private boolean mustFetchRefusal;

  private @Nullable EndSample refusal;

  /** The sample with {@link EndSample#hasPassedGap}. Only {@code accept-log} discards it. */
  private volatile @Nullable EndSample passedGapSample;

  /**
   * The sample of the position before a rewind. It applies from its offset to {@link
   * #rewindEndOffset}. Lower offsets were read before, and count as a first read.
   */
  private @Nullable EndSample rewindSample;

  /** The last stable offset of the first fetch. */
  private long rewindEndOffset = Long.MAX_VALUE;

  private long taskOffset = -1;

  /** Null if the position was restored with a sample. */
  private @Nullable FetchedRange fetchedRange;

  /** Unread offsets that compaction may have removed, and the sample that bounds their age. */
  private record Gap(EndSample sample, String description) {}

  /**
   * Returns the sample for a repaired position, or null if the job has never read the partition.
   * With {@code acceptsExpiry}, it applies to no offset, so the next fetch starts a first read.
   */
  public static @Nullable EndSample selectRepairedSample(
      PartitionIdentity previous, boolean acceptsExpiry) {
    EndSample sample = previous.endSample();
    if (sample == null && previous.lastBatch() instanceof BatchSignature batch) {
      sample = new EndSample(batch.baseOffset(), UNKNOWN_TIME_MILLIS, Long.MAX_VALUE);
    }
    return sample != null && acceptsExpiry
        ? new EndSample(Long.MAX_VALUE, System.currentTimeMillis(), Long.MAX_VALUE)
        : sample;
  }

  /**
   * A later sample must not replace {@code sample} while offsets before it are unread.
   *
   * @param repaired true if no batch was read since a repair
   */
  synchronized void restoreSample(EndSample sample, long nextOffset, boolean repaired) {
    taskOffset = nextOffset;
    if (repaired && nextOffset < sample.offset()) {
      rewindSample = sample;
    } else {
      addSample(
          new EndSample(
              Math.min(sample.offset(), nextOffset),
              sample.timeMillis(),
              sample.retentionMillis()));
    }
    mustFetchRefusal = true;
    if (sample.hasPassedGap()) {
      passedGapSample = sample;
    }
  }

  synchronized void addSample(EndSample sample) {
    samples.removeIf(each -> each.offset() >= sample.offset());
    samples.replaceAll(each -> each.withMaxRetention(sample.retentionMillis()));
    samples.add(sample);
    if (rewindSample != null) {
      rewindSample = rewindSample.withMaxRetention(sample.retentionMillis());
    }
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
    taskOffset = nextOffset;
    while (samples.size() > 1 && samples.get(1).offset() <= nextOffset) {
      samples.removeFirst();
    }
  }

  /** Returns the sample for a checkpoint of the task's position, which trails the fetches. */
  synchronized @Nullable EndSample getCheckpointSample() {
    if (passedGapSample != null) {
      return passedGapSample;
    }
    EndSample sample = findSample(taskOffset, Long.MAX_VALUE);
    return sample == null ? rewindSample : sample;
  }

  synchronized @Nullable EndSample getFirstSample() {
    return samples.isEmpty() ? null : samples.getFirst();
  }

  boolean hasPassedGap() {
    return passedGapSample != null;
  }

  /** Must precede {@link PartitionCursor#acceptData}. Fails like {@link PositionValidator}. */
  void checkResponse(
      BrokerClient client,
      Node leader,
      TombstoneRetention retention,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    if (passedGapSample instanceof EndSample expired) {
      throw createFailure(
          cursor.partition, createPassedGap(retention.topic, cursor, expired), expired);
    }
    long retentionMillis = retention.fetchMillis(client);
    if (getFirstSample() == null) {
      boolean startsLog =
          cursor.identity.lastBatch() == null && cursor.offset <= data.logStartOffset();
      fetchedRange = new FetchedRange(leader, startsLog ? cursor.offset : 0, cursor.offset);
    }
    addMissingSample(cursor, retentionMillis);
    if (findFetchedGap(retention.topic, cursor, data) instanceof Gap gap
        && findRefusal(client, retention, cursor.partition, gap.sample)
            instanceof EndSample expired) {
      if (!verifyGap(client, leader, retention, cursor, gap)) {
        retention.refusals.storeRefusal(client, cursor.partition, expired);
        throw createFailure(cursor.partition, gap, expired);
      }
    }
    if (fetchedRange != null) {
      fetchedRange.addBatches(leader, data);
    }
    sampleResponse(cursor, data, retentionMillis);
  }

  /**
   * Like {@link #checkResponse}, but only records an expired gap, for an update that adds a key
   * decoder. It reads the log again at most once, and only for a position of release 0.2.0.
   */
  void recordResponse(
      BrokerClient client,
      Node leader,
      TombstoneRetention retention,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    long retentionMillis = retention.getCachedMillis();
    if (getFirstSample() == null && cursor.identity.lastBatch() != null) {
      fetchedRange = new FetchedRange(leader, 0, cursor.offset);
    }
    addMissingSample(cursor, retentionMillis);
    // No sample expires before the checkpoint's, so most responses need no search.
    if (passedGapSample == null
        && getCheckpointSample() instanceof EndSample oldest
        && hasExpired(oldest.withMaxRetention(retentionMillis))
        && findFetchedGap(retention.topic, cursor, data) instanceof Gap gap) {
      EndSample sample = gap.sample.withMaxRetention(retentionMillis);
      if (hasExpired(sample)) {
        if (!verifyGap(client, leader, retention, cursor, gap)) {
          passedGapSample =
              new EndSample(sample.offset(), sample.timeMillis(), sample.retentionMillis(), true);
        }
        fetchedRange = null;
      }
    }
    if (fetchedRange != null) {
      fetchedRange.addBatches(leader, data);
    }
    sampleResponse(cursor, data, retentionMillis);
  }

  /** Returns true, and renews the sample, if the log has all records that the job has read. */
  private boolean verifyGap(
      BrokerClient client,
      Node leader,
      TombstoneRetention retention,
      PartitionCursor cursor,
      Gap gap)
      throws IOException {
    // The range lacks the records that were read before a rewind.
    if (fetchedRange == null
        || isRewindSample(gap.sample)
        || !fetchedRange.verifyRecords(
            client, leader, retention.topic, cursor.partition, FetchedRange.MAX_SCAN_BYTES)) {
      return false;
    }
    // The job has the same keys as a first read that started with this fetch.
    addSample(new EndSample(cursor.offset, getRequestMillis(cursor), retention.getCachedMillis()));
    return true;
  }

  private synchronized boolean isRewindSample(EndSample sample) {
    return sample.equals(rewindSample);
  }

  private static boolean hasExpired(EndSample sample) {
    return System.currentTimeMillis() - sample.timeMillis() > sample.retentionMillis();
  }

  private synchronized void sampleResponse(
      PartitionCursor cursor, FetchResponseData.PartitionData data, long retentionMillis) {
    addMissingSample(cursor, retentionMillis);
    if (data.lastStableOffset() >= cursor.offset) {
      long timeMillis = getRequestMillis(cursor);
      if (getFirstSample() == null) {
        addSample(new EndSample(cursor.offset, timeMillis, retentionMillis));
      }
      addSample(new EndSample(data.lastStableOffset(), timeMillis, retentionMillis));
      rewindEndOffset = Math.min(rewindEndOffset, data.lastStableOffset());
    }
  }

  /** A position of release 0.2.0 can have any age. */
  private void addMissingSample(PartitionCursor cursor, long retentionMillis) {
    if (getFirstSample() == null && cursor.identity.lastBatch() != null) {
      addSample(new EndSample(cursor.offset, UNKNOWN_TIME_MILLIS, retentionMillis));
    }
  }

  private static long getRequestMillis(PartitionCursor cursor) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - cursor.requestNanos);
    return System.currentTimeMillis() - elapsedMillis;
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
    if (passedGapSample instanceof EndSample expired) {
      return describeExpiry(createPassedGap(retention.topic, cursor, expired), expired);
    }
    Gap gap = findFetchedGap(retention.topic, cursor, data);
    if (gap == null && getCheckpointSample() instanceof EndSample sample) {
      gap =
          new Gap(sample, "compaction may have removed unread records of topic=" + retention.topic);
    }
    if (gap != null
        && findRefusal(client, retention, cursor.partition, gap.sample)
            instanceof EndSample expired) {
      retention.refusals.storeRefusal(client, cursor.partition, expired);
      return describeExpiry(gap, expired);
    }
    return null;
  }

  private static Gap createPassedGap(String topic, PartitionCursor cursor, EndSample sample) {
    return new Gap(
        sample,
        "compaction removed unread records of topic=%s partition=%d while the source had no key decoder"
            .formatted(topic, cursor.partition));
  }

  /** Returns the first gap with the oldest sample. */
  private @Nullable Gap findFetchedGap(
      String topic, PartitionCursor cursor, FetchResponseData.PartitionData data) {
    Gap oldest = null;
    long nextOffset = cursor.offset;
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      if (nextOffset >= cursor.endOffset) {
        break;
      }
      long gapEndOffset =
          lacksUnreadRecords(cursor, batch) ? batch.nextOffset() : batch.baseOffset();
      EndSample sample = findSample(nextOffset, Math.min(gapEndOffset, cursor.endOffset));
      if (sample != null && (oldest == null || sample.timeMillis() < oldest.sample.timeMillis())) {
        oldest =
            new Gap(
                sample,
                "compaction has removed unread records at or after offset=%d of topic=%s partition=%d"
                    .formatted(nextOffset, topic, cursor.partition));
      }
      nextOffset = Math.max(nextOffset, batch.nextOffset());
    }
    return oldest;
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
    if (rewindSample != null
        && Math.max(startOffset, rewindSample.offset()) < Math.min(endOffset, rewindEndOffset)) {
      return rewindSample;
    }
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

  /** Returns the refusal to store, or null if {@code sample} is within the retention. */
  private @Nullable EndSample findRefusal(
      BrokerClient client, TombstoneRetention retention, int partition, EndSample sample)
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
    if (!hasExpired(sample.withMaxRetention(minRetentionMillis))) {
      return null;
    }
    return new EndSample(sample.offset(), refusedMillis, minRetentionMillis);
  }

  private static UncheckedIOException createFailure(int partition, Gap gap, EndSample expired) {
    return new UncheckedIOException(
        new InvalidPositionException(
            partition, Reason.TOMBSTONES_REMOVED, describeExpiry(gap, expired)));
  }

  private static String describeExpiry(Gap gap, EndSample expired) {
    EndSample sample = gap.sample;
    return "%s. They may have been unread since %s, more than delete.retention.ms=%d ago, so a tombstone among them may have expired. That setting must exceed the job's first read, and its longest stop or lag, so raise it before the repair"
        .formatted(
            gap.description,
            sample.timeMillis() == UNKNOWN_TIME_MILLIS
                ? "an unknown time"
                : Instant.ofEpochMilli(sample.timeMillis()),
            expired.retentionMillis());
  }
}

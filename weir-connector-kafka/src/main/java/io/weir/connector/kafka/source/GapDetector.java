package io.weir.connector.kafka.source;

import io.weir.api.connector.LogGaps;
import io.weir.api.connector.RetainedOffsets;
import io.weir.api.connector.SourceOutput;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link LogGaps} in the fetches of one partition. The fetch thread detects them, and the
 * task polls them.
 *
 * <p>Kafka's cleaner replaces the segments in the order of their offsets, and a response has the
 * batches of one segment. So the records of a response have survived the cleaning that made its
 * gaps. Those of earlier responses have only if a second read still finds them.
 */
final class GapDetector {
  private final Queue<Consumer<SourceOutput<?>>> reports = new ConcurrentLinkedQueue<>();

  /** {@code intactOffset} holds while the log has all of {@code range}. */
  private record IntactRange(FetchedRange range, long intactOffset) {}

  /**
   * The responses since the source was last at the end of the log: first with those of earlier
   * readers, if there are any, and then those of this reader alone.
   */
  private final List<IntactRange> ranges = new ArrayList<>();

  /** True if {@link #ranges} has that of this reader. */
  private boolean hasOwnRange;

  /** The last report, until the fetches reach its end offset. */
  private @Nullable LogGaps openGaps;

  /** True from a repair, which accepts lost tombstones, until the fetches reach the log's end. */
  private boolean repaired;

  /** Takes the last report of an earlier reader. Must precede the first fetch. */
  void resumeGaps(LogGaps gaps, long nextOffset) {
    openGaps = gaps.withFetched(null);
    if (gaps.fetched() instanceof LogGaps.FetchedRecords fetched) {
      ranges.add(new IntactRange(new FetchedRange(fetched, nextOffset), fetched.intactOffset()));
    }
  }

  /** Passes the pending reports to {@code output}. */
  void sendReports(SourceOutput<?> output) {
    while (reports.poll() instanceof Consumer<SourceOutput<?>> report) {
      report.accept(output);
    }
  }

  /**
   * Must precede {@link PartitionCursor#acceptData}.
   *
   * @param memoryBytes the heap for the retained offsets, and as much for the hashes of keys
   */
  void checkResponse(
      BrokerClient client,
      Node broker,
      TopicLayout layout,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data,
      long memoryBytes)
      throws IOException {
    boolean startsLog =
        cursor.identity.lastBatch() == null && cursor.offset <= Math.max(0, data.logStartOffset());
    repaired |= cursor.identity.lastBatch() == null && !startsLog;
    long intactOffset = startsLog ? 0 : cursor.offset;
    long stableOffset = data.lastStableOffset();
    var missing = new MissingOffsets(cursor.offset, cursor.endOffset);
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      if (!hasOwnRange && batch.baseOffset() >= cursor.offset) {
        var range = new FetchedRange(broker, batch.baseOffset(), batch.baseOffset());
        ranges.add(new IntactRange(range, startsLog ? 0 : batch.baseOffset()));
        hasOwnRange = true;
      }
      missing.addBatch(batch);
    }
    ranges.forEach(intact -> intact.range.addBatches(broker, data));
    if (startsLog && cursor.offset > 0 && missing.nextOffset > cursor.offset) {
      addReport(cursor.partition, new LogGaps(0, cursor.offset - 1, stableOffset, intactOffset));
    }
    if (missing.lastOffset >= 0) {
      addReport(
          cursor.partition,
          new LogGaps(missing.firstOffset, missing.lastOffset, stableOffset, intactOffset));
    }
    if (openGaps instanceof LogGaps gaps
        && missing.nextOffset >= Math.min(gaps.endOffset(), cursor.endOffset)) {
      var partition = new TopicPartition(layout.topic(), cursor.partition);
      LogGaps confirmed = confirmRecords(client, broker, partition, gaps);
      long startOffset = Math.max(0, data.logStartOffset());
      boolean comparesOffsets = confirmed.intactOffset() > startOffset && !repaired;
      // No retained record precedes a gap that only retention has made.
      boolean comparesKeys = confirmed.lastOffset() >= startOffset;
      if (comparesOffsets || comparesKeys) {
        var scan =
            new OffsetScan(
                startOffset,
                comparesOffsets ? confirmed.intactOffset() : startOffset,
                comparesKeys ? confirmed.endOffset() : startOffset,
                Math.min(RetainedOffsets.MAX_BYTES / layout.leaders().size(), memoryBytes),
                memoryBytes);
        scan.readRecords(client, broker, partition);
        addScanReports(cursor.partition, confirmed, scan, comparesOffsets);
      }
      openGaps = null;
    }
    if (openGaps == null && missing.nextOffset >= stableOffset) {
      ranges.clear();
      hasOwnRange = false;
      repaired = false;
    }
  }

  /**
   * Returns {@code gaps}, with a lower intact offset if a second read confirms it. That read has no
   * size limit, since it repeats only what the lookups have waited for.
   */
  private LogGaps confirmRecords(
      BrokerClient client, Node broker, TopicPartition partition, LogGaps gaps) throws IOException {
    for (IntactRange intact : ranges) {
      if (intact.intactOffset < gaps.intactOffset()
          && intact.range.verifyRecords(
              client, broker, partition.topic(), partition.partition(), Long.MAX_VALUE)) {
        var confirmed =
            new LogGaps(
                gaps.firstOffset(), gaps.lastOffset(), gaps.endOffset(), intact.intactOffset);
        addReport(partition.partition(), confirmed);
        return confirmed;
      }
    }
    return gaps;
  }

  private void addScanReports(
      int partition, LogGaps gaps, OffsetScan scan, boolean comparesOffsets) {
    var scanned =
        new LogGaps(
            gaps.firstOffset(),
            gaps.lastOffset(),
            comparesOffsets ? Math.max(gaps.endOffset(), scan.getStableOffset()) : gaps.endOffset(),
            gaps.intactOffset(),
            scan.getUniqueEndOffset());
    if (!scanned.equals(gaps)) {
      addReport(partition, scanned);
    }
    if (comparesOffsets) {
      RetainedOffsets offsets = scan.getRetainedOffsets();
      reports.add(output -> output.reportRetainedOffsets(partition, offsets));
    }
  }

  private void addReport(int partition, LogGaps gaps) {
    openGaps = gaps;
    LogGaps reported =
        gaps.withFetched(
            ranges.stream()
                .map(intact -> intact.range.toStored(intact.intactOffset))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null));
    reports.add(output -> output.reportGaps(partition, reported));
  }

  /** The first and the last unread offset that consecutive batches lack, or -1. */
  private static final class MissingOffsets {
    private final long endOffset;
    long nextOffset;
    long firstOffset = -1;
    long lastOffset = -1;

    MissingOffsets(long startOffset, long endOffset) {
      nextOffset = startOffset;
      this.endOffset = endOffset;
    }

    void addBatch(RecordBatch batch) {
      skipTo(batch.baseOffset());
      if (!batch.isControlBatch()
          && batch.countOrNull() instanceof Integer count
          && count < batch.nextOffset() - batch.baseOffset()
          && batch.isValid()) {
        for (Record record : batch) {
          skipTo(record.offset());
          nextOffset = Math.max(nextOffset, record.offset() + 1);
        }
        skipTo(batch.nextOffset());
      }
      nextOffset = Math.max(nextOffset, batch.nextOffset());
    }

    private void skipTo(long offset) {
      if (nextOffset < Math.min(offset, endOffset)) {
        firstOffset = firstOffset < 0 ? nextOffset : firstOffset;
        lastOffset = Math.min(offset, endOffset) - 1;
        nextOffset = offset;
      }
    }
  }
}

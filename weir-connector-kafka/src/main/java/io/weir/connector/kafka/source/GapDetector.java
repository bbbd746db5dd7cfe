package io.weir.connector.kafka.source;

import io.weir.api.connector.LogGaps;
import io.weir.api.connector.RetainedOffsets;
import io.weir.api.connector.SourceOutput;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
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

  /** The responses since the reader was last at the end of the log. */
  private @Nullable FetchedRange range;

  /** The {@link LogGaps#intactOffset} that holds while the log has all of {@link #range}. */
  private long rangeIntactOffset;

  /** The last report, until the fetches reach its end offset. */
  private @Nullable LogGaps openGaps;

  /** True from a repair, which accepts lost tombstones, until the fetches reach the log's end. */
  private boolean repaired;

  /** Takes the last report of an earlier reader. Must precede the first fetch. */
  void resumeGaps(LogGaps gaps) {
    openGaps = gaps;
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
      if (range == null && batch.baseOffset() >= cursor.offset) {
        range = new FetchedRange(broker, batch.baseOffset(), batch.baseOffset());
        rangeIntactOffset = startsLog ? 0 : batch.baseOffset();
      }
      missing.addBatch(batch);
    }
    if (startsLog && cursor.offset > 0 && missing.nextOffset > cursor.offset) {
      addReport(cursor.partition, new LogGaps(0, cursor.offset - 1, stableOffset, intactOffset));
    }
    if (missing.lastOffset >= 0) {
      addReport(
          cursor.partition,
          new LogGaps(missing.firstOffset, missing.lastOffset, stableOffset, intactOffset));
    }
    if (range != null) {
      range.addBatches(broker, data);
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
      range = null;
      repaired = false;
    }
  }

  /**
   * Returns {@code gaps}, with a lower intact offset if a second read confirms it. That read has no
   * size limit, since it repeats only what the lookups have waited for.
   */
  private LogGaps confirmRecords(
      BrokerClient client, Node broker, TopicPartition partition, LogGaps gaps) throws IOException {
    if (range != null
        && rangeIntactOffset < gaps.intactOffset()
        && range.verifyRecords(
            client, broker, partition.topic(), partition.partition(), Long.MAX_VALUE)) {
      var confirmed =
          new LogGaps(gaps.firstOffset(), gaps.lastOffset(), gaps.endOffset(), rangeIntactOffset);
      addReport(partition.partition(), confirmed);
      return confirmed;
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
    reports.add(output -> output.reportGaps(partition, gaps));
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

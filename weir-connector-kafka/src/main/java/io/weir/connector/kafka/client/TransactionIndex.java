package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the transactions after one partition's fetch position, taken from their markers.
 * A broker that has caught up as a follower omits some aborted transactions from its responses.
 *
 * <p>If a response lacks a marker, a scan reads ahead to it, and the batches are fetched again.
 */
public final class TransactionIndex {
  public static final int MAX_TRANSACTION_COUNT = 4096;

  /** Unlike a fetch, it fails while a new leader's high watermark lags. */
  public interface HighWatermarkQuery {
    long fetchHighWatermark() throws IOException;
  }

  private record AbortedRange(long producerId, long firstOffset, long markerOffset) {}

  private final NavigableSet<AbortedRange> abortedRanges =
      new TreeSet<>(
          Comparator.comparingLong(AbortedRange::producerId)
              .thenComparingLong(AbortedRange::markerOffset));

  /** By producer id, the first offset of a transaction whose marker has not been read. */
  private final Map<Long, Long> openOffsets = new HashMap<>();

  /** The offset after the last batch that was added. */
  private long scanOffset;

  /** The first offset of the first transaction that exceeded {@link #MAX_TRANSACTION_COUNT}. */
  private long overflowOffset = Long.MAX_VALUE;

  /** The scan continues while a transaction that starts at or before this offset is open. */
  private long awaitedOffset = -1;

  private long lastStableOffset;

  /** A confirmed high watermark, which follows the markers of all stable batches, or -1. */
  private long scanEndOffset = -1;

  /** The batch before {@link #scanOffset}. */
  private @Nullable BatchSignature lastBatch;

  /** True until a scan has found {@link #lastBatch} again. No entry is used meanwhile. */
  private boolean validationPending;

  public void clearEntries() {
    abortedRanges.clear();
    openOffsets.clear();
    scanOffset = 0;
    overflowOffset = Long.MAX_VALUE;
    awaitedOffset = -1;
    validationPending = false;
  }

  /** The log after {@code startOffset} may have been replaced, even in the same leader epoch. */
  public void requestValidation(long startOffset) {
    validationPending = scanOffset > startOffset;
    scanEndOffset = -1;
  }

  /**
   * Adds the batches of a fetch at {@code startOffset}, and returns how many leading ones have a
   * known outcome. Starts a scan if those cover less than half of the offsets, since the next fetch
   * might then gain as little.
   */
  int addFetch(List<DefaultRecordBatch> batches, long startOffset, long stableOffset) {
    // Compaction can leave a gap between startOffset and the first batch.
    long firstOffset = batches.isEmpty() ? startOffset : batches.getFirst().baseOffset();
    if (Math.max(startOffset, firstOffset) >= Math.min(scanOffset, overflowOffset)) {
      clearEntries();
    }
    if (validationPending) {
      return 0;
    }
    abortedRanges.removeIf(range -> range.markerOffset() < startOffset);
    scanOffset = Math.max(scanOffset, startOffset);
    lastStableOffset = stableOffset;
    scanEndOffset = -1;
    awaitedOffset = -1;
    batches.forEach(this::addBatch);
    for (int index = 0; index < batches.size(); index++) {
      DefaultRecordBatch batch = batches.get(index);
      long offset = batch.baseOffset();
      if (hasTransactionalRecords(batch)
          && offset >= Math.min(overflowOffset, getOpenOffset(batch.producerId()))) {
        if (offset - batches.getFirst().baseOffset() < batches.getLast().nextOffset() - offset) {
          awaitedOffset = offset;
        }
        return index;
      }
    }
    return batches.size();
  }

  /** Adds the batches of a {@code read_uncommitted} fetch at {@link #getScanOffset}. */
  public void addScan(
      List<DefaultRecordBatch> batches, long highWatermark, HighWatermarkQuery query)
      throws IOException {
    if (validationPending) {
      if (batches.isEmpty() && highWatermark >= scanOffset) {
        return; // Other partitions have filled the response.
      }
      if (batches.isEmpty()
          || !requireNonNull(lastBatch).isSameBatch(BatchSignature.ofBatch(batches.getFirst()))) {
        clearEntries();
        return;
      }
      validationPending = false;
    }
    batches.forEach(this::addBatch);
    if (scanOffset < highWatermark || !isScanning()) {
      return;
    }
    if (scanEndOffset < 0) {
      scanEndOffset = query.fetchHighWatermark();
    }
    if (scanOffset >= scanEndOffset) {
      // Compaction has removed the marker of a stable batch, so only the broker's list remains.
      openOffsets.replaceAll((_, offset) -> Math.max(offset, lastStableOffset));
      awaitedOffset = -1;
    }
  }

  public boolean isScanning() {
    return validationPending
        || (awaitedOffset >= 0
            && openOffsets.values().stream().anyMatch(offset -> offset <= awaitedOffset));
  }

  public long getScanOffset() {
    return validationPending ? scanOffset - 1 : scanOffset;
  }

  /** Returns the offset after the last batch that was added. */
  public long getNextOffset() {
    return scanOffset;
  }

  boolean isAborted(RecordBatch batch) {
    AbortedRange range =
        abortedRanges.ceiling(new AbortedRange(batch.producerId(), 0, batch.baseOffset()));
    return range != null
        && range.producerId() == batch.producerId()
        && range.firstOffset() <= batch.baseOffset();
  }

  private long getOpenOffset(long producerId) {
    return openOffsets.getOrDefault(producerId, Long.MAX_VALUE);
  }

  private void addBatch(DefaultRecordBatch batch) {
    if (batch.nextOffset() <= scanOffset) {
      return;
    }
    scanOffset = batch.nextOffset();
    lastBatch = BatchSignature.ofBatch(batch);
    if (batch.isControlBatch()) {
      Long firstOffset = openOffsets.remove(batch.producerId());
      if (firstOffset != null
          && TransactionOutcome.parseMarker(batch) == TransactionOutcome.ABORTED) {
        abortedRanges.add(new AbortedRange(batch.producerId(), firstOffset, batch.baseOffset()));
      }
    } else if (hasTransactionalRecords(batch)
        && batch.baseOffset() < overflowOffset
        && !openOffsets.containsKey(batch.producerId())) {
      if (openOffsets.size() + abortedRanges.size() < MAX_TRANSACTION_COUNT) {
        openOffsets.put(batch.producerId(), batch.baseOffset());
      } else {
        overflowOffset = batch.baseOffset();
      }
    }
  }

  /** Compaction keeps a producer's last batch without its records. */
  private static boolean hasTransactionalRecords(DefaultRecordBatch batch) {
    return batch.isTransactional() && !batch.isControlBatch() && batch.countOrNull() > 0;
  }
}

package io.weir.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.LogGaps;
import io.weir.api.connector.PartitionProbe;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.io.Decoder;
import io.weir.connector.kafka.client.BatchSignature;
import io.weir.connector.kafka.client.FetchedBatches;
import io.weir.connector.kafka.client.RecordDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decodes, on the task's thread, what a {@link TopicFetcher} has fetched. */
public final class KafkaReader<T> implements SourceReader<T> {
  private final TopicFetcher fetcher;
  private final TopicMonitor monitor;
  private final Decoder<T> decoder;
  private final Map<Integer, PartitionCursor> cursors = new HashMap<>();

  /** By partition, the batch before the position, unless that lies inside {@link #current}. */
  private final Map<Integer, BatchSignature> lastBatches = new HashMap<>();

  private final Set<PartitionCursor> pausedCursors = new HashSet<>();
  private final RecordDecoder records = new RecordDecoder();
  private final DeferringCursor cursor = new DeferringCursor(records);
  private final @Nullable RecordPreparer preparer;
  private final @Nullable PreparingCursor preparing;
  private final DeferredBatches deferred;
  private @Nullable FetchedBatches current;
  private Map<Integer, LogGaps> openGaps = Map.of();
  private int partitionCount;
  private boolean started;

  /** True if the last poll has found no readable batch. */
  private boolean idle;

  /** True while the partitions with a deferred record are not fetched. */
  private boolean suspendsFetches;

  /** {@code preparer} is null if {@code decoder} needs only the value. */
  public KafkaReader(
      TopicFetcher fetcher,
      TopicMonitor monitor,
      Decoder<T> decoder,
      @Nullable RecordPreparer preparer,
      Runnable wakeUp) {
    this.preparer = preparer;
    this.preparing =
        preparer == null ? null : new PreparingCursor(cursor, records.record, preparer, wakeUp);
    this.fetcher = fetcher;
    this.deferred = new DeferredBatches(fetcher.getMaxDeferredBytes());
    this.monitor = monitor;
    this.decoder = decoder;
  }

  @Override
  public void addPartition(int partition, long startOffset) {
    openPartition(partition, startOffset, PartitionIdentity.UNKNOWN);
  }

  @Override
  public void restorePartition(int partition, long startOffset, String logIdentity) {
    PartitionIdentity identity = PartitionIdentity.parseText(logIdentity);
    if (startOffset == EARLIEST_OFFSET && identity.startOffset() < 0) {
      // Release 0.2.0 stores no start offset. Only 0 cannot hide a removal.
      identity = identity.withStartOffset(0);
    }
    openPartition(partition, startOffset, identity);
    setLastBatch(partition, identity.lastBatch());
  }

  @Override
  public String getLogIdentity(int partition) {
    PartitionCursor partitionCursor = requireNonNull(cursors.get(partition));
    PartitionIdentity identity = partitionCursor.identity;
    long lastOffset =
        isWaiting() ? requireNonNull(preparing).getLastOffset() : records.record.offset;
    BatchSignature lastBatch =
        current != null && current.partition() == partition && lastOffset >= 0
            ? current.findBatch(lastOffset)
            : lastBatches.get(partition);
    // A job that has never read the partition has no key for a tombstone to delete.
    boolean mayHaveKeys = lastBatch != null || identity.endSample() != null;
    return identity
        .withEndSample(mayHaveKeys ? partitionCursor.tombstoneExpiry.getCheckpointSample() : null)
        .withLastBatch(lastBatch)
        .formatText();
  }

  @Override
  public CompletableFuture<Long> fetchEndOffset(int partition) {
    return monitor.fetchEndOffset(partition);
  }

  @Override
  public CompletableFuture<PartitionProbe> probePartition(int partition) {
    return monitor.probePartition(partition);
  }

  @Override
  public CompletableFuture<Integer> fetchPartitionCount() {
    return monitor.fetchPartitionCount();
  }

  @Override
  public String getPartitionName(int partition) {
    return fetcher.getTopic();
  }

  @Override
  public boolean pollRecords(SourceOutput<T> output) throws IOException {
    if (!started) {
      started = true;
      cursors.forEach(
          (partition, partitionCursor) -> {
            // After a repair, the gaps can be those of another log.
            if (partitionCursor.identity.lastBatch() != null
                && openGaps.get(partition) instanceof LogGaps gaps) {
              partitionCursor.gaps.resumeGaps(gaps, partitionCursor.offset);
            }
          });
      fetcher.startThread();
    }
    if (fetcher.getPartitionCount() > partitionCount) {
      partitionCount = fetcher.getPartitionCount();
      output.updatePartitionCount(partitionCount);
    }
    if (!pausedCursors.isEmpty()) {
      pausedCursors.removeIf(paused -> !updatePause(paused, output));
    }
    FetchedBatches fetched = current;
    if (fetched == null) {
      if (idle || suspendsFetches || deferred.isHalfFull()) {
        // The fetch after a release overlaps the processing of the released records.
        updateDeferrals(output);
      }
      fetched = pollReadyBatches(output);
      idle = fetched == null;
      if (fetched == null) {
        updateDeferrals(output);
        return false;
      }
      requireNonNull(cursors.get(fetched.partition())).gaps.sendReports(output);
      current = fetched;
      cursor.openBatches(fetched, output::shouldDeferRecord);
      if (preparing != null) {
        preparing.restartOffsets(output);
      }
    }
    if (!output.emitRecords(preparing == null ? cursor : preparing, records.record, decoder)) {
      return true;
    }
    if (isWaiting()) {
      return false;
    }
    String sizeError = records.takeSizeError();
    if (sizeError != null) {
      // The failure of a decoder lets the runtime pass the record after skip-record.
      cursor.restartChecks();
      output.emitRecord(
          records.record,
          (_, _, _) -> {
            throw new IllegalArgumentException(sizeError);
          });
      return true;
    }
    current = null;
    if (cursor.hasDeferredRecord()) {
      setLastBatch(fetched.partition(), fetched.findBatch(cursor.getLastOffset()));
      deferred.returnBatches(fetched.dropRecordsBefore(cursor.getLastOffset() + 1), records);
      return true;
    }
    output.advanceOffset(fetched.partition(), fetched.nextOffset());
    PartitionCursor partitionCursor = requireNonNull(cursors.get(fetched.partition()));
    partitionCursor.tombstoneExpiry.advanceOffset(fetched.nextOffset());
    if (updatePause(partitionCursor, output)) {
      pausedCursors.add(partitionCursor);
    }
    setLastBatch(fetched.partition(), fetched.lastBatch());
    if (fetched.finished()) {
      output.finishPartition(fetched.partition());
    }
    return true;
  }

  @Override
  public boolean isFetchingReleasedRecords() {
    return fetcher.isFetchingReleasedRecords();
  }

  @Override
  public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {
    fetcher.acknowledgeOffsets(nextOffsets);
  }

  @Override
  public Runnable createCommitCallback() {
    return fetcher.createCommitCallback();
  }

  @Override
  public void setFetchInterval(Duration interval) {
    fetcher.setFetchInterval(interval);
  }

  @Override
  public void setPartitionLead(Duration lead) {
    fetcher.setPartitionLead(lead);
  }

  @Override
  public void requestFairReads() {
    fetcher.requestFairReads();
  }

  @Override
  public void requestGapReports(Map<Integer, LogGaps> gapsByPartition) {
    openGaps = gapsByPartition;
    fetcher.requestGapReports();
  }

  @Override
  public boolean hasUnreadRecords(int partition) {
    return requireNonNull(cursors.get(partition)).isInBacklog();
  }

  @Override
  public long getLag() {
    return fetcher.getLag() + deferred.countOffsets();
  }

  @Override
  public Map<Integer, Long> getPartitionLags() {
    var lags = new HashMap<Integer, Long>();
    fetcher.addLags(lags);
    deferred.addLags(lags);
    return lags;
  }

  @Override
  public long getReadableLag() {
    return fetcher.getReadableLag();
  }

  @Override
  public String getStallCause() {
    String cause =
        isWaiting() ? requireNonNull(preparing).getStallCause() : fetcher.getStallCause();
    return cause.isEmpty() ? monitor.getStallCause() : cause;
  }

  @Override
  public void close() {
    fetcher.stopThread();
    monitor.close();
    try {
      records.closeBatch();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void openPartition(int partition, long startOffset, PartitionIdentity identity) {
    cursors.put(partition, fetcher.addPartition(partition, startOffset, identity));
    if (preparer != null) {
      preparer.addPartition(partition, startOffset);
    }
  }

  /** Returns true if the current record waits for its schema, and so is after the position. */
  private boolean isWaiting() {
    return preparing != null && preparing.isWaiting();
  }

  private @Nullable FetchedBatches pollReadyBatches(SourceOutput<T> output) throws IOException {
    FetchedBatches ready = deferred.pollBatches(output::shouldDeferRecord);
    while (ready == null) {
      FetchedBatches fetched = fetcher.pollBatches();
      if (fetched == null) {
        return null;
      }
      ready = deferred.admitBatches(fetched, output::shouldDeferRecord);
    }
    return ready;
  }

  /** Tells the fetcher which partitions need no fetch for now. */
  private void updateDeferrals(SourceOutput<T> output) {
    DeferredBatches.Condition condition = output::shouldDeferRecord;
    suspendsFetches = deferred.isHalfFull();
    fetcher.updateDeferrals(
        partition -> deferred.holdsDeferredRecord(partition, condition), suspendsFetches);
  }

  /** Returns true if the fetcher must skip the partition. */
  private boolean updatePause(PartitionCursor partitionCursor, SourceOutput<T> output) {
    boolean paused = output.shouldPausePartition(partitionCursor.partition);
    partitionCursor.paused = paused;
    return paused;
  }

  private void setLastBatch(int partition, @Nullable BatchSignature batch) {
    if (batch != null) {
      lastBatches.put(partition, batch);
    }
  }
}

package io.weir.runtime.operator.source;

import io.weir.api.connector.LogGaps;
import io.weir.api.connector.PartitionProbe;
import io.weir.api.connector.RetainedOffsets;
import io.weir.api.connector.SourceCursor;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Stops each partition of a reader at an offset. A reader cannot pause a single partition, so this
 * discards the records beyond a limit, and replaces the reader once they are needed.
 *
 * <p>A position keeps its log identity. A reader reports one only between polls and for its own
 * position, so the identity from before a poll replaces it if that poll passes the limit.
 */
final class LimitedReader implements SourceReader<Object> {
  /** The offsets before which reading stops. */
  interface Limits {
    boolean hasLimits();

    long getLimit(int partition);

    /** Returns the offsets at which another copy has finished partitions, which may have grown. */
    Map<Integer, Long> getEndOffsets();
  }

  /** A request that the next reader takes over if the present one is replaced. */
  private record Request<T>(
      Function<SourceReader<Object>, CompletableFuture<T>> sender, CompletableFuture<T> result) {}

  private final Supplier<SourceReader<Object>> factory;
  private final List<SourcePartition> partitions;
  private final Limits limits;

  /** The partitions in which the reader is ahead of the task's position. */
  private final Set<Integer> overrunPartitions = new HashSet<>();

  /** The partitions that the reader has finished, and for which it answers no request. */
  private final Set<Integer> closedPartitions = new HashSet<>();

  /** The last identity of each limited partition that the reader had not yet overrun. */
  private final Map<Integer, String> logIdentities = new HashMap<>();

  /** The identities of the partitions that a replaced reader has finished. */
  private final Map<Integer, String> finishedIdentities = new HashMap<>();

  private final AtomicInteger replacementCount = new AtomicInteger();
  private final List<Request<?>> requests = new ArrayList<>();
  private SourceReader<Object> reader;
  private Map<Integer, Long> acknowledgedOffsets = Map.of();
  private Duration fetchInterval = Duration.ZERO;

  LimitedReader(
      Supplier<SourceReader<Object>> factory, List<SourcePartition> partitions, Limits limits) {
    this.factory = factory;
    this.partitions = partitions;
    this.limits = limits;
    reader = factory.get();
  }

  @Override
  public boolean pollRecords(SourceOutput<Object> output) throws IOException {
    if (!overrunPartitions.isEmpty()
        && partitions.stream()
            .anyMatch(
                partition ->
                    overrunPartitions.contains(partition.index) && !isAtLimit(partition))) {
      replaceReader();
    }

    // A reader may answer only in a poll, and the task's time waits for the answer.
    if (isLimited() && !hasPendingRequests() && areAllAtLimits()) {
      return false;
    }
    var limited = new LimitedOutput(output);
    for (SourcePartition partition : partitions) {
      if (!partition.finished && limits.getLimit(partition.index) < Long.MAX_VALUE) {
        logIdentities.put(partition.index, getLogIdentity(partition.index));
        limited.pollEndOffsets.put(partition.index, computePollEndOffset(partition));
      }
    }
    boolean hasMore = reader.pollRecords(limited);
    if (limited.truncated) {
      replaceReader();
    }
    return hasMore || limited.truncated;
  }

  boolean areAllAtLimits() {
    return partitions.stream().allMatch(this::isAtLimit);
  }

  /** Continues with a new reader at the positions of the unfinished partitions. */
  void replaceReader() throws IOException {
    List<SourcePartition> unfinished =
        partitions.stream().filter(partition -> !partition.finished).toList();
    for (SourcePartition partition : unfinished) {
      logIdentities.put(partition.index, getLogIdentity(partition.index));
    }
    for (SourcePartition partition : partitions) {
      if (partition.finished) {
        finishedIdentities.computeIfAbsent(partition.index, reader::getFinishedIdentity);
      }
    }
    overrunPartitions.clear();
    closedPartitions.clear();

    replacementCount.incrementAndGet();
    reader.close();
    reader = factory.get();
    reader.setFetchInterval(fetchInterval);
    for (SourcePartition partition : unfinished) {
      String identity = logIdentities.getOrDefault(partition.index, "");
      if (identity.isEmpty()) {
        reader.addPartition(partition.index, partition.nextOffset);
      } else {
        reader.restorePartition(partition.index, partition.nextOffset, identity);
      }
    }
    if (!acknowledgedOffsets.isEmpty()) {
      reader.acknowledgeOffsets(acknowledgedOffsets);
    }
    if (hasPendingRequests()) {
      requests.forEach(this::forwardResult);
    }
  }

  @Override
  public void addPartition(int partition, long startOffset) {
    reader.addPartition(partition, startOffset);
  }

  @Override
  public void restorePartition(int partition, long startOffset, String logIdentity)
      throws IOException {
    logIdentities.put(partition, logIdentity);
    reader.restorePartition(partition, startOffset, logIdentity);
  }

  @Override
  public String getLogIdentity(int partition) throws IOException {
    return overrunPartitions.contains(partition)
        ? logIdentities.getOrDefault(partition, "")
        : reader.getLogIdentity(partition);
  }

  @Override
  public String getFinishedIdentity(int partition) {
    return finishedIdentities.getOrDefault(partition, reader.getFinishedIdentity(partition));
  }

  @Override
  public String checkFinishedLog(int partition, String identity) throws IOException {
    return reader.checkFinishedLog(partition, identity);
  }

  @Override
  public CompletableFuture<Integer> fetchPartitionCount() {
    return sendRequest(SourceReader::fetchPartitionCount);
  }

  @Override
  public CompletableFuture<Long> fetchEndOffset(int partition) {
    return sendRequest(
        current ->
            closedPartitions.contains(partition) || isFinished(partition)
                ? CompletableFuture.completedFuture(Long.MAX_VALUE)
                : current.fetchEndOffset(partition));
  }

  @Override
  public CompletableFuture<PartitionProbe> probePartition(int partition) {
    return sendRequest(
        current ->
            closedPartitions.contains(partition) || isFinished(partition)
                ? CompletableFuture.completedFuture(new PartitionProbe(Long.MAX_VALUE, "", false))
                : current.probePartition(partition));
  }

  @Override
  public String getPartitionName(int partition) {
    return reader.getPartitionName(partition);
  }

  @Override
  public boolean isFetchingReleasedRecords() {
    return !isLimited() && reader.isFetchingReleasedRecords();
  }

  @Override
  public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {
    acknowledgedOffsets = nextOffsets;
    reader.acknowledgeOffsets(nextOffsets);
  }

  @Override
  public Runnable createCommitCallback() {
    return reader.createCommitCallback();
  }

  @Override
  public void setFetchInterval(Duration interval) {
    fetchInterval = interval;
    // All regions wait until this one has read up to the offsets of their cut.
    reader.setFetchInterval(limits.hasLimits() ? Duration.ZERO : interval);
  }

  @Override
  public void setPartitionLead(Duration lead) {
    reader.setPartitionLead(lead);
  }

  @Override
  public long getLag() {
    return reader.getLag();
  }

  @Override
  public Map<Integer, Long> getPartitionLags() {
    return reader.getPartitionLags();
  }

  @Override
  public long getReadableLag() {
    return reader.getReadableLag();
  }

  @Override
  public boolean hasUnreadRecords(int partition) {
    return !limits.hasLimits()
        && !closedPartitions.contains(partition)
        && reader.hasUnreadRecords(partition);
  }

  @Override
  public String getStallCause() {
    return reader.getStallCause();
  }

  @Override
  public void close() {
    reader.close();
  }

  private boolean isFinished(int index) {
    return partitions.stream()
        .anyMatch(partition -> partition.index == index && partition.finished);
  }

  private boolean hasPendingRequests() {
    requests.removeIf(request -> request.result().isDone());
    return !requests.isEmpty();
  }

  private <T> CompletableFuture<T> sendRequest(
      Function<SourceReader<Object>, CompletableFuture<T>> sender) {
    var request = new Request<>(sender, new CompletableFuture<T>());
    requests.removeIf(earlier -> earlier.result().isDone());
    requests.add(request);
    forwardResult(request);
    return request.result();
  }

  /** A reader may fail its requests when it is closed. Its successor then answers them. */
  private <T> void forwardResult(Request<T> request) {
    CompletableFuture<T> result = request.result();
    int expectedCount = replacementCount.get();
    var _ =
        request
            .sender()
            .apply(reader)
            .handle(
                (value, failure) ->
                    failure == null
                        ? result.complete(value)
                        : replacementCount.get() == expectedCount
                            && result.completeExceptionally(failure));
  }

  private boolean isLimited() {
    return limits.hasLimits() || !overrunPartitions.isEmpty() || !limits.getEndOffsets().isEmpty();
  }

  private boolean isAtLimit(SourcePartition partition) {
    return partition.finished || partition.nextOffset >= limits.getLimit(partition.index);
  }

  /**
   * Returns the offset halfway to the limit, or at the first record of an unread partition. The
   * last record before a limit is unknown in advance. With a logarithmic number of polls, the
   * identity omits only records that span fewer offsets than the empty range before the limit.
   */
  private long computePollEndOffset(SourcePartition partition) {
    return partition.nextOffset < 0 || isAtLimit(partition)
        ? partition.nextOffset
        : partition.nextOffset + (limits.getLimit(partition.index) - partition.nextOffset) / 2;
  }

  private final class LimitedOutput implements SourceOutput<Object> {
    private final SourceOutput<Object> output;

    /** By limited partition, the position at which a record ends this poll. */
    private final Map<Integer, Long> pollEndOffsets = new HashMap<>();

    /** True once a partition has finished in which the reader has further records. */
    private boolean truncated;

    LimitedOutput(SourceOutput<Object> output) {
      this.output = output;
    }

    @Override
    public boolean emitRecord(SourceRecord record, Decoder<Object> decoder) {
      finishAtEnd(record.partition, record.offset + 1);
      return admitOffset(record.partition, record.nextOffset)
          && output.emitRecord(record, decoder)
          && record.nextOffset < pollEndOffsets.getOrDefault(record.partition, Long.MAX_VALUE);
    }

    @Override
    public boolean emitRecords(SourceCursor cursor, SourceRecord record, Decoder<Object> decoder)
        throws IOException {
      return isLimited()
          ? SourceOutput.super.emitRecords(cursor, record, decoder)
          : output.emitRecords(cursor, record, decoder);
    }

    @Override
    public boolean shouldDeferRecord(int partition, long timestamp) {
      return !isLimited() && output.shouldDeferRecord(partition, timestamp);
    }

    @Override
    public boolean isSkippedRecord(int partition, long offset) {
      return output.isSkippedRecord(partition, offset);
    }

    @Override
    public boolean shouldPausePartition(int partition) {
      return output.shouldPausePartition(partition);
    }

    @Override
    public void advanceOffset(int partition, long nextOffset) {
      finishAtEnd(partition, nextOffset);
      if (admitOffset(partition, nextOffset)) {
        output.advanceOffset(partition, nextOffset);
      }
    }

    @Override
    public void reportGaps(int partition, LogGaps gaps) {
      output.reportGaps(partition, gaps);
    }

    @Override
    public void reportRetainedOffsets(int partition, RetainedOffsets offsets) {
      output.reportRetainedOffsets(partition, offsets);
    }

    @Override
    public void finishPartition(int partition) {
      closedPartitions.add(partition);

      if (limits.getLimit(partition) < Long.MAX_VALUE) {
        overrunPartitions.add(partition);
      } else if (!overrunPartitions.contains(partition)) {
        output.finishPartition(partition);
      }
    }

    @Override
    public void updatePartitionCount(int count) {
      output.updatePartitionCount(count);
    }

    /** Finishes a partition if the reader is about to pass the end that another copy has found. */
    private void finishAtEnd(int index, long readerOffset) {
      long endOffset = limits.getEndOffsets().getOrDefault(index, Long.MAX_VALUE);
      if (readerOffset > endOffset
          && limits.getLimit(index) == Long.MAX_VALUE
          && partitions.stream()
              .anyMatch(partition -> partition.index == index && partition.nextOffset <= endOffset)
          && overrunPartitions.add(index)) {
        output.advanceOffset(index, endOffset);
        output.finishPartition(index);
        truncated = true;
      }
    }

    private boolean admitOffset(int index, long nextOffset) {
      long limit = limits.getLimit(index);
      if (nextOffset > limit
          && overrunPartitions.add(index)
          && partitions.stream()
              .anyMatch(partition -> partition.index == index && !isAtLimit(partition))) {
        // The limit lies in a range without records.
        output.advanceOffset(index, limit);
      }
      return !overrunPartitions.contains(index);
    }
  }
}

package io.weir.simulation;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Partitions whose records appear at their log times. It checks P1 at every acknowledgment, and P6
 * at every restore: no attempt starts before an acknowledged offset.
 */
final class SimulatedSource<T> implements Source<T> {
  /** Without faults, the regions commit the start time of an added partition within this time. */
  private static final int START_AGREEMENT_TIMEOUT_MILLIS = 1000;

  /** One record. */
  record Entry<T>(int partition, int offset, long logTime, T value) {}

  private final List<List<Entry<T>>> partitions = new ArrayList<>();
  private final Map<Integer, Long> acknowledgedOffsets = new TreeMap<>();

  private final Map<CommitHistory, Copy> copies = new LinkedHashMap<>();

  private final CommitHistory commits;
  private final EventQueue queue;
  private final Class<T> type;

  /** When readers can discover the last partition, or 0 if planning does. */
  private long discoveryMillis;

  private int maxCountDelayMillis;

  /** Gives a partition a log time, since most inputs are too short to confirm their first one. */
  private boolean trustsSecondRecord = true;

  /** Null for a source that ends with its last record. */
  private BooleanSupplier endCondition;

  private boolean reportsLag;

  SimulatedSource(
      EventQueue queue,
      CommitHistory commits,
      Class<T> type,
      int recordCount,
      int durationMillis,
      LongFunction<T> values) {
    this.queue = queue;
    this.commits = commits;
    this.type = type;
    copies.put(commits, new Copy(commits));
    IntStream.range(0, 1 + queue.random.nextInt(4)).forEach(_ -> partitions.add(new ArrayList<>()));
    queue
        .random
        .ints(recordCount, 0, durationMillis)
        .sorted()
        .forEach(
            logTime -> {
              int partition = queue.random.nextInt(partitions.size());
              partitions
                  .get(partition)
                  .add(
                      new Entry<>(
                          partition,
                          partitions.get(partition).size(),
                          logTime,
                          values.apply(logTime)));
            });
  }

  List<Entry<T>> listEntries() {
    return partitions.stream().flatMap(List::stream).toList();
  }

  List<Entry<T>> listAcknowledgedEntries(int partition) {
    return partitions
        .get(partition)
        .subList(0, acknowledgedOffsets.getOrDefault(partition, 0L).intValue());
  }

  /**
   * Returns true if each region has read all records. An added partition may be entirely unread
   * only if several regions read it, and they had no time to commit its start before {@code
   * majorityLossMillis}.
   */
  boolean isFullyRead(long majorityLossMillis) {
    List<Copy> openedCopies = copies.values().stream().filter(copy -> copy.hasReader).toList();
    boolean mayLackStart =
        openedCopies.size() > 1
            && openedCopies.stream()
                .anyMatch(
                    copy ->
                        copy.additionMillis > majorityLossMillis - START_AGREEMENT_TIMEOUT_MILLIS);
    return !openedCopies.isEmpty()
        && openedCopies.stream().allMatch(copy -> copy.isFullyRead(mayLackStart));
  }

  @Override
  public Class<T> getRecordType() {
    return type;
  }

  @Override
  public boolean isBounded() {
    return true;
  }

  @Override
  public int fetchPartitionCount() {
    return partitions.size() - (discoveryMillis == 0 ? 0 : 1);
  }

  @Override
  public SourceReader<T> createReader(ConnectorContext context, Runnable wakeUp) {
    return copies.get(commits).createReader(context, wakeUp);
  }

  /** Returns the copy that one region reads. */
  Source<T> selectRegion(JobSpec spec) {
    return copies.computeIfAbsent(commits.getRegion(spec), Copy::new);
  }

  /** Lets the last of several partitions appear at {@code millis}, with its earlier records. */
  void delayLastPartition(long millis) {
    discoveryMillis = partitions.size() > 1 ? millis : 0;
  }

  /** Answers each request for the partition count after up to {@code millis}, as brokers do. */
  void delayPartitionCounts(int millis) {
    maxCountDelayMillis = millis;
  }

  /**
   * Keeps the partitions open until {@code condition} holds, and answers end offsets like brokers.
   */
  void keepOpenUntil(BooleanSupplier condition) {
    endCondition = condition;
  }

  /** Leaves the first time of each partition to the confirmation of jumps. */
  void requireFirstTimeConfirmation() {
    trustsSecondRecord = false;
  }

  void enableLagReports() {
    reportsLag = true;
  }

  /** Lets a job start from a savepoint that precedes acknowledged records. */
  void clearAcknowledgments() {
    acknowledgedOffsets.clear();
  }

  private final class Copy implements Source<T> {
    final CommitHistory history;

    /** By attempt and partition, the next offset to read. */
    final Map<Integer, int[]> readOffsets = new TreeMap<>();

    /** By checkpoint id, what its attempt had read when the checkpoint was last written to. */
    final Map<Long, int[]> coveredOffsets = new TreeMap<>();

    /** The latest attempt that an acknowledgment has relied on. */
    int acknowledgingAttempt;

    /** When a reader first took the added partition, or -1. */
    long additionMillis = -1;

    /** Stays false in a region that has no consumer of the source. */
    boolean hasReader;

    /** That of the job whose attempts {@link #readOffsets} describes. */
    long jobSequence;

    Copy(CommitHistory history) {
      this.history = history;
      history.addWriteListener(
          checkpointId ->
              coveredOffsets.put(
                  checkpointId, getReadOffsets(CheckpointIds.getAttempt(checkpointId)).clone()));
    }

    @Override
    public Class<T> getRecordType() {
      return type;
    }

    @Override
    public boolean isBounded() {
      return true;
    }

    @Override
    public int fetchPartitionCount() {
      return SimulatedSource.this.fetchPartitionCount();
    }

    @Override
    public SourceReader<T> createReader(ConnectorContext context, Runnable wakeUp) {
      // The reads of a warm-up or a dry run, whose attempt is 0, do not count.
      hasReader |= context.attempt() > 0;
      if (context.jobSequence() > jobSequence) {
        // A job from a savepoint reuses the attempt numbers that follow the savepoint's.
        jobSequence = context.jobSequence();
        readOffsets.keySet().removeIf(attempt -> attempt >= context.attempt());
      }
      return new Reader(this, context, wakeUp);
    }

    boolean isFullyRead(boolean mayLackStart) {
      if (discoveryMillis > 0 && additionMillis < 0) {
        return false;
      }
      int startedCount = mayLackStart ? fetchPartitionCount() : partitions.size();
      return readOffsets.values().stream()
          .anyMatch(
              offsets ->
                  IntStream.range(0, partitions.size())
                      .filter(index -> index < startedCount || offsets[index] > 0)
                      .allMatch(index -> offsets[index] == partitions.get(index).size()));
    }

    /** A partition that an attempt has finished gets no reader in later attempts. */
    int[] getReadOffsets(int attempt) {
      return readOffsets.computeIfAbsent(
          attempt, _ -> partitions.stream().mapToInt(List::size).toArray());
    }

    void checkAcknowledgment(int partition, long offset) {
      long checkpointId = history.getCommittedId();
      acknowledgingAttempt = Math.max(acknowledgingAttempt, CheckpointIds.getAttempt(checkpointId));
      int coveredOffset =
          coveredOffsets.getOrDefault(checkpointId, new int[partitions.size()])[partition];
      if (offset > coveredOffset
          && (checkpointId == 0 || !CheckpointIds.isAssembled(checkpointId))) {
        queue.reportViolation(
            "P1: offset=%d of partition=%d is acknowledged, and checkpoint=%d covers at most offset=%d"
                .formatted(offset, partition, checkpointId, coveredOffset));
      }
    }
  }

  private final class Reader implements SourceReader<T> {
    private final Copy copy;
    private final String sourceId;
    private final long jobSequence;
    private final int attempt;
    private final Runnable wakeUp;
    private final Map<Integer, Integer> offsets = new TreeMap<>();
    private boolean wakeUpScheduled;

    Reader(Copy copy, ConnectorContext context, Runnable wakeUp) {
      this.copy = copy;
      this.sourceId = context.operatorId();
      this.jobSequence = context.jobSequence();
      this.attempt = context.attempt();
      this.wakeUp = wakeUp;
    }

    @Override
    public void addPartition(int partition, long startOffset) {
      if (attempt > copy.acknowledgingAttempt
          && listCurrentCopies().contains(copy)
          && Math.max(0, startOffset) < acknowledgedOffsets.getOrDefault(partition, 0L)) {
        queue.reportViolation(
            "P6: attempt="
                + attempt
                + " starts partition="
                + partition
                + " at offset="
                + startOffset
                + ", before acknowledgedOffsets="
                + acknowledgedOffsets);
      }
      if (partition >= copy.fetchPartitionCount() && copy.additionMillis < 0 && attempt > 0) {
        copy.additionMillis = queue.getMillis();
      }
      offsets.put(partition, (int) Math.max(0, startOffset));
      recordReadOffset(partition, offsets.get(partition));
    }

    @Override
    public CompletableFuture<Integer> fetchPartitionCount() {
      int count = queue.getMillis() < discoveryMillis ? 0 : partitions.size();
      if (maxCountDelayMillis == 0) {
        return CompletableFuture.completedFuture(count);
      }
      var result = new CompletableFuture<Integer>();
      queue.scheduleAfterMillis(
          queue.random.nextInt(maxCountDelayMillis), () -> result.complete(count));
      return result;
    }

    @Override
    public CompletableFuture<Long> fetchEndOffset(int partition) {
      if (endCondition == null) {
        return SourceReader.super.fetchEndOffset(partition);
      }
      long endOffset =
          partitions.get(partition).stream()
              .filter(entry -> entry.logTime() <= queue.getMillis())
              .count();
      var result = new CompletableFuture<Long>();
      queue.scheduleAfterMillis(
          queue.random.nextInt(queue.random.nextInt(200) == 0 ? 3000 : 50),
          () -> result.complete(endOffset));
      return result;
    }

    @Override
    public long getLag() {
      return offsets.entrySet().stream()
          .filter(_ -> reportsLag)
          .flatMap(position -> partitions.get(position.getKey()).stream().skip(position.getValue()))
          .filter(entry -> entry.logTime() <= queue.getMillis())
          .count();
    }

    @Override
    public boolean pollRecords(SourceOutput<T> output) {
      for (Map.Entry<Integer, Integer> position : offsets.entrySet()) {
        List<Entry<T>> entries = partitions.get(position.getKey());
        while (position.getValue() < entries.size()
            && entries.get(position.getValue()).logTime() <= queue.getMillis()
            && !output.shouldPausePartition(position.getKey())
            && !output.shouldDeferRecord(
                position.getKey(), entries.get(position.getValue()).logTime())) {
          Entry<T> entry = entries.get(position.setValue(position.getValue() + 1));
          var record = new SourceRecord();
          record.partition = entry.partition();
          record.offset = entry.offset();
          record.nextOffset = entry.offset() + 1L;
          record.timestamp = entry.logTime();
          record.logAppendTime = trustsSecondRecord && entry.offset() == 1;
          record.array = new byte[1];
          record.valueLength = 1;
          if (!output.emitRecord(record, (_, _, _) -> decodeEntry(entry))
              || queue.random.nextInt(20) == 0) {
            return true;
          }
        }
        if (position.getValue() == entries.size()
            && (endCondition == null || endCondition.getAsBoolean())) {
          output.finishPartition(position.getKey());
        }
      }
      if (!wakeUpScheduled) {
        wakeUpScheduled = true;
        queue.scheduleAfterMillis(
            queue.random.nextInt(200),
            () -> {
              wakeUpScheduled = false;
              wakeUp.run();
            });
      }
      return false;
    }

    @Override
    public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {
      if (attempt == 0) {
        queue.reportViolation("P1: a dry run acknowledges nextOffsets=" + nextOffsets);
      }
      copy.acknowledgingAttempt = Math.max(copy.acknowledgingAttempt, attempt);
      nextOffsets.forEach(
          (partition, offset) -> {
            listCurrentCopies().forEach(current -> current.checkAcknowledgment(partition, offset));
            acknowledgedOffsets.merge(partition, offset, Math::max);
          });
    }

    @Override
    public void close() {}

    /** A record counts as read only here, since a shared source discards those beyond a limit. */
    private T decodeEntry(Entry<T> entry) {
      recordReadOffset(entry.partition(), entry.offset() + 1);
      return entry.value();
    }

    private void recordReadOffset(int partition, int nextOffset) {
      if (jobSequence == copy.jobSequence && attempt > 0) {
        copy.getReadOffsets(attempt)[partition] = nextOffset;
      }
    }

    private List<Copy> listCurrentCopies() {
      return commits.getRecords().stream()
          .map(RegionRecord::deployment)
          .filter(region -> region.plan().findVertex(sourceId) >= 0)
          .map(region -> copies.get(commits.getRegion(region.job())))
          .toList();
    }
  }
}

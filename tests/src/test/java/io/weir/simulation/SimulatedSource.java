package io.weir.simulation;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.protocol.job.CheckpointIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Partitions whose records appear at their log times. It checks P1 at every acknowledgment, and P6
 * at every restore: no attempt starts before an acknowledged offset.
 */
final class SimulatedSource<T> implements Source<T> {
  /** One record. */
  record Entry<T>(int partition, int offset, long logTime, T value) {}

  private final List<List<Entry<T>>> partitions = new ArrayList<>();
  private final Map<Integer, Long> acknowledgedOffsets = new TreeMap<>();

  /** By attempt and partition, the next offset to read. */
  private final Map<Integer, int[]> readOffsets = new TreeMap<>();

  /** By checkpoint id, what its attempt had read when the checkpoint was last written to. */
  private final Map<Long, int[]> coveredOffsets = new TreeMap<>();

  private final CommitHistory commits;
  private final EventQueue queue;
  private final Class<T> type;
  private int acknowledgingAttempt;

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
    commits.addWriteListener(
        checkpointId ->
            coveredOffsets.put(
                checkpointId, getReadOffsets(CheckpointIds.getAttempt(checkpointId)).clone()));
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

  boolean isFullyRead() {
    return readOffsets.values().stream()
        .anyMatch(
            offsets ->
                IntStream.range(0, offsets.length)
                    .allMatch(index -> offsets[index] == partitions.get(index).size()));
  }

  @Override
  public Class<T> getRecordType() {
    return type;
  }

  @Override
  public int fetchPartitionCount() {
    return partitions.size();
  }

  @Override
  public SourceReader<T> createReader(ConnectorContext context, Runnable wakeUp) {
    return new Reader(context.attempt(), wakeUp);
  }

  /** A partition that an attempt has finished gets no reader in later attempts. */
  /** Lets a job start from a savepoint that precedes acknowledged records. */
  void clearAcknowledgments() {
    acknowledgedOffsets.clear();
  }

  private int[] getReadOffsets(int attempt) {
    return readOffsets.computeIfAbsent(
        attempt, _ -> partitions.stream().mapToInt(List::size).toArray());
  }

  private final class Reader implements SourceReader<T> {
    private final int attempt;
    private final Runnable wakeUp;
    private final Map<Integer, Integer> offsets = new TreeMap<>();
    private boolean wakeUpScheduled;

    Reader(int attempt, Runnable wakeUp) {
      this.attempt = attempt;
      this.wakeUp = wakeUp;
    }

    @Override
    public void addPartition(int partition, long startOffset) {
      if (attempt > acknowledgingAttempt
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
      offsets.put(partition, (int) Math.max(0, startOffset));
      getReadOffsets(attempt)[partition] = offsets.get(partition);
    }

    @Override
    public boolean pollRecords(SourceOutput<T> output) {
      for (Map.Entry<Integer, Integer> position : offsets.entrySet()) {
        List<Entry<T>> entries = partitions.get(position.getKey());
        while (position.getValue() < entries.size()
            && entries.get(position.getValue()).logTime() <= queue.getMillis()
            && !output.shouldDeferRecord(
                position.getKey(), entries.get(position.getValue()).logTime())) {
          Entry<T> entry = entries.get(position.setValue(position.getValue() + 1));
          getReadOffsets(attempt)[entry.partition()] = position.getValue();
          var record = new SourceRecord();
          record.partition = entry.partition();
          record.offset = entry.offset();
          record.nextOffset = entry.offset() + 1;
          record.timestamp = entry.logTime();
          record.array = new byte[1];
          record.valueLength = 1;
          if (!output.emitRecord(record, (_, _, _) -> entry.value())
              || queue.random.nextInt(20) == 0) {
            return true;
          }
        }
        if (position.getValue() == entries.size()) {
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
      acknowledgingAttempt = Math.max(acknowledgingAttempt, attempt);
      int[] covered =
          coveredOffsets.getOrDefault(commits.getCommittedId(), new int[partitions.size()]);
      nextOffsets.forEach(
          (partition, offset) -> {
            if (offset > covered[partition]) {
              queue.reportViolation(
                  "P1: offset=%d of partition=%d is acknowledged, and checkpoint=%d covers at most offset=%d"
                      .formatted(offset, partition, commits.getCommittedId(), covered[partition]));
            }
            acknowledgedOffsets.merge(partition, offset, Math::max);
          });
    }

    @Override
    public void close() {}
  }
}

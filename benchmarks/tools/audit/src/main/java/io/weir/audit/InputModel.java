package io.weir.audit;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;

/** The traced input, and the results of one failure-free run over it. */
final class InputModel {
  /** Columns by offset. */
  record Partition(
      LongArrayList keys,
      LongArrayList timestamps,
      LongArrayList checksums,
      LongArrayList versionNumbers) {}

  final List<Partition> partitions =
      IntStream.range(0, AuditJob.PARTITION_COUNT)
          .mapToObj(
              _ ->
                  new Partition(
                      new LongArrayList(),
                      new LongArrayList(),
                      new LongArrayList(),
                      new LongArrayList()))
          .toList();
  final WindowModel keyWindows = new WindowModel(AuditJob.WINDOW_KEY_COUNT);
  final WindowModel speculatedWindows = new WindowModel(AuditJob.WINDOW_KEY_COUNT);
  final WindowModel groupWindows = new WindowModel(AuditJob.GROUP_COUNT);

  /** The last update of each running aggregate. */
  final Rows.Running[] lastUpdates =
      IntStream.range(0, AuditJob.RUNNING_KEY_COUNT)
          .mapToObj(key -> new Rows.Running(key, 0, 0))
          .toArray(Rows.Running[]::new);

  /** By route, the number of the last version with each timestamp. */
  private final List<TreeMap<Long, Long>> versions =
      IntStream.range(0, AuditJob.ROUTE_COUNT)
          .mapToObj(_ -> new TreeMap<>(Map.of(Long.MIN_VALUE, AuditJob.NO_VERSION)))
          .toList();

  private final long[] checksumsByKey = new long[AuditJob.KEY_COUNT];

  InputModel(Trace trace) throws IOException {
    trace.readRows(
        Rows.WrittenVersion.class,
        (row, _) -> versions.get((int) row.route()).put(row.timestamp(), row.number()));
    trace.readRows(Rows.Written.class, (row, _) -> addRecord(row));
  }

  boolean containsRecord(long partition, long offset, long key) {
    return partition >= 0
        && partition < partitions.size()
        && offset >= 0
        && offset < getPartition(partition).keys().size()
        && getPartition(partition).keys().getLong((int) offset) == key;
  }

  Partition getPartition(long index) {
    return partitions.get((int) index);
  }

  private void addRecord(Rows.Written row) {
    Partition partition = getPartition(row.partition());
    if (row.offset() != partition.keys().size()) {
      throw new IllegalStateException(
          "the broker lost or repeated input: expected offset="
              + partition.keys().size()
              + " in "
              + row);
    }
    int key = (int) row.key();
    checksumsByKey[key] = AuditJob.extendChecksum(checksumsByKey[key], row.offset(), row.amount());
    partition.keys().addLong(key);
    partition.timestamps().addLong(row.timestamp());
    partition.checksums().addLong(checksumsByKey[key]);
    partition
        .versionNumbers()
        .addLong(versions.get((int) row.route()).floorEntry(row.time()).getValue());
    keyWindows.addRecord(key % AuditJob.WINDOW_KEY_COUNT, row.time(), row.amount());
    if (ExtendedGraph.isSpeculated(row.time(), row.amount())) {
      speculatedWindows.addRecord(key % AuditJob.WINDOW_KEY_COUNT, row.time(), row.amount());
    }
    Rows.Running previous = lastUpdates[key % AuditJob.RUNNING_KEY_COUNT];
    lastUpdates[(int) previous.key()] =
        new Rows.Running(previous.key(), previous.total() + row.amount(), previous.count() + 1);
    groupWindows.addRecord((int) row.group(), row.time(), row.amount());
  }
}

package io.weir.runtime.operator.source;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** Limits the heap of the records that all partitions of a task hold at time jumps. */
final class HeldRecordBudget {
  private final LongSupplier limitBytes;
  private final BiConsumer<Integer, List<HeldRecord>> spillOutput;
  private final Set<SourcePartition> partitions = new LinkedHashSet<>();

  /** An upper bound, since it includes the records that were emitted after the last count. */
  private long heapBytes;

  HeldRecordBudget(LongSupplier limitBytes, BiConsumer<Integer, List<HeldRecord>> spillOutput) {
    this.limitBytes = limitBytes;
    this.spillOutput = spillOutput;
  }

  /** Counts all records of a restored run. */
  void addRun(SourcePartition partition) {
    addBytes(partition, sumHeapBytes(partition));
  }

  /** Counts a record that the partition's filter has taken. */
  void addBytes(SourcePartition partition, long sizeBytes) {
    partitions.add(partition);
    heapBytes += sizeBytes;
    if (heapBytes <= limitBytes.getAsLong()) {
      return;
    }
    heapBytes = partitions.stream().mapToLong(HeldRecordBudget::sumHeapBytes).sum();
    if (heapBytes > limitBytes.getAsLong() / 2) {
      partitions.forEach(this::spillRun);
      partitions.clear();
      heapBytes = 0;
    }
  }

  void spillRun(SourcePartition partition) {
    spillOutput.accept(partition.index, partition.jumps.listHeapRecords());
    partition.jumps.replaceRecordsWithStubs();
  }

  private static long sumHeapBytes(SourcePartition partition) {
    return partition.jumps.listHeapRecords().stream().mapToLong(HeldRecord::getSizeBytes).sum();
  }
}

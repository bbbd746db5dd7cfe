package io.weir.testing.connector;

import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects what a source reader emits, for its tests. */
public final class RecordingOutput<T> implements SourceOutput<T> {
  /** One decoded record. */
  public record Entry<T>(int partition, long offset, long nextOffset, T value) {}

  public final List<Entry<T>> entries = new ArrayList<>();

  /** The messages of the malformed records. */
  public final List<String> errors = new ArrayList<>();

  /** The position that a checkpoint would store for each partition. */
  public final Map<Integer, Long> nextOffsets = new HashMap<>();

  public final Set<Integer> finishedPartitions = new HashSet<>();

  /** The partitions for which {@link #shouldPausePartition} returns true. */
  public final Set<Integer> pausedPartitions = new HashSet<>();

  /** The last reported partition count, or 0. */
  public int partitionCount;

  /** The result of {@link #emitRecord}. */
  public boolean accepting = true;

  @Override
  public boolean emitRecord(SourceRecord record, Decoder<T> decoder) {
    nextOffsets.put(record.partition, record.nextOffset);
    try {
      if (record.valueLength > 0) {
        T value = decoder.decodeValue(record.array, record.valueOffset, record.valueLength);
        entries.add(new Entry<>(record.partition, record.offset, record.nextOffset, value));
      }
    } catch (MalformedRecordException exception) {
      errors.add(String.valueOf(exception.getMessage()));
    }
    return accepting;
  }

  @Override
  public boolean shouldPausePartition(int partition) {
    return pausedPartitions.contains(partition);
  }

  @Override
  public void advanceOffset(int partition, long nextOffset) {
    nextOffsets.put(partition, nextOffset);
  }

  @Override
  public void finishPartition(int partition) {
    finishedPartitions.add(partition);
  }

  @Override
  public void updatePartitionCount(int count) {
    partitionCount = count;
  }

  public List<T> listValues() {
    return entries.stream().map(Entry::value).toList();
  }
}

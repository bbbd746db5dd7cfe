package io.weir.flowcheck.job;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;

/**
 * A replayable log whose records are a function of their partition and offset.
 *
 * @param partitionRate the records per second of log time in each partition
 * @param paced true if a record is readable only once the wall clock has reached its log time
 * @param silenceable true if {@code SILENCE_PARTITION} applies to this log's partition 0
 */
record GeneratedLog<T>(
    RunDirectory directory,
    String name,
    Class<T> recordType,
    Generator<T> generator,
    int partitionCount,
    long startMillis,
    long partitionRate,
    boolean paced,
    boolean silenceable)
    implements Source<T> {
  /** Creates the record at a position. */
  interface Generator<T> {
    T createRecord(int partition, long offset);
  }

  @Override
  public Class<T> getRecordType() {
    return recordType;
  }

  @Override
  public int fetchPartitionCount() {
    return partitionCount;
  }

  @Override
  public SourceReader<T> createReader(ConnectorContext context, Runnable wakeUp) {
    return new GeneratedReader<>(this, wakeUp);
  }

  long getLogTime(long offset) {
    return startMillis + offset * 1000 / partitionRate;
  }

  /** Returns the first offset whose log time is above {@code epochMillis}. */
  long getOffsetAfter(long epochMillis) {
    return Math.max(0, Math.ceilDiv((epochMillis - startMillis + 1) * partitionRate, 1000));
  }

  /** Returns the offset at which {@code END_INPUT} ended the partition, or Long.MAX_VALUE. */
  long readEndOffset(int partition) {
    long[] offsets = directory.readNumbers(getEndFileName(partition));
    return offsets.length == 0 ? Long.MAX_VALUE : offsets[0];
  }

  String getEndFileName(int partition) {
    return name + "-" + partition + ".end";
  }
}

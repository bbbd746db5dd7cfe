package io.weir.flowcheck.job;

import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.flowcheck.job.RunDirectory.Flag;
import io.weir.flowcheck.job.RunDirectory.FlagReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Reads the partitions of a {@link GeneratedLog} in turn. */
final class GeneratedReader<T> implements SourceReader<T> {
  private static final long POLL_INTERVAL_MILLIS = 10;
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  private static final class Partition {
    final int index;
    long nextOffset;
    long endOffset;

    Partition(int index, long nextOffset, long endOffset) {
      this.index = index;
      this.nextOffset = nextOffset;
      this.endOffset = endOffset;
    }
  }

  private final GeneratedLog<T> log;
  private final ArrayDeque<Partition> partitions = new ArrayDeque<>();
  private final SourceRecord record = new SourceRecord();
  private final Decoder<T> decoder;
  private final FlagReader endInput;
  private final FlagReader silencePartition;
  private final Future<?> wakeUps;

  GeneratedReader(GeneratedLog<T> log, Runnable wakeUp) {
    this.log = log;
    decoder = (_, _, _) -> log.generator().createRecord(record.partition, record.offset);
    endInput = log.directory().createReader(Flag.END_INPUT);
    silencePartition = log.directory().createReader(Flag.SILENCE_PARTITION);
    wakeUps = TIMER.scheduleWithFixedDelay(wakeUp, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    // A record with an empty value would be a heartbeat.
    record.array = new byte[1];
    record.valueLength = 1;
  }

  @Override
  public void addPartition(int partition, long startOffset) {
    partitions.add(
        new Partition(partition, Math.max(0, startOffset), log.readEndOffset(partition)));
  }

  @Override
  public boolean pollRecords(SourceOutput<T> output) throws IOException {
    for (int remaining = partitions.size(); remaining > 0; remaining--) {
      Partition partition = partitions.removeFirst();
      if (partition.endOffset == Long.MAX_VALUE && endInput.isSet()) {
        partition.endOffset = partition.nextOffset;
        log.directory().writeNumbers(log.getEndFileName(partition.index), partition.endOffset);
      }
      if (partition.nextOffset == partition.endOffset) {
        output.finishPartition(partition.index);
        continue;
      }
      partitions.addLast(partition);
      for (long limit = getReadableOffset(partition); partition.nextOffset < limit; ) {
        record.partition = partition.index;
        record.offset = partition.nextOffset++;
        record.nextOffset = partition.nextOffset;
        record.timestamp = log.getLogTime(record.offset);
        if (!output.emitRecord(record, decoder)) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {
    if (nextOffsets.containsKey(0)) {
      log.directory().appendCommitTime();
    }
  }

  @Override
  public long getLag() {
    return log.paced()
        ? partitions.stream()
            .mapToLong(
                partition -> Math.max(0, getReadableOffset(partition) - partition.nextOffset))
            .sum()
        : 0;
  }

  @Override
  public void close() {
    wakeUps.cancel(false);
  }

  private long getReadableOffset(Partition partition) {
    if (log.silenceable() && partition.index == 0 && silencePartition.isSet()) {
      return partition.nextOffset;
    }
    return log.paced()
        ? Math.min(partition.endOffset, log.getOffsetAfter(System.currentTimeMillis()))
        : partition.endOffset;
  }
}

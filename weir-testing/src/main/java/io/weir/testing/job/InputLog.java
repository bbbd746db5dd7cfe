package io.weir.testing.job;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.KeyDecoder;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.connector.StartPosition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The partitions that replace a job's source. Offsets count a partition's entries from 0. */
final class InputLog {
  /** A null value is a tombstone if there is a key, and otherwise a heartbeat. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(long logTime, byte @Nullable [] key, @Nullable Object value) {}

  final int partitionCount;
  private final Map<Integer, List<Entry>> entriesByPartition = new HashMap<>();
  private final List<Runnable> wakeUps = new ArrayList<>();
  private Class<?> recordType = Object.class;
  private boolean finished;

  InputLog(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  void appendEntry(int partition, long logTime, byte @Nullable [] key, @Nullable Object value) {
    if (finished) {
      throw new IllegalStateException("finishInput has been called");
    }
    if (partition < 0 || partition >= partitionCount) {
      throw new IllegalArgumentException(
          "partition=" + partition + " is not below partitionCount=" + partitionCount);
    }
    getEntries(partition).add(new Entry(logTime, key, recordType.cast(value)));
    wakeUps.forEach(Runnable::run);
  }

  void finishLog() {
    finished = true;
    wakeUps.forEach(Runnable::run);
  }

  <T> Source<T> createSource(Class<T> type) {
    return createSource(type, null, false);
  }

  <T> Source<T> createSource(Class<T> type, @Nullable KeyDecoder<?> keyDecoder, boolean bounded) {
    return createSource(type, keyDecoder, bounded, false, true, StartPosition.earliest());
  }

  /** Returns a source with the properties of {@code original} that reads this log. */
  <T> Source<T> replaceSource(Source<T> original) {
    return createSource(
        original.getRecordType(),
        original.getKeyDecoder(),
        original.isBounded(),
        original.hasSequentialPartitions(),
        original.hasTimestamps(),
        original.getStartPosition());
  }

  <T> Source<T> createSource(
      Class<T> type,
      @Nullable KeyDecoder<?> keyDecoder,
      boolean bounded,
      boolean sequential,
      boolean timestamped,
      StartPosition start) {
    recordType = type;
    return new Source<>() {
      @Override
      public Class<T> getRecordType() {
        return type;
      }

      @Override
      public @Nullable KeyDecoder<?> getKeyDecoder() {
        return keyDecoder;
      }

      @Override
      public boolean isBounded() {
        return bounded;
      }

      @Override
      public boolean hasTimestamps() {
        return timestamped;
      }

      @Override
      public boolean hasSequentialPartitions() {
        return sequential;
      }

      @Override
      public int fetchPartitionCount() {
        return partitionCount;
      }

      @Override
      public StartPosition getStartPosition() {
        return start;
      }

      @Override
      public List<OffsetRange> fetchStartRanges(StartPosition position) throws IOException {
        if (!timestamped) {
          return Source.super.fetchStartRanges(position);
        }
        return IntStream.range(0, partitionCount)
            .mapToObj(
                partition -> {
                  long offset = findOffset(partition, position);
                  return new OffsetRange(offset, Math.max(offset, getEntries(partition).size()));
                })
            .toList();
      }

      /** A job starts before its input is piped, so that input stands for the rest of a log. */
      @Override
      public long fetchMaxSkippedTime(
          List<Long> startOffsets,
          @Nullable ToLongFunction<? super T> timeFunction,
          long latenessMillis) {
        if (entriesByPartition.values().stream().allMatch(List::isEmpty)) {
          return start instanceof StartPosition.Time(Instant time)
              ? time.toEpochMilli() - 1
              : Long.MIN_VALUE;
        }
        return listSkippedTimes(startOffsets, timeFunction).reduce(Long.MIN_VALUE, Math::max);
      }

      @Override
      public void scanSkippedTimes(
          List<Long> startOffsets,
          ToLongFunction<? super T> timeFunction,
          Duration timeout,
          LongConsumer timeConsumer) {
        listSkippedTimes(startOffsets, timeFunction).forEach(timeConsumer);
      }

      @Override
      public void scanFirstRecords(List<Long> startOffsets, Predicate<? super T> visitor) {
        for (int partition = 0; partition < partitionCount; partition++) {
          List<Entry> entries = getEntries(partition);
          long offset = partition < startOffsets.size() ? startOffsets.get(partition) : 0;
          for (; offset < entries.size(); offset++) {
            Object value = entries.get((int) offset).value();
            if (type.isInstance(value) && !visitor.test(type.cast(value))) {
              return;
            }
          }
        }
      }

      private LongStream listSkippedTimes(
          List<Long> startOffsets, @Nullable ToLongFunction<? super T> timeFunction) {
        return IntStream.range(0, partitionCount)
            .boxed()
            .flatMap(partition -> getEntries(partition).stream().limit(startOffsets.get(partition)))
            .filter(entry -> timeFunction == null || entry.value() != null)
            .mapToLong(
                entry ->
                    timeFunction == null
                        ? entry.logTime()
                        : timeFunction.applyAsLong(type.cast(requireNonNull(entry.value()))));
      }

      @Override
      public SourceReader<T> createReader(ConnectorContext context, Runnable wakeUp) {
        wakeUps.add(wakeUp);
        return new Reader<>(type, wakeUp);
      }
    };
  }

  /** The driver has no consumer groups, so each is at the start of the piped input. */
  private long findOffset(int partition, StartPosition position) {
    List<Entry> entries = getEntries(partition);
    return switch (position) {
      case StartPosition.Earliest _, StartPosition.ConsumerGroup _ -> 0;
      case StartPosition.Latest _ -> entries.size();
      case StartPosition.Time(Instant time) ->
          entries.stream().takeWhile(entry -> entry.logTime() < time.toEpochMilli()).count();
      case StartPosition.Offsets(Map<Integer, Long> offsets) -> {
        if (!offsets.containsKey(partition)) {
          throw new IllegalArgumentException("the start position lacks partition=" + partition);
        }
        yield offsets.get(partition);
      }
    };
  }

  private List<Entry> getEntries(int partition) {
    return entriesByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
  }

  private final class Reader<T> implements SourceReader<T> {
    private final Class<T> type;
    private final Runnable wakeUp;
    private final Map<Integer, Integer> nextOffsets = new TreeMap<>();

    Reader(Class<T> type, Runnable wakeUp) {
      this.type = type;
      this.wakeUp = wakeUp;
    }

    @Override
    public void addPartition(int partition, long startOffset) {
      nextOffsets.put(partition, (int) Math.max(0, startOffset));
    }

    @Override
    public boolean pollRecords(SourceOutput<T> output) {
      for (Map.Entry<Integer, Integer> position : nextOffsets.entrySet()) {
        while (position.getValue() < getEntries(position.getKey()).size()) {
          if (!emitEntry(position.getKey(), position.setValue(position.getValue() + 1), output)) {
            return true;
          }
        }
        if (finished) {
          output.finishPartition(position.getKey());
        }
      }
      return false;
    }

    /** The log keeps all entries. */
    @Override
    public void acknowledgeOffsets(Map<Integer, Long> offsets) {}

    @Override
    public void close() {
      wakeUps.remove(wakeUp);
    }

    private boolean emitEntry(int partition, int offset, SourceOutput<T> output) {
      Entry entry = getEntries(partition).get(offset);
      var record = new SourceRecord();
      record.partition = partition;
      record.offset = offset;
      record.nextOffset = offset + 1L;
      record.timestamp = entry.logTime();
      if (entry.value() != null) {
        record.array = ("<" + entry.value() + ">").getBytes(StandardCharsets.UTF_8);
        record.valueLength = record.array.length;
      } else if (entry.key() != null) {
        record.array = entry.key();
        record.keyLength = record.array.length;
      } else {
        record.logAppendTime = true;
      }
      return output.emitRecord(record, (_, _, _) -> type.cast(requireNonNull(entry.value())));
    }
  }
}

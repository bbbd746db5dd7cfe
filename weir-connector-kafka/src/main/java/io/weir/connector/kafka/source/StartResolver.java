package io.weir.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.StartPosition;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogOffsets;
import io.weir.connector.kafka.client.LogScanner;
import io.weir.connector.kafka.client.TopicDefinition;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/** Resolves a {@link StartPosition} in a topic, and bounds the times of what it skips. Blocks. */
public final class StartResolver {
  /** The result of a time function for a record without a time, and of a start that skips none. */
  public static final long NO_TIME = Long.MIN_VALUE;

  private static final long UNKNOWN_TIME = Long.MAX_VALUE;

  /** The stored size of the skipped records that planning reads, which has a timeout of 60 s. */
  private static final long MAX_SCANNED_BYTES = 128L << 20;

  /** A skipped record this far ahead of the clock would withhold every window until its time. */
  private static final Duration MAX_CLOCK_LEAD = Duration.ofDays(1);

  private final BrokerClient client;
  private final TopicDefinition topic;
  private final LogScanner scanner;
  private final Set<Integer> partitions;
  private final Map<Integer, Long> logStartOffsets;
  private final Map<Integer, Long> stableOffsets;

  public StartResolver(BrokerClient client, String topicName) throws IOException {
    this.client = client;
    topic = TopicDefinition.fetchDefinition(client, topicName);
    scanner = new LogScanner(client, topic);
    partitions =
        IntStream.range(0, topic.leaders().size())
            .boxed()
            .collect(Collectors.toCollection(TreeSet::new));
    // A record that a later search misses is after these offsets.
    stableOffsets = LogOffsets.fetchStableOffsets(client, topic.layout(), partitions);
    logStartOffsets = scanner.fetchOffsets(partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP);
  }

  /** Implements {@link io.weir.api.connector.Source#fetchStartRanges}. */
  public List<OffsetRange> fetchRanges(StartPosition position) throws IOException {
    Map<Integer, Long> offsets =
        switch (position) {
          case StartPosition.Earliest _ -> logStartOffsets;
          case StartPosition.Latest _ -> stableOffsets;
          case StartPosition.Time(Instant time) -> fetchTimeOffsets(time.toEpochMilli());
          case StartPosition.Offsets(Map<Integer, Long> given) ->
              checkOffsets(given, "the start position");
          case StartPosition.ConsumerGroup(String group) -> fetchGroupOffsets(group);
        };
    var ranges = new ArrayList<OffsetRange>();
    for (int partition : partitions) {
      long offset = getOffset(offsets, partition);
      ranges.add(new OffsetRange(offset, Math.max(offset, getOffset(stableOffsets, partition))));
    }
    return ranges;
  }

  /**
   * Implements {@link io.weir.api.connector.Source#fetchMaxSkippedTime}.
   *
   * @param timeFunction takes a partition and a record, and returns its time or {@link #NO_TIME};
   *     null for the log's timestamps
   */
  public long fetchMaxSkippedTime(
      List<Long> offsets,
      @Nullable ToLongBiFunction<Integer, Record> timeFunction,
      long latenessMillis)
      throws IOException {
    var skippingOffsets = new HashMap<Integer, Long>();
    var truncatedPartitions = new TreeSet<Integer>();
    for (int partition = 0; partition < offsets.size(); partition++) {
      long offset = offsets.get(partition);
      long logStartOffset = getOffset(logStartOffsets, partition);
      if (offset > logStartOffset) {
        skippingOffsets.put(partition, offset);
      }
      if (logStartOffset > 0) {
        truncatedPartitions.add(partition);
      }
    }
    long time =
        timeFunction == null
            ? searchMaxTimestamp(skippingOffsets)
            : scanMaxTime(skippingOffsets, timeFunction, false);
    long firstTime =
        readMaxFirstTime(
            truncatedPartitions,
            timeFunction == null ? (_, record) -> record.timestamp() : timeFunction);
    if (firstTime != NO_TIME) {
      time = Math.max(time, Math.min(firstTime, UNKNOWN_TIME - latenessMillis) + latenessMillis);
    }
    return time > Instant.now().plus(MAX_CLOCK_LEAD).toEpochMilli() ? UNKNOWN_TIME : time;
  }

  private Map<Integer, Long> fetchTimeOffsets(long timestamp) throws IOException {
    var offsets = new HashMap<>(stableOffsets);
    scanner
        .fetchOffsets(partitions, timestamp)
        .forEach(
            (partition, offset) -> {
              if (offset >= 0) {
                offsets.merge(partition, offset, Math::min);
              }
            });
    return offsets;
  }

  /** A consumer commits no offset for a partition that has had no record. */
  private Map<Integer, Long> fetchGroupOffsets(String group) throws IOException {
    var offsets =
        new HashMap<>(OffsetCommitter.fetchGroupOffsets(client, group, topic.name(), partitions));
    if (offsets.isEmpty()) {
      throw new IllegalArgumentException(
          "group=%s has committed no offset for topic=%s: check its name, and that its consumer commits offsets"
              .formatted(group, topic.name()));
    }
    for (int partition : partitions) {
      if (getOffset(stableOffsets, partition) == getOffset(logStartOffsets, partition)) {
        offsets.putIfAbsent(partition, getOffset(logStartOffsets, partition));
      }
    }
    return checkOffsets(offsets, "group=" + group);
  }

  private Map<Integer, Long> checkOffsets(Map<Integer, Long> offsets, String origin)
      throws IOException {
    if (!offsets.keySet().equals(partitions)) {
      throw new IllegalArgumentException(
          "%s has offsets for partitions=%s, and topic=%s has partitionCount=%d: give each partition an offset"
              .formatted(origin, new TreeSet<>(offsets.keySet()), topic.name(), partitions.size()));
    }
    Map<Integer, Long> endOffsets = scanner.fetchEndOffsets(partitions);
    for (int partition : partitions) {
      long offset = getOffset(offsets, partition);
      long startOffset = getOffset(logStartOffsets, partition);
      long endOffset = getOffset(endOffsets, partition);
      if (offset < startOffset || offset > endOffset) {
        throw new IllegalArgumentException(
            "%s has offset=%d for topic=%s partition=%d, which has startOffset=%d and endOffset=%d"
                .formatted(origin, offset, topic.name(), partition, startOffset, endOffset));
      }
    }
    return offsets;
  }

  /**
   * Returns the largest timestamp before {@code endOffsets}, by a binary search in the brokers'
   * time indexes. Those include aborted records and transaction markers.
   */
  private long searchMaxTimestamp(Map<Integer, Long> endOffsets) throws IOException {
    long reachedTimestamp = -1;
    long unreachedTimestamp = 1L << 62;
    Set<Integer> candidates = endOffsets.keySet();
    while (!candidates.isEmpty() && unreachedTimestamp - reachedTimestamp > 1) {
      long timestamp = (reachedTimestamp + unreachedTimestamp) / 2;
      Set<Integer> matches =
          scanner.fetchOffsets(candidates, timestamp).entrySet().stream()
              .filter(found -> found.getValue() >= 0)
              .filter(found -> found.getValue() < getOffset(endOffsets, found.getKey()))
              .map(Map.Entry::getKey)
              .collect(Collectors.toSet());
      if (matches.isEmpty()) {
        unreachedTimestamp = timestamp;
      } else {
        reachedTimestamp = timestamp;
        candidates = matches;
      }
    }
    return reachedTimestamp < 0 ? NO_TIME : reachedTimestamp;
  }

  /** Returns the largest time that one of the {@code truncatedPartitions} starts with. */
  private long readMaxFirstTime(
      Set<Integer> truncatedPartitions, ToLongBiFunction<Integer, Record> timeFunction)
      throws IOException {
    var endOffsets = new HashMap<>(stableOffsets);
    endOffsets.keySet().retainAll(truncatedPartitions);
    return scanMaxTime(endOffsets, timeFunction, true);
  }

  /**
   * Returns the largest time from each partition's log start to {@code endOffsets}, or {@code
   * UNKNOWN_TIME} if it has stopped at {@link #MAX_SCANNED_BYTES}. No index has the times in the
   * values, and any one record can be ahead of all later ones.
   *
   * @param firstOnly true to read each partition only up to its first time
   */
  private long scanMaxTime(
      Map<Integer, Long> endOffsets,
      ToLongBiFunction<Integer, Record> timeFunction,
      boolean firstOnly)
      throws IOException {
    var startOffsets = new HashMap<>(logStartOffsets);
    startOffsets.keySet().retainAll(endOffsets.keySet());
    var byteCount = new AtomicLong();
    var maxTime = new LongAccumulator(Math::max, NO_TIME);
    scanner.scanBatches(
        startOffsets,
        endOffsets,
        (partition, batch) -> {
          if (byteCount.get() > MAX_SCANNED_BYTES) {
            return false;
          }
          for (Record record : batch) {
            boolean included =
                !batch.isControlBatch()
                    && record.offset() >= getOffset(startOffsets, partition)
                    && record.offset() < getOffset(endOffsets, partition);
            long time = included ? timeFunction.applyAsLong(partition, record) : NO_TIME;
            maxTime.accumulate(time);
            if (firstOnly && time != NO_TIME) {
              return false;
            }
          }
          byteCount.addAndGet(batch.sizeInBytes());
          return true;
        });
    return byteCount.get() <= MAX_SCANNED_BYTES ? maxTime.get() : UNKNOWN_TIME;
  }

  private static long getOffset(Map<Integer, Long> offsets, int partition) {
    return requireNonNull(offsets.get(partition));
  }
}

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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/** Resolves a {@link StartPosition} in a topic, and bounds the times of what it skips. Blocks. */
public final class StartResolver {
  /** The result of a time function for a record without a time, and of a start that skips none. */
  public static final long NO_TIME = Long.MIN_VALUE;

  /** The result of a time function for a record whose time cannot be read. */
  public static final long UNKNOWN_TIME = Long.MAX_VALUE;

  /** The stored size of the skipped records that planning reads, which has a timeout of 60 s. */
  private static final long MAX_SCANNED_BYTES = 128L << 20;

  /** The same for a scan that needs only the headers of the batches. */
  private static final long MAX_SCANNED_BATCH_BYTES = 1L << 30;

  /** Ends a scan of the first records if too few of them are valid. */
  private static final long MAX_SAMPLED_BYTES = 2L << 20;

  private static final long FIRST_RANGE_OFFSET_COUNT = 64;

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
            : scanMaxTime(skippingOffsets, timeFunction);
    long firstTime =
        readMaxFirstTime(
            truncatedPartitions,
            timeFunction == null ? (_, record) -> record.timestamp() : timeFunction);
    if (firstTime != NO_TIME) {
      time = Math.max(time, Math.min(firstTime, UNKNOWN_TIME - latenessMillis) + latenessMillis);
    }
    return time > Instant.now().plus(MAX_CLOCK_LEAD).toEpochMilli() ? UNKNOWN_TIME : time;
  }

  /**
   * Implements {@link io.weir.api.connector.Source#scanSkippedTimes}. Kafka reads only forward, so
   * it scans growing ranges of offsets, newest first, until {@code deadlineNanos}.
   */
  public void scanSkippedTimes(
      List<Long> offsets,
      ToLongBiFunction<Integer, Record> timeFunction,
      long deadlineNanos,
      LongConsumer timeConsumer)
      throws IOException {
    BooleanSupplier isBeforeDeadline = () -> System.nanoTime() - deadlineNanos < 0;
    var endOffsets = new HashMap<Integer, Long>();
    for (int partition = 0; partition < offsets.size(); partition++) {
      endOffsets.put(partition, offsets.get(partition));
    }
    for (long offsetCount = FIRST_RANGE_OFFSET_COUNT;
        !endOffsets.isEmpty() && isBeforeDeadline.getAsBoolean();
        offsetCount *= 2) {
      Map<Integer, Long> startOffsets = selectLogStarts(endOffsets.keySet());
      for (int partition : endOffsets.keySet()) {
        startOffsets.merge(partition, getOffset(endOffsets, partition) - offsetCount, Math::max);
      }
      scanner.scanBatches(
          startOffsets,
          endOffsets,
          isBeforeDeadline,
          (partition, batch) -> {
            for (Record record : batch) {
              if (batch.isControlBatch()
                  || record.offset() >= getOffset(endOffsets, partition)
                  || !isBeforeDeadline.getAsBoolean()) {
                break;
              }
              long time =
                  record.offset() < getOffset(startOffsets, partition)
                      ? NO_TIME
                      : timeFunction.applyAsLong(partition, record);
              if (time != NO_TIME && time != UNKNOWN_TIME) {
                timeConsumer.accept(time);
              }
            }
            return isBeforeDeadline.getAsBoolean();
          });
      endOffsets.putAll(startOffsets);
      endOffsets.entrySet().removeAll(logStartOffsets.entrySet());
    }
  }

  /**
   * Implements {@link io.weir.api.connector.Source#scanFirstRecords}. The {@code visitor} takes a
   * partition and a record.
   */
  public void scanFirstRecords(List<Long> offsets, BiPredicate<Integer, Record> visitor)
      throws IOException {
    var startOffsets = new HashMap<>(logStartOffsets);
    for (int partition = 0; partition < offsets.size(); partition++) {
      startOffsets.merge(partition, offsets.get(partition), Math::max);
    }
    var remainingBytes = new AtomicLong(MAX_SAMPLED_BYTES);
    scanner.scanBatches(
        startOffsets,
        stableOffsets,
        () -> remainingBytes.get() > 0,
        (partition, batch) -> {
          if (remainingBytes.getAndAdd(-batch.sizeInBytes()) <= 0) {
            return false;
          }
          for (Record record : batch) {
            if (!batch.isControlBatch()
                && record.offset() >= getOffset(startOffsets, partition)
                && !visitor.test(partition, record)) {
              remainingBytes.set(0);
              return false;
            }
          }
          return true;
        });
  }

  /**
   * A broker's time index also matches aborted records, and transaction markers, which have its own
   * clock's time. So the search continues from the broker's result.
   */
  private Map<Integer, Long> fetchTimeOffsets(long timestamp) throws IOException {
    var indexOffsets = new HashMap<>(scanner.fetchOffsets(partitions, timestamp));
    indexOffsets.values().removeIf(offset -> offset < 0);
    var searches = new HashMap<Integer, CommittedRecordSearch>();
    indexOffsets.forEach(
        (partition, offset) ->
            searches.put(
                partition, new CommittedRecordSearch(offset, timestamp, Record::timestamp)));
    boolean complete =
        scanBatches(
            indexOffsets,
            stableOffsets,
            MAX_SCANNED_BATCH_BYTES,
            (partition, batch) -> {
              CommittedRecordSearch search = requireNonNull(searches.get(partition));
              if (batch.isControlBatch() || batch.maxTimestamp() >= timestamp) {
                search.visitBatch(batch);
              }
              return !search.isComplete();
            });
    if (!complete) {
      throw new IllegalArgumentException(
          "the time index of topic=%s matches transaction markers or aborted records at time=%s, and the first committed record of that time is not within byteCount=%d after them: give the offsets instead"
              .formatted(topic.name(), Instant.ofEpochMilli(timestamp), MAX_SCANNED_BATCH_BYTES));
    }
    var offsets = new HashMap<>(stableOffsets);
    searches.forEach(
        (partition, search) ->
            search.getMatch().ifPresent(match -> offsets.put(partition, match.offset())));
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
   * time indexes. Those include aborted records. If the result is that of a transaction marker, it
   * scans for that of the records.
   */
  private long searchMaxTimestamp(Map<Integer, Long> endOffsets) throws IOException {
    long reachedTimestamp = -1;
    long unreachedTimestamp = 1L << 62;
    Set<Integer> candidates = endOffsets.keySet();
    Map<Integer, Long> matchOffsets = Map.of();
    while (!candidates.isEmpty() && unreachedTimestamp - reachedTimestamp > 1) {
      long timestamp = (reachedTimestamp + unreachedTimestamp) / 2;
      Map<Integer, Long> matches =
          scanner.fetchOffsets(candidates, timestamp).entrySet().stream()
              .filter(found -> found.getValue() >= 0)
              .filter(found -> found.getValue() < getOffset(endOffsets, found.getKey()))
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
      if (matches.isEmpty()) {
        unreachedTimestamp = timestamp;
      } else {
        reachedTimestamp = timestamp;
        candidates = matches.keySet();
        matchOffsets = matches;
      }
    }
    if (reachedTimestamp < 0) {
      return NO_TIME;
    }
    return areAllMarkers(matchOffsets, endOffsets)
        ? Math.min(reachedTimestamp, scanMaxTimestamp(endOffsets))
        : reachedTimestamp;
  }

  private boolean areAllMarkers(Map<Integer, Long> offsets, Map<Integer, Long> endOffsets)
      throws IOException {
    var allMarkers = new AtomicBoolean(true);
    scanner.scanBatches(
        offsets,
        endOffsets,
        (_, batch) -> {
          allMarkers.compareAndSet(true, batch.isControlBatch());
          return false;
        });
    return allMarkers.get();
  }

  /** Returns the largest timestamp of a record, or {@code UNKNOWN_TIME} for a too long scan. */
  private long scanMaxTimestamp(Map<Integer, Long> endOffsets) throws IOException {
    var maxTimestamp = new LongAccumulator(Math::max, NO_TIME);
    boolean complete =
        scanBatches(
            selectLogStarts(endOffsets.keySet()),
            endOffsets,
            MAX_SCANNED_BATCH_BYTES,
            (partition, batch) -> {
              if (batch.nextOffset() > getOffset(endOffsets, partition)) {
                maxTimestamp.accumulate(
                    findMaxTime(partition, batch, endOffsets, (_, record) -> record.timestamp()));
              } else if (!batch.isControlBatch()) {
                maxTimestamp.accumulate(batch.maxTimestamp());
              }
              return true;
            });
    return complete ? maxTimestamp.get() : UNKNOWN_TIME;
  }

  /** Returns the largest time that one of the {@code truncatedPartitions} starts with. */
  private long readMaxFirstTime(
      Set<Integer> truncatedPartitions, ToLongBiFunction<Integer, Record> timeFunction)
      throws IOException {
    Map<Integer, Long> startOffsets = selectLogStarts(truncatedPartitions);
    var searches = new HashMap<Integer, CommittedRecordSearch>();
    startOffsets.forEach(
        (partition, offset) ->
            searches.put(
                partition,
                new CommittedRecordSearch(
                    offset, NO_TIME + 1, record -> timeFunction.applyAsLong(partition, record))));
    boolean complete =
        scanBatches(
            startOffsets,
            stableOffsets,
            MAX_SCANNED_BATCH_BYTES,
            (partition, batch) -> {
              CommittedRecordSearch search = requireNonNull(searches.get(partition));
              search.visitBatch(batch);
              return !search.isComplete();
            });
    return searches.values().stream()
        .flatMap(search -> search.getMatch().stream())
        .mapToLong(CommittedRecordSearch.Match::time)
        .reduce(complete ? NO_TIME : UNKNOWN_TIME, Math::max);
  }

  /**
   * Returns the largest time from each partition's log start to {@code endOffsets}, or {@code
   * UNKNOWN_TIME} if it has stopped at {@link #MAX_SCANNED_BYTES}. No index has the times in the
   * values, and any one record can be ahead of all later ones.
   */
  private long scanMaxTime(
      Map<Integer, Long> endOffsets, ToLongBiFunction<Integer, Record> timeFunction)
      throws IOException {
    var maxTime = new LongAccumulator(Math::max, NO_TIME);
    boolean complete =
        scanBatches(
            selectLogStarts(endOffsets.keySet()),
            endOffsets,
            MAX_SCANNED_BYTES,
            (partition, batch) -> {
              maxTime.accumulate(findMaxTime(partition, batch, endOffsets, timeFunction));
              return true;
            });
    return complete ? maxTime.get() : UNKNOWN_TIME;
  }

  /** Returns the largest time of the records of {@code batch} before {@code endOffsets}. */
  private long findMaxTime(
      int partition,
      RecordBatch batch,
      Map<Integer, Long> endOffsets,
      ToLongBiFunction<Integer, Record> timeFunction) {
    long maxTime = NO_TIME;
    for (Record record : batch) {
      if (!batch.isControlBatch()
          && record.offset() >= getOffset(logStartOffsets, partition)
          && record.offset() < getOffset(endOffsets, partition)) {
        maxTime = Math.max(maxTime, timeFunction.applyAsLong(partition, record));
      }
    }
    return maxTime;
  }

  /**
   * Returns false if the batches after which {@code visitor} has continued exceed {@code maxBytes},
   * at which it stops.
   */
  private boolean scanBatches(
      Map<Integer, Long> startOffsets,
      Map<Integer, Long> endOffsets,
      long maxBytes,
      BiPredicate<Integer, RecordBatch> visitor)
      throws IOException {
    var byteCount = new AtomicLong();
    scanner.scanBatches(
        startOffsets,
        endOffsets,
        (partition, batch) ->
            byteCount.get() <= maxBytes
                && visitor.test(partition, batch)
                && byteCount.addAndGet(batch.sizeInBytes()) <= maxBytes);
    return byteCount.get() <= maxBytes;
  }

  private Map<Integer, Long> selectLogStarts(Set<Integer> selected) {
    var offsets = new HashMap<>(logStartOffsets);
    offsets.keySet().retainAll(selected);
    return offsets;
  }

  private static long getOffset(Map<Integer, Long> offsets, int partition) {
    return requireNonNull(offsets.get(partition));
  }
}

package io.weir.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import io.weir.codec.json.DebeziumPosition;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogScanner;
import io.weir.connector.kafka.client.TopicDefinition;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Reads Debezium's earlier events from the log. Debezium writes a change after its commit, so a
 * record's timestamp is at least the commit time of its own and of each earlier event.
 */
final class ChangeScanner {
  /** How far the clock of the records' timestamps may be behind that of the database. */
  private static final long MAX_CLOCK_SKEW_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /**
   * What is known at one offset of a partition.
   *
   * @param superseded by offset minus {@code startOffset}, the records before {@code endOffset}
   *     whose rows have had a later change
   */
  record Result(RecentChanges changes, long startOffset, long endOffset, BitSet superseded) {}

  private final LogScanner scanner;
  private final int partitionCount;

  ChangeScanner(BrokerClient client, String topic) throws IOException {
    TopicDefinition definition = TopicDefinition.fetchDefinition(client, topic);
    scanner = new LogScanner(client, definition);
    partitionCount = definition.leaders().size();
  }

  /** Reads the changes before {@code endOffsets} that their next events are likely to need. */
  Map<Integer, Result> fetchRecentChanges(Map<Integer, Long> endOffsets) throws IOException {
    Map<Integer, Long> logStartOffsets =
        scanner.fetchOffsets(endOffsets.keySet(), ListOffsetsRequest.EARLIEST_TIMESTAMP);
    var startOffsets = new HashMap<>(logStartOffsets);
    var fetched = new HashMap<Integer, RecentChanges>();
    endOffsets.forEach(
        (partition, endOffset) -> {
          var changes = new RecentChanges(partitionCount);
          fetched.put(partition, changes);
          startOffsets.merge(partition, endOffset - changes.maxRowCount, Math::max);
        });
    var firstTimestamps = new HashMap<Integer, Long>();
    var lastCommitMillis = new HashMap<Integer, Long>();
    scanRecords(
        startOffsets,
        endOffsets,
        (partition, record) -> {
          firstTimestamps.putIfAbsent(partition, record.timestamp());
          DebeziumPosition position = findPosition(record);
          var _ = acceptRecord(requireNonNull(fetched.get(partition)), record, position);
          if (position != null) {
            lastCommitMillis.put(partition, position.commitMillis());
          }
        });
    firstTimestamps.forEach(
        (partition, timestamp) -> {
          if (!requireNonNull(startOffsets.get(partition)).equals(logStartOffsets.get(partition))) {
            requireNonNull(fetched.get(partition)).minCommitMillis = timestamp;
          }
        });
    // The connector lags or repeats in the remaining partitions, which one scan reads together.
    lastCommitMillis
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue() >= requireNonNull(fetched.get(entry.getKey())).minCommitMillis);
    if (!lastCommitMillis.isEmpty()) {
      fetched.putAll(
          fetchChangesSince(
              Collections.min(lastCommitMillis.values()), lastCommitMillis.keySet(), endOffsets));
    }
    var results = new HashMap<Integer, Result>();
    fetched.forEach(
        (partition, changes) -> results.put(partition, new Result(changes, 0, 0, new BitSet())));
    return results;
  }

  /**
   * Decides the records from {@code offset} on, as many as fit the memory, by all earlier changes
   * of their rows.
   *
   * @param changes those before {@code offset}, which this does not modify
   * @param commitMillis that of the undecided position at {@code offset}
   */
  Result fetchSupersededRecords(
      int partition, long offset, RecentChanges changes, long commitMillis) throws IOException {
    Set<Integer> partitions = Set.of(partition);
    long endOffset =
        Math.clamp(
            requireNonNull(
                scanner
                    .fetchOffsets(partitions, ListOffsetsRequest.LATEST_TIMESTAMP)
                    .get(partition)),
            offset + 1,
            offset + RecentChanges.MAX_TOPIC_ROW_COUNT);
    Map<Integer, Long> offsets = Map.of(partition, offset);
    Map<Integer, Long> endOffsets = Map.of(partition, endOffset);
    var digests = new HashSet<UUID>();
    var commitTimes = new LongSummaryStatistics();
    commitTimes.accept(commitMillis);
    scanRecords(
        offsets,
        endOffsets,
        (_, record) -> {
          digests.add(computeDigest(record));
          if (findPosition(record) instanceof DebeziumPosition position) {
            commitTimes.accept(position.commitMillis());
          }
        });
    var rowChanges = new RecentChanges(1);
    var superseded = new BitSet();
    scanRecords(
        fetchStartOffsets(commitTimes.getMin(), partitions, offsets),
        endOffsets,
        (_, record) -> {
          if (digests.contains(computeDigest(record))
              && !acceptRecord(rowChanges, record, findPosition(record))
              && record.offset() >= offset) {
            superseded.set((int) (record.offset() - offset));
          }
        });
    return new Result(
        commitMillis < changes.minCommitMillis
            ? requireNonNull(fetchChangesSince(commitMillis, partitions, offsets).get(partition))
            : changes,
        offset,
        endOffset,
        superseded);
  }

  private Map<Integer, RecentChanges> fetchChangesSince(
      long commitMillis, Set<Integer> partitions, Map<Integer, Long> endOffsets)
      throws IOException {
    var fetched = new HashMap<Integer, RecentChanges>();
    Map<Integer, Long> startOffsets = fetchStartOffsets(commitMillis, partitions, endOffsets);
    for (int partition : partitions) {
      var changes = new RecentChanges(partitionCount);
      changes.minCommitMillis = commitMillis;
      fetched.put(partition, changes);
    }
    scanRecords(
        startOffsets,
        endOffsets,
        (partition, record) -> {
          var _ =
              acceptRecord(requireNonNull(fetched.get(partition)), record, findPosition(record));
        });
    return fetched;
  }

  /**
   * Returns offsets that precede each change from {@code commitMillis} on, and the recent ones
   * before {@code endOffsets}.
   */
  private Map<Integer, Long> fetchStartOffsets(
      long commitMillis, Set<Integer> partitions, Map<Integer, Long> endOffsets)
      throws IOException {
    var offsets =
        new HashMap<>(scanner.fetchOffsets(partitions, ListOffsetsRequest.EARLIEST_TIMESTAMP));
    int recentCount = new RecentChanges(partitionCount).maxRowCount;
    scanner
        .fetchOffsets(
            partitions, Math.max(commitMillis, MAX_CLOCK_SKEW_MILLIS) - MAX_CLOCK_SKEW_MILLIS)
        .forEach(
            (partition, offset) -> {
              long recentOffset = requireNonNull(endOffsets.get(partition)) - recentCount;
              offsets.merge(
                  partition, offset < 0 ? recentOffset : Math.min(offset, recentOffset), Math::max);
            });
    return offsets;
  }

  /**
   * Visits the records with a key. It omits transactions: they can be aborted, and a connector that
   * uses them repeats nothing.
   */
  private void scanRecords(
      Map<Integer, Long> startOffsets,
      Map<Integer, Long> endOffsets,
      BiConsumer<Integer, Record> visitor)
      throws IOException {
    scanner.scanBatches(
        startOffsets,
        endOffsets,
        (partition, batch) -> {
          long startOffset = requireNonNull(startOffsets.get(partition));
          long endOffset = requireNonNull(endOffsets.get(partition));
          if (!batch.isTransactional()) {
            for (Record record : batch) {
              if (record.hasKey()
                  && record.offset() >= startOffset
                  && record.offset() < endOffset) {
                visitor.accept(partition, record);
              }
            }
          }
          return true;
        });
  }

  private static boolean acceptRecord(
      RecentChanges changes, Record record, @Nullable DebeziumPosition position) {
    UUID digest = computeDigest(record);
    return record.hasValue()
        ? changes.acceptEvent(digest, position)
        : changes.acceptTombstone(digest);
  }

  private static UUID computeDigest(Record record) {
    return UUID.nameUUIDFromBytes(Utils.toArray(record.key()));
  }

  private static @Nullable DebeziumPosition findPosition(Record record) {
    return record.hasValue()
        ? DebeziumPosition.findPosition(Utils.toArray(record.value()), 0, record.valueSize())
        : null;
  }
}

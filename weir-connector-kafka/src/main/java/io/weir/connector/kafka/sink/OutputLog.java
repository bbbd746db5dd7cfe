package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.client.TransactionOutcome.ABORTED;
import static io.weir.connector.kafka.client.TransactionOutcome.REMOVED;
import static io.weir.connector.kafka.client.TransactionOutcome.UNKNOWN;
import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;

import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogScanner;
import io.weir.connector.kafka.client.TopicDefinition;
import io.weir.connector.kafka.client.TransactionOutcome;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads from the output topic how an ended transaction has ended in each of its partitions. */
final class OutputLog {
  /** A longer range may hold mostly other producers' records, so the time index narrows it. */
  static final long MAX_UNINDEXED_OFFSET_COUNT = 10_000;

  /** Follows the batches of the transaction's producer in one partition. */
  private static final class MarkerSearch {
    private enum State {
      BEFORE_RECORDS,
      BEFORE_MARKER,
      FINISHED
    }

    private final ProgressRecord.Transaction transaction;
    private final Set<TransactionOutcome> markersWithoutRecords =
        EnumSet.noneOf(TransactionOutcome.class);
    private State state = State.BEFORE_RECORDS;
    private TransactionOutcome outcome = UNKNOWN;

    /** True if the search starts at the least offset that the transaction may have. */
    private boolean complete;

    /** True if it starts later only because the log does. */
    private boolean truncated;

    MarkerSearch(ProgressRecord.Transaction transaction) {
      this.transaction = transaction;
    }

    /** The marker that fences a producer has a later epoch than its records. */
    boolean visitBatch(RecordBatch batch) {
      if (batch.producerId() != transaction.producerId()
          || batch.producerEpoch() < transaction.producerEpoch()) {
        return true;
      }
      boolean sameEpoch = batch.producerEpoch() == transaction.producerEpoch();
      if (!batch.isControlBatch()) {
        state = sameEpoch ? State.BEFORE_MARKER : state;
      } else if (state == State.BEFORE_MARKER) {
        outcome = TransactionOutcome.parseMarker(batch);
        state = State.FINISHED;
      } else {
        markersWithoutRecords.add(TransactionOutcome.parseMarker(batch));
      }
      return state == State.BEFORE_MARKER || (state == State.BEFORE_RECORDS && sameEpoch);
    }

    TransactionOutcome getOutcome() {
      if (outcome != UNKNOWN) {
        return outcome;
      }
      // Compaction removes aborted records at once, and their marker after delete.retention.ms.
      if (complete && markersWithoutRecords.equals(Set.of(ABORTED))) {
        return ABORTED;
      }
      // Each of the transaction's partitions gets a marker, even if no record has arrived.
      return truncated && markersWithoutRecords.isEmpty() ? REMOVED : UNKNOWN;
    }
  }

  private final TopicDefinition topic;
  private final LogScanner scanner;

  OutputLog(BrokerClient client, TopicDefinition topic) {
    this.topic = topic;
    scanner = new LogScanner(client, topic);
  }

  String getTopic() {
    return topic.name();
  }

  boolean hasPartition(int partition) {
    return partition < topic.leaders().size();
  }

  /**
   * Returns the outcome by partition. It is unknown if the records never arrived, or if the topic's
   * cleanup has removed them but not all later markers.
   *
   * @throws IOException if the transaction is still open in a partition
   */
  Map<Integer, TransactionOutcome> fetchOutcomes(ProgressRecord.Transaction transaction)
      throws IOException {
    var outcomes = new TreeMap<Integer, TransactionOutcome>();
    transaction.getMinOffsets().keySet().forEach(each -> outcomes.put(each, REMOVED));
    for (var entry : searchMarkers(transaction).entrySet()) {
      if (entry.getValue().state == MarkerSearch.State.BEFORE_MARKER) {
        throw new IOException(
            "a transaction of producerId=%d is still open in topic=%s partition=%d"
                .formatted(transaction.producerId(), topic.name(), entry.getKey()));
      }
      outcomes.put(entry.getKey(), entry.getValue().getOutcome());
    }
    return outcomes;
  }

  /** Returns the partitions that have records of {@code transaction} and no marker after them. */
  Set<Integer> fetchOpenPartitions(ProgressRecord.Transaction transaction) throws IOException {
    Map<Integer, MarkerSearch> searches = searchMarkers(transaction);
    searches.values().removeIf(search -> search.state != MarkerSearch.State.BEFORE_MARKER);
    return searches.keySet();
  }

  /** Omits the partitions that no longer exist. */
  private Map<Integer, MarkerSearch> searchMarkers(ProgressRecord.Transaction transaction)
      throws IOException {
    Map<Integer, Long> minOffsets = transaction.getMinOffsets();
    minOffsets.keySet().removeIf(each -> !hasPartition(each));
    Map<Integer, Long> endOffsets = scanner.fetchEndOffsets(minOffsets.keySet());
    Map<Integer, Long> logStartOffsets =
        scanner.fetchOffsets(minOffsets.keySet(), EARLIEST_TIMESTAMP);
    Map<Integer, Long> startOffsets = fetchStartOffsets(transaction, logStartOffsets, endOffsets);
    var searches = new HashMap<Integer, MarkerSearch>();
    startOffsets.forEach(
        (partition, startOffset) -> {
          var search = new MarkerSearch(transaction);
          search.complete = startOffset.equals(minOffsets.get(partition));
          search.truncated = !search.complete && startOffset.equals(logStartOffsets.get(partition));
          searches.put(partition, search);
        });
    scanner.scanBatches(
        startOffsets,
        endOffsets,
        (partition, batch) -> requireNonNull(searches.get(partition)).visitBatch(batch));
    return searches;
  }

  private Map<Integer, Long> fetchStartOffsets(
      ProgressRecord.Transaction transaction,
      Map<Integer, Long> logStartOffsets,
      Map<Integer, Long> endOffsets)
      throws IOException {
    Map<Integer, Long> offsets = transaction.getMinOffsets();
    offsets.keySet().retainAll(logStartOffsets.keySet());
    logStartOffsets.forEach((partition, offset) -> offsets.merge(partition, offset, Math::max));
    String timestampType = topic.configuration().get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG);
    // A broker's clock may be behind that of minTimestamp.
    if (TimestampType.CREATE_TIME.name.equals(timestampType)) {
      var distantPartitions = new HashSet<>(offsets.keySet());
      distantPartitions.removeIf(
          each ->
              requireNonNull(endOffsets.get(each)) - requireNonNull(offsets.get(each))
                  <= MAX_UNINDEXED_OFFSET_COUNT);
      scanner
          .fetchOffsets(distantPartitions, transaction.minTimestamp())
          .forEach(
              (partition, offset) ->
                  offsets.merge(partition, offset < 0 ? Long.MAX_VALUE : offset, Math::max));
    }
    return offsets;
  }
}

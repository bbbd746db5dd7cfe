package io.weir.connector.kafka;

import static io.weir.connector.kafka.TransactionOutcome.ABORTED;
import static io.weir.connector.kafka.TransactionOutcome.REMOVED;
import static io.weir.connector.kafka.TransactionOutcome.UNKNOWN;
import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;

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
    Map<Integer, Long> minOffsets = transaction.getMinOffsets();
    var outcomes = new TreeMap<Integer, TransactionOutcome>();
    minOffsets.keySet().forEach(each -> outcomes.put(each, REMOVED));
    minOffsets.keySet().removeIf(each -> !hasPartition(each));
    Map<Integer, Long> endOffsets = scanner.fetchEndOffsets(minOffsets.keySet());
    Map<Integer, Long> logStartOffsets =
        scanner.fetchOffsets(minOffsets.keySet(), EARLIEST_TIMESTAMP);
    Map<Integer, Long> startOffsets = fetchStartOffsets(transaction, logStartOffsets, endOffsets);
    var searches = new HashMap<Integer, MarkerSearch>();
    minOffsets.keySet().forEach(each -> searches.put(each, new MarkerSearch(transaction)));
    scanner.scanBatches(
        startOffsets,
        endOffsets,
        (partition, batch) -> requireNonNull(searches.get(partition)).visitBatch(batch));
    for (var entry : minOffsets.entrySet()) {
      MarkerSearch search = requireNonNull(searches.get(entry.getKey()));
      if (search.state == MarkerSearch.State.BEFORE_MARKER) {
        throw new IOException(
            "a transaction of producerId=%d is still open in topic=%s partition=%d"
                .formatted(transaction.producerId(), topic.name(), entry.getKey()));
      }
      // Compaction removes aborted records at once, and their marker after delete.retention.ms.
      boolean onlyAborts =
          entry.getValue().equals(startOffsets.get(entry.getKey()))
              && search.markersWithoutRecords.equals(Set.of(ABORTED));
      // Each of the transaction's partitions gets a marker, even if no record has arrived.
      long logStartOffset = requireNonNull(logStartOffsets.get(entry.getKey()));
      boolean removed =
          logStartOffset > entry.getValue()
              && logStartOffset == requireNonNull(startOffsets.get(entry.getKey()))
              && search.markersWithoutRecords.isEmpty();
      TransactionOutcome withoutRecords = onlyAborts ? ABORTED : removed ? REMOVED : UNKNOWN;
      outcomes.put(entry.getKey(), search.outcome == UNKNOWN ? withoutRecords : search.outcome);
    }
    return outcomes;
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

package io.weir.connector.kafka.sink;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.connector.kafka.client.TransactionOutcome;
import io.weir.connector.kafka.sink.ProgressLog.RecordedTransaction;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;

/**
 * Writes the skipped markers of producer ids that no coordinator knows any more, as after the
 * expiry of their transactional ids. Such an id is never used again, so no marker can reach a later
 * transaction.
 */
record RetiredProducers(
    OutputLog outputLog, Transactions transactions, ShardClaim claim, ConnectorContext context) {
  /** {@code recorded} has the last transaction of each producer id, in the order of the log. */
  void repairMarkers(List<RecordedTransaction> recorded) throws IOException {
    // A later writer may have producer ids that this one does not know.
    if (recorded.stream().anyMatch(each -> isFromLaterWriter(each.record()))) {
      return;
    }
    for (RecordedTransaction each : recorded) {
      ProgressRecord.Transaction transaction = requireNonNull(each.record().transaction());
      if (!transactions.hasProducerId(transaction.producerId())) {
        repairMarkers(transaction, isCommitted(each, each.equals(recorded.getLast())));
      }
    }
    abortUnrecordedTransactions(recorded);
  }

  /** Handles the producer ids that the records only list, each by the last record that does. */
  private void abortUnrecordedTransactions(List<RecordedTransaction> recorded) throws IOException {
    var checkedIds = new HashSet<Long>();
    recorded.forEach(
        each -> checkedIds.add(requireNonNull(each.record().transaction()).producerId()));
    for (RecordedTransaction each : recorded.reversed()) {
      if (each.record().producers() instanceof ProgressRecord.Producers producers) {
        for (long producerId : producers.ids()) {
          if (checkedIds.add(producerId) && !transactions.hasProducerId(producerId)) {
            abortTransaction(producerId, producers);
          }
        }
      }
    }
  }

  /** A transaction never commits without its record, but compaction may have removed that one. */
  private void abortTransaction(long producerId, ProgressRecord.Producers producers)
      throws IOException {
    TransactionMarkers markers = transactions.getProducer().getMarkers();
    for (var entry : markers.fetchOpenTransactions(producerId).entrySet()) {
      if (producers.unconfirmedIds().contains(producerId)) {
        throw new IOException(
            "producerId=%d has a hanging transaction at offset=%d of %s, whose outcome neither Kafka nor %s still has. `kafka-transactions.sh abort` ends it and drops its records"
                .formatted(
                    producerId,
                    entry.getValue().currentTxnStartOffset(),
                    entry.getKey(),
                    transactions.getProgressPartition()));
      }
      markers.writeMarker(entry.getKey(), entry.getValue(), false);
    }
  }

  /**
   * If the progress record lacks its marker too, the writer's next transaction proves that it has
   * requested the commit. An unconfirmed one may be aborted: the runtime still has its chunks, and
   * the recovery completes a partial commit.
   */
  private boolean isCommitted(RecordedTransaction transaction, boolean last) {
    ProgressRecord record = transaction.record();
    return transaction.outcome() == TransactionOutcome.UNKNOWN
        ? !last || claim.isPublicationConfirmed(record.toProgress(record.sequence()))
        : transaction.outcome() == TransactionOutcome.COMMITTED;
  }

  private void repairMarkers(ProgressRecord.Transaction transaction, boolean committed)
      throws IOException {
    TransactionMarkers markers = transactions.getProducer().getMarkers();
    Map<TopicPartition, ProducerState> open =
        markers.fetchOpenTransactions(transaction.producerId());
    Set<Integer> written = open.isEmpty() ? Set.of() : outputLog.fetchOpenPartitions(transaction);
    for (var entry : open.entrySet()) {
      TopicPartition partition = entry.getKey();
      // Any other open transaction is a later one without a progress record, which never commits.
      boolean recorded =
          partition.equals(transactions.getProgressPartition())
              || written.contains(partition.partition());
      markers.writeMarker(partition, entry.getValue(), committed && recorded);
    }
  }

  private boolean isFromLaterWriter(ProgressRecord record) {
    return record.jobSequence() > context.jobSequence()
        || (record.jobSequence() == context.jobSequence() && record.attempt() > context.attempt());
  }
}

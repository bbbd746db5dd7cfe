package io.weir.connector.kafka;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;

/**
 * Writes the skipped markers of producer ids that no coordinator knows any more, as after the
 * expiry of their transactional ids. The progress log still has their outcomes. Such an id is never
 * used again, so no marker can reach a later transaction.
 */
final class RetiredProducers {
  private RetiredProducers() {}

  /** {@code tail} must hold only records from before the initialization of {@code transactions}. */
  static void repairMarkers(ProgressLog.Tail tail, OutputLog outputLog, Transactions transactions)
      throws IOException {
    TransactionMarkers markers = transactions.getProducer().getMarkers();
    for (ProgressLog.EndedTransaction last : tail.lastTransactions()) {
      long producerId = last.transaction().producerId();
      if (transactions.hasProducerId(producerId)) {
        continue;
      }
      Map<TopicPartition, ProducerState> open = markers.fetchOpenTransactions(producerId);
      if (open.isEmpty()) {
        continue;
      }
      // Any other open transaction is a later one without a progress record, which never commits.
      Set<Integer> recorded = outputLog.fetchOpenPartitions(last.transaction());
      for (var entry : open.entrySet()) {
        TopicPartition partition = entry.getKey();
        if (partition.topic().equals(outputLog.getTopic())) {
          boolean committed = last.committed() && recorded.contains(partition.partition());
          markers.writeMarker(partition, entry.getValue(), committed);
        }
      }
    }
  }
}

package io.weir.connector.kafka.sink;

import static java.util.Objects.requireNonNull;

import io.weir.connector.kafka.client.BrokerClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds and writes the markers that a transaction coordinator has skipped.
 *
 * <p>Kafka 4.4 completes a transaction without a marker in the partitions that have no leader at
 * that moment, as during a restart. Their records would take the outcome of the producer's next
 * transaction. The coordinator knows the right outcome only until the producer initializes again or
 * begins that transaction.
 */
final class TransactionMarkers {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionMarkers.class);

  /** The coordinator's state, and the partitions with an open transaction that it lacks. */
  private record Observation(
      DescribeTransactionsResponseData.TransactionState transaction,
      Map<TopicPartition, ProducerState> unmarked) {}

  private final BrokerClient client;
  private final Node coordinator;
  private final String transactionalId;
  private final Map<TopicPartition, Node> leaders;

  /** {@code leaders} has every partition that the producer may have written. */
  TransactionMarkers(
      BrokerClient client,
      Node coordinator,
      String transactionalId,
      Map<TopicPartition, Node> leaders) {
    this.client = client;
    this.coordinator = coordinator;
    this.transactionalId = transactionalId;
    this.leaders = leaders;
  }

  /**
   * Writes the missing markers. Returns false if a transaction is in transition, so that the call
   * must be repeated. The producer's epoch must not be used afterward.
   */
  boolean repairMarkers() throws IOException {
    Observation observation = observeTransactions();
    if (observation == null) {
      return false;
    }
    if (observation.unmarked().isEmpty()) {
      return true;
    }
    checkCoordinator(observation);
    // A second, equal observation rules out a transaction that another writer has just begun.
    if (!observation.equals(observeTransactions())) {
      return false;
    }
    for (var entry : observation.unmarked().entrySet()) {
      boolean committed =
          isCommitted(observation.transaction(), entry.getKey(), entry.getValue().producerEpoch());
      writeMarker(entry.getKey(), entry.getValue(), committed);
    }
    return true;
  }

  /**
   * Returns the outcome of a transaction that is open in {@code partition} with {@code openEpoch}.
   * A commit keeps the epoch, and an abort that fences the producer raises it. So the marker never
   * has an epoch that the coordinator lacks, and Kafka refuses it after a later epoch's write.
   *
   * @throws IOException if {@code transaction} does not describe that transaction
   */
  private static boolean isCommitted(
      DescribeTransactionsResponseData.TransactionState transaction,
      TopicPartition partition,
      int openEpoch)
      throws IOException {
    TransactionState state = TransactionState.parse(transaction.transactionState());
    if (openEpoch > transaction.producerEpoch()) {
      throw new IOException(
          "%s has a transaction of transactional.id=%s with producerEpoch=%d, and its coordinator knows only producerEpoch=%d"
              .formatted(
                  partition,
                  transaction.transactionalId(),
                  openEpoch,
                  transaction.producerEpoch()));
    }
    if (state == TransactionState.COMPLETE_ABORT
        || (state == TransactionState.COMPLETE_COMMIT
            && openEpoch == transaction.producerEpoch())) {
      return state == TransactionState.COMPLETE_COMMIT;
    }
    throw new IOException(
        "transactional.id=%s has a hanging transaction in %s, whose outcome Kafka no longer knows in state=%s"
            .formatted(transaction.transactionalId(), partition, state));
  }

  /**
   * A former coordinator that has lost its controller still reports its last state, even of the
   * same epoch. A leader verifies each transaction with the coordinator before it accepts records,
   * so it knows that of its open transaction, or a later one.
   */
  private void checkCoordinator(Observation observation) throws IOException {
    var brokers = new HashSet<Node>();
    observation.unmarked().keySet().forEach(each -> brokers.add(requireNonNull(leaders.get(each))));
    for (Node broker : brokers) {
      if (!client.confirmsCoordinator(broker, transactionalId, coordinator)) {
        throw new IOException(
            "broker=%s names another coordinator of transactional.id=%s than %s"
                .formatted(broker, transactionalId, coordinator));
      }
    }
  }

  /** Has a later poll pass true to {@code handler} if {@link #repairMarkers} has nothing to do. */
  void startRepairCheck(BrokerClient.ResponseHandler<Boolean> handler) {
    startObservation(
        observation ->
            handler.handleResponse(
                observation.isPresent() && observation.get().unmarked().isEmpty()));
  }

  /** Returns null while the coordinator is writing markers. */
  private @Nullable Observation observeTransactions() throws IOException {
    var results = new ArrayList<Optional<Observation>>(1);
    startObservation(results::add);
    while (results.isEmpty()) {
      client.pollResponses(1000);
    }
    return results.getFirst().orElse(null);
  }

  private void startObservation(BrokerClient.ResponseHandler<Optional<Observation>> handler) {
    client.<DescribeTransactionsResponse>startRequest(
        coordinator,
        new DescribeTransactionsRequest.Builder(
            new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId))),
        response -> continueObservation(response.data().transactionStates().getFirst(), handler));
  }

  private void continueObservation(
      DescribeTransactionsResponseData.TransactionState transaction,
      BrokerClient.ResponseHandler<Optional<Observation>> handler)
      throws IOException {
    if (transaction.errorCode() == Errors.TRANSACTIONAL_ID_NOT_FOUND.code()) {
      handler.handleResponse(Optional.of(new Observation(transaction, Map.of())));
      return;
    }
    BrokerClient.checkError(
        transaction.errorCode(), "describe transactional.id=" + transactionalId);
    if (transaction.transactionState().startsWith("Prepare")) {
      handler.handleResponse(Optional.empty());
      return;
    }
    startCheck(
        transaction.producerId(),
        leaders.keySet(),
        unmarked -> {
          for (var topic : transaction.topics()) {
            topic
                .partitions()
                .forEach(index -> unmarked.remove(new TopicPartition(topic.topic(), index)));
          }
          handler.handleResponse(Optional.of(new Observation(transaction, unmarked)));
        });
  }

  Map<TopicPartition, ProducerState> fetchOpenTransactions(long producerId) throws IOException {
    var results = new ArrayList<Map<TopicPartition, ProducerState>>(1);
    startCheck(producerId, leaders.keySet(), results::add);
    while (results.isEmpty()) {
      client.pollResponses(1000);
    }
    return results.getFirst();
  }

  /**
   * Has a later poll pass those {@code partitions} with an open transaction of the producer to
   * {@code handler}.
   */
  void startCheck(
      long producerId,
      Collection<TopicPartition> partitions,
      BrokerClient.ResponseHandler<Map<TopicPartition, ProducerState>> handler) {
    var requests = new HashMap<Node, Map<String, DescribeProducersRequestData.TopicRequest>>();
    for (TopicPartition partition : partitions) {
      requests
          .computeIfAbsent(requireNonNull(leaders.get(partition)), _ -> new HashMap<>())
          .computeIfAbsent(
              partition.topic(),
              name -> new DescribeProducersRequestData.TopicRequest().setName(name))
          .partitionIndexes()
          .add(partition.partition());
    }
    var open = new HashMap<TopicPartition, ProducerState>();
    var pendingLeaders = new HashSet<>(requests.keySet());
    for (var request : requests.entrySet()) {
      client.<DescribeProducersResponse>startRequest(
          request.getKey(),
          new DescribeProducersRequest.Builder(
              new DescribeProducersRequestData()
                  .setTopics(
                      new DescribeProducersRequestData.TopicRequestCollection(
                          request.getValue().values().iterator()))),
          response -> {
            collectOpenTransactions(response, producerId, open);
            if (pendingLeaders.remove(request.getKey()) && pendingLeaders.isEmpty()) {
              handler.handleResponse(open);
            }
          });
    }
  }

  private static void collectOpenTransactions(
      DescribeProducersResponse response, long producerId, Map<TopicPartition, ProducerState> open)
      throws IOException {
    for (var topic : response.data().topics()) {
      for (var result : topic.partitions()) {
        var partition = new TopicPartition(topic.name(), result.partitionIndex());
        BrokerClient.checkError(result.errorCode(), "describe the producers of " + partition);
        result.activeProducers().stream()
            .filter(state -> state.producerId() == producerId && state.currentTxnStartOffset() >= 0)
            .forEach(state -> open.put(partition, state));
      }
    }
  }

  void writeMarker(TopicPartition partition, ProducerState producer, boolean committed)
      throws IOException {
    String operation =
        "write the %s marker that Kafka skipped for offset=%d of %s"
            .formatted(committed ? "commit" : "abort", producer.currentTxnStartOffset(), partition);
    LOGGER.warn("transactional.id={} must {}", transactionalId, operation);
    var marker =
        new WriteTxnMarkersRequestData.WritableTxnMarker()
            .setProducerId(producer.producerId())
            .setProducerEpoch((short) producer.producerEpoch())
            .setCoordinatorEpoch(Math.max(0, producer.coordinatorEpoch()))
            .setTransactionResult(committed)
            .setTopics(
                List.of(
                    new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                        .setName(partition.topic())
                        .setPartitionIndexes(List.of(partition.partition()))));
    WriteTxnMarkersResponse response =
        client.sendRequest(
            requireNonNull(leaders.get(partition)),
            new WriteTxnMarkersRequest.Builder(
                new WriteTxnMarkersRequestData().setMarkers(List.of(marker))));
    for (Errors error : response.errorCounts().keySet()) {
      // Also an authorization error is retried, so that the job continues once an operator acts.
      if (error != Errors.NONE) {
        throw new IOException("cannot " + operation + ": " + error);
      }
    }
  }
}

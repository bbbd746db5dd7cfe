package io.weir.connector.kafka;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Writes finished batches in transactions. After any exception it must be replaced, which aborts or
 * completes what was open.
 */
final class Transactions {
  private static final long MIN_BACKOFF_MICROS = 500;
  private static final long MAX_COMPLETION_WAIT_MICROS = 5_000_000;

  /** Errors that a new producer epoch resolves. */
  private static final Set<Errors> RECOVERABLE_ERRORS =
      EnumSet.of(
          Errors.PRODUCER_FENCED,
          Errors.INVALID_PRODUCER_EPOCH,
          Errors.INVALID_PRODUCER_ID_MAPPING,
          Errors.INVALID_TXN_STATE,
          Errors.TRANSACTION_ABORTABLE,
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
          Errors.UNKNOWN_PRODUCER_ID);

  private interface CoordinatorCall<R> {
    /** Returns null if the coordinator is still completing a transaction. */
    @Nullable R tryCall() throws IOException;
  }

  private final BrokerClient client;
  private final ProgressLog progressLog;
  private final String transactionalId;
  private final Map<TopicPartition, Node> leaders;
  private final Node coordinator;
  private final TransactionMarkers markers;
  private final long producerId;
  private final short producerEpoch;
  private final Map<TopicPartition, Integer> sequences = new HashMap<>();
  private final Set<TopicPartition> openPartitions = new HashSet<>();
  private final Set<TopicPartition> endedPartitions = new HashSet<>();

  /**
   * Fences every earlier producer of the shard, and ends its transaction. {@code leaders} has every
   * partition that any of them may write.
   */
  Transactions(
      BrokerClient client,
      ProgressLog progressLog,
      int timeoutMillis,
      Map<TopicPartition, Node> leaders)
      throws IOException {
    this.client = client;
    this.progressLog = progressLog;
    transactionalId = progressLog.getPartition().toString();
    this.leaders = leaders;
    coordinator =
        client.findCoordinator(FindCoordinatorRequest.CoordinatorType.TRANSACTION, transactionalId);
    markers = new TransactionMarkers(client, coordinator, transactionalId, leaders);
    var request =
        new InitProducerIdRequest.Builder(
            new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(timeoutMillis));
    InitProducerIdResponse response =
        repeatCall(() -> markers.repairMarkers() ? tryRequest(request) : null);
    producerId = response.data().producerId();
    producerEpoch = response.data().producerEpoch();
  }

  /** Waits until the markers of the last ended transaction are in all its partitions. */
  void awaitMarkers() throws IOException {
    repeatCall(() -> markers.hasMarkers(producerId, endedPartitions) ? Boolean.TRUE : null);
    endedPartitions.clear();
  }

  /** Writes each partition's batches in order, in the open transaction or a new one. */
  void writeBatches(Map<TopicPartition, ArrayDeque<ByteBuffer>> batches) throws IOException {
    batches.keySet().forEach(this::getLeader);
    awaitMarkers();
    openPartitions.addAll(batches.keySet());
    callCoordinator(
        AddPartitionsToTxnRequest.Builder.forClient(
            transactionalId, producerId, producerEpoch, List.copyOf(batches.keySet())));
    // A request holds one batch for each partition.
    while (batches.values().stream().anyMatch(queue -> !queue.isEmpty())) {
      var requests = new HashMap<Node, Map<TopicPartition, ByteBuffer>>();
      batches.forEach(
          (partition, queue) -> {
            if (!queue.isEmpty()) {
              requests
                  .computeIfAbsent(getLeader(partition), _ -> new HashMap<>())
                  .put(partition, assignProducer(partition, queue.remove()));
            }
          });
      for (Map.Entry<Node, Map<TopicPartition, ByteBuffer>> request : requests.entrySet()) {
        client.<ProduceResponse>startRequest(
            request.getKey(),
            LogRequests.createProduce(transactionalId, request.getValue()),
            this::checkWrites);
      }
    }
    client.awaitResponses();
  }

  void endTransaction(boolean committed) throws IOException {
    endedPartitions.addAll(openPartitions);
    openPartitions.clear();
    callCoordinator(
        new EndTxnRequest.Builder(
            new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producerId)
                .setProducerEpoch(producerEpoch)
                .setCommitted(committed),
            false));
  }

  private ByteBuffer assignProducer(TopicPartition partition, ByteBuffer batch) {
    int sequence = sequences.getOrDefault(partition, 0);
    sequences.put(
        partition,
        DefaultRecordBatch.incrementSequence(sequence, batch.getInt(BatchFormat.RECORD_COUNT)));
    return BatchFormat.assignProducer(batch, producerId, producerEpoch, sequence);
  }

  private void callCoordinator(AbstractRequest.Builder<?> request) throws IOException {
    repeatCall(() -> tryRequest(request));
  }

  private <R> R repeatCall(CoordinatorCall<R> call) throws IOException {
    for (long waitedMicros = 0; waitedMicros < MAX_COMPLETION_WAIT_MICROS; ) {
      R result = call.tryCall();
      if (result != null) {
        return result;
      }
      long backoffMicros = MIN_BACKOFF_MICROS + waitedMicros / 4;
      LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(backoffMicros));
      waitedMicros += backoffMicros;
    }
    throw new IOException(
        "the previous transaction of transactional.id=" + transactionalId + " has not completed");
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  private <R extends AbstractResponse> @Nullable R tryRequest(AbstractRequest.Builder<?> request)
      throws IOException {
    R response = client.sendRequest(coordinator, request);
    if (response.errorCounts().containsKey(Errors.CONCURRENT_TRANSACTIONS)) {
      return null;
    }
    checkErrors(response);
    return response;
  }

  private Node getLeader(TopicPartition partition) {
    Node leader = leaders.get(partition);
    if (leader == null) {
      throw new IllegalStateException(
          "topic=%s lacks partition=%d, which it had when the job was submitted"
              .formatted(partition.topic(), partition.partition()));
    }
    return leader;
  }

  private void checkWrites(ProduceResponse response) throws IOException {
    for (var topic : response.data().responses()) {
      for (var partition : topic.partitionResponses()) {
        checkError(
            Errors.forCode(partition.errorCode()),
            () -> "write to topic=" + topic.name() + " partition=" + partition.index());
        if (topic.name().equals(progressLog.getPartition().topic())) {
          progressLog.checkAppend(partition.baseOffset());
        }
      }
    }
  }

  private void checkErrors(AbstractResponse response) throws IOException {
    for (Errors error : response.errorCounts().keySet()) {
      checkError(
          error, () -> "complete " + response.apiKey() + " of transactional.id=" + transactionalId);
    }
  }

  private static void checkError(Errors error, Supplier<String> operation) throws IOException {
    if (RECOVERABLE_ERRORS.contains(error)) {
      throw new IOException("cannot " + operation.get() + ": " + error);
    }
    if (error != Errors.NONE && error != Errors.OPERATION_NOT_ATTEMPTED) {
      BrokerClient.checkError(error.code(), operation.get());
    }
  }
}

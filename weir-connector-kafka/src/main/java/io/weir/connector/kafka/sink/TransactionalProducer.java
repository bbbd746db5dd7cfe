package io.weir.connector.kafka.sink;

import io.weir.connector.kafka.client.BatchFormat;
import io.weir.connector.kafka.client.BrokerClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.utils.Time;

/**
 * One epoch of one transactional id. Its {@code try} methods start the next request that is due,
 * and are called again after the client has polled, until they return true.
 */
final class TransactionalProducer {
  private static final long MAX_BACKOFF_MILLIS = 50;
  private static final long MAX_COMPLETION_WAIT_MILLIS = 5000;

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

  private enum State {
    UNINITIALIZED,
    /** The last producer of the id may have left a transaction without its markers. */
    NEEDS_REPAIR,
    INITIALIZING,
    /** The transaction has {@link #partitions}, and has not begun if there are none. */
    OPEN,
    REGISTERING,
    ENDING,
    /** The outcome is durable, and markers may be missing in {@link #partitions}. */
    ENDED,
    CHECKING_MARKERS
  }

  private final BrokerClient client;
  private final String transactionalId;
  private final Node coordinator;
  private final TransactionMarkers markers;
  private final Map<TopicPartition, Integer> sequences = new HashMap<>();
  private final Set<TopicPartition> partitions = new HashSet<>();
  private State state = State.UNINITIALIZED;
  private long producerId;
  private short producerEpoch;
  private long minTimestamp;
  private long beginMillis;
  private long retryMillis = Time.SYSTEM.hiResClockMs();
  private long waitedMillis;
  private long endLatencyMillis;

  /** The start of the last check that found a marker missing. */
  private long unmarkedMillis = Long.MIN_VALUE;

  /** {@code leaders} has every partition that any producer of {@code transactionalId} may write. */
  TransactionalProducer(
      BrokerClient client,
      String transactionalId,
      Node coordinator,
      Map<TopicPartition, Node> leaders) {
    this.client = client;
    this.transactionalId = transactionalId;
    this.coordinator = coordinator;
    markers = new TransactionMarkers(client, coordinator, transactionalId, leaders);
  }

  static void checkError(Errors error, Supplier<String> operation) throws IOException {
    if (RECOVERABLE_ERRORS.contains(error)) {
      throw new IOException("cannot " + operation.get() + ": " + error);
    }
    if (error != Errors.NONE && error != Errors.OPERATION_NOT_ATTEMPTED) {
      BrokerClient.checkError(error.code(), operation.get());
    }
  }

  String getTransactionalId() {
    return transactionalId;
  }

  TransactionMarkers getMarkers() {
    return markers;
  }

  long getProducerId() {
    return producerId;
  }

  short getProducerEpoch() {
    return producerEpoch;
  }

  /** Returns a lower bound of the timestamps of later batches, even if the clock goes back. */
  long getMinTimestamp() {
    return minTimestamp;
  }

  /** For a transaction with records that have their own timestamps. */
  void clearMinTimestamp() {
    minTimestamp = 0;
  }

  void updateMinTimestamp() {
    minTimestamp = System.currentTimeMillis();
  }

  /** Returns the age of the transaction that has begun and not ended, or 0. */
  long getAgeMillis() {
    return state == State.REGISTERING || (state == State.OPEN && !partitions.isEmpty())
        ? Time.SYSTEM.hiResClockMs() - beginMillis
        : 0;
  }

  /** Returns the duration of the last request that ended a transaction. */
  long getEndLatencyMillis() {
    return endLatencyMillis;
  }

  /** Returns true if a check has found a marker missing at {@code timeMillis} or later. */
  boolean lackedMarkersAt(long timeMillis) {
    return unmarkedMillis >= timeMillis;
  }

  /** Returns true if the last transaction may have committed, and may lack a marker. */
  boolean mayLackMarkers() {
    return state == State.ENDING || state == State.ENDED || state == State.CHECKING_MARKERS;
  }

  /** Returns true once every earlier producer of the id is fenced, and its transaction ended. */
  boolean tryInitialize(int timeoutMillis) throws IOException {
    if (state == State.UNINITIALIZED && isRetryDue()) {
      // The checks of a shard's producers overlap, since its output waits for all of them.
      state = State.INITIALIZING;
      markers.startRepairCheck(
          complete -> {
            if (complete) {
              startInitialization(timeoutMillis);
            } else {
              state = State.NEEDS_REPAIR;
              client.limitNextPoll(0);
            }
          });
    } else if (state == State.NEEDS_REPAIR
        && isRetryDue()
        && (markers.repairMarkers() || recordAttempt(false))) {
      startInitialization(timeoutMillis);
    }
    return state == State.OPEN;
  }

  private void startInitialization(int timeoutMillis) {
    state = State.INITIALIZING;
    client.<InitProducerIdResponse>startRequest(
        coordinator,
        new InitProducerIdRequest.Builder(
            new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(timeoutMillis)),
        response -> {
          state = isAccepted(response) ? State.OPEN : State.UNINITIALIZED;
          producerId = response.data().producerId();
          producerEpoch = response.data().producerEpoch();
        });
  }

  /** Returns true once the markers of the last ended transaction are in all its partitions. */
  boolean tryConfirmMarkers() {
    if (state == State.ENDED && isRetryDue()) {
      state = State.CHECKING_MARKERS;
      long startMillis = Time.SYSTEM.hiResClockMs();
      markers.startCheck(
          producerId,
          partitions,
          unmarked -> {
            partitions.retainAll(unmarked.keySet());
            unmarkedMillis = partitions.isEmpty() ? unmarkedMillis : startMillis;
            state = recordAttempt(partitions.isEmpty()) ? State.OPEN : State.ENDED;
          });
    }
    return state == State.OPEN || state == State.REGISTERING;
  }

  /** Returns true once {@code required} belong to the open transaction, which it may begin. */
  boolean tryRegisterPartitions(Set<TopicPartition> required) {
    if (!tryConfirmMarkers() || state != State.OPEN) {
      return false;
    }
    if (partitions.containsAll(required)) {
      return true;
    }
    if (isRetryDue()) {
      state = State.REGISTERING;
      beginMillis = partitions.isEmpty() ? Time.SYSTEM.hiResClockMs() : beginMillis;
      List<TopicPartition> added = List.copyOf(required);
      client.startRequest(
          coordinator,
          AddPartitionsToTxnRequest.Builder.forClient(
              transactionalId, producerId, producerEpoch, added),
          response -> {
            state = State.OPEN;
            if (isAccepted(response)) {
              partitions.addAll(added);
            }
          });
    }
    return false;
  }

  /** Returns true once no transaction is open. Kafka writes the markers afterward. */
  boolean tryEndTransaction(boolean committed) {
    if (state == State.OPEN && !partitions.isEmpty()) {
      if (isRetryDue()) {
        state = State.ENDING;
        long startMillis = Time.SYSTEM.hiResClockMs();
        client.startRequest(
            coordinator,
            new EndTxnRequest.Builder(createEndRequest(committed), false),
            response -> {
              state = isAccepted(response) ? State.ENDED : State.OPEN;
              endLatencyMillis = Time.SYSTEM.hiResClockMs() - startMillis;
            });
      }
      return false;
    }
    return state != State.REGISTERING && state != State.ENDING;
  }

  private EndTxnRequestData createEndRequest(boolean committed) {
    return new EndTxnRequestData()
        .setTransactionalId(transactionalId)
        .setProducerId(producerId)
        .setProducerEpoch(producerEpoch)
        .setCommitted(committed);
  }

  /** Returns a copy of {@code batch} as this producer's next one for {@code partition}. */
  ByteBuffer assignBatch(TopicPartition partition, ByteBuffer batch) {
    int sequence = sequences.getOrDefault(partition, 0);
    sequences.put(
        partition,
        DefaultRecordBatch.incrementSequence(sequence, BatchFormat.getRecordCount(batch)));
    return BatchFormat.assignProducer(batch, producerId, producerEpoch, sequence, minTimestamp);
  }

  /** Takes back the sequences of the last assigned {@code batch}, which the broker has refused. */
  void revokeBatch(TopicPartition partition, ByteBuffer batch) {
    sequences.merge(
        partition, BatchFormat.getRecordCount(batch), DefaultRecordBatch::decrementSequence);
  }

  /** Returns false if the coordinator is still completing a transaction. */
  private boolean isAccepted(AbstractResponse response) throws IOException {
    Set<Errors> errors = response.errorCounts().keySet();
    if (errors.contains(Errors.CONCURRENT_TRANSACTIONS)) {
      return recordAttempt(false);
    }
    for (Errors error : errors) {
      checkError(
          error, () -> "complete " + response.apiKey() + " of transactional.id=" + transactionalId);
    }
    return recordAttempt(true);
  }

  /** Returns {@code succeeded}, and schedules a retry if it is false. */
  private boolean recordAttempt(boolean succeeded) throws IOException {
    if (succeeded) {
      waitedMillis = 0;
    } else if (waitedMillis < MAX_COMPLETION_WAIT_MILLIS) {
      long backoffMillis = Math.min(MAX_BACKOFF_MILLIS, 1 + waitedMillis / 4);
      waitedMillis += backoffMillis;
      retryMillis = Time.SYSTEM.hiResClockMs() + backoffMillis;
      client.limitNextPoll(backoffMillis);
    } else {
      throw new IOException(
          "the previous transaction of transactional.id="
              + transactionalId
              + " has not completed; one of its partitions may lack a leader or min.insync.replicas");
    }
    return succeeded;
  }

  private boolean isRetryDue() {
    long remainingMillis = retryMillis - Time.SYSTEM.hiResClockMs();
    if (remainingMillis > 0) {
      client.limitNextPoll(remainingMillis);
    }
    return remainingMillis <= 0;
  }
}

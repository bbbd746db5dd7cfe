package io.weir.connector.kafka.sink;

import static java.util.Objects.requireNonNull;

import io.weir.connector.kafka.client.BatchFormat;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Writes one shard's finished batches in consecutive transactions. After an IOException it must be
 * replaced, which aborts or completes what was open.
 *
 * <p>The transactions rotate among several producers, so that none waits for the markers of its
 * predecessor. Two writers whose initializations interleave can each hold some of the producers.
 * Still only one commits: a writer initializes the first producer before the others, and commits
 * with it before it uses them. So a writer that has committed has fenced all the producers of every
 * writer that committed before it.
 */
final class Transactions {
  /**
   * A transaction takes five replicated writes in sequence: registration, records, decision,
   * markers and completion. The count must never fall, since a writer must fence every producer
   * that an earlier release used.
   */
  private static final int PRODUCER_COUNT = 5;

  /** Each registered partition gets a marker, even if the transaction writes nothing to it. */
  private static final int MAX_PREDICTED_PARTITIONS = 17;

  private static final long POLL_MILLIS = 50;

  /** A step of a wait, which may start requests. */
  interface Condition {
    boolean isSatisfied() throws IOException;
  }

  private static final class WriteRequest {
    final Map<TopicPartition, ByteBuffer> batches = new HashMap<>();
    boolean replicated;
  }

  private final BrokerClient client;
  private final ProgressLog progressLog;
  private final OutputOffsets outputOffsets;
  private final TransactionLinger linger;
  private final TransactionTrace trace;
  private final int timeoutMillis;
  private final ReplicationWindow window;
  private final Map<TopicPartition, Node> leaders;

  /** The first has the current transaction, the second the next, and the last the previous. */
  private final List<TransactionalProducer> producers = new ArrayList<>();

  private final Set<TopicPartition> writtenPartitions = new HashSet<>();

  /** The partitions of the transactions that have committed since the last idle period. */
  private final Set<TopicPartition> predictedPartitions = new HashSet<>();

  /** The partitions of the transaction whose commit is started and not confirmed. */
  private Set<TopicPartition> committingPartitions = Set.of();

  private final Set<TopicPartition> continuedPartitions = new HashSet<>();

  private int pendingWriteCount;

  /**
   * The number of transactions that begin ahead of the open one. It is 2 while each starts during
   * its predecessor's commit, since a registration then takes about as long as a transaction lasts.
   */
  private int predictedTransactionCount = 1;

  /** The number of requests of the latest {@link #startWrite}. */
  private int latestWriteCount;

  /**
   * Fences every earlier writer of the shard, and ends its transactions. {@code leaders} has every
   * partition that any of them may write.
   */
  Transactions(
      BrokerClient client,
      ProgressLog progressLog,
      OutputOffsets outputOffsets,
      TransactionLinger linger,
      int timeoutMillis,
      int shardsPerPartition,
      Map<TopicPartition, Node> leaders)
      throws IOException {
    this.client = client;
    this.progressLog = progressLog;
    this.outputOffsets = outputOffsets;
    this.linger = linger;
    this.trace = new TransactionTrace(progressLog.getPartition());
    this.timeoutMillis = timeoutMillis;
    window = new ReplicationWindow(shardsPerPartition);
    this.leaders = leaders;
    List<String> transactionalIds =
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(index -> progressLog.getPartition() + (index == 0 ? "" : "." + index))
            .toList();
    List<Node> coordinators =
        client.findCoordinators(CoordinatorType.TRANSACTION, transactionalIds);
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(
          new TransactionalProducer(
              client, transactionalIds.get(index), coordinators.get(index), leaders));
    }
    client.startConnection(getLeader(progressLog.getPartition()));
    pollUntil(() -> producers.getFirst().tryInitialize(timeoutMillis));
    pollUntil(
        () -> {
          boolean initialized = true;
          for (TransactionalProducer producer : producers) {
            initialized &= producer.tryInitialize(timeoutMillis);
          }
          return initialized;
        });
  }

  /** Returns the producer of the open transaction, or of the next one if none is open. */
  TransactionalProducer getProducer() {
    return producers.getFirst();
  }

  TransactionalProducer getPreviousProducer() {
    return producers.getLast();
  }

  boolean hasProducerId(long producerId) {
    return producers.stream().anyMatch(producer -> producer.getProducerId() == producerId);
  }

  ProgressRecord.Producers describeProducers() {
    return new ProgressRecord.Producers(
        producers.stream().map(TransactionalProducer::getProducerId).sorted().toList(),
        producers.stream()
            .filter(TransactionalProducer::mayLackMarkers)
            .map(TransactionalProducer::getProducerId)
            .toList());
  }

  TopicPartition getProgressPartition() {
    return progressLog.getPartition();
  }

  /** Returns true if the next transaction may be written while the previous one commits. */
  boolean permitsOverlap() {
    return !predictedPartitions.isEmpty() && isAdmitted();
  }

  /** Waits until a transaction can begin with most of its timeout left. */
  void awaitAdmission() throws IOException {
    while (!isAdmitted()) {
      abortPredictedTransactions();
      client.pollResponses(client.getThrottleMillis());
    }
  }

  /**
   * Starts to write each partition's batches in order, in the open transaction or a new one.
   *
   * <p>A request holds one batch for each partition, and blocks its connection until it is
   * replicated. So only a partition's first and last batch wait for the replicas, and one for each
   * {@link ReplicationWindow}. The first puts the producer's sequence on all of them. Any leader
   * then refuses the last if one between was lost.
   *
   * @param continued partitions of the next write, which must precede the commit
   */
  void startWrite(Map<TopicPartition, List<ByteBuffer>> batches, Set<TopicPartition> continued)
      throws IOException {
    batches.keySet().forEach(this::getLeader);
    TransactionalProducer producer = producers.getFirst();
    predictedTransactionCount = committingPartitions.isEmpty() ? 1 : 2;
    pollUntil(() -> producer.tryRegisterPartitions(batches.keySet()));
    trace.recordWrite();
    continuedPartitions.removeAll(batches.keySet());
    continuedPartitions.addAll(continued);
    var requests = new HashMap<Node, List<WriteRequest>>();
    batches.forEach(
        (partition, list) -> {
          var queue = requests.computeIfAbsent(getLeader(partition), _ -> new ArrayList<>());
          for (int index = 0; index < list.size(); index++) {
            if (index == queue.size()) {
              queue.add(new WriteRequest());
            }
            WriteRequest request = queue.get(index);
            request.batches.put(partition, producer.assignBatch(partition, list.get(index)));
            boolean forced =
                writtenPartitions.add(partition)
                    || request.replicated
                    || (index == list.size() - 1 && !continued.contains(partition));
            request.replicated = window.addBatch(partition, list.get(index).remaining(), forced);
          }
        });
    latestWriteCount = requests.values().stream().mapToInt(List::size).sum();
    requests.forEach((leader, queue) -> queue.forEach(each -> startProduce(leader, each)));
    client.pollResponses(0);
  }

  /** Returns true if a partition has been continued, and not written since. */
  boolean needsWrite() {
    return !continuedPartitions.isEmpty();
  }

  /**
   * Waits until all batches are acknowledged.
   *
   * @throws BatchRefusedException after which the transaction is usable only if no other batch was
   *     in flight
   */
  void awaitWrites() throws IOException {
    pollUntil(() -> pendingWriteCount == 0);
  }

  /**
   * Waits until the requests of at most one write are pending. They overlap the next one's
   * encoding.
   */
  void awaitEarlierWrites() throws IOException {
    pollUntil(() -> pendingWriteCount <= latestWriteCount);
  }

  /**
   * Starts to commit the open transaction. {@link #awaitCommit} must precede the next commit, and
   * the next write unless {@link #permitsOverlap} is true.
   */
  void startCommit() throws IOException {
    if (needsWrite()) {
      throw new IllegalStateException(
          "the last batches of " + continuedPartitions + " may not be replicated");
    }
    awaitWrites();
    trace.recordCommitStart(outputOffsets.getMinOffsets());
    Collections.rotate(producers, -1);
    committingPartitions = Set.copyOf(writtenPartitions);
    writtenPartitions.clear();
    producers.getLast().tryEndTransaction(true);
  }

  /** Waits for the started commit and returns true, or returns false once {@code interrupted}. */
  boolean awaitCommit(Condition interrupted) throws IOException {
    TransactionalProducer producer = producers.getLast();
    pollUntil(() -> producer.tryEndTransaction(true) || interrupted.isSatisfied());
    boolean committed = producer.tryEndTransaction(true);
    if (committed) {
      trace.recordCommit();
      predictedPartitions.addAll(committingPartitions);
      committingPartitions = Set.of();
    }
    return committed;
  }

  void commitTransaction() throws IOException {
    startCommit();
    awaitCommit(() -> false);
  }

  /**
   * Waits until every ended transaction has its markers, and leaves none open that has no records.
   */
  void awaitCompletion() throws IOException {
    abortPredictedTransactions();
    for (TransactionalProducer producer : producers) {
      pollUntil(producer::tryConfirmMarkers);
    }
  }

  /** Appends only the abort marker of an empty transaction to {@code partitions}. */
  void appendMarkers(Set<TopicPartition> partitions) throws IOException {
    pollUntil(() -> producers.getFirst().tryRegisterPartitions(partitions));
    abortTransactions();
  }

  void abortTransactions() throws IOException {
    awaitWrites();
    trace.recordAbort();
    writtenPartitions.clear();
    continuedPartitions.clear();
    abortPredictedTransactions();
  }

  private boolean isAdmitted() {
    return client.getThrottleMillis() == 0
        && producers.getFirst().getAgeMillis() <= timeoutMillis / 4;
  }

  private void abortPredictedTransactions() throws IOException {
    predictedPartitions.clear();
    var unused = producers.subList(writtenPartitions.isEmpty() ? 0 : 1, producers.size());
    unused.forEach(producer -> producer.tryEndTransaction(false));
    for (TransactionalProducer producer : unused) {
      pollUntil(() -> producer.tryEndTransaction(false));
    }
  }

  /** Uses the wait to begin the next transaction, with the partitions that it will likely write. */
  void pollUntil(Condition condition) throws IOException {
    while (!condition.isSatisfied()) {
      linger.checkMarkers();
      for (TransactionalProducer next : producers.subList(1, 1 + predictedTransactionCount)) {
        if (predictedPartitions.size() > MAX_PREDICTED_PARTITIONS) {
          next.tryConfirmMarkers();
        } else if (!predictedPartitions.isEmpty()) {
          next.tryRegisterPartitions(predictedPartitions);
        }
      }
      client.pollResponses(POLL_MILLIS);
    }
  }

  private void startProduce(Node leader, WriteRequest request) {
    pendingWriteCount++;
    client.<ProduceResponse>startRequest(
        leader,
        LogRequests.createProduce(
            producers.getFirst().getTransactionalId(), request.batches, request.replicated),
        response -> {
          pendingWriteCount--;
          trace.recordAcknowledgment();
          checkWrites(response, request.batches);
        });
  }

  private void checkWrites(ProduceResponse response, Map<TopicPartition, ByteBuffer> batches)
      throws IOException {
    for (var topic : response.data().responses()) {
      for (var result : topic.partitionResponses()) {
        var partition = new TopicPartition(topic.name(), result.index());
        Errors error = Errors.forCode(result.errorCode());
        boolean progress = partition.equals(progressLog.getPartition());
        ByteBuffer batch = requireNonNull(batches.get(partition));
        if (!progress && BatchRefusedException.isRefusal(error)) {
          producers.getFirst().revokeBatch(partition, batch);
          throw new BatchRefusedException(partition, batch, result);
        }
        TransactionalProducer.checkError(
            error, () -> "write to topic=" + topic.name() + " partition=" + result.index());
        if (progress) {
          progressLog.checkAppend(result.baseOffset());
        } else {
          outputOffsets.recordAppend(
              result.index(), result.baseOffset(), BatchFormat.getRecordCount(batch));
        }
      }
    }
  }

  Node getLeader(TopicPartition partition) {
    Node leader = leaders.get(partition);
    if (leader == null) {
      throw new IllegalStateException(
          "topic=%s lacks partition=%d, for which the job has output: add partitions to the topic until it has as many as before"
              .formatted(partition.topic(), partition.partition()));
    }
    return leader;
  }
}

package io.weir.connector.kafka.sink;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.IncrementalWriter;
import io.weir.api.connector.RecordDiverter;
import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.ShardClaim;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.client.TopicDefinition;
import io.weir.connector.kafka.client.TopicNames;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidTxnTimeoutException;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;

/**
 * Publishes one shard's chunks, in short transactions that also write the shard's progress.
 *
 * <p>Kafka fences in favor of the last producer to initialize, which may be a paused worker of an
 * old attempt. So each new writer reads the committed progress, and its claim fails if a later
 * attempt wrote that. It reads before the fence too, since an attempt that returns from a network
 * partition would otherwise abort its successor's transactions.
 */
public final class ShardWriter implements IncrementalWriter {
  /** How long committed chunks wait for the checkpoint of later ones in their transaction. */
  private static final long MAX_COMMIT_WAIT_MILLIS = 100;

  /** How long a call without a timeout of its own writes uncommitted chunks. */
  private static final Duration DEFAULT_WRITE_TIMEOUT = Duration.ofSeconds(1);

  private interface Operation {
    void runOperation() throws IOException;
  }

  private final BrokerClient client;
  private final ConnectorContext context;
  private final LearnedLimits limits;
  private final int timeoutMillis;
  private final BatchRepacker repacker;
  private final TransactionPacing pacing;
  private final TransactionLinger linger;
  private final ProgressLog progressLog;
  private final Transactions transactions;
  private final OutputLog outputLog;
  private final ChunkWriter chunkWriter;

  /** The known chunks that are neither published nor prepared, by sequence. */
  private final NavigableMap<Long, byte[]> chunks = new ConcurrentSkipListMap<>();

  private final AtomicLong committedSequence = new AtomicLong();
  private long publishedSequence;

  /** The last chunk of a preparation or publication. Later ones were only announced. */
  private long acceptedSequence;

  /** The last chunk in the open transaction, or {@link #publishedSequence} if none is open. */
  private long writtenSequence;

  /** The last chunk that may still join the open transaction, or 0 once its writes are finished. */
  private long limitSequence;

  /** False once a failure may have left writes in flight, which an abort must not overtake. */
  private boolean abortable = true;

  /** Fences the shard's earlier writers, and continues where {@code claim} decides. */
  public ShardWriter(
      ClientSettings settings,
      BrokerClient client,
      ConnectorContext context,
      String topic,
      int shard,
      int shardCount,
      LearnedLimits limits,
      ShardClaim claim)
      throws IOException {
    this.client = client;
    this.context = context;
    this.limits = limits;
    timeoutMillis = limits.getTransactionTimeoutMillis();
    pacing = new TransactionPacing(client, timeoutMillis);
    // A declared region comes first, so only the others make room in the queue of markers.
    linger = new TransactionLinger(client, context.declaredRegion().isEmpty());
    TopicDefinition output = TopicDefinition.fetchDefinition(client, topic);
    repacker =
        new BatchRepacker(
            settings.getCompression(),
            output.getInt(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.MAX_VALUE),
            limits.getMaxUncompressedBytes());
    String progressTopic =
        TopicNames.createName(
            "weir-progress",
            context.jobName(),
            context.operatorId(),
            Integer.toString(shardCount),
            topic);
    TopicDefinition progress = ProgressTopic.ensureTopic(client, progressTopic, shardCount, output);
    progressLog = new ProgressLog(client, progress, shard);
    ProgressRecord committed = progressLog.findCommittedRecord();
    if (committed != null) {
      claim.checkAttempt(committed.toProgress(committed.sequence()));
    }
    outputLog = new OutputLog(client, output);
    Map<TopicPartition, Node> leaders = output.getLeadersByPartition();
    leaders.put(progressLog.getPartition(), progress.leaders().get(shard));
    var offsets = new OutputOffsets(client, output);
    try {
      transactions =
          new Transactions(
              client,
              progressLog,
              offsets,
              linger,
              timeoutMillis,
              Math.ceilDiv(shardCount, output.leaders().size()),
              leaders);
    } catch (IllegalStateException exception) {
      if (exception.getCause() instanceof InvalidTxnTimeoutException
          && limits.reportRefusedTimeout(timeoutMillis)) {
        throw new IOException(exception.getMessage(), exception);
      }
      throw exception;
    }
    chunkWriter = new ChunkWriter(context, topic, repacker, transactions, offsets);
    claimShard(claim);
  }

  private void claimShard(ShardClaim claim) throws IOException {
    var recovery = new ShardRecovery(progressLog, outputLog, transactions, claim, context);
    ShardPosition position = recovery.resolvePosition();
    publishedSequence = position.sequence();
    String metadata = claim.createMetadata();
    chunkWriter.restorePosition(position, metadata);
    if (!recovery.isRecorded(position, metadata)) {
      chunkWriter.startTransaction(publishedSequence);
      commitProgress(publishedSequence);
    }
    writtenSequence = publishedSequence;
  }

  @Override
  public long getPublishedSequence() {
    return publishedSequence;
  }

  @Override
  public void announceChunk(byte[] chunk, long sequence) {
    chunks.put(sequence, chunk);
    client.wakeUp();
  }

  @Override
  public void announceCommit(long sequence) {
    committedSequence.accumulateAndGet(sequence, Math::max);
    client.wakeUp();
  }

  @Override
  public void prepareChunks(List<byte[]> staged, long lastSequence) throws IOException {
    var _ = appendChunks(staged, lastSequence, DEFAULT_WRITE_TIMEOUT);
  }

  /** Keeps no chunk. If the transaction aborts, a publication passes them again. */
  @Override
  public boolean appendChunks(List<byte[]> staged, long lastSequence, Duration timeout)
      throws IOException {
    if (lastSequence - staged.size() > writtenSequence) {
      return false;
    }
    acceptChunks(staged, lastSequence);
    if (publishedSequence < writtenSequence && writtenSequence < lastSequence) {
      limitSequence = Math.max(limitSequence, lastSequence);
    }
    executeOperation(() -> writeTransaction(lastSequence, timeout));
    chunks.headMap(lastSequence, true).clear();
    return writtenSequence >= lastSequence;
  }

  @Override
  public void discardChunks() throws IOException {
    executeOperation(this::abortTransaction);
  }

  /** Commits a prefix of {@code staged} whenever the rest would make its transaction long. */
  @Override
  public void publishChunks(List<byte[]> staged, long lastSequence) throws IOException {
    publishedSequence = Math.max(publishedSequence, lastSequence - staged.size());
    writtenSequence = Math.max(writtenSequence, publishedSequence);
    acceptChunks(staged, lastSequence);
    committedSequence.accumulateAndGet(lastSequence, Math::max);
    executeOperation(
        () -> {
          while (publishedSequence < lastSequence) {
            writeTransaction(lastSequence, DEFAULT_WRITE_TIMEOUT);
            if (awaitCheckpoint()) {
              commitTransaction();
            } else {
              abortTransaction();
            }
          }
        });
  }

  @Override
  public void publishAcceptedRecords(byte[] chunk, long sequence, RecordDiverter diverter)
      throws IOException {
    executeOperation(
        () -> {
          transactions.awaitAdmission();
          pacing.startTransaction();
          chunkWriter.startTransaction(sequence - 1);
          List<RefusedRecord> refused = chunkWriter.writeAcceptedRecords(chunk, sequence);
          if (!refused.isEmpty()) {
            diverter.divertRecords(refused);
          }
          commitProgress(sequence);
          publishedSequence = sequence;
          writtenSequence = sequence;
        });
  }

  @Override
  public void confirmPublication() throws IOException {
    executeOperation(
        () -> {
          if (writtenSequence > Math.max(publishedSequence, acceptedSequence)) {
            abortTransaction();
          }
          transactions.awaitCompletion();
        });
  }

  @Override
  public void close() {
    try (client) {
      if (abortable) {
        abortable = false;
        transactions.abortTransactions();
      }
    } catch (IOException _) {
      // The next writer's initialization aborts the transaction, or else its timeout does.
    }
  }

  private void executeOperation(Operation operation) throws IOException {
    if (!abortable) {
      throw new IOException("the writer of " + progressLog.getPartition() + " has failed");
    }
    abortable = false;
    try {
      operation.runOperation();
    } catch (BatchRefusedException exception) {
      if (exception.isResolvedBySplitting()) {
        limits.reportOversizedBatch(repacker.getMaxUncompressedBytes());
      } else if (writtenSequence <= acceptedSequence) {
        throw new RecordRefusedException(requireNonNull(exception.getMessage()), exception);
      }
      throw exception;
    } catch (IOException exception) {
      if (writtenSequence > publishedSequence
          && pacing.wasThrottled()
          && pacing.getElapsedMillis() > timeoutMillis) {
        limits.reportExpiry(timeoutMillis);
      }
      throw exception;
    }
    abortable = true;
  }

  private void acceptChunks(List<byte[]> staged, long lastSequence) {
    long sequence = lastSequence - staged.size();
    for (byte[] chunk : staged) {
      chunks.put(++sequence, chunk);
    }
    acceptedSequence = lastSequence;
    chunks.headMap(publishedSequence, true).clear();
  }

  /** Finishes the writes of the open transaction, or of a new one up to {@code lastSequence}. */
  private void writeTransaction(long lastSequence, Duration timeout) throws IOException {
    long deadlineMillis = Time.SYSTEM.hiResClockMs() + timeout.toMillis();
    if (writtenSequence == publishedSequence && writtenSequence < lastSequence) {
      boolean lingers = !permitsStart();
      transactions.pollUntil(this::permitsStart);
      transactions.awaitAdmission();
      beginTransaction(lingers ? Math.max(lastSequence, committedSequence.get()) : lastSequence);
    }
    if (limitSequence > 0) {
      while (hasChunkWithinLimit() && awaitNextWrite(deadlineMillis)) {
        pacing.continueWrites();
        writeNextChunks();
      }
      if (transactions.needsWrite()) {
        limitSequence = writtenSequence + 1;
        writeNextChunks();
      }
      transactions.awaitWrites();
      limitSequence = 0;
      pacing.finishWrites();
    }
  }

  /** Returns false if the open transaction should end instead. */
  private boolean awaitNextWrite(long deadlineMillis) throws IOException {
    if (pacing.permitsContinuation()) {
      transactions.awaitEarlierWrites();
    } else {
      transactions.awaitWrites();
    }
    return pacing.admitsWrite(committedSequence.get() >= writtenSequence)
        && Time.SYSTEM.hiResClockMs() < deadlineMillis;
  }

  private boolean permitsStart() {
    return linger.permitsStart(chunks.tailMap(writtenSequence, false).values());
  }

  private void beginTransaction(long lastSequence) throws IOException {
    limitSequence = lastSequence;
    linger.recordStart();
    pacing.startTransaction();
    chunkWriter.startTransaction(writtenSequence);
    writeNextChunks();
  }

  private void commitProgress(long sequence) throws IOException {
    chunkWriter.startWrite(List.of(), sequence, null);
    transactions.commitTransaction();
  }

  /** Returns false if the checkpoint of the open transaction's last chunk is late. */
  private boolean awaitCheckpoint() throws IOException {
    for (Timer timer = Time.SYSTEM.timer(MAX_COMMIT_WAIT_MILLIS);
        committedSequence.get() < writtenSequence && timer.notExpired();
        timer.update()) {
      client.pollResponses(timer.remainingMs());
    }
    return committedSequence.get() >= writtenSequence;
  }

  /** Meanwhile begins the next transaction, as soon as it has a chunk. */
  private void commitTransaction() throws IOException {
    long sequence = writtenSequence;
    if (sequence <= publishedSequence || sequence > committedSequence.get()) {
      throw new IllegalStateException(
          "writtenSequence=%d must exceed publishedSequence=%d and not committedSequence=%d"
              .formatted(sequence, publishedSequence, committedSequence.get()));
    }
    transactions.startCommit();
    if (!transactions.awaitCommit(
        () -> hasNextChunk() && transactions.permitsOverlap() && permitsStart())) {
      beginTransaction(chunks.lastKey());
      transactions.awaitCommit(() -> false);
    }
    linger.recordCommit(
        transactions.getPreviousProducer(), chunks.headMap(sequence, true).values());
    publishedSequence = sequence;
    chunks.headMap(sequence, true).clear();
  }

  private void abortTransaction() throws IOException {
    transactions.abortTransactions();
    writtenSequence = publishedSequence;
    limitSequence = 0;
    chunks.tailMap(acceptedSequence, false).clear();
  }

  private boolean hasNextChunk() {
    return chunks.containsKey(writtenSequence + 1);
  }

  private boolean hasChunkWithinLimit() {
    return writtenSequence < limitSequence && hasNextChunk();
  }

  private void writeNextChunks() throws IOException {
    pacing.startWrite();
    var selected = new ArrayList<byte[]>();
    for (long totalBytes = 0; hasChunkWithinLimit(); writtenSequence++) {
      byte[] chunk = requireNonNull(chunks.get(writtenSequence + 1));
      totalBytes += chunk.length;
      if (!selected.isEmpty() && totalBytes > pacing.getWriteBytes()) {
        break;
      }
      selected.add(chunk);
    }
    boolean continued = hasChunkWithinLimit() && pacing.permitsContinuation();
    chunkWriter.startWrite(
        selected, writtenSequence, continued ? chunks.get(writtenSequence + 1) : null);
  }
}

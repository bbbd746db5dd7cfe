package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.client.TransactionOutcome.ABORTED;
import static io.weir.connector.kafka.client.TransactionOutcome.COMMITTED;
import static io.weir.connector.kafka.client.TransactionOutcome.REMOVED;
import static io.weir.connector.kafka.client.TransactionOutcome.UNKNOWN;
import static java.util.Objects.requireNonNull;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.connector.kafka.client.TransactionOutcome;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Establishes where a new writer continues, once the transactions of all earlier ones have ended.
 *
 * <p>A Kafka 4.4 coordinator that restarts before it is fenced writes commit markers for a decision
 * that it never replicated. Its successor finds the transaction open, and aborts it in the
 * remaining partitions. So a progress record's outcome need not be that of its output. Such a
 * commit is never confirmed to its writer, so the runtime still holds its chunks.
 */
final class ShardRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardRecovery.class);

  /**
   * What the output topic holds of one job.
   *
   * @param partial true if no committed progress record states {@code position}
   */
  private record JobOutput(ProgressRecord record, ShardPosition position, boolean partial) {}

  private final ProgressLog progressLog;
  private final OutputLog outputLog;
  private final Transactions transactions;
  private final ShardClaim claim;
  private final long jobSequence;
  private final RetiredProducers retiredProducers;

  private @Nullable JobOutput ownerOutput;

  /** The last that was passed to the claim: the owner's, or that of a former owner. */
  private @Nullable JobOutput output;

  ShardRecovery(
      ProgressLog progressLog,
      OutputLog outputLog,
      Transactions transactions,
      ShardClaim claim,
      ConnectorContext context) {
    this.progressLog = progressLog;
    this.outputLog = outputLog;
    this.transactions = transactions;
    this.claim = claim;
    jobSequence = context.jobSequence();
    retiredProducers = new RetiredProducers(outputLog, transactions, claim, context);
  }

  /** Returns the position in the claiming job's sequences. */
  ShardPosition resolvePosition() throws IOException {
    SinkProgress current = findProgress(_ -> true);
    ownerOutput = output;
    long sequence =
        claim.resolveSequence(current, expected -> findProgress(each -> each == expected));
    var partitionSequences = new HashMap<Integer, Long>();
    if (output != null) {
      // A partition that is ahead must pass the same checks, such as the end of a savepoint.
      for (var entry : output.position.partitionSequences().entrySet()) {
        SinkProgress progress = output.record.toProgress(entry.getValue());
        if (claim.mayHoldChunk(progress)) {
          partitionSequences.put(entry.getKey(), claim.resolveSequence(progress, _ -> null));
        }
      }
    }
    return new ShardPosition(sequence, partitionSequences);
  }

  /**
   * Returns false if the resolved {@code position}, {@code metadata} or the producer ids must be
   * committed before any output.
   */
  boolean isRecorded(ShardPosition position, String metadata) {
    return ownerOutput != null
        && !ownerOutput.partial
        && ownerOutput.record.jobSequence() == jobSequence
        && ownerOutput.record.producers() instanceof ProgressRecord.Producers producers
        && producers.ids().equals(transactions.describeProducers().ids())
        && ownerOutput.record.getMetadata().equals(metadata)
        && ownerOutput.position.equals(position);
  }

  private @Nullable SinkProgress findProgress(LongPredicate jobFilter) throws IOException {
    ProgressLog.Tail tail;
    try {
      tail = progressLog.findProgress(jobFilter, retiredProducers::repairMarkers);
    } catch (IOException exception) {
      raiseHighWatermarks(exception, Set.of(progressLog.getPartition()));
      throw exception;
    }
    if (tail == null) {
      return null;
    }
    output = findOutput(tail);
    return output.record.toProgress(output.position.sequence());
  }

  private JobOutput findOutput(ProgressLog.Tail tail) throws IOException {
    ProgressRecord committed = tail.committed();
    for (ProgressRecord record : tail.unconfirmed()) {
      TransactionOutcome outcome = record.equals(committed) ? COMMITTED : ABORTED;
      if (outcome == ABORTED || claim.mayHoldChunk(record.toProgress(record.sequence()))) {
        ShardPosition position = findPartialCommit(record, outcome);
        if (position != null) {
          return new JobOutput(record, position, true);
        }
      }
    }
    return new JobOutput(committed, committed.toPosition(committed.sequence()), false);
  }

  /**
   * Returns null if no output partition contradicts the {@code outcome} of {@code record}, and none
   * may have done so before its cleanup.
   */
  private @Nullable ShardPosition findPartialCommit(
      ProgressRecord record, TransactionOutcome outcome) throws IOException {
    ProgressRecord.Transaction transaction = requireNonNull(record.transaction());
    Map<Integer, TransactionOutcome> outcomes = fetchOutcomes(transaction);
    boolean contradicted = outcomes.containsValue(outcome == COMMITTED ? ABORTED : COMMITTED);
    boolean removed = outcomes.containsValue(REMOVED);
    boolean unknown = removed || outcomes.containsValue(UNKNOWN);
    // An aborted transaction's records may never have arrived.
    boolean unverifiable =
        (outcome == COMMITTED ? unknown : removed)
            && claim.isPublicationUnconfirmed(record.toProgress(record.sequence()));
    if (!contradicted && !unverifiable) {
      return null;
    }
    String description =
        "Kafka %s committed the transaction up to sequence=%d partially: it is %s in %s, and topic=%s has the outcomes %s by partition"
            .formatted(
                contradicted ? "has" : "may have",
                record.sequence(),
                outcome,
                progressLog.getPartition(),
                outputLog.getTopic(),
                outcomes);
    if (unknown && !claim.isReset()) {
      throw new IllegalStateException(
          "%s. An outcome is unknown once the topic has removed the records. Run `%s` to publish them again"
              .formatted(description, claim.formatResetCommand()));
    }
    LOGGER.warn("{}; the missing records remain to be published", description);
    var sequences =
        new HashMap<>(record.toPosition(transaction.previousSequence()).partitionSequences());
    outcomes.forEach(
        (partition, each) -> {
          if (each == COMMITTED) {
            sequences.put(partition, record.sequence());
          }
        });
    return new ShardPosition(transaction.previousSequence(), sequences);
  }

  private Map<Integer, TransactionOutcome> fetchOutcomes(ProgressRecord.Transaction transaction)
      throws IOException {
    try {
      return outputLog.fetchOutcomes(transaction);
    } catch (IOException exception) {
      raiseHighWatermarks(
          exception,
          transaction.getMinOffsets().keySet().stream()
              .filter(outputLog::hasPartition)
              .map(partition -> new TopicPartition(outputLog.getTopic(), partition))
              .collect(Collectors.toSet()));
      throw exception;
    }
  }

  /** A leader elected below min.insync.replicas raises its high watermark only at an append. */
  private void raiseHighWatermarks(IOException readFailure, Set<TopicPartition> partitions)
      throws IOException {
    if (readFailure.getCause() instanceof OffsetNotAvailableException) {
      transactions.appendMarkers(partitions);
    }
  }
}

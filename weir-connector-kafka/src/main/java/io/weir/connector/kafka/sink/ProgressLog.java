package io.weir.connector.kafka.sink;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.MalformedRecordException;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogScanner;
import io.weir.connector.kafka.client.TopicDefinition;
import io.weir.connector.kafka.client.TransactionOutcome;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** One shard's partition of the progress topic. */
final class ProgressLog {
  /**
   * A writer begins at most one transaction after one whose commit is not confirmed. It writes no
   * output before it has recorded any partial commit of an earlier writer.
   */
  private static final int MAX_UNCONFIRMED_COUNT = 2;

  /** Covers the last transaction of each of a writer's producers. */
  private static final long MIN_TAIL_OFFSET_COUNT = 256;

  /**
   * The end of the log.
   *
   * @param committed the last committed record
   * @param unconfirmed the last record of each transaction that may have another outcome in the
   *     output topic: {@code committed}, or an aborted one after it
   */
  record Tail(ProgressRecord committed, List<ProgressRecord> unconfirmed) {}

  /** A transaction's last record. The {@code outcome} is unknown while it has no marker. */
  record RecordedTransaction(ProgressRecord record, TransactionOutcome outcome) {}

  interface TransactionListener {
    /** Takes the last transaction of each producer id, in the order of their records. */
    void handleTransactions(List<RecordedTransaction> transactions) throws IOException;
  }

  private interface TailQuery<T> {
    @Nullable T findResult(TailReader reader) throws IOException;
  }

  private final LogScanner scanner;
  private final TopicPartition partition;

  /** The log is known to have reached this offset. */
  private long endOffset;

  ProgressLog(BrokerClient client, TopicDefinition topic, int shard) {
    scanner = new LogScanner(client, topic);
    partition = new TopicPartition(topic.name(), shard);
  }

  TopicPartition getPartition() {
    return partition;
  }

  /** Checks that a record that was appended at {@code offset} follows all known records. */
  void checkAppend(long offset) throws IOException {
    if (offset < endOffset) {
      throw new IOException(
          "%s was truncated or recreated: it assigned offset=%d after endOffset=%d"
              .formatted(partition, offset, endOffset));
    }
    endOffset = offset + 1;
  }

  /**
   * Returns the last records whose job sequence matches {@code jobFilter}, or null if none is
   * committed. Searches backward from the high watermark, so that the time does not grow with the
   * log. No transaction may be open. {@code listener} gets those of all jobs before that is
   * checked.
   */
  @Nullable Tail findProgress(LongPredicate jobFilter, TransactionListener listener)
      throws IOException {
    return scanTail(
        jobFilter,
        reader -> {
          listener.handleTransactions(reader.listLastTransactions());
          return reader.getTail();
        });
  }

  /**
   * Returns the last record that is known to be committed, also while another writer has a
   * transaction open. Returns null if there is none, or the leader has no high watermark yet.
   */
  @Nullable ProgressRecord findCommittedRecord() throws IOException {
    try {
      return scanTail(_ -> true, reader -> reader.committed);
    } catch (IOException exception) {
      // Only a writer's append raises it: see ShardRecovery.
      if (exception.getCause() instanceof OffsetNotAvailableException) {
        return null;
      }
      throw exception;
    }
  }

  /** Reads ever longer tails of the log until {@code query} has a result. */
  private <T> @Nullable T scanTail(LongPredicate jobFilter, TailQuery<T> query) throws IOException {
    int index = partition.partition();
    long startOffset =
        requireNonNull(
            scanner.fetchOffsets(Set.of(index), ListOffsetsRequest.EARLIEST_TIMESTAMP).get(index));
    endOffset = requireNonNull(scanner.fetchEndOffsets(Set.of(index)).get(index));
    T result = null;
    for (long offset = endOffset, distance = MIN_TAIL_OFFSET_COUNT;
        result == null && offset > startOffset;
        distance *= 8) {
      offset = Math.max(startOffset, endOffset - distance);
      var reader = new TailReader(jobFilter);
      scanner.scanBatches(
          Map.of(partition.partition(), offset), Map.of(partition.partition(), endOffset), reader);
      result = query.findResult(reader);
    }
    return result;
  }

  /** Orders transactions by their records, since the markers of two can be in either order. */
  private final class TailReader implements LogScanner.BatchVisitor {
    private final LongPredicate jobFilter;

    /** By producer id, the offset and value of its open transaction's last record. */
    private final Map<Long, Map.Entry<Long, byte[]>> openRecords = new HashMap<>();

    private final NavigableMap<Long, ProgressRecord> unconfirmed = new TreeMap<>();
    private final NavigableMap<Long, RecordedTransaction> transactionsByOffset = new TreeMap<>();
    private @Nullable ProgressRecord committed;
    private long committedOffset = -1;

    TailReader(LongPredicate jobFilter) {
      this.jobFilter = jobFilter;
    }

    @Override
    public boolean visitBatch(int index, RecordBatch batch) {
      batch.ensureValid();
      TransactionOutcome outcome = TransactionOutcome.parseMarker(batch);
      if (outcome != TransactionOutcome.UNKNOWN) {
        var last = openRecords.remove(batch.producerId());
        if (last != null) {
          addRecord(last.getKey(), last.getValue(), outcome);
        }
      } else if (!batch.isControlBatch()) {
        for (var record : batch) {
          byte[] value = record.hasValue() ? Utils.toArray(record.value()) : new byte[0];
          if (batch.isTransactional()) {
            openRecords.put(batch.producerId(), Map.entry(record.offset(), value));
          } else {
            addRecord(record.offset(), value, TransactionOutcome.COMMITTED);
          }
        }
      }
      return true;
    }

    List<RecordedTransaction> listLastTransactions() {
      openRecords
          .values()
          .forEach(open -> addRecord(open.getKey(), open.getValue(), TransactionOutcome.UNKNOWN));
      var producerIds = new HashSet<Long>();
      return transactionsByOffset.descendingMap().values().stream()
          .filter(each -> producerIds.add(requireNonNull(each.record().transaction()).producerId()))
          .toList()
          .reversed();
    }

    @Nullable Tail getTail() throws IOException {
      if (!openRecords.isEmpty()) {
        throw new IOException(
            "a transaction is still open at offset=%d of %s"
                .formatted(openRecords.values().iterator().next().getKey(), partition));
      }
      return committed == null
          ? null
          : new Tail(committed, List.copyOf(unconfirmed.tailMap(committedOffset).values()));
    }

    private void addRecord(long offset, byte[] value, TransactionOutcome outcome) {
      ProgressRecord record;
      try {
        record = ProgressRecord.decodeValue(value);
      } catch (MalformedRecordException exception) {
        if (outcome != TransactionOutcome.COMMITTED) {
          return;
        }
        throw new IllegalStateException(
            "cannot read offset=%d of %s: %s".formatted(offset, partition, exception.getMessage()),
            exception);
      }
      if (record.transaction() != null) {
        transactionsByOffset.put(offset, new RecordedTransaction(record, outcome));
      }
      if (!jobFilter.test(record.jobSequence())) {
        return;
      }
      if (outcome == TransactionOutcome.COMMITTED && offset > committedOffset) {
        committed = record;
        committedOffset = offset;
      }
      if (record.hasOutput()) {
        unconfirmed.put(offset, record);
      }
      if (unconfirmed.size() > MAX_UNCONFIRMED_COUNT) {
        unconfirmed.pollFirstEntry();
      }
    }
  }
}

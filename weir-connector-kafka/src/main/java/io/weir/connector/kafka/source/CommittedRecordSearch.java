package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.TransactionOutcome;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first record of one partition that has at least a given time, in batches that include
 * aborted records and transaction markers. Neither is a match.
 */
final class CommittedRecordSearch {
  record Match(long offset, long time) {}

  private final long startOffset;
  private final long minTime;
  private final ToLongFunction<Record> timeFunction;

  /** By producer id, the first match of each transaction whose marker has not been visited. */
  private final Map<Long, Match> openMatches = new HashMap<>();

  private @Nullable Match committedMatch;

  CommittedRecordSearch(long startOffset, long minTime, ToLongFunction<Record> timeFunction) {
    this.startOffset = startOffset;
    this.minTime = minTime;
    this.timeFunction = timeFunction;
  }

  /** Searches the records of {@code batch}, or applies its transaction marker. */
  void visitBatch(RecordBatch batch) {
    if (batch.isControlBatch()) {
      Match match = openMatches.remove(batch.producerId());
      if (match != null && TransactionOutcome.parseMarker(batch) != TransactionOutcome.ABORTED) {
        commitMatch(match);
      }
    } else if (committedMatch == null
        && !(batch.isTransactional() && openMatches.containsKey(batch.producerId()))
        && searchRecords(batch) instanceof Match match) {
      if (batch.isTransactional()) {
        openMatches.put(batch.producerId(), match);
      } else {
        commitMatch(match);
      }
    }
  }

  /** Returns true if no later batch can change {@link #getMatch}. */
  boolean isComplete() {
    return committedMatch != null && openMatches.isEmpty();
  }

  /** A transaction whose marker was not visited counts as committed. */
  Optional<Match> getMatch() {
    return Stream.concat(Stream.ofNullable(committedMatch), openMatches.values().stream())
        .min(Comparator.comparingLong(Match::offset));
  }

  private void commitMatch(Match match) {
    committedMatch = match;
    openMatches.values().removeIf(open -> open.offset() > match.offset());
  }

  private @Nullable Match searchRecords(RecordBatch batch) {
    for (Record record : batch) {
      if (record.offset() >= startOffset) {
        long time = timeFunction.applyAsLong(record);
        if (time >= minTime) {
          return new Match(record.offset(), time);
        }
      }
    }
    return null;
  }
}

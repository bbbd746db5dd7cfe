package io.weir.connector.kafka.source;

import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Detects that a job has outlived a later one whose offsets are in its group, as after a restored
 * backup. The evidence is a committed checkpoint whose snapshot was taken, or whose records were
 * fetched, after those offsets were observed. A paused worker of a cancelled job has none, since
 * that job's last commit precedes the later job.
 */
final class SuccessorTracker {
  private final long jobSequence;
  private final Supplier<Map<Integer, Long>> readOffsets;
  private long successorSequence;
  private Map<Integer, Long> offsetsAtObservation = Map.of();
  private boolean successorEnded;

  /** True once a snapshot that follows the last observation of a successor has committed. */
  private volatile AtomicBoolean snapshotCommitted = new AtomicBoolean();

  /** {@code readOffsets} returns the offset after the last fetched record of each partition. */
  SuccessorTracker(long jobSequence, Supplier<Map<Integer, Long>> readOffsets) {
    this.jobSequence = jobSequence;
    this.readOffsets = readOffsets;
    successorSequence = jobSequence;
  }

  /** Returns false if {@code writerSequence}, the job of a stored offset, is an ended successor. */
  boolean observeWriter(long writerSequence) {
    if (writerSequence > successorSequence) {
      successorSequence = writerSequence;
      offsetsAtObservation = readOffsets.get();
      snapshotCommitted = new AtomicBoolean();
      successorEnded = false;
    }
    return writerSequence <= jobSequence || !successorEnded;
  }

  /** Thread-safe. The result does not count for a successor that is observed after this call. */
  Runnable createCommitCallback() {
    AtomicBoolean committed = snapshotCommitted;
    return () -> committed.set(true);
  }

  /** Permits one commit over the offsets of the observed successors. */
  void markEnded() {
    successorEnded = true;
  }

  /** Returns true if {@code acknowledged} shows that this job outlives a remaining successor. */
  boolean completeCommit(Map<Integer, Long> acknowledged) {
    if (successorEnded) {
      successorSequence = jobSequence;
      offsetsAtObservation = Map.of();
      successorEnded = false;
    }
    if (successorSequence > jobSequence && snapshotCommitted.get()) {
      return true;
    }
    // A negative offset is a start position that was not resolved yet.
    return offsetsAtObservation.entrySet().stream()
        .anyMatch(
            read ->
                read.getValue() >= 0
                    && acknowledged.getOrDefault(read.getKey(), 0L) > read.getValue());
  }
}

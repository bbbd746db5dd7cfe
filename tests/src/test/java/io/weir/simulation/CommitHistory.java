package io.weir.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * When checkpoints reached the store, and the highest one that has ever committed, as seen from
 * outside the nodes. A checkpoint covers nothing that happened after its last write.
 */
final class CommitHistory {
  private final EventQueue queue;
  private final Map<Long, Long> writeEventCounts = new HashMap<>();
  private final List<LongConsumer> writeListeners = new ArrayList<>();
  private long committedId;

  CommitHistory(EventQueue queue) {
    this.queue = queue;
  }

  void addWriteListener(LongConsumer listener) {
    writeListeners.add(listener);
  }

  void recordWrite(long checkpointId) {
    if (checkpointId > committedId) {
      writeEventCounts.put(checkpointId, queue.getEventCount());
      writeListeners.forEach(listener -> listener.accept(checkpointId));
    }
  }

  void recordCommit(long checkpointId) {
    committedId = Math.max(committedId, checkpointId);
  }

  /** Starts the history of another job, which reuses the ids after {@code checkpointId}. */
  void restartAfter(long checkpointId) {
    committedId = checkpointId;
  }

  long getCommittedId() {
    return committedId;
  }

  /** Returns the event count at the last write of the committed checkpoint. */
  long getCommittedEventCount() {
    return writeEventCounts.getOrDefault(committedId, 0L);
  }
}

package io.weir.simulation;

import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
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
  private final Map<String, CommitHistory> declaredRegions = new HashMap<>();
  private List<RegionRecord> records = List.of();
  private long committedId;

  CommitHistory(EventQueue queue) {
    this.queue = queue;
  }

  /** Returns the history of a region. This one is that of the main region. */
  CommitHistory getRegion(JobSpec spec) {
    return spec.region().isDeclared()
        ? declaredRegions.computeIfAbsent(spec.id(), _ -> new CommitHistory(queue))
        : this;
  }

  /** Returns the history of the region that the object {@code name} belongs to. */
  CommitHistory getOwner(String name) {
    String regionId = name.split("/", -1)[1];
    return regionId.contains(".")
        ? declaredRegions.computeIfAbsent(regionId, _ -> new CommitHistory(queue))
        : this;
  }

  /** Returns the committed records of the job's current regions. */
  List<RegionRecord> getRecords() {
    return records;
  }

  void setRecords(List<RegionRecord> committed) {
    records = committed.stream().filter(record -> !record.isRemovedRegion()).toList();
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

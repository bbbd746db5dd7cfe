package io.weir.runtime.operator.sink;

import io.weir.api.connector.DestinationIdentity;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.util.Optional;

/**
 * The first restore of one shard's output on each server, as consecutively numbered records in the
 * cluster's store. A record has a job id and, on a second line, the server's id if that is known.
 */
record RestoreRecords(JobStorage storage, String restoreKey, DestinationIdentity identity) {
  /** The destination's record and its job id, or else the first unused key. */
  private record Slot(String key, Optional<String> jobId) {}

  /** Returns the id of the first job that has restored the output to the destination. */
  Optional<String> findFirstJob() throws IOException {
    return findSlot().jobId();
  }

  /** Does nothing if the destination has a record. */
  void recordRestore(String jobId) throws IOException {
    String content = identity.serverId().isEmpty() ? jobId : jobId + "\n" + identity.serverId();
    // A restore to another server can take the key first.
    for (Slot slot = findSlot(); slot.jobId().isEmpty(); slot = findSlot()) {
      storage.recordRestore(slot.key(), content);
    }
  }

  private Slot findSlot() throws IOException {
    for (int index = 0; ; index++) {
      String key = index == 0 ? restoreKey : index + "/" + restoreKey;
      Optional<String> content = storage.findRestore(key);
      if (content.isEmpty()) {
        return new Slot(key, Optional.empty());
      }
      String[] lines = content.get().split("\n", 2);
      if (identity.mayHoldOutputOf(lines[0], lines.length > 1 ? lines[1] : "")) {
        return new Slot(key, Optional.of(lines[0]));
      }
    }
  }
}

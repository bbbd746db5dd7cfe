package io.weir.runtime.operator.sink;

import io.weir.runtime.operator.sink.ShardOwnership.Permission;
import io.weir.runtime.operator.sink.ShardOwnership.Predecessor;
import io.weir.runtime.operator.sink.ShardOwnership.Status;
import java.util.List;

/** The stored form of a {@link ShardState} in release 0.2.0. Its layout must not change. */
record StoredShardVersion2(
    long releasedSequence,
    List<ShardState.StoredPack> packs,
    StoredOwnership ownership,
    long divertSequence) {
  static final String SECTION = "shard";

  record StoredOwnership(
      String progressName,
      Status status,
      List<StoredPredecessor> predecessors,
      Permission permission,
      String conflict) {}

  record StoredPredecessor(
      String jobId, long jobSequence, int attempt, long sequenceOffset, long lastSequence) {
    Predecessor toPredecessor(String progressName) {
      return new Predecessor(
          jobId,
          jobSequence,
          attempt,
          sequenceOffset,
          lastSequence,
          progressName,
          0,
          ShardOwnership.UNKNOWN_JOB_SEQUENCE);
    }
  }

  ShardState.Stored toCurrentVersion() {
    String name = ownership.progressName();
    List<Predecessor> predecessors =
        ownership.predecessors().stream().map(job -> job.toPredecessor(name)).toList();
    return new ShardState.Stored(
        releasedSequence,
        packs,
        new ShardOwnership(
            name,
            ownership.status(),
            predecessors,
            ownership.permission(),
            ownership.conflict(),
            0,
            ShardOwnership.UNKNOWN_JOB_SEQUENCE),
        divertSequence);
  }
}

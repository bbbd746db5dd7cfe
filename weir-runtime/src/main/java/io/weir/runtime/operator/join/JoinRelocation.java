package io.weir.runtime.operator.join;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.operator.order.OffsetSorter;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves a temporal join's state between a vertex of its own and the vertex of a source. */
public final class JoinRelocation {
  private static final int CHUNK_BYTES = 256 * 1024;

  private final JobStorage storage;
  private final JobPlan.Vertex target;
  private final int taskIndex;

  public JoinRelocation(JobStorage storage, JobPlan.Vertex target, int taskIndex) {
    this.storage = storage;
    this.target = target;
    this.taskIndex = taskIndex;
  }

  /**
   * Returns the snapshots that the task starts from: {@code own} without the state of any join, the
   * versions of each of the join's {@code former} tasks, and the task's waiting records.
   */
  public RestoredState relocateState(RestoredState own, List<TaskSnapshot> former) {
    var result = new ArrayList<TaskSnapshot>();
    own.getSnapshots()
        .forEach(
            snapshot ->
                result.add(
                    RestoredState.removeKeyedOperator(snapshot, TemporalJoinOperator.SECTION)));
    var sorter = new OffsetSorter(storage);
    for (TaskSnapshot snapshot : former) {
      var restored = new RestoredState(List.of(snapshot), false);
      TemporalJoinOperator.State state =
          restored
              .readSections(TemporalJoinOperator.SECTION, TemporalJoinOperator.State.class)
              .getFirst()
              .value();
      state
          .waitingBlobs()
          .forEach(index -> addOwnRecords(snapshot.blobs().get(index).readBytes(), sorter));
      var writer = new SnapshotWriter(0, storage);
      ReplacedVersions.copySection(restored, writer);
      MissingVersions.copySection(restored, writer);
      result.add(finishSnapshot(writer, state.minLookupTime(), List.of(), snapshot.keyedState()));
    }
    result.add(mergeRecords(sorter));
    var relocated = new RestoredState(result, own.isRescaled());
    relocated.adoptBlobs(result.getLast().blobs());
    return relocated;
  }

  private void addOwnRecords(byte[] records, OffsetSorter sorter) {
    KeyGroupRange keyGroups = KeyGroupRange.getTaskRange(taskIndex, target.parallelism());

    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      if (target.kind() == JobPlan.VertexKind.SOURCE
          ? Origins.getPartition(Records.getOrigin(records, start)) % target.parallelism()
              == taskIndex
          : keyGroups.containsHash(Records.computeKeyHash(records, start))) {
        sorter.addRecord(records, start);
      }
    }
  }

  /** Restores each partition's order, which nothing behind a broadcast join does. */
  private TaskSnapshot mergeRecords(OffsetSorter sorter) {
    var writer = new SnapshotWriter(0, storage);
    var blobIndexes = new ArrayList<Integer>();
    var chunk = new ByteWriter();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = sorter.releaseRecords(chunk);
      if (chunk.getPosition() >= (hasMore ? CHUNK_BYTES : 1)) {
        Blob blob = storage.createBlob(chunk.toByteArray());
        blob.spillBytes();
        blobIndexes.add(writer.adoptBlob(blob));
        chunk.setPosition(0);
      }
    }
    return finishSnapshot(writer, Times.END, blobIndexes, null);
  }

  private TaskSnapshot finishSnapshot(
      SnapshotWriter writer,
      long minLookupTime,
      List<Integer> waitingBlobs,
      @Nullable KeyedSnapshot versions) {
    writer.putSection(
        TemporalJoinOperator.SECTION,
        TemporalJoinOperator.State.class,
        new TemporalJoinOperator.State(minLookupTime, waitingBlobs));
    return writer.finishSnapshot(0, taskIndex, versions);
  }
}

package io.weir.runtime.operator.join;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Moves a temporal join's state between a vertex of its own and the vertex of a source. */
public final class JoinRelocation {
  private static final int CHUNK_BYTES = 256 * 1024;

  /** The start of a record in the array with the index {@code arrayIndex}. */
  private record Location(long offset, int arrayIndex, int start) {}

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
  public List<TaskSnapshot> relocateState(List<TaskSnapshot> own, List<TaskSnapshot> former) {
    var result = new ArrayList<TaskSnapshot>();
    own.forEach(
        snapshot ->
            result.add(RestoredState.removeKeyedOperator(snapshot, TemporalJoinOperator.SECTION)));
    var arrays = new ArrayList<byte[]>();
    for (TaskSnapshot snapshot : former) {
      TemporalJoinOperator.State state =
          new RestoredState(List.of(snapshot), false)
              .readSections(TemporalJoinOperator.SECTION, TemporalJoinOperator.State.class)
              .getFirst()
              .value();
      state
          .waitingBlobs()
          .forEach(index -> arrays.add(selectOwnRecords(snapshot.blobs().get(index).readBytes())));
      result.add(
          finishSnapshot(
              new SnapshotWriter(0, storage),
              state.minLookupTime(),
              List.of(),
              snapshot.keyedState()));
    }
    result.add(mergeRecords(arrays));
    return result;
  }

  private byte[] selectOwnRecords(byte[] records) {
    KeyGroupRange keyGroups = KeyGroupRange.getTaskRange(taskIndex, target.parallelism());
    var selected = new ByteWriter();
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      if (target.kind() == JobPlan.VertexKind.SOURCE
          ? Origins.getPartition(Records.getOrigin(records, start)) % target.parallelism()
              == taskIndex
          : keyGroups.containsHash(Records.computeKeyHash(records, start))) {
        Records.copyRecord(records, start, selected);
      }
    }
    return selected.toByteArray();
  }

  /** Restores each partition's order, which nothing behind a broadcast join does. */
  private TaskSnapshot mergeRecords(List<byte[]> arrays) {
    var locations = new ArrayList<Location>();
    for (int index = 0; index < arrays.size(); index++) {
      byte[] records = arrays.get(index);
      for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
        locations.add(new Location(Records.getOffset(records, start), index, start));
      }
    }
    locations.sort(Comparator.comparingLong(Location::offset));
    var writer = new SnapshotWriter(0, storage);
    var blobIndexes = new ArrayList<Integer>();
    var chunk = new ByteWriter();
    for (Location location : locations) {
      Records.copyRecord(arrays.get(location.arrayIndex()), location.start(), chunk);
      if (chunk.getPosition() >= CHUNK_BYTES || location.equals(locations.getLast())) {
        blobIndexes.add(writer.addCopy(chunk.getArray(), 0, chunk.getPosition()));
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

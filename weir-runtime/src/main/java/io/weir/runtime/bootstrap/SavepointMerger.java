package io.weir.runtime.bootstrap;

import static io.weir.runtime.bootstrap.SavepointBuilder.CHECKPOINT_ID;

import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.Savepoint;
import io.weir.runtime.bootstrap.SavepointPart.OperatorState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Completes a savepoint from its parts, without reading their state files. */
public final class SavepointMerger {
  private final Map<String, OperatorState> operatorsById = new LinkedHashMap<>();
  private String jobName = "";

  private SavepointMerger() {}

  /**
   * Merges the parts from 0 to {@code partCount - 1} in {@code target}, as if they had been written
   * in that order. {@code directory} is for temporary files.
   */
  public static void mergeParts(ObjectStore target, int partCount, Path directory)
      throws IOException {
    SavepointBuilder.checkUnfinished(target);
    List<ObjectInfo> partObjects = target.listObjects(SavepointPart.OBJECT_PREFIX, "");
    if (partCount < Math.max(1, partObjects.size())) {
      throw new IllegalArgumentException(
          "partCount=%d is less than 1 or than the %d parts in the location"
              .formatted(partCount, partObjects.size()));
    }
    var merger = new SavepointMerger();
    for (int partIndex = 0; partIndex < partCount; partIndex++) {
      merger.addPart(target, partIndex);
    }
    try (var scheduler = new ThreadScheduler("merge", 1)) {
      var backend = new StateBackend(target, directory, Integer.MAX_VALUE, 0, scheduler);
      merger.writeCheckpoint(backend.openJob(Savepoint.JOB_ID)).writeTo(target);
    }
    target.deleteObjects(partObjects.stream().map(ObjectInfo::name).toList());
    SavepointBuilder.createClaim(target).releaseClaim();
  }

  private void addPart(ObjectStore store, int partIndex) throws IOException {
    SavepointPart part = SavepointPart.readFrom(store, partIndex);
    if (part == null) {
      throw new IllegalArgumentException("part=" + partIndex + " is absent or unfinished");
    }
    jobName = part.jobName();
    for (OperatorState operator : part.operators()) {
      operatorsById.merge(
          operator.vertex().id(),
          operator,
          (older, newer) -> mergeOperator(older, newer, partIndex));
    }
  }

  private static OperatorState mergeOperator(
      OperatorState older, OperatorState newer, int partIndex) {
    JobPlan.Vertex vertex = newer.vertex();
    if (!vertex.equals(older.vertex())) {
      throw new IllegalArgumentException(
          "operator %s of part=%d has another parallelism or other state declarations than in the earlier parts"
              .formatted(vertex.id(), partIndex));
    }
    return new OperatorState(
        vertex,
        IntStream.range(0, vertex.parallelism())
            .mapToObj(index -> older.manifests().get(index).addRuns(newer.manifests().get(index)))
            .toList());
  }

  private Savepoint writeCheckpoint(JobStorage storage) throws IOException {
    var snapshots = new ArrayList<TaskSnapshot>();
    var vertices = new ArrayList<JobPlan.Vertex>();
    for (OperatorState operator : operatorsById.values()) {
      List<Manifest> manifests = operator.manifests();
      for (int index = 0; index < manifests.size(); index++) {
        var keyedState =
            new KeyedSnapshot(
                KeyGroupRange.getTaskRange(index, manifests.size()),
                storage.createBlob(manifests.get(index).toBytes()),
                List.of(),
                List.of());
        snapshots.add(
            new SnapshotWriter(CHECKPOINT_ID, storage)
                .finishSnapshot(vertices.size(), index, keyedState));
      }
      vertices.add(operator.vertex());
    }
    storage.writeCheckpoint(CHECKPOINT_ID, 0, snapshots);
    storage.collectGarbage(CHECKPOINT_ID, 1);
    return new Savepoint(
        jobName,
        0,
        System.currentTimeMillis(),
        true,
        CHECKPOINT_ID,
        new JobPlan(vertices, List.of(), 0),
        vertices.stream().map(vertex -> Collections.nCopies(vertex.parallelism(), 0)).toList());
  }
}

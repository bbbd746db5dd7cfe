package io.weir.runtime.operator.async;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RepairException;
import io.weir.protocol.job.RewoundPlans;
import io.weir.runtime.record.OrderedOffsets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.state.SnapshotSections;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Finds the pending inputs of an {@link AsyncOperator} that a {@code skip-record} names. */
public final class SkippedCalls {
  private SkippedCalls() {}

  /** Returns the attempt's {@code skip-record} repairs. */
  public static List<Repair> listRepairs(Deployment deployment) {
    return deployment.repairs().stream()
        .filter(repair -> repair.action() == Repair.Action.SKIP_RECORD)
        .toList();
  }

  /**
   * Returns true if the attempt restores a pending input that {@code repair} drops. Retains one
   * checkpoint object at a time. Blocks.
   *
   * @param orderedOffset that of the record at the repair's offset in the partition's present log
   * @throws RepairException if the repair would also drop another input
   */
  public static boolean hasPendingInput(
      Repair repair, long orderedOffset, Deployment deployment, JobStorage storage)
      throws IOException {
    Deployment.Base base = deployment.base();
    if (base == null || RewoundPlans.isRewound(base.plan())) {
      return false;
    }
    var vertexIds = new HashSet<String>();
    for (int objectIndex : base.listObjectIndexes(vertex -> mayCall(deployment.plan(), vertex))) {
      for (TaskSnapshot snapshot : storage.readCheckpoint(base.checkpointId(), objectIndex)) {
        JobPlan.Vertex vertex = base.plan().vertices().get(snapshot.vertexIndex());
        if (!mayCall(deployment.plan(), vertex)) {
          continue;
        }
        for (long pendingOffset : listPendingOffsets(repair, snapshot)) {
          if (pendingOffset != orderedOffset) {
            throw createRefusal(
                repair, vertex.id(), "is from before a set-position, and may be another record");
          }
          if (!vertexIds.add(vertex.id())) {
            throw createRefusal(repair, vertex.id(), "is one of several with that position");
          }
        }
      }
    }
    return !vertexIds.isEmpty();
  }

  /**
   * Returns true if one of {@code repairs} drops the pending input of {@code node} at {@code
   * start}.
   *
   * @throws RepairException if that input need not be the whole record, and only that record
   */
  static boolean dropsInput(List<Repair> repairs, Node node, byte[] records, int start) {
    for (Repair repair : repairs) {
      if (namesRecord(repair, records, start)) {
        if (countInputsPerRecord(node, repair.operatorId()) != 1) {
          throw createRefusal(
              repair,
              node.name(),
              "has passed a flatMap, keyed function, join or union of branches, which can give that position to other results");
        }
        return true;
      }
    }
    return false;
  }

  /** Returns the most inputs that {@code node} gets for a record of the source, or 2 for more. */
  private static int countInputsPerRecord(Node node, String sourceId) {
    int count = 0;
    for (Input input : node.inputs()) {
      Node producer = input.output().node();
      count +=
          switch (producer.operation()) {
            case Operation.Read<?> _ -> producer.name().equals(sourceId) ? 1 : 0;
            case Operation.Convert<?, ?> _, Operation.Filter<?> _, Operation.MapAsync<?, ?> _ ->
                countInputsPerRecord(producer, sourceId);
            default -> 2 * countInputsPerRecord(producer, sourceId);
          };
    }
    return Math.min(count, 2);
  }

  private static RepairException createRefusal(Repair repair, String operatorId, String reason) {
    return new RepairException(
        repair,
        "the pending input of operator=%s at offset=%d %s: update the job to handle it"
            .formatted(operatorId, repair.offset(), reason));
  }

  /** Returns true if the record at {@code start} has the position that {@code repair} names. */
  private static boolean namesRecord(Repair repair, byte[] records, int start) {
    int origin = Records.getOrigin(records, start);
    return origin != Origins.NONE
        && Origins.getSourceCode(origin) == Origins.computeSourceCode(repair.operatorId())
        && repair.coversPartition(Origins.getPartition(origin))
        && OrderedOffsets.getLogOffset(Records.getOffset(records, start))
            == requireNonNull(repair.offset());
  }

  /** A plan describes a {@code mapAsync} like a process function. */
  private static boolean mayCall(JobPlan plan, JobPlan.Vertex storedVertex) {
    return plan.findOperator(storedVertex.id()) instanceof OperatorDescription.Keyed keyed
        && keyed.kind() == OperatorDescription.Kind.PROCESS;
  }

  private static List<Long> listPendingOffsets(Repair repair, TaskSnapshot snapshot) {
    var offsets = new ArrayList<Long>();
    for (int index :
        SnapshotSections.listBufferBlobs(snapshot.metadata(), SnapshotSections.PENDING_CALLS)) {
      byte[] records = snapshot.blobs().get(index).readBytes();
      for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
        if (namesRecord(repair, records, start)) {
          offsets.add(Records.getOffset(records, start));
        }
      }
    }
    return offsets;
  }
}

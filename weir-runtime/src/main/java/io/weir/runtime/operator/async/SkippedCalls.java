package io.weir.runtime.operator.async;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RewoundPlans;
import io.weir.runtime.record.OrderedOffsets;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Records;
import io.weir.state.SnapshotSections;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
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
   */
  public static boolean hasPendingInput(Repair repair, Deployment deployment, JobStorage storage)
      throws IOException {
    Deployment.Base base = deployment.base();
    if (base == null || RewoundPlans.isRewound(base.plan())) {
      return false;
    }
    for (int objectIndex : base.listObjectIndexes(vertex -> mayCall(deployment.plan(), vertex))) {
      for (TaskSnapshot snapshot : storage.readCheckpoint(base.checkpointId(), objectIndex)) {
        if (mayCall(deployment.plan(), base.plan().vertices().get(snapshot.vertexIndex()))
            && hasPendingInput(repair, snapshot)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns true if the record at {@code start} has the position that {@code repair} names. */
  static boolean namesRecord(Repair repair, byte[] records, int start) {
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

  private static boolean hasPendingInput(Repair repair, TaskSnapshot snapshot) {
    for (int index :
        SnapshotSections.listBufferBlobs(snapshot.metadata(), SnapshotSections.PENDING_CALLS)) {
      byte[] records = snapshot.blobs().get(index).readBytes();
      for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
        if (namesRecord(repair, records, start)) {
          return true;
        }
      }
    }
    return false;
  }
}

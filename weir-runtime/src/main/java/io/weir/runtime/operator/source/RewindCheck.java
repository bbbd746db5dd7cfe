package io.weir.runtime.operator.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.Source;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RepairException;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.plan.StateCatalog;
import java.io.IOException;
import java.util.List;

/** Keeps a {@code set-position} from repeating records that the restored state includes. */
final class RewindCheck {
  private final OperatorContext context;
  private final Source<?> source;

  RewindCheck(OperatorContext context, Source<?> source) {
    this.context = context;
    this.source = source;
  }

  /**
   * Returns true if {@code partition} has a record from {@code targetOffset} on that the job has
   * read. May block.
   *
   * @param nextOffset the position, to which {@code logIdentity} belongs
   */
  boolean repeatsRecords(int partition, long nextOffset, String logIdentity, long targetOffset)
      throws IOException {
    if (targetOffset >= nextOffset) {
      return false;
    }
    long startOffset = source.fetchOffsetRange(partition).map(OffsetRange::startOffset).orElse(0L);
    long firstOffset = Math.max(startOffset, targetOffset);
    if (firstOffset >= nextOffset) {
      return false;
    }
    try {
      source.checkPosition(context.createConnectorContext(), partition, nextOffset, logIdentity);
      return true;
    } catch (InvalidPositionException invalid) {
      return firstOffset < invalid.getResumeOffset();
    }
  }

  /** Refuses {@code repair} if an operator behind the source continues with its state. */
  void checkState(Repair repair, int partition, long nextOffset) {
    List<String> operatorIds = listRestoredConsumers();
    if (!operatorIds.isEmpty()) {
      throw new RepairException(
          repair,
          ("partition=%d would repeat records before offset=%d, which the state of operators=%s includes."
                  + " To compute that state again, stop the job, repeat this command, and resume it with"
                  + " new ids for these operators and --allow-dropped-state=%s")
              .formatted(partition, nextOffset, operatorIds, String.join(",", operatorIds)));
    }
  }

  private List<String> listRestoredConsumers() {
    Deployment deployment = context.deployment();
    Deployment.Base base = deployment.base();
    return deployment.plan().operators().stream()
        .filter(
            operator ->
                base != null
                    && base.plan().listOperatorIds().contains(operator.id())
                    && operator instanceof OperatorDescription.Keyed keyed
                    && hasState(deployment.plan(), keyed)
                    && keyed.ports().stream()
                        .anyMatch(port -> port.upstreamIds().contains(context.vertex().id())))
        .map(OperatorDescription::id)
        .toList();
  }

  private static boolean hasState(JobPlan plan, OperatorDescription.Keyed operator) {
    return operator.kind() != OperatorDescription.Kind.PROCESS
        || operator.usesEventTime()
        || StateCatalog.hasDeclaredState(plan.vertices().get(plan.findVertex(operator.id())));
  }
}

package io.weir.runtime.operator.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.Source;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RepairException;
import io.weir.runtime.operator.OperatorContext;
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
    List<String> operatorIds = listConsumerIds(true);
    if (!operatorIds.isEmpty()) {
      throw new RepairException(
          repair,
          ("partition=%d would repeat records before offset=%d, which the state of operators=%s includes."
                  + " To compute that state again, use `weir job rewind %s --to-time TIME`")
              .formatted(partition, nextOffset, operatorIds, context.deployment().job().name()));
    }
  }

  /**
   * Fails the attempt if new operators would start without the records that the refused {@code
   * repair} was to give them. The repair then stays pending, and the base keeps the former state.
   */
  void checkRefusal(Repair repair, RepairException refusal) {
    List<String> operatorIds = listConsumerIds(false);
    if (repair.action() == Repair.Action.SET_POSITION && !operatorIds.isEmpty()) {
      throw new IllegalStateException(
          ("the new operators=%s do not start, since the pending `%s` cannot be applied."
                  + " Update the job so that it can, or to its former operators, which refuses the repair and keeps their state."
                  + " Cause: %s")
              .formatted(
                  operatorIds,
                  repair.formatCommand(context.deployment().job().name()),
                  refusal.getMessage()));
    }
  }

  /** Lists the stateful operators behind a restored source that are {@code restored}, or new. */
  private List<String> listConsumerIds(boolean restored) {
    Deployment deployment = context.deployment();
    Deployment.Base base = deployment.base();
    if (base == null || !base.plan().listOperatorIds().contains(context.vertex().id())) {
      return List.of();
    }
    return deployment.plan().operators().stream()
        .filter(
            operator ->
                base.plan().listOperatorIds().contains(operator.id()) == restored
                    && operator instanceof OperatorDescription.Keyed keyed
                    && deployment.plan().hasState(keyed)
                    && keyed.ports().stream()
                        .anyMatch(port -> port.upstreamIds().contains(context.vertex().id())))
        .map(OperatorDescription::id)
        .toList();
  }
}

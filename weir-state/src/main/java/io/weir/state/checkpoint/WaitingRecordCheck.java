package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Retention;
import io.weir.protocol.update.InputGraph;
import io.weir.protocol.update.UpdateCheck;
import io.weir.protocol.update.UpdateRefusals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A change that is exact only if no record waits in the operator {@code operatorId}. Only the
 * checkpoint that the change starts from shows that.
 */
public record WaitingRecordCheck(
    UpdateCheck check, String operatorId, boolean isJoin, String cause) {
  /**
   * Returns the checks for the stored {@code vertex}, which {@code plan} continues.
   *
   * @param previous the plan of all stored operators, with its descriptions
   * @param sameCode true if the JAR and the parameters are known to be those that wrote the state
   */
  public static List<WaitingRecordCheck> listChecks(
      JobPlan.Vertex vertex, JobPlan previous, JobPlan plan, boolean sameCode) {
    InputGraph oldInputs = InputGraph.readFrom(previous);
    InputGraph newInputs = InputGraph.readFrom(plan);
    var checks = new ArrayList<WaitingRecordCheck>();

    if (Retention.findValues(vertex, Retention.UNSTAMPED_RESULTS) != null
        && Retention.listStampedIds(plan).contains(vertex.id())) {
      checks.add(
          new WaitingRecordCheck(
              UpdateCheck.UNKNOWN_ORDER,
              vertex.id(),
              true,
              "results of a stateful function wait in join %s without their emission order, so a new consumer would get those of different input partitions in any order"
                  .formatted(vertex.id())));
    }
    for (String id : vertex.listOperatorIds()) {
      // One function has already decided on such a record, and another will decide on its copy.
      List<String> consumerIds =
          sameCode || !oldInputs.retainingIds().contains(id) || newInputs.listInputs(id).isEmpty()
              ? List.of()
              : newInputs.inputsById().keySet().stream()
                  .filter(oldInputs.inputsById()::containsKey)
                  .filter(
                      consumerId ->
                          oldInputs.mergesBypass(consumerId, id)
                              || newInputs.mergesBypass(consumerId, id))
                  .toList();
      if (!consumerIds.isEmpty()) {
        checks.add(
            new WaitingRecordCheck(
                UpdateCheck.CHANGED_CODE,
                id,
                oldInputs.isTemporalJoin(id),
                "records wait in operator %s, and %s have paths both through and around it, so a JAR and parameters that are not known to be the former ones could lose or repeat them"
                    .formatted(id, consumerIds)));
      }
    }
    return checks;
  }

  /** Adds a failure to {@code refusals} if records wait in {@code base}. Blocking. */
  public void checkBase(
      ObjectStore store, String jobId, Deployment.Base base, UpdateRefusals refusals)
      throws IOException {
    int vertexIndex = base.plan().findStateVertex(operatorId);
    if (vertexIndex < 0) {
      return;
    }
    var vertex = new CheckpointAssembler(store, jobId, 0);
    vertex.addVertex(store, jobId, base, vertexIndex);
    // The records in a channel may be on their way into the join.
    if (isJoin ? base.unaligned() || vertex.hasBlobs(0) : vertex.hasBufferedInput()) {
      refusals.addFailure(
          check,
          operatorId,
          cause + ": repeat the command once the versions have passed all records");
    }
  }
}

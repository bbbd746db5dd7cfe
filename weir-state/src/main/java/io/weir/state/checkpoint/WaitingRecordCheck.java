package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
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
    UpdateCheck check, String operatorId, Storage storage, String cause) {
  /** Where an operator keeps the records whose results it has yet to emit. */
  public enum Storage {
    /** The blobs of a temporal join. */
    JOIN_BLOBS,
    /** A reorder buffer, a sorter or the inputs of pending calls, if it has one of them. */
    INPUT_BUFFER,
    /** Only its input channels. */
    CHANNELS,
    /** Windows or timers. The checkpoint's index does not show whether any is pending. */
    KEYED_STATE
  }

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

    boolean gainsStamps =
        Retention.findValues(vertex, Retention.STAMPS) == null
            && Retention.listStampedIds(plan).contains(vertex.id());
    if (gainsStamps && Retention.findValues(vertex, Retention.UNSTAMPED_RESULTS) != null) {
      checks.add(
          new WaitingRecordCheck(
              UpdateCheck.UNKNOWN_ORDER,
              vertex.id(),
              Storage.JOIN_BLOBS,
              "results of a stateful function wait in %s %s without their emission order, so a new consumer would get those of different input partitions in any order"
                  .formatted(
                      previous.findOperator(vertex.id()) instanceof OperatorDescription.Keyed keyed
                              && keyed.kind() == OperatorDescription.Kind.PROCESS
                          ? "operator"
                          : "join",
                      vertex.id())));
    } else if (gainsStamps && receivesStatefulResults(vertex.id(), previous, oldInputs)) {
      checks.add(
          new WaitingRecordCheck(
              UpdateCheck.UNKNOWN_ORDER,
              vertex.id(),
              Storage.CHANNELS,
              "results of a stateful operator may be in the channels to %s without their emission order, so a new consumer would get those of different input partitions in any order"
                  .formatted(vertex.id())));
    }
    for (String id : vertex.listOperatorIds()) {
      // One function has already decided on such a record, and another will decide on its copy.
      List<String> consumerIds =
          sameCode || newInputs.listInputs(id).isEmpty()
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
                findStorage(id, previous, oldInputs),
                "%2$s have paths both through and around operator %1$s, so another JAR or other parameters lose or repeat the records that wait there, unless they divide the records between the paths as before"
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
    // The records in a channel may be on their way into the operator.
    if (base.unaligned() || storage == Storage.KEYED_STATE) {
      refusals.addFailure(check, operatorId, cause + ": " + createAdvice(base, false));
      return;
    }
    if (storage == Storage.CHANNELS) {
      return;
    }
    var vertex = new CheckpointAssembler(store, jobId, 0);
    vertex.addVertex(store, jobId, base, vertexIndex);
    if (storage == Storage.JOIN_BLOBS ? vertex.hasBlobs(0) : vertex.hasBufferedInput()) {
      refusals.addFailure(check, operatorId, cause + ": " + createAdvice(base, true));
    }
  }

  private static boolean receivesStatefulResults(String id, JobPlan plan, InputGraph inputs) {
    return inputs.countPaths(id, 0, null).keySet().stream()
        .anyMatch(
            connection ->
                plan.findOperator(connection.producerId())
                        instanceof OperatorDescription.Keyed keyed
                    && keyed.kind() != OperatorDescription.Kind.TEMPORAL_JOIN
                    && plan.hasState(keyed));
  }

  private static Storage findStorage(String id, JobPlan plan, InputGraph inputs) {
    if (inputs.isTemporalJoin(id)) {
      return Storage.JOIN_BLOBS;
    }
    return inputs.retainingIds().contains(id)
            && plan.findOperator(id) instanceof OperatorDescription.Keyed keyed
            && keyed.usesEventTime()
        ? Storage.KEYED_STATE
        : Storage.INPUT_BUFFER;
  }

  /** {@code awaitsVersions} is true if the job releases the records while it keeps running. */
  private String createAdvice(Deployment.Base base, boolean awaitsVersions) {
    if (base.savepoint()) {
      return "restore the savepoint with the JAR and the parameters that wrote it, and for one of release 0.3.0 or earlier also pass them with --previous-jar and --previous-param";
    }
    if (storage == Storage.CHANNELS) {
      return "correct the job first, and add that consumer once it runs";
    }
    return awaitsVersions || check == UpdateCheck.UNKNOWN_ORDER
        ? "repeat the command once the versions have passed all records, and no call of a mapAsync is pending"
        : "keep the JAR and the parameters";
  }
}

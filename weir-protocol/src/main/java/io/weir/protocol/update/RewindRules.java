package io.weir.protocol.update;

import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.RewoundPlans;
import io.weir.protocol.job.SourceStart;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** What a rewind repeats and loses, and the checks of those losses. */
public final class RewindRules {
  private RewindRules() {}

  /** {@code statePlans} are those under which the job's regions have written their state. */
  public static void checkDroppedState(Collection<JobPlan> statePlans, UpdateRefusals refusals) {
    List<String> operatorIds = listStatefulIds(statePlans);
    for (String id : operatorIds) {
      refusals.addFailure(
          UpdateCheck.DROPPED_STATE,
          id,
          "the state of operators=%s includes the records that would repeat, so the rewind must drop it"
              .formatted(operatorIds));
    }
  }

  /**
   * Checks that the new {@code start} of {@code sourceId} is not ahead of the job's position.
   *
   * @param storedOffsets by partition; one that it lacks is still at its start in {@code deployed}
   */
  public static void checkUnreadRecords(
      String sourceId,
      SourceStart start,
      JobPlan deployed,
      Map<Integer, Long> storedOffsets,
      UpdateRefusals refusals) {
    long[] firstOffsets = SourceStart.readOffsets(deployed, sourceId, start.offsets().size());
    for (int partition = 0; partition < firstOffsets.length; partition++) {
      long nextOffset = Math.max(0, storedOffsets.getOrDefault(partition, firstOffsets[partition]));
      if (start.offsets().get(partition) > nextOffset) {
        refusals.addFailure(
            UpdateCheck.UNREAD_RECORDS,
            sourceId,
            "source %s would move forward from offset=%d to offset=%d in partition=%d, and skip records unless it reads another log: choose an earlier position"
                .formatted(sourceId, nextOffset, start.offsets().get(partition), partition));
        return;
      }
    }
  }

  /**
   * Checks an update of a source that has no checkpoint since its start. The planner has treated
   * the source as a new one, so it has not bounded the skipped times of the start that is kept.
   *
   * @param adopted {@code planned} with the starts of {@code deployedPlans}
   */
  public static void checkAddedWindows(
      JobPlan planned,
      JobPlan adopted,
      Collection<JobPlan> deployedPlans,
      UpdateRefusals refusals) {
    for (OperatorDescription operator : adopted.operators()) {
      if (operator instanceof OperatorDescription.Keyed window
          && window.kind() == OperatorDescription.Kind.WINDOW
          && deployedPlans.stream().allMatch(plan -> plan.findOperator(window.id()) == null)) {
        for (JobPlan.Vertex source : adopted.vertices()) {
          if (keepsLaterStart(planned, adopted, source.id())
              && window.ports().stream()
                  .anyMatch(port -> port.upstreamIds().contains(source.id()))) {
            refusals.addFailure(
                UpdateCheck.EARLIER_RECORDS,
                window.id(),
                "the first results of the new operator %s would lack the records before the start of source %s"
                    .formatted(window.id(), source.id()));
          }
        }
      }
    }
  }

  /**
   * Like {@link #checkAddedWindows}, for the temporal joins. The planner has started their versions
   * at the earliest offsets, and the start that is kept may be later.
   */
  public static void checkAddedVersions(JobPlan planned, JobPlan adopted, UpdateRefusals refusals) {
    for (OperatorDescription operator : adopted.operators()) {
      if (operator instanceof OperatorDescription.Keyed join
          && join.kind() == OperatorDescription.Kind.TEMPORAL_JOIN) {
        for (JobPlan.Vertex source : adopted.vertices()) {
          if (keepsLaterStart(planned, adopted, source.id())
              && join.ports().get(1).upstreamIds().contains(source.id())) {
            refusals.addFailure(
                UpdateCheck.MISSING_VERSIONS,
                join.id(),
                "join %s would lack the versions before the start of source %s: read them with a source that has a new id"
                    .formatted(join.id(), source.id()));
          }
        }
      }
    }
  }

  /** Returns sentences about the operators and sinks, for the user. */
  public static List<String> describeEffects(
      Collection<JobPlan> statePlans, Collection<JobPlan> plans) {
    var sentences = new ArrayList<String>();
    sentences.add(
        "sinks=%s publish their output for these records again"
            .formatted(
                plans.stream()
                    .flatMap(plan -> plan.vertices().stream())
                    .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SINK)
                    .map(JobPlan.Vertex::id)
                    .sorted()
                    .toList()));
    List<String> operatorIds = listStatefulIds(statePlans);
    if (!operatorIds.isEmpty()) {
      sentences.add(
          "operators=%s lose all their state, also that of earlier records. A withheld window that is still open is never published"
              .formatted(operatorIds));
    }
    return sentences;
  }

  private static boolean keepsLaterStart(JobPlan planned, JobPlan adopted, String sourceId) {
    return SourceStart.readFrom(adopted, sourceId) instanceof SourceStart start
        && start.skipsRecords()
        && !start.equals(SourceStart.readFrom(planned, sourceId));
  }

  private static List<String> listStatefulIds(Collection<JobPlan> plans) {
    return plans.stream()
        .flatMap(plan -> RewoundPlans.listStatefulIds(plan).stream())
        .distinct()
        .sorted()
        .toList();
  }
}

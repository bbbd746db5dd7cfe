package io.weir.protocol.update;

import io.weir.protocol.job.JobPlan;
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
   * Checks that the start of {@code sourceId} in {@code plan} is not ahead of the job's position.
   *
   * @param storedOffsets by partition; one that it lacks is still at its start in {@code deployed}
   */
  public static void checkUnreadRecords(
      String sourceId,
      JobPlan plan,
      JobPlan deployed,
      Map<Integer, Long> storedOffsets,
      UpdateRefusals refusals) {
    SourceStart start = SourceStart.readFrom(plan, sourceId);
    if (start == null || start.position().equals("earliest")) {
      return;
    }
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

  private static List<String> listStatefulIds(Collection<JobPlan> plans) {
    return plans.stream()
        .flatMap(plan -> RewoundPlans.listStatefulIds(plan).stream())
        .distinct()
        .sorted()
        .toList();
  }
}

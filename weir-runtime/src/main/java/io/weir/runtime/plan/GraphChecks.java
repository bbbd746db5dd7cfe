package io.weir.runtime.plan;

import io.weir.api.EventTime;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.InputRules;
import io.weir.protocol.job.JobPlan;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The refusals that depend only on a job's graph and on its stored plan. They concern all regions,
 * so each region reaches the same result. See journal/release-upgrade.md.
 */
public final class GraphChecks {
  private GraphChecks() {}

  /** Returns why the job that an earlier release deployed with {@code plan} must not read. */
  public static Optional<String> findRefusal(PhysicalGraph graph, JobPlan plan) {
    if (!plan.isOfEarlierRelease()) {
      return Optional.empty();
    }
    try {
      checkRegions(graph.listRegionGraphs(), plan.inputRules(), _ -> true);
      return Optional.empty();
    } catch (IllegalArgumentException exception) {
      return Optional.of(String.valueOf(exception.getMessage()));
    }
  }

  /** Throws an IllegalArgumentException that names the change which the graph needs. */
  static void checkRegions(List<PhysicalGraph> regions, @Nullable JobPlan previous) {
    checkRegions(
        regions,
        previous == null ? null : previous.inputRules(),
        sourceId -> previous != null && previous.findVertex(sourceId) >= 0);
  }

  private static void checkRegions(
      List<PhysicalGraph> regions, @Nullable InputRules rules, Predicate<String> isStoredSource) {
    if (rules != null) {
      checkDeclarations(regions, rules, isStoredSource);
    }
    regions.forEach(EventTimeCheck::checkSources);
    regions.forEach(WallClockCheck::checkGraph);
    regions.forEach(EarlyResultCheck::checkGraph);
    regions.forEach(OrderCheck::checkGraph);
    regions.forEach(SourceRules::checkRecordTypes);
  }

  private static void checkDeclarations(
      List<PhysicalGraph> regions, InputRules rules, Predicate<String> isStoredSource) {
    var changesBySourceId = new TreeMap<String, String>();
    for (PhysicalGraph region : regions) {
      for (Node node : region.getLogicalGraph().nodes()) {
        if (node.operation() instanceof Operation.Read<?> read
            && isStoredSource.test(node.name())) {
          String calls = formatMissingCalls(read, rules);
          if (!calls.isEmpty()) {
            changesBySourceId.put(
                node.name(),
                read.eventTime().kind() == EventTime.Kind.UNDECLARED
                    ? "pass EventTime.ofLogTime()%s to source %s".formatted(calls, node.name())
                    : "add %s to the EventTime of source %s".formatted(calls, node.name()));
          }
        }
      }
    }
    if (!changesBySourceId.isEmpty()) {
      throw new IllegalArgumentException(
          "the job has read its input with weir.confirm-time-jumps=%b and weir.detect-tombstones=%b, which each source now declares itself: %s"
              .formatted(
                  rules.confirmsTimeJumps(),
                  rules.detectsTombstones(),
                  String.join(", and ", changesBySourceId.values())));
    }
  }

  /** A file has no keys, and so no tombstones. Without an EventTime, it has no time to jump. */
  private static String formatMissingCalls(Operation.Read<?> read, InputRules rules) {
    EventTime<?> eventTime = read.eventTime();
    boolean hasMetadata = read.source().hasTimestamps();
    boolean lacksJumpRule =
        !rules.confirmsTimeJumps()
            && eventTime.maxJumpMillis() == 0
            && (hasMetadata || eventTime.kind() != EventTime.Kind.UNDECLARED);
    boolean lacksTombstoneRule =
        !rules.detectsTombstones()
            && hasMetadata
            && !eventTime.tombstonesAsHeartbeats()
            && read.source().getKeyDecoder() == null;
    return (lacksJumpRule ? ".withoutJumpConfirmation()" : "")
        + (lacksTombstoneRule ? ".withTombstonesAsHeartbeats()" : "");
  }
}

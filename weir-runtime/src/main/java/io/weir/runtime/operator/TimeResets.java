package io.weir.runtime.operator;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.Repair;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Times;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The {@code reset-time} repairs that one operator must apply to its restored state. */
public final class TimeResets {
  private final List<Repair> repairs;
  private final long latenessMillis;

  private TimeResets(List<Repair> repairs, long latenessMillis) {
    this.repairs =
        repairs.stream()
            .filter(repair -> repair.action() == Repair.Action.RESET_TIME)
            .sorted(Comparator.comparingLong(TimeResets::getTime))
            .toList();
    this.latenessMillis = latenessMillis;
  }

  /** Returns the resets of the task's source. */
  public static TimeResets findForSource(OperatorContext context) {
    return new TimeResets(context.listRepairs(), 0);
  }

  /** Returns the resets of the sources whose time reaches {@code node}. */
  public static TimeResets findUpstream(OperatorContext context, Node node) {
    List<String> upstreamIds =
        collectUpstream(node, true, new HashMap<>()).values().stream()
            .filter(upstream -> upstream.operation() instanceof Operation.Read)
            .map(Node::name)
            .toList();
    long latenessMillis = 0;
    for (Node upstream : collectUpstream(node, false, new HashMap<>()).values()) {
      if (upstream.operation() instanceof Operation.Read<?> read) {
        latenessMillis = Math.max(latenessMillis, read.eventTime().latenessMillis());
      }
    }
    return new TimeResets(
        context.deployment().repairs().stream()
            .filter(repair -> upstreamIds.contains(repair.operatorId()))
            .toList(),
        latenessMillis);
  }

  /** Returns the resets in ascending order of their times. */
  public List<Repair> getRepairs() {
    return repairs;
  }

  /** Lowers {@code watermark}, if necessary, to one that no record after the resets is behind. */
  public long limitWatermark(long watermark) {
    return repairs.isEmpty()
        ? watermark
        : Math.min(watermark, Times.subtractMillis(getTime(repairs.getFirst()), latenessMillis));
  }

  /** Lowers a {@code logTime} of the partition {@code origin} to the times of its resets. */
  public long limitLogTime(int origin, long logTime) {
    long result = logTime;
    for (Repair repair : repairs) {
      if (Origins.getSourceCode(origin) == Origins.computeSourceCode(repair.operatorId())
          && repair.coversPartition(Origins.getPartition(origin))) {
        result = Math.min(result, getTime(repair));
      }
    }
    return result;
  }

  public static long getTime(Repair repair) {
    return Math.max(0, requireNonNull(repair.timeMillis()));
  }

  /** Adds {@code node} and the operators before it to {@code nodeByIndex}, and returns that. */
  private static Map<Integer, Node> collectUpstream(
      Node node, boolean includesVersions, Map<Integer, Node> nodeByIndex) {
    if (nodeByIndex.put(node.index(), node) == null) {
      for (Input input : node.inputs()) {
        if (includesVersions
            || input.port() == 0
            || !(node.operation() instanceof Operation.TemporalJoin)) {
          collectUpstream(input.output().node(), includesVersions, nodeByIndex);
        }
      }
    }
    return nodeByIndex;
  }
}

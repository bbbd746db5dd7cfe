package io.weir.runtime.task;

import io.weir.api.Windows;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.OperatorDescription;
import io.weir.runtime.plan.OperatorDescriptions;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import org.jspecify.annotations.Nullable;

/**
 * The highest watermark of each port of an operator that uses event time, across restores. A record
 * behind it would change results that the operator has emitted, so it fails the task.
 */
final class StoredWatermarks {
  private static final String SECTION_PREFIX = "watermarks-";

  /** The stored form. */
  record State(long firstWatermark, long secondWatermark) {}

  private final String section;

  /** Versions take effect at their log time, whatever their timestamp. */
  private final boolean hasVersionPort;

  private final long paneMillis;
  private final long[] latenessMillis = new long[2];
  private final long[] watermarks = {Times.UNKNOWN, Times.UNKNOWN};
  private final long[] minTimestamps = {Times.UNKNOWN, Times.UNKNOWN};

  private StoredWatermarks(TaskSetup setup, Node consumer) {
    hasVersionPort = consumer.operation() instanceof Operation.TemporalJoin;
    section = SECTION_PREFIX + consumer.name();
    // An accumulator that was combined before the shuffle has the start of its pane as timestamp.
    paneMillis =
        consumer.operation() instanceof Operation.AggregateWindows<?, ?, ?> aggregation
                && aggregation.windows() instanceof Windows.Aligned windows
            ? windows.paneMillis()
            : 1;
    for (int port = 0; port < (hasVersionPort ? 1 : PhysicalGraph.countPorts(consumer)); port++) {
      latenessMillis[port] = setup.graph().getInputProperties(consumer, port).latenessMillis();
    }
    for (RestoredState.Section<State> stored :
        setup.context().restored().readSections(section, State.class)) {
      raiseWatermark(0, stored.value().firstWatermark());
      raiseWatermark(1, stored.value().secondWatermark());
    }
  }

  /** Returns null if no operator that uses event time receives the task's input edges. */
  static @Nullable StoredWatermarks restoreWatermarks(TaskSetup setup) {
    return setup.graph().getEdges().stream()
        .filter(edge -> edge.targetVertex() == setup.vertexIndex())
        .map(PhysicalGraph.Edge::consumer)
        .findFirst()
        .filter(consumer -> usesEventTime(setup.graph(), consumer))
        .map(consumer -> new StoredWatermarks(setup, consumer))
        .orElse(null);
  }

  void advanceTime(int port, long logTime) {
    raiseWatermark(port, Times.subtractMillis(logTime, latenessMillis[port]));
  }

  /** Makes {@code cursor} fail on a record behind the watermark of {@code port}. */
  void limitCursor(int port, RecordCursor cursor) {
    if (hasVersionPort && port == 1) {
      cursor.setMinTimes(Times.UNKNOWN, watermarks[port]);
    } else {
      cursor.setMinTimes(minTimestamps[port], Times.UNKNOWN);
    }
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    snapshot.putSection(section, State.class, new State(watermarks[0], watermarks[1]));
  }

  private void raiseWatermark(int port, long watermark) {
    if (watermark > watermarks[port]) {
      watermarks[port] = watermark;
      minTimestamps[port] = Times.subtractMillis(watermark, Math.floorMod(watermark, paneMillis));
    }
  }

  private static boolean usesEventTime(PhysicalGraph graph, Node node) {
    return OperatorDescriptions.describeOperators(graph).stream()
        .anyMatch(
            operator ->
                operator instanceof OperatorDescription.Keyed keyed
                    && keyed.id().equals(node.name())
                    && keyed.usesEventTime());
  }
}

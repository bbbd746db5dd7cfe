package io.weir.runtime.task;

import io.weir.api.EventTime;
import io.weir.api.Windows;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RepairException;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.plan.OperatorDescriptions;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.WindowBounds;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.DownstreamWatermarks;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The highest watermark of each port of an operator that uses event time, across restores. A record
 * behind it would change results that the operator has emitted, so it fails the task.
 */
public final class StoredWatermarks {
  private static final String SECTION_PREFIX = "watermarks-";

  /** The stored form. {@code outputWatermark} is lower while windows or timers are firing. */
  record State(long firstWatermark, long secondWatermark, long outputWatermark) {}

  private final String section;

  /** Versions take effect at their log time, whatever their timestamp. */
  private final boolean hasVersionPort;

  private final WindowBounds bounds;
  private final long[] latenessMillis = new long[2];
  private final long[] watermarks = {Times.UNKNOWN, Times.UNKNOWN};
  private final long[] minTimestamps = {Times.UNKNOWN, Times.UNKNOWN};

  private StoredWatermarks(TaskSetup setup, Node consumer) {
    hasVersionPort = consumer.operation() instanceof Operation.TemporalJoin;
    section = SECTION_PREFIX + consumer.name();
    // An accumulator that was combined before the shuffle has the start of its pane as timestamp.
    bounds =
        consumer.operation() instanceof Operation.AggregateWindows<?, ?, ?> aggregation
                && aggregation.windows() instanceof Windows.Aligned windows
            ? WindowBounds.createBounds(windows, setup.context().vertex())
            : WindowBounds.createTumblingBounds(1);
    for (int port = 0; port < (hasVersionPort ? 1 : PhysicalGraph.countPorts(consumer)); port++) {
      latenessMillis[port] = setup.graph().getInputProperties(consumer, port).latenessMillis();
    }
    TimeResets resets = TimeResets.findUpstream(setup.context(), consumer);
    for (RestoredState.Section<State> stored :
        setup.context().restored().readSections(section, State.class)) {
      if (!hasVersionPort) {
        checkReset(resets, consumer, stored.value());
      }
      raiseWatermark(0, resets.limitWatermark(stored.value().firstWatermark()));
      raiseWatermark(1, resets.limitWatermark(stored.value().secondWatermark()));
    }
  }

  /** Returns null if no operator that uses event time receives the task's input edges. */
  static @Nullable StoredWatermarks restoreWatermarks(TaskSetup setup) {
    return setup.graph().getEdges().stream()
        .filter(edge -> edge.targetVertex() == setup.vertexIndex())
        .map(PhysicalGraph.Edge::consumer)
        .findFirst()
        .filter(consumer -> OperatorDescriptions.usesEventTime(setup.graph(), consumer))
        .map(consumer -> new StoredWatermarks(setup, consumer))
        .orElse(null);
  }

  /** Returns the highest watermark of {@code port} in the snapshots of {@code consumer}. */
  public static DownstreamWatermarks readPort(
      RestoredState state, OperatorDescription.Keyed consumer, int port) {
    long watermark =
        state.readSections(SECTION_PREFIX + consumer.id(), State.class).stream()
            .map(RestoredState.Section::value)
            .mapToLong(stored -> port == 0 ? stored.firstWatermark() : stored.secondWatermark())
            // A port whose inputs have ended receives no further record.
            .filter(time -> time != Times.END)
            .reduce(Times.UNKNOWN, Math::max);
    return consumer.kind() == OperatorDescription.Kind.TEMPORAL_JOIN && port == 1
        ? new DownstreamWatermarks(Times.UNKNOWN, watermark)
        : new DownstreamWatermarks(watermark, Times.UNKNOWN);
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

  void writeSnapshot(SnapshotWriter snapshot, long outputWatermark) {
    snapshot.putSection(
        section, State.class, new State(watermarks[0], watermarks[1], outputWatermark));
  }

  private void raiseWatermark(int port, long watermark) {
    if (watermark > watermarks[port]) {
      watermarks[port] = watermark;
      minTimestamps[port] = bounds.findPaneStart(watermark);
    }
  }

  /** Refuses to reopen windows that are firing, or that correct timestamps have closed. */
  private static void checkReset(TimeResets resets, Node consumer, State stored) {
    long watermark =
        PhysicalGraph.countPorts(consumer) == 1
            ? stored.firstWatermark()
            : Math.min(stored.firstWatermark(), stored.secondWatermark());
    long lowered = resets.limitWatermark(watermark);
    if (lowered == watermark) {
      return;
    }
    Repair repair = resets.getRepairs().getFirst();
    if (Times.addMillis(lowered, EventTime.DEFAULT_MAX_JUMP.toMillis()) >= watermark) {
      throw new RepairException(
          repair,
          "operator %s has emitted its results up to watermark=%s: choose a time at least %d ms later"
              .formatted(consumer.name(), Instant.ofEpochMilli(watermark), watermark - lowered));
    }
    if (stored.outputWatermark() < watermark) {
      throw new RepairException(
          repair,
          "operator %s is still firing windows or timers: repeat the command once it has finished"
              .formatted(consumer.name()));
    }
  }
}

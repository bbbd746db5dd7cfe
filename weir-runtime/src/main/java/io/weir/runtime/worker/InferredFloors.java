package io.weir.runtime.worker;

import static java.util.Objects.requireNonNull;

import io.weir.api.Windows;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.OperatorDescription.Keyed;
import io.weir.protocol.job.OperatorDescription.Kind;
import io.weir.runtime.operator.TimestampFloor;
import io.weir.runtime.plan.OperatorDescriptions;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.upgrade.UnknownLateness;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.keyed.KeyedStore;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Gives a {@link TimestampFloor} to the snapshots of format version 1 whose lateness is unknown,
 * from what the operators behind them have stored. With an unchanged lateness, no accepted record
 * is behind that floor. Only a deployment that an earlier release planned can have such a base,
 * until its first checkpoint. Thread-safe and blocking.
 */
final class InferredFloors {
  /** The first component of the sections of a source, a timer queue and a temporal join. */
  record TimePrefix(long time) {}

  /** The first components of the section of a window with panes. */
  record PositionPrefix(Position position) {
    /** {@code started} is the presence byte of the last key that has fired. */
    record Position(KeyGroupRange range, long windowStart, boolean started) {}
  }

  /**
   * What an operator's snapshots prove.
   *
   * @param minWatermark some task's watermark had reached it
   * @param maxWatermark the watermark that the tasks together had announced did not exceed it
   */
  private record Bounds(long minWatermark, long maxWatermark) {
    static final Bounds NONE = new Bounds(Times.UNKNOWN, Times.END);
  }

  private final JobPlan plan;
  private final Map<String, Operation> operationById;
  private final JobStorage storage;
  private final Function<String, List<TaskSnapshot>> snapshotReader;
  private final Set<String> unsharedIds;
  private final Map<String, Bounds> boundsById = new HashMap<>();

  /**
   * Infers the floor of the vertex {@code vertexId}. All copies of a source must get the same, so
   * it reads only the operators that each of their regions has.
   *
   * @param snapshotReader returns the snapshots of all tasks that the base has for an operator id
   */
  InferredFloors(
      JobPlan plan,
      PhysicalGraph graph,
      String vertexId,
      JobStorage storage,
      Function<String, List<TaskSnapshot>> snapshotReader) {
    List<PhysicalGraph> regions =
        graph.listRegionGraphs().stream().filter(region -> hasOperator(region, vertexId)).toList();
    this.plan =
        plan.withOperators(
            regions.stream()
                .flatMap(region -> OperatorDescriptions.describeOperators(region).stream())
                .distinct()
                .toList());
    this.storage = storage;
    this.snapshotReader = snapshotReader;
    operationById =
        regions.stream()
            .flatMap(region -> region.getLogicalGraph().nodes().stream())
            .filter(node -> !(node.operation() instanceof Operation.Stateless))
            .collect(Collectors.toMap(Node::name, Node::operation, (first, _) -> first));
    unsharedIds =
        operationById.keySet().stream()
            .filter(id -> !regions.stream().allMatch(region -> hasOperator(region, id)))
            .collect(Collectors.toSet());
  }

  synchronized TaskSnapshot addFloor(String vertexId, TaskSnapshot snapshot) {
    return switch (plan.findOperator(vertexId)) {
      case OperatorDescription.Source source ->
          new TimestampFloor(
                  source.latenessMillis(),
                  findMinWatermark(vertexId),
                  new UnknownLateness(
                      getBounds(vertexId).maxWatermark(), findMaxClosedTime(vertexId)))
              .addTo(snapshot);
      case Keyed keyed when keyed.kind() == Kind.PROCESS ->
          new TimestampFloor(
                  keyed.ports().getFirst().latenessMillis(), findMinWatermark(vertexId), null)
              .addTo(snapshot);
      case null, default -> snapshot;
    };
  }

  private static boolean hasOperator(PhysicalGraph region, String id) {
    return region.getLogicalGraph().nodes().stream().anyMatch(node -> node.name().equals(id));
  }

  private long findMinWatermark(String id) {
    return listConsumers(id).stream()
        .mapToLong(consumer -> getBounds(consumer.id()).minWatermark())
        .reduce(Times.UNKNOWN, Math::max);
  }

  /**
   * Returns the latest time before which a record of the source may belong to a closed tumbling
   * window, or miss the expired partners of an interval join.
   */
  private long findMaxClosedTime(String sourceId) {
    long result = Times.UNKNOWN;
    for (Keyed consumer : listConsumers(sourceId)) {
      if (operationById.get(consumer.id()) instanceof Operation.AggregateWindows<?, ?, ?> aggregate
          && aggregate.windows() instanceof Windows.Tumbling windows) {
        long watermark =
            listUpstreamIds(consumer).stream()
                .mapToLong(id -> getBounds(id).maxWatermark())
                .reduce(getBounds(consumer.id()).maxWatermark(), Math::min);
        long lastEnd =
            Times.subtractMillis(watermark, Math.floorMod(watermark, windows.sizeMillis()));
        result = Math.max(result, lastEnd);
      } else if (consumer.kind() == Kind.INTERVAL_JOIN) {
        result = Math.max(result, getBounds(sourceId).maxWatermark());
      }
    }
    return result;
  }

  /** Returns the stored operators whose watermarks have waited for that of {@code id}. */
  private List<Keyed> listConsumers(String id) {
    return plan.operators().stream()
        .filter(Keyed.class::isInstance)
        .map(Keyed.class::cast)
        .filter(keyed -> listUpstreamIds(keyed).contains(id))
        .filter(
            keyed ->
                unsharedIds.contains(keyed.id()) || !snapshotReader.apply(keyed.id()).isEmpty())
        .toList();
  }

  /** Omits the versions of a temporal join, which take effect at their log time. */
  private static List<String> listUpstreamIds(Keyed keyed) {
    return keyed.ports().stream()
        .limit(keyed.kind() == Kind.TEMPORAL_JOIN ? 1 : 2)
        .flatMap(port -> port.upstreamIds().stream())
        .toList();
  }

  private Bounds getBounds(String id) {
    return unsharedIds.contains(id)
        ? Bounds.NONE
        : boundsById.computeIfAbsent(id, this::readBounds);
  }

  private Bounds readBounds(String id) {
    List<TaskSnapshot> snapshots = snapshotReader.apply(id);
    return switch (requireNonNull(operationById.get(id))) {
      case Operation.Read<?> _ ->
          new Bounds(Times.UNKNOWN, readTimes(snapshots, "source").maxWatermark());
      case Operation.ProcessKeys<?, ?, ?> _ -> readTimes(snapshots, "timer-wheel");
      case Operation.TemporalJoin<?, ?, ?> _ -> readTimes(snapshots, "temporal-join");
      case Operation.GroupWindows<?, ?, ?, ?> group -> readPositions(snapshots, group.windows());
      case Operation.JoinWindows<?, ?, ?> join -> readPositions(snapshots, join.windows());
      case Operation.AggregateWindows<?, ?, ?> aggregate ->
          switch (aggregate.windows()) {
            case Windows.Session _ -> readTimes(snapshots, "timer-wheel");
            case Windows.Sliding sliding -> readPositions(snapshots, sliding);
            case Windows.Tumbling tumbling -> readOpenWindows(snapshots, tumbling);
          };
      default -> Bounds.NONE;
    };
  }

  private static Bounds readTimes(List<TaskSnapshot> snapshots, String section) {
    LongSummaryStatistics times =
        summarizeSections(snapshots, section, TimePrefix.class, TimePrefix::time);
    return new Bounds(times.getMax(), times.getMin());
  }

  private static Bounds readPositions(List<TaskSnapshot> snapshots, Windows.Aligned windows) {
    ToLongFunction<PositionPrefix> findLastEnd =
        section -> {
          PositionPrefix.Position position = section.position();
          return position.windowStart() == Times.UNKNOWN
              ? Times.UNKNOWN
              : Times.addMillis(
                  position.windowStart(),
                  windows.sizeMillis() - (position.started() ? 0 : windows.slideMillis()));
        };
    return new Bounds(
        summarizeSections(snapshots, "panes", PositionPrefix.class, findLastEnd).getMax(),
        Times.END);
  }

  /** A tumbling aggregation stored no watermark, but had not reached the end of an open window. */
  private Bounds readOpenWindows(List<TaskSnapshot> snapshots, Windows.Tumbling windows) {
    long firstStart = Times.END;
    for (TaskSnapshot snapshot : snapshots) {
      KeyedSnapshot state = requireNonNull(snapshot.keyedState());
      try (KeyedStore store = storage.openKeyedStore(state.range(), List.of(state), "upgrade")) {
        firstStart =
            Math.min(
                firstStart,
                store.getTable("windows", KeyedStore.NO_LIST).findNamespace(Long.MIN_VALUE));
      }
    }
    return new Bounds(Times.UNKNOWN, Times.addMillis(firstStart, windows.sizeMillis() - 1));
  }

  private static <S extends Record> LongSummaryStatistics summarizeSections(
      List<TaskSnapshot> snapshots, String name, Class<S> type, ToLongFunction<S> timeFunction) {
    return new RestoredState(snapshots, false)
        .readSections(name, type).stream()
            .map(RestoredState.Section::value)
            .collect(Collectors.summarizingLong(timeFunction));
  }
}

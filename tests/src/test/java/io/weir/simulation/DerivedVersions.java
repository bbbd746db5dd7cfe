package io.weir.simulation;

import io.weir.api.DataStream;
import io.weir.api.OutputTag;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.runtime.record.Origins;
import io.weir.simulation.Flow.Event;
import io.weir.simulation.Flow.Row;
import io.weir.simulation.Operators.Version;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A stateful function that turns any flow into versions, as a stream operator and as a batch
 * computation. Its state depends on the order of all records with distinct positions, and of
 * timers.
 */
final class DerivedVersions {
  private static final int TIMER_INTERVAL_MILLIS = 700;
  private static final ValueSpec<Digest> DIGEST = new ValueSpec<>("digest", Digest.class);
  private static final OutputTag<Event> EVENTS = new OutputTag<>("events", Event.class);

  private static final Comparator<Row> LOG_TIME_ORDER =
      Comparator.comparingLong(Row::logTime)
          .thenComparingLong(DerivedVersions::getOrigin)
          .thenComparingLong(Row::offset);

  private static final Comparator<Row> TIMESTAMP_ORDER =
      Comparator.comparingLong(row -> row.event().timestamp());

  /** Records with one position, and those without any, are summed in whichever order. */
  record Digest(String position, long value) {
    static final Digest EMPTY = new Digest("", 0);

    Digest addEvent(Event event, int partition, long offset) {
      String next = partition < 0 ? position : event.origin() + "/" + partition + "/" + offset;
      return new Digest(next, (next.equals(position) ? value : 31 * value) + event.amount());
    }

    Digest addTimer() {
      return new Digest(position, 7 * value + 1);
    }
  }

  private class Digester implements ProcessFunction<Integer, Event, Version> {
    @Override
    public void processRecord(Event event, ProcessContext<Integer, Version> context) {
      Digest digest = context.getState(DIGEST).getOrDefault(Digest.EMPTY);
      emitDigest(digest.addEvent(event, context.getPartition(), context.getOffset()), context);
      marks.checkSiblingOrder(event, context);
      context.emit(EVENTS, OrderMarks.removeSiblingMark(event, context.getPartition()));
    }

    static void emitDigest(Digest digest, ProcessContext<Integer, Version> context) {
      context.getState(DIGEST).set(digest);
      context.emit(new Version(context.getKey(), digest.value()));
    }
  }

  private final class TimedDigester extends Digester {
    @Override
    public void processRecord(Event event, ProcessContext<Integer, Version> context) {
      super.processRecord(event, context);
      context.registerTimer(getTimerTime(event));
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<Integer, Version> context) {
      emitDigest(context.getState(DIGEST).get().addTimer(), context);
    }
  }

  private final OrderMarks marks;
  private final int id;
  private final Flow input;
  private final long latenessMillis;
  private final boolean hasTimers;

  /** Its declaration is that of the function's side output. */
  private final Flow passedEvents;

  private final Map<Flow.Builder, DataStream<Version>> streams = new IdentityHashMap<>();

  DerivedVersions(int id, Flow input, long latenessMillis, boolean hasTimers, OrderMarks marks) {
    this.marks = marks;
    this.id = id;
    this.input = input;
    this.latenessMillis = latenessMillis;
    this.hasTimers = hasTimers;
    passedEvents =
        new Flow(
            (hasTimers ? "timersDigest" : "digest") + id + "(" + input.description() + ")",
            this::declareFunction,
            input.rows(),
            false,
            false);
  }

  /** Returns the input as the function passes it on. */
  Flow getPassedEvents() {
    return passedEvents;
  }

  /** Returns the versions, which reach the join on two edges. */
  DataStream<Version> getStream(Flow.Builder builder) {
    builder.getStream(passedEvents).discard();
    DataStream<Version> versions = streams.remove(builder);
    return versions
        .filter(version -> version.factor() % 2 == 0)
        .union(versions.filter(version -> version.factor() % 2 != 0));
  }

  /** Returns each group's versions by the log time from which they are in effect. */
  Map<Integer, TreeMap<Long, Version>> computeVersions() {
    return computeVersions(TIMESTAMP_ORDER);
  }

  /**
   * Returns true if the version of a row of {@code lookups} depends on the order of two results
   * with one log time, which Weir leaves open. A timer's result has a lower timestamp than that of
   * a window or an interval join, and its version cannot precede that of a record before it.
   */
  boolean dependsOnTieOrder(Flow lookups) {
    var earliest = computeVersions(TIMESTAMP_ORDER);
    var latest = computeVersions(TIMESTAMP_ORDER.reversed());
    return lookups.rows().stream()
        .anyMatch(
            row ->
                !Objects.equals(
                    Operators.findVersion(earliest, row), Operators.findVersion(latest, row)));
  }

  private Map<Integer, TreeMap<Long, Version>> computeVersions(Comparator<Row> tieOrder) {
    var versionsByGroup = new HashMap<Integer, TreeMap<Long, Version>>();
    for (int group = 0; group < Operators.GROUP_COUNT; group++) {
      versionsByGroup.put(group, computeVersions(group, tieOrder));
    }
    return versionsByGroup;
  }

  private TreeMap<Long, Version> computeVersions(int group, Comparator<Row> tieOrder) {
    List<Row> rows =
        input.rows().stream()
            .filter(row -> row.event().group() == group)
            .sorted(LOG_TIME_ORDER.thenComparing(tieOrder))
            .toList();
    var versions = new TreeMap<Long, Version>();
    var timers = new TreeSet<Long>();
    Digest digest = Digest.EMPTY;
    for (int index = 0; index < rows.size() || !timers.isEmpty(); ) {
      long time;
      if (!timers.isEmpty()
          && (index == rows.size()
              || timers.first() + latenessMillis < rows.get(index).logTime())) {
        time = timers.removeFirst();
        digest = digest.addTimer();
      } else {
        Row row = rows.get(index++);
        time = row.partition() < 0 ? row.event().timestamp() : row.logTime();
        digest = digest.addEvent(row.event(), row.partition(), row.offset());
        if (hasTimers) {
          timers.add(getTimerTime(row.event()));
        }
      }
      versions.put(
          versions.isEmpty() ? time : Math.max(time, versions.lastKey()),
          new Version(group, digest.value()));
    }
    return versions;
  }

  private DataStream<Event> declareFunction(Flow.Builder builder) {
    DataStream<Version> versions =
        builder
            .getStream(input)
            .keyBy(Integer.class, Event::group)
            .process(
                "digest" + id,
                Version.class,
                hasTimers ? new TimedDigester() : new Digester(),
                DIGEST,
                OrderMarks.LAST_SIBLING);
    streams.put(builder, versions);
    return versions.getSideOutput(EVENTS);
  }

  private static long getTimerTime(Event event) {
    return (event.timestamp() / TIMER_INTERVAL_MILLIS + 1) * TIMER_INTERVAL_MILLIS;
  }

  private static long getOrigin(Row row) {
    return row.partition() < 0
        ? Long.MAX_VALUE
        : Origins.createOrigin(
            Origins.computeSourceCode("source" + row.event().origin()), row.partition());
  }
}

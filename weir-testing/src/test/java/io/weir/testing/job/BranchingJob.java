package io.weir.testing.job;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.function.TemporalJoinFunction;
import java.time.Duration;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * A job with sinks before and behind a broadcast join, whose parameters name {@link Change}s. No
 * change alters the output of a run from the start. Stored fixtures depend on the unchanged graph.
 */
final class BranchingJob implements Job {
  static final int SAVED_STEP_COUNT = 50;
  private static final Duration WINDOW = Duration.ofSeconds(4);

  /** A change of the graph, and the sink whose output an update to it can make wrong. */
  enum Change {
    ADD_MAP(""),
    RAISE_LATENESS(""),
    SHUFFLE_JOIN(""),
    REMOVE_COMPONENT(""),
    REMOVE_AUDIT("audit-sink"),
    ADD_WINDOW("added-sink"),
    ADD_COMPONENT("sum-sink"),
    RENAME_SUM("sum-sink"),
    RENAME_COUNT("count-sink"),
    MOVE_BEFORE_JOIN("joined-sink"),
    MOVE_BEHIND_JOIN("direct-sink"),
    EXCHANGE_FILTERS("split-sink");

    final String sinkId;

    Change(String sinkId) {
      this.sinkId = sinkId;
    }

    boolean isSelected(Parameters parameters) {
      return parameters.getString(name(), "false").equals("true");
    }
  }

  record Event(String key, long time) {}

  record Total(long sum, long unused) {}

  record ReducedTotal(long sum) {}

  record ExtendedTotal(long sum, long unused, long copy) {}

  record ReplacedTotal(long sum, long copy) {}

  /** The versions are behind, so that records wait in the join. */
  static void pipeSteps(JobTestDriver driver, int start, int end) {
    for (int step = start; step < end; step++) {
      long time = 200L * step;
      driver.pipeInputAt("records", 0, time + 1000, new Event("k" + step % 3, time + 1000));
      driver.pipeInputAt("versions", 0, time, new Event("k" + step % 3, time));
    }
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    long latenessMillis = Change.RAISE_LATENESS.isSelected(parameters) ? 600 : 0;
    DataStream<Event> records = readEvents(graph, "records", latenessMillis);
    if (Change.ADD_MAP.isSelected(parameters)) {
      records = records.map(Event.class, event -> event);
    }
    addJoin(parameters, records, keyEvents(readEvents(graph, "versions", 0)));
    addSum(parameters, keyEvents(records));
    addCount(
        Change.RENAME_COUNT.isSelected(parameters) ? "renamed-count" : "count",
        records,
        "count-sink");
    if (!Change.REMOVE_AUDIT.isSelected(parameters)) {
      addCount("audit", records, "audit-sink");
    }
    if (Change.ADD_WINDOW.isSelected(parameters)) {
      writeLines(
          "added-sink",
          sumTimes(
              "added",
              keyEvents(records),
              ReducedTotal.class,
              ReducedTotal::new,
              ReducedTotal::sum));
    }
  }

  private static void addJoin(
      Parameters parameters, DataStream<Event> records, KeyedStream<String, Event> versions) {
    TemporalJoinFunction<Event, Event, Event> function = (event, _, output) -> output.emit(event);
    DataStream<Event> joined =
        Change.SHUFFLE_JOIN.isSelected(parameters)
            ? keyEvents(records).joinTemporal("join", versions, Event.class, function)
            : keyEvents(records).joinBroadcast("join", versions, Event.class, function);
    writeEvents("joined-sink", Change.MOVE_BEFORE_JOIN.isSelected(parameters) ? records : joined);
    writeEvents("direct-sink", Change.MOVE_BEHIND_JOIN.isSelected(parameters) ? joined : records);
    String joinedKey = Change.EXCHANGE_FILTERS.isSelected(parameters) ? "k1" : "k0";
    DataStream<Event> union =
        joined
            .filter(event -> event.key().equals(joinedKey))
            .union(records.filter(event -> !event.key().equals(joinedKey)));
    writeLines(
        "split-sink",
        sumTimes(
            "split", keyEvents(union), ReducedTotal.class, ReducedTotal::new, ReducedTotal::sum));
  }

  private static void addSum(Parameters parameters, KeyedStream<String, Event> events) {
    String id = Change.RENAME_SUM.isSelected(parameters) ? "renamed-sum" : "sum";
    boolean reduced = Change.REMOVE_COMPONENT.isSelected(parameters);
    DataStream<String> sums;
    if (Change.ADD_COMPONENT.isSelected(parameters)) {
      sums =
          reduced
              ? sumTimes(
                  id,
                  events,
                  ReplacedTotal.class,
                  sum -> new ReplacedTotal(sum, sum),
                  ReplacedTotal::copy)
              : sumTimes(
                  id,
                  events,
                  ExtendedTotal.class,
                  sum -> new ExtendedTotal(sum, 0, sum),
                  ExtendedTotal::copy);
    } else {
      sums =
          reduced
              ? sumTimes(id, events, ReducedTotal.class, ReducedTotal::new, ReducedTotal::sum)
              : sumTimes(id, events, Total.class, sum -> new Total(sum, 0), Total::sum);
    }
    writeLines("sum-sink", sums);
  }

  private static <A> DataStream<String> sumTimes(
      String id,
      KeyedStream<String, Event> events,
      Class<A> type,
      LongFunction<A> createTotal,
      ToLongFunction<A> getSum) {
    return events
        .window(Windows.tumbling(WINDOW))
        .aggregate(
            type,
            (event, _) -> createTotal.apply(event.time()),
            (first, second) ->
                createTotal.apply(getSum.applyAsLong(first) + getSum.applyAsLong(second)))
        .process(
            id,
            String.class,
            (window, total, context) ->
                context.emit(context.getKey() + " " + window + " " + getSum.applyAsLong(total)));
  }

  private static void addCount(String id, DataStream<Event> events, String sinkId) {
    writeLines(
        sinkId,
        keyEvents(events)
            .aggregate(id, Aggregation.count(), String.class, (key, count) -> key + " " + count));
  }

  /** Declares the input rules of 0.1.0, which the fixtures' jobs did not name. */
  private static DataStream<Event> readEvents(Graph graph, String id, long latenessMillis) {
    return graph.readFrom(
        id,
        new InputLog(1).createSource(Event.class),
        EventTime.withinLogTime(Event::time, Duration.ofMillis(latenessMillis), Duration.ZERO)
            .withoutJumpConfirmation()
            .withTombstonesAsHeartbeats());
  }

  private static KeyedStream<String, Event> keyEvents(DataStream<Event> events) {
    return events.keyBy(String.class, Event::key);
  }

  private static void writeEvents(String sinkId, DataStream<Event> events) {
    writeLines(sinkId, events.map(String.class, Event::toString));
  }

  private static void writeLines(String sinkId, DataStream<String> lines) {
    lines.writeTo(sinkId, new JobTestDriverTest.UnreachableSink());
  }
}

package io.weir.testing.job;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.Bootstrap;
import io.weir.api.state.ListSpec;
import io.weir.api.state.MapSpec;
import io.weir.api.state.StateWriter;
import io.weir.api.state.ValueSpec;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;

/**
 * Uses every kind of stored state, with a sink for each operator. Stored fixtures depend on its
 * ids, types and results, so these must not change.
 */
class StatefulJob implements Job, Bootstrap {
  /** The parameter that a state of release 0.1.0 needs. */
  static final String FIRST_RELEASE_RULES = "first-release-rules";

  static final int KEY_COUNT = 300;
  static final List<String> SINK_IDS =
      List.of(
          "profile",
          "tumbling",
          "sliding",
          "session",
          "window-join",
          "interval-join",
          "temporal-join");
  static final ValueSpec<Profile> PROFILE = new ValueSpec<>("profile", Profile.class);
  static final ValueSpec<Long> LAST =
      new ValueSpec<>("last", Long.class).withTimeToLive(Duration.ofMillis(5000));
  static final ListSpec<Long> HISTORY = new ListSpec<>("history", Long.class, 3);
  private static final MapSpec<Long, Long> COUNTS = new MapSpec<>("counts", Long.class, Long.class);
  private static final Duration WINDOW = Duration.ofSeconds(4);

  record Event(String key, long amount) {}

  record Profile(String name, long total) {}

  @Override
  public void writeState(Operators operators, Parameters parameters) {
    StateWriter<String> writer = operators.getOperator("profile", String.class);
    writer.setTimestamp(0);
    for (long round = 0; round < 5; round++) {
      for (int index = 0; index < KEY_COUNT; index++) {
        writer.setValue(PROFILE, 0, "k" + index, new Profile("name-" + index, 1000 + round));
        writer.setValue(LAST, 0, "k" + index, -1L);
        writer.addElements(HISTORY, 7, "k" + index, List.of(round));
      }
    }
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KeyedStream<String, Event> left = readEvents(graph, "left", parameters);
    KeyedStream<String, Event> right = readEvents(graph, "right", parameters);
    writeLines(
        "profile",
        left.inSourceOrder()
            .process(
                "profile", String.class, new ProfileFunction(), PROFILE, LAST, HISTORY, COUNTS));
    sumWindows("tumbling", left, Windows.tumbling(WINDOW));
    sumWindows("sliding", left, Windows.sliding(WINDOW, WINDOW.dividedBy(2)));
    sumWindows("session", left, Windows.session(WINDOW));
    writeLines(
        "window-join",
        left.window(Windows.tumbling(WINDOW))
            .join(
                "window-join",
                right,
                String.class,
                (first, second, output) -> output.emit(first + " " + second)));
    writeLines(
        "interval-join",
        left.joinInterval(
            "interval-join",
            right,
            WINDOW.negated(),
            WINDOW,
            String.class,
            (first, second, output) -> output.emit(first + " " + second)));
    writeLines(
        "temporal-join",
        left.joinTemporal(
            "temporal-join",
            right,
            String.class,
            (first, second, output) -> output.emit(first + " " + second)));
  }

  private static KeyedStream<String, Event> readEvents(
      Graph graph, String id, Parameters parameters) {
    EventTime<Event> eventTime = EventTime.ofLogTime();
    if (parameters.asMap().containsKey(FIRST_RELEASE_RULES)) {
      eventTime = eventTime.withoutJumpConfirmation().withTombstonesAsHeartbeats();
    }
    return graph
        .readFrom(id, new InputLog(1).createSource(Event.class), eventTime)
        .keyBy(String.class, Event::key);
  }

  private static void sumWindows(String id, KeyedStream<String, Event> events, Windows windows) {
    writeLines(
        id,
        events
            .window(windows)
            .aggregate(Aggregation.sum(Event::amount))
            .process(
                id,
                String.class,
                (window, sum, context) ->
                    context.emit(context.getKey() + " " + window + " " + sum)));
  }

  private static void writeLines(String id, DataStream<String> lines) {
    lines.writeTo(id + "-sink", new JobTestDriverTest.UnreachableSink());
  }

  private static final class ProfileFunction implements ProcessFunction<String, Event, String> {
    @Override
    public void processRecord(Event event, ProcessContext<String, String> context) {
      Profile profile = context.getState(PROFILE).getOrDefault(new Profile("unknown", 0));
      context.emit(
          "%s %d %s %s %s"
              .formatted(
                  profile.name(),
                  profile.total(),
                  context.getState(LAST).get(),
                  context.getState(HISTORY, 7).get(),
                  new TreeMap<>(context.getState(COUNTS).toMap())));
      context.getState(PROFILE).set(new Profile(profile.name(), profile.total() + event.amount()));
      context.getState(LAST).set(event.amount());
      context.getState(HISTORY, 7).add(event.amount());
      context.getState(COUNTS).put(event.amount() % 3, event.amount());
      context.registerTimer(context.getTimestamp() + 1000 * (event.amount() % 9));
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, String> context) {
      context.emit(context.getKey() + " " + timestamp);
    }
  }
}

package io.weir.simulation;

import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.simulation.WindowReference.Event;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Puts each window's events into a map with a time to live, and emits the map's content. */
final class ExpiringMapJob extends CheckedJob {
  private static final long WINDOW_MILLIS = 100;

  private final SimulatedSource<Event> source;
  private final SimulatedSink sink;
  private final MapSpec<Integer, String> spec;
  private final int timeToLiveMillis;
  private final int intervalMillis;
  private final String padding;

  ExpiringMapJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
    Random random = queue.random;
    timeToLiveMillis = 1 + random.nextInt(2000);
    spec =
        new MapSpec<>("map", Integer.class, String.class)
            .withTimeToLive(Duration.ofMillis(timeToLiveMillis));
    intervalMillis = 5 + random.nextInt(100);
    padding = "x".repeat(random.nextBoolean() ? 0 : random.nextInt(3000));
    int keyCount = 1 + random.nextInt(20);
    source =
        new SimulatedSource<>(
            queue,
            commits,
            Event.class,
            1 + random.nextInt(3000),
            RandomJob.DURATION_MILLIS,
            logTime ->
                new Event(
                    "k" + random.nextInt(1 + random.nextInt(keyCount)),
                    logTime,
                    random.nextInt(500)));
    sources.add(source);
    var expected = new ExpectedOutput(queue, "maps");
    var idsByKeyAndTime = new TreeMap<String, TreeMap<Long, List<Integer>>>();
    for (SimulatedSource.Entry<Event> entry : source.listEntries()) {
      idsByKeyAndTime
          .computeIfAbsent(entry.value().key(), _ -> new TreeMap<>())
          .computeIfAbsent(
              (entry.logTime() / WINDOW_MILLIS + 1) * WINDOW_MILLIS - 1, _ -> new ArrayList<>())
          .add(entry.value().id());
    }
    idsByKeyAndTime.forEach((key, idsByTime) -> expectLines(key, idsByTime, expected));
    outputs.add(expected);
    sink = new SimulatedSink(queue, commits, expected, faults);
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    graph
        .readFrom("source0", source, EventTime.<Event>ofLogTime().withoutJumpConfirmation())
        .keyBy(String.class, Event::key)
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
        .<String>process(
            "window",
            String.class,
            (_, events, context) -> {
              MapState<Integer, String> map = context.getState(spec);
              events.forEach(event -> map.put(event.id(), context.getTimestamp() + padding));
              context.emit(formatLine(context.getKey(), context.getTimestamp(), map.toMap()));
            },
            spec)
        .writeTo("maps", sink);
  }

  @Override
  public String toString() {
    return "timeToLiveMillis=" + timeToLiveMillis + " paddingLength=" + padding.length();
  }

  private void expectLines(String key, Map<Long, List<Integer>> idsByTime, ExpectedOutput lines) {
    var writeTimes = new HashMap<Integer, Long>();
    idsByTime.forEach(
        (time, ids) -> {
          ids.forEach(id -> writeTimes.put(id, time));
          writeTimes.values().removeIf(writeTime -> writeTime + timeToLiveMillis <= time);
          var values = new HashMap<Integer, String>();
          writeTimes.forEach((id, writeTime) -> values.put(id, writeTime + padding));
          lines.addLine(formatLine(key, time, values), key, time);
        });
  }

  private static String formatLine(String key, long time, Map<Integer, String> map) {
    return key + "/ " + time + " " + map.size() + " " + map.hashCode();
  }
}

package io.weir.simulation;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.simulation.WindowReference.Event;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.Random;
import java.util.TreeMap;

/**
 * Counts the records of windows with early results. The counts of a key and window must ascend, and
 * end with one final result.
 */
final class EarlyResultJob extends CheckedJob {
  private final SimulatedSource<Event> source;
  private final SimulatedSink sink;
  private final int sizeMillis;
  private final int latenessMillis;
  private final int delayMillis;
  private final int intervalMillis;

  /** Long lines exhaust the credit, so that checkpoints and faults interrupt a scan. */
  private final String padding;

  EarlyResultJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
    Random random = queue.random;
    sizeMillis = 1 + random.nextInt(random.nextInt(4) == 0 ? 3 : 1000);
    latenessMillis = 500 + random.nextInt(3000);
    delayMillis = 1 + random.nextInt(400);
    intervalMillis = 5 + random.nextInt(300);
    padding = " " + "x".repeat(random.nextBoolean() ? 0 : random.nextInt(2000));
    int keyCount = 1 + random.nextInt(random.nextBoolean() ? 10 : 300);
    source =
        new SimulatedSource<>(
            queue,
            commits,
            Event.class,
            1 + random.nextInt(2000),
            RandomJob.DURATION_MILLIS,
            logTime ->
                new Event(
                    "k" + random.nextInt(keyCount),
                    logTime - (random.nextBoolean() ? 0 : random.nextInt(latenessMillis)),
                    0));
    sources.add(source);
    var expected = new ExpectedOutput(queue, "counts");
    var countsByGroup = new TreeMap<String, Integer>();
    for (SimulatedSource.Entry<Event> entry : source.listEntries()) {
      long start = Math.floorDiv(entry.value().timestamp(), sizeMillis) * sizeMillis;
      String group = entry.value().key() + "/" + start;
      int count = countsByGroup.merge(group, 1, Integer::sum);
      expected.addOptionalLine(group + " early " + count + padding, group, count);
    }
    countsByGroup.forEach(
        (group, count) ->
            expected.addLine(group + " final " + count + padding, group, Long.MAX_VALUE));
    outputs.add(expected);
    sink = new SimulatedSink(queue, commits, expected, faults);
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    SourceStream<Event> events =
        graph.readFrom(
            "source0",
            source,
            EventTime.withinLogTime(
                Event::timestamp, Duration.ofMillis(latenessMillis), Duration.ZERO));
    events
        .keyBy(String.class, Event::key)
        .window(Windows.tumbling(Duration.ofMillis(sizeMillis)))
        .aggregate(Aggregation.count())
        .<String>processWithEarlyResults(
            "window",
            String.class,
            Duration.ofMillis(delayMillis),
            (window, count, context) ->
                context.emit(context.getKey() + "/" + window.start() + " early " + count + padding),
            (window, count, context) ->
                context.emit(context.getKey() + "/" + window.start() + " final " + count + padding))
        .writeTo("counts", sink);
  }

  @Override
  public String toString() {
    return "sizeMillis=%d latenessMillis=%d delayMillis=%d"
        .formatted(sizeMillis, latenessMillis, delayMillis);
  }
}

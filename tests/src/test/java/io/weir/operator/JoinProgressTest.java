package io.weir.operator;

import static io.weir.operator.TimeJobs.CENTURY;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.operator.TimeJobs.Event;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.WaitingBuffers;
import io.weir.testing.job.JobTestDriver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No record waits in a temporal join for versions that cannot arrive. */
final class JoinProgressTest {
  @Test
  void rejectsAMisdatedPairThatWouldBlockTheJoin() {
    Job job =
        (graph, _) -> {
          SourceStream<Event> events = readEvents(graph, "events");
          TimeJobs.writeRejects("rejects", events);
          DataStream<Event> pairs =
              keyEvents(events.filter(event -> event.name().equals("off")))
                  .<Event, Event>joinInterval(
                      "pairs",
                      keyEvents(events.filter(event -> event.name().equals("on"))),
                      Duration.ZERO,
                      Duration.ZERO,
                      Event.class,
                      (_, on, output) -> output.emit(on));
          writeTimes("results", joinEvents("join", pairs, readEvents(graph, "versions")));
        };
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (long time : new long[] {1000, CENTURY, 2000, 3000}) {
        driver.pipeInput("events", new Event("key", time, "off"));
        driver.updateJob(job, Map.of());
        driver.pipeInput("events", new Event("key", time, "on"));
      }
      for (long time = 0; time <= 6000; time += 2000) {
        driver.pipeInput("versions", new Event("key", time, ""));
      }
      assertThat(driver.readOutput("results", String.class))
          .containsExactlyInAnyOrder("1000", "2000", "3000");
      assertThat(driver.readOutput("rejects", String.class))
          .containsExactly("2:FUTURE", "3:FUTURE");
    }
  }

  @Test
  void pausesNoJoinThatCanStopItsOwnVersions() {
    assertThat(
            listJoinsThatCannotPause(
                (graph, _) -> {
                  DataStream<Event> events = readEvents(graph, "events");
                  DataStream<Event> counts =
                      keyEvents(events)
                          .window(Windows.tumbling(Duration.ofMinutes(1)))
                          .aggregate(Aggregation.count())
                          .process(
                              "count",
                              Event.class,
                              (_, count, context) -> context.emit(new Event("key", count, "")));
                  writeTimes("self-sink", joinEvents("self", events, counts));
                  writeTimes("plain-sink", joinEvents("plain", readEvents(graph, "other"), counts));
                }))
        .containsExactlyInAnyOrder("self");
    assertThat(
            listJoinsThatCannotPause(
                (graph, _) -> {
                  DataStream<Event> left = readEvents(graph, "left");
                  DataStream<Event> right = readEvents(graph, "right");
                  writeTimes("first-sink", joinEvents("first", left, right));
                  joinEvents("second", right, left).discard();
                }))
        .containsExactlyInAnyOrder("first", "second");
    assertThat(
            listJoinsThatCannotPause(
                (graph, _) -> {
                  // The sorter pauses the versions while it waits for the records of "plain".
                  DataStream<Event> versions = readEvents(graph, "versions");
                  DataStream<Event> latest =
                      keyEvents(
                              joinEvents("plain", readEvents(graph, "events"), versions)
                                  .union(versions))
                          .reduce("latest", (_, next) -> next);
                  writeTimes("sink", joinEvents("last", readEvents(graph, "other"), latest));
                }))
        .containsExactly("plain");
  }

  private static List<String> listJoinsThatCannotPause(Job job) {
    return WaitingBuffers.listBuffers(new PhysicalGraph(job, Map.of())).stream()
        .map(WaitingBuffers.Buffer::node)
        .filter(node -> node.operation() instanceof Operation.TemporalJoin)
        .map(Node::name)
        .toList();
  }

  private static DataStream<Event> joinEvents(
      String id, DataStream<Event> events, DataStream<Event> versions) {
    return keyEvents(events)
        .<Event, Event>joinTemporal(
            id, keyEvents(versions), Event.class, (event, _, output) -> output.emit(event));
  }

  private static void writeTimes(String sinkId, DataStream<Event> events) {
    TimeJobs.writeLines(sinkId, events.map(String.class, event -> "" + event.time()));
  }

  private static SourceStream<Event> readEvents(Graph graph, String id) {
    return graph.readFrom(
        id, TimeJobs.SOURCE, EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(5)));
  }

  private static KeyedStream<String, Event> keyEvents(DataStream<Event> events) {
    return events.keyBy(String.class, Event::key);
  }
}

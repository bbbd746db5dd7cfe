package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.connector.Source;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSource;
import io.weir.operator.TimeJobs.Event;
import io.weir.runtime.plan.EventTimeCheck;
import io.weir.runtime.plan.PhysicalGraph;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EventTimeCheckTest {
  private static final Source<Event> FILE =
      FileSource.readOnce(Path.of("events.csv"), FileFormat.ofCsv(Event.class));

  @Test
  void refusesAWindowBehindASourceWithoutEventTime() {
    for (Source<Event> source : List.of(FILE, TimeJobs.SOURCE)) {
      assertThatThrownBy(() -> checkJob((graph, _) -> countEvents(graph.readFrom("in", source))))
          .hasMessageContaining("source in declares no EventTime, but operator count uses");
    }
  }

  @Test
  void refusesVersionsWithoutEventTime() {
    Job job =
        (graph, _) ->
            graph
                .readFrom("records", TimeJobs.SOURCE, EventTime.ofLogTime())
                .keyBy(String.class, Event::key)
                .<Event, String>joinBroadcast(
                    "join",
                    graph.readFrom("versions", TimeJobs.SOURCE).keyBy(String.class, Event::key),
                    String.class,
                    (_, _, output) -> output.emit(""))
                .writeTo("output", TimeJobs.SINK);
    assertThatThrownBy(() -> checkJob(job))
        .hasMessageContaining("source versions declares no EventTime, but operator join uses");
  }

  @Test
  void refusesTheLogsTimestampsOfAFile() {
    for (EventTime<Event> time :
        List.<EventTime<Event>>of(
            EventTime.ofLogTime(),
            EventTime.ofRecordTimestamp(Duration.ZERO),
            EventTime.withinLogTime(Event::time, Duration.ZERO, Duration.ZERO))) {
      assertThatThrownBy(
              () -> checkJob((graph, _) -> countEvents(graph.readFrom("in", FILE, time))))
          .hasMessageContaining("source in stores no timestamps");
    }
  }

  @Test
  void acceptsASourceWithoutEventTimeBeforeASink() {
    Job job =
        (graph, _) ->
            graph.readFrom("in", FILE).map(String.class, Event::key).writeTo("out", TimeJobs.SINK);
    assertThatCode(() -> checkJob(job)).doesNotThrowAnyException();
  }

  private static void countEvents(DataStream<Event> events) {
    events
        .keyBy(String.class, Event::key)
        .window(Windows.tumbling(Duration.ofMinutes(1)))
        .aggregate(Aggregation.count())
        .<String>process("count", String.class, (_, count, context) -> context.emit("" + count))
        .writeTo("output", TimeJobs.SINK);
  }

  private static void checkJob(Job job) {
    EventTimeCheck.checkSources(new PhysicalGraph(job, Map.of()));
  }
}

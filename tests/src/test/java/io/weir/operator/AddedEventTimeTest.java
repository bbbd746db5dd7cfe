package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.connector.Source;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSource;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An update takes the time of a source without an EventTime from its records' values. */
final class AddedEventTimeTest {
  private static final Map<String, String> DECLARED = Map.of("declares-time", "true");

  @Test
  void continuesAFile() {
    Job job = createJob(FileSource.followFiles(Path.of("events"), FileFormat.ofCsv(Event.class)));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("in", 0, 0, new Event("a", 5, ""));
      driver.updateJob(job, DECLARED);
      driver.pipeInputAt("in", 0, 0, new Event("b", 6, ""));

      assertThat(driver.readOutput("out", String.class)).containsExactly("a", "b");
    }
  }

  @Test
  void refusesALogWhoseOwnTimestampsAreStored() {
    Job job = createJob(TimeJobs.SOURCE);
    try (var driver = new JobTestDriver(job, Map.of())) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(job, DECLARED))
          .withMessageContaining("keep the kind of EventTime");
    }
  }

  private static Job createJob(Source<Event> source) {
    return (graph, parameters) ->
        (parameters.asMap().containsKey("declares-time")
                ? graph.readFrom("in", source, EventTime.withBoundedDisorder(_ -> 0, Duration.ZERO))
                : graph.readFrom("in", source))
            .map(String.class, Event::key)
            .writeTo("out", TimeJobs.SINK);
  }
}

package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.protocol.format.FormatVersion;
import io.weir.testing.job.WindowListOrderTest.Event;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** It changes the process's format version. */
@Isolated
final class HotKeyUpgradeTest {
  @AfterEach
  void resetFormatVersion() {
    FormatVersion.initializeActive(FormatVersion.getLatest());
  }

  @Test
  void joinsEachRecordOnceIfTheFormatIsFinalizedWithinASegment() {
    Job job = WindowListOrderTest.createJob("join", Windows.tumbling(Duration.ofSeconds(1)));
    var expected = new HashSet<String>();
    FormatVersion.initializeActive(4);
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("others", new Event(0, 0, 0));
      for (int index = 0; index < 20_000; index++) {
        var event = new Event(index, 0, 0);
        driver.pipeInput("events", event);
        expected.add(event.toString());
        if (index == 10_000) {
          assertThat(driver.readOutput("output", String.class)).isEmpty();
          FormatVersion.initializeActive(5);
        }
      }
      driver.finishInput();

      List<String> pairs = driver.readOutput("output", String.class);
      assertThat(pairs.size()).isEqualTo(expected.size());
      assertThat(new HashSet<>(pairs).equals(expected)).as("each pair").isTrue();
    }
  }
}

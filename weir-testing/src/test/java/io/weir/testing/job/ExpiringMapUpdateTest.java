package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.connector.StartPosition;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import java.time.Duration;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** What updates and rewinds do to a map with a time to live. */
final class ExpiringMapUpdateTest {
  private static final MapSpec<String, Boolean> NAMES =
      new MapSpec<>("names", String.class, Boolean.class);

  @Test
  void appliesAnotherDurationToLaterWrites() {
    try (var driver = new JobTestDriver(createJob(1000), Map.of())) {
      assertThat(addName(driver, 0, "a")).isEqualTo("names [a]");
      driver.updateJob(createJob(100), Map.of());

      assertThat(addName(driver, 10, "b")).isEqualTo("names [a, b]");
      assertThat(addName(driver, 109, "c")).isEqualTo("names [a, b, c]");
      assertThat(addName(driver, 110, "c")).isEqualTo("names [a, c]");
      assertThat(addName(driver, 999, "d")).isEqualTo("names [a, d]");
      assertThat(addName(driver, 1000, "d")).isEqualTo("names [d]");
    }
  }

  @Test
  void refusesToAddOrRemoveItAndToRewindWithIt() {
    try (var driver = new JobTestDriver(createJob(NAMES), Map.of())) {
      assertThatThrownBy(() -> driver.updateJob(createJob(1000), Map.of()))
          .hasMessageContaining("to expiring map");
    }
    try (var driver = new JobTestDriver(createJob(1000), Map.of())) {
      assertThatThrownBy(() -> driver.updateJob(createJob(NAMES), Map.of()))
          .hasMessageContaining("from expiring map");
      assertThatThrownBy(() -> driver.rewindJob(StartPosition.earliest(), Map.of()))
          .hasMessageContaining("--allow-dropped-state=collect");
    }
  }

  private static String addName(JobTestDriver driver, long time, String name) {
    driver.pipeInputAt("input", 0, time, name);
    return driver.readOutput("output", String.class).getFirst();
  }

  private static Job createJob(long timeToLiveMillis) {
    return createJob(NAMES.withTimeToLive(Duration.ofMillis(timeToLiveMillis)));
  }

  private static Job createJob(MapSpec<String, Boolean> spec) {
    return (graph, _) ->
        graph
            .readFrom(
                "input",
                new InputLog(1).createSource(String.class),
                EventTime.<String>ofLogTime().withoutJumpConfirmation())
            .keyBy(Integer.class, _ -> 0)
            .<String>process(
                "collect",
                String.class,
                (name, context) -> {
                  MapState<String, Boolean> names = context.getState(spec);
                  names.put(name, true);
                  context.emit("names " + new TreeSet<>(names.toMap().keySet()));
                },
                spec)
            .writeTo("output", new JobTestDriverTest.UnreachableSink());
  }
}

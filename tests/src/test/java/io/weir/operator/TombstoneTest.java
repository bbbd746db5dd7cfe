package io.weir.operator;

import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.SOURCE;
import static io.weir.operator.TimeJobs.SOURCE_WITH_KEYS;
import static io.weir.operator.TimeJobs.createJoinJob;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tombstone deletes its key from a temporal join, or is a reject. */
final class TombstoneTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesKeysFromTheirLogTimeOn(boolean broadcast) {
    Job job = createJoinJob(broadcast, SOURCE_WITH_KEYS, EventTime.ofLogTime());
    var random = new Random(1);
    var nameByKey = new HashMap<String, String>();
    var expected = new ArrayList<String>();
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (long time = 0; time < 12 * HOUR; time += random.nextInt(1, 100_000)) {
        var event = new Event("key-" + random.nextInt(20), time, "name-" + time);
        switch (random.nextInt(4)) {
          case 0 -> {
            driver.pipeInputAt("versions", 0, time, event);
            nameByKey.put(event.key(), event.name());
          }
          case 1 -> {
            driver.pipeTombstone("versions", 0, time, event.key().getBytes(UTF_8));
            nameByKey.remove(event.key());
          }
          default -> {
            driver.pipeInputAt("events", 0, time, event);
            expected.add(event.name() + "=" + nameByKey.getOrDefault(event.key(), "none"));
          }
        }
        if (random.nextInt(100) == 0) {
          driver.updateJob(job, Map.of());
        }
      }
      driver.finishInput();
      assertThat(driver.readOutput("results", String.class)).isEqualTo(expected);
      assertThat(driver.readOutput("rejects", String.class)).isEmpty();
    }
  }

  @Test
  void rejectsATombstoneWithoutAKeyDecoder() {
    assertThat(joinAfterTombstone(createJoinJob(false, SOURCE, EventTime.ofLogTime()), "a"))
        .containsExactly("event=version", "1:MALFORMED");
  }

  @Test
  void rejectsATombstoneWithAMalformedKey() {
    Job job = createJoinJob(false, SOURCE_WITH_KEYS, EventTime.ofLogTime());
    assertThat(joinAfterTombstone(job, "")).containsExactly("event=version", "1:MALFORMED");
  }

  @Test
  void treatsATombstoneAsAHeartbeatIfTheSourceRequestsIt() {
    Job job =
        createJoinJob(false, SOURCE, EventTime.<Event>ofLogTime().withTombstonesAsHeartbeats());
    assertThat(joinAfterTombstone(job, "a")).containsExactly("event=version");
  }

  @Test
  void refusesAKeyDecoderOfAnotherType() {
    Job job =
        createJoinJob(
            false, SOURCE.withKeyDecoder(Long.class, (_, _, _) -> 1L), EventTime.ofLogTime());
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTestDriver(job, Map.of()))
        .withMessageContaining("decodes keyType=java.lang.Long");
  }

  /** Returns the results, followed by the rejects. */
  private static List<String> joinAfterTombstone(Job job, String deletedKey) {
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("versions", 0, 1, new Event("a", 1, "version"));
      driver.pipeTombstone("versions", 0, 2, deletedKey.getBytes(UTF_8));
      driver.pipeInputAt("events", 0, 3, new Event("a", 3, "event"));
      driver.finishInput();
      var lines = new ArrayList<>(driver.readOutput("results", String.class));
      lines.addAll(driver.readOutput("rejects", String.class));
      return lines;
    }
  }
}

package io.weir.operator;

import static io.weir.operator.TimeJobs.HOUR;
import static io.weir.operator.TimeJobs.MINUTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.store.ObjectContent;
import io.weir.operator.TimeJobs.Event;
import io.weir.store.MemoryStore;
import io.weir.testing.job.JobTestDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/** Continues the savepoint that release 0.3.0 wrote after {@link #pipeSavedInput}. */
final class StoredJumpTest {
  /** In the future, so that the wall clock of that release confirmed no jump. */
  private static final long START = 4_102_444_800_000L;

  private static final Job JOB =
      TimeJobs.createJoinJob(
          false,
          TimeJobs.SOURCE_WITH_KEYS,
          EventTime.withBoundedDisorder(Event::time, Duration.ofSeconds(5)));

  @Test
  void decidesTheHeldRecordsOfAnEarlierRelease() throws IOException {
    var savepoint = new MemoryStore(() -> {});
    Path fixture = Path.of("src/test/resources/held-jumps-0.3.0.zip");
    try (var zip = new ZipInputStream(Files.newInputStream(fixture))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        savepoint.putObject(entry.getName(), ObjectContent.wrapBytes(zip.readAllBytes()));
      }
    }
    try (var driver = new JobTestDriver(JOB, Map.of(), Map.of(), savepoint)) {
      pipeSavedInput(driver);
      driver.pipeInput("versions", new Event("other", START + 2 * MINUTE, ""));
      for (String key : new String[] {"key", "deleted"}) {
        driver.pipeInput("events", new Event(key, START + 1, key + " before"));
      }
      for (String key : new String[] {"key", "deleted"}) {
        driver.pipeInput("events", new Event(key, START + MINUTE, key + " after"));
      }
      driver.finishInput();
      assertThat(driver.readOutput("results", String.class))
          .endsWith("key before=old", "deleted before=old", "key after=new", "deleted after=none");
      assertThat(driver.readOutput("event-rejects", String.class)).containsExactly("4:FUTURE");
    }
  }

  /** Leaves a short jump with a tombstone in the versions, and a spilled one in the events. */
  private static void pipeSavedInput(JobTestDriver driver) {
    for (String key : new String[] {"key", "deleted", "other", "other"}) {
      driver.pipeInput("versions", new Event(key, START, "old"));
      driver.pipeInput("events", new Event("none", START, ""));
    }
    driver.pipeInput("versions", new Event("key", START + MINUTE, "new"));
    driver.pipeTombstone("versions", 0, START, "deleted".getBytes(UTF_8));
    driver.pipeInput("events", new Event("key", START + 24 * HOUR, "x".repeat(300_000)));
  }
}

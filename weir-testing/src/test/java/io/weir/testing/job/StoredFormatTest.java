package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.runtime.bootstrap.SavepointBuilder;
import io.weir.store.MemoryStore;
import io.weir.testing.job.StatefulJob.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Continues {@link StatefulJob} from savepoints that earlier releases wrote. Each holds the
 * descriptor, checkpoint objects, manifests, deltas, state files and the metadata of every
 * operator.
 *
 * <p>A release that changes a format adds a fixture with {@code -Dweir.fixtureName=RELEASE.zip},
 * and keeps the others.
 */
final class StoredFormatTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/savepoints");
  private static final int STEP_COUNT = 120;
  private static final int SAVED_STEP_COUNT = 70;

  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> files = Files.list(FIXTURE_DIRECTORY)) {
      return files.toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void continuesFromAStoredSavepoint(Path fixture) throws IOException {
    checkContinuation(
        readFixture(fixture),
        fixture.endsWith("0.1.0.zip") ? Map.of(StatefulJob.FIRST_RELEASE_RULES, "") : Map.of());
  }

  @Test
  void refusesAGraphThatDoesNotDeclareTheRulesOfTheFirstRelease() throws IOException {
    ObjectStore savepoint = readFixture(FIXTURE_DIRECTORY.resolve("0.1.0.zip"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> checkContinuation(savepoint, Map.of()))
        .withMessageContaining(
            "add .withoutJumpConfirmation().withTombstonesAsHeartbeats() to the EventTime of source left");
  }

  static ObjectStore readFixture(Path fixture) throws IOException {
    var savepoint = new MemoryStore(() -> {});
    try (var zip = new ZipInputStream(Files.newInputStream(fixture))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        savepoint.putObject(entry.getName(), ObjectContent.wrapBytes(zip.readAllBytes()));
      }
    }
    return savepoint;
  }

  @Test
  void continuesFromANewSavepoint() throws IOException {
    var savepoint = new MemoryStore(() -> {});
    try (JobTestDriver driver = startFirstPart()) {
      driver.stopWithSavepoint(savepoint);
    }
    assertThat(savepoint.listObjects("", "")).anyMatch(object -> object.name().contains("/files/"));
    if (System.getProperty("weir.fixtureName") instanceof String name) {
      try (var zip = new ZipOutputStream(Files.newOutputStream(FIXTURE_DIRECTORY.resolve(name)))) {
        for (ObjectInfo object : savepoint.listObjects("", "")) {
          zip.putNextEntry(new ZipEntry(object.name()));
          zip.write(savepoint.readObject(object.name()));
        }
      }
    }
    checkContinuation(savepoint, Map.of());
  }

  /** Compares with a run that is never stopped. */
  private void checkContinuation(ObjectStore savepoint, Map<String, String> parameters)
      throws IOException {
    try (JobTestDriver uninterrupted = startFirstPart();
        var restored =
            new JobTestDriver(
                new StatefulJob(), parameters, Map.of(), savepoint, new StatefulJob(), Map.of())) {
      readOutputs(uninterrupted);
      pipeSteps(uninterrupted, SAVED_STEP_COUNT, STEP_COUNT);
      uninterrupted.finishInput();
      pipeSteps(restored, 0, STEP_COUNT);
      restored.finishInput();
      Map<String, List<String>> expected = readOutputs(uninterrupted);
      assertThat(expected.values()).noneMatch(List::isEmpty);
      assertThat(readOutputs(restored)).isEqualTo(expected);
    }
  }

  private JobTestDriver startFirstPart() throws IOException {
    var store = new MemoryStore(() -> {});
    SavepointBuilder.buildSavepoint(
        new StatefulJob(), Map.of(), store, new SavepointBuilder.Settings(1, directory, 1 << 18));
    var driver = new JobTestDriver(new StatefulJob(), Map.of(), Map.of(), store);
    pipeSteps(driver, 0, SAVED_STEP_COUNT);
    return driver;
  }

  /** The right input is behind, so that records wait in the joins. New keys appear late. */
  private static void pipeSteps(JobTestDriver driver, int start, int end) {
    for (int step = start; step < end; step++) {
      String key = "k" + step % 3 * (1 + step / 30);
      driver.pipeInputAt("left", 0, 200L * step + 1000, new Event(key, step));
      driver.pipeInputAt("right", 0, 200L * step, new Event(key, -step));
    }
  }

  private static Map<String, List<String>> readOutputs(JobTestDriver driver) {
    return StatefulJob.SINK_IDS.stream()
        .collect(
            Collectors.toMap(
                id -> id,
                id -> driver.readOutput(id + "-sink", String.class).stream().sorted().toList()));
  }
}

package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.state.Bootstrap;
import io.weir.api.state.ListSpec;
import io.weir.api.state.StateWriter;
import io.weir.api.state.ValueSpec;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Savepoint;
import io.weir.runtime.bootstrap.SavepointBuilder;
import io.weir.runtime.bootstrap.SavepointMerger;
import io.weir.store.MemoryStore;
import io.weir.testing.job.StatefulJob.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BootstrapTest {
  @TempDir Path directory;
  private final ObjectStore savepoint = new MemoryStore(() -> {});

  /** The small memory forces the external sort to merge. */
  @ParameterizedTest
  @CsvSource({"1, 10000000", "3, 20000"})
  void startsAJobWithTheWrittenState(int parallelism, long memoryBytes) throws IOException {
    SavepointBuilder.buildSavepoint(
        new StatefulJob(),
        Map.of(),
        savepoint,
        new SavepointBuilder.Settings(parallelism, directory, memoryBytes));
    try (var driver = new JobTestDriver(new StatefulJob(), Map.of(), Map.of(), savepoint)) {
      List<Integer> indexes = IntStream.range(0, StatefulJob.KEY_COUNT).boxed().toList();
      indexes.forEach(
          index ->
              driver.pipeInputAt("left", 0, index < 100 ? 4999 : 5000, new Event("k" + index, 8)));
      driver.pipeInputAt("left", 0, 5000, new Event("other", 8));
      assertThat(driver.readOutput("profile-sink", String.class))
          .hasSize(indexes.size() + 1)
          .contains("unknown 0 null [] {}")
          .containsAll(
              indexes.stream()
                  .map(
                      index ->
                          "name-%d 1004 %s [2, 3, 4] {}"
                              .formatted(index, index < 100 ? "-1" : "null"))
                  .toList());
    }
  }

  @Test
  void mergesPartsInTheOrderOfTheirIndexes() throws IOException {
    buildPart(2, 3, false);
    buildPart(0, 3, false);
    assertThatThrownBy(() -> buildPart(1, 3, true)).hasMessageContaining("injected failure");
    assertThatThrownBy(() -> mergeParts(3)).hasMessageContaining("part=1 is absent");
    buildPart(1, 3, false);
    assertThatThrownBy(() -> buildPart(1, 3, false)).hasMessageContaining("exists");
    assertThatThrownBy(() -> mergeParts(2)).hasMessageContaining("the 3 parts");
    mergeParts(3);
    assertThatThrownBy(() -> buildPart(3, 3, false)).hasMessageContaining("finished savepoint");
    try (var driver = new JobTestDriver(new StatefulJob(), Map.of(), Map.of(), savepoint)) {
      IntStream.range(0, StatefulJob.KEY_COUNT)
          .forEach(index -> driver.pipeInputAt("left", 0, 5000, new Event("k" + index, 8)));
      assertThat(driver.readOutput("profile-sink", String.class))
          .hasSize(StatefulJob.KEY_COUNT)
          .containsOnly("unknown 0 2 [0, 1, 2] {}");
    }
  }

  @Test
  void keepsTheFilesOfTheFirstFinishedRunOfAPart() throws IOException {
    var overtaken =
        new StatefulJob() {
          @Override
          public void writeState(Operators operators, Parameters parameters) {
            try {
              buildPart(0, 3, false);
            } catch (IOException exception) {
              throw new UncheckedIOException(exception);
            }
            StateWriter<String> writer = operators.getOperator("profile", String.class);
            writer.setTimestamp(5000);
            writer.setValue(LAST, 0, "k0", -1L);
          }
        };
    var settings = new SavepointBuilder.Settings(3, directory.resolve("overtaken"), 20_000);
    assertThatThrownBy(
            () -> SavepointBuilder.buildPart(overtaken, Map.of(), savepoint, settings, 0))
        .hasMessageContaining("another run has finished it");
    mergeParts(1);
    try (var driver = new JobTestDriver(new StatefulJob(), Map.of(), Map.of(), savepoint)) {
      driver.pipeInputAt("left", 0, 5000, new Event("k0", 8));
      driver.advanceLogTime("left", 5000);
      assertThat(driver.readOutput("profile-sink", String.class))
          .containsExactly("unknown 0 0 [0] {}");
    }
  }

  /** Like the S3 store, this one waits for a CompletableFuture in each write. */
  @Test
  void boundsTheThreadsThatWaitForASlowStore() throws IOException {
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    var store =
        new MemoryStore(
            () -> {
              threads.add(Thread.currentThread());
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, 20, TimeUnit.MILLISECONDS)
                  .join();
            });
    SavepointBuilder.buildPart(
        new StatefulJob(),
        Map.of(),
        store,
        new SavepointBuilder.Settings(200, directory, 1 << 30),
        0);
    // The upload threads and the caller.
    assertThat(threads).hasSizeBetween(2, 17);
  }

  @Test
  void refusesPartsOfDifferentParallelism() throws IOException {
    buildPart(0, 2, false);
    buildPart(1, 3, false);
    assertThatThrownBy(() -> mergeParts(2)).hasMessageContaining("another parallelism");
    assertThat(Savepoint.existsIn(savepoint)).isFalse();
  }

  @Test
  void deletesTheFilesOfStateThatTheJobDrops() throws IOException {
    buildSavepoint(new StatefulJob());
    List<ObjectInfo> files = savepoint.listObjects("jobs/savepoint/files/", "");
    var count = new ValueSpec<>("count", Long.class);
    Job successor =
        (graph, _) ->
            graph
                .readFrom("left", new InputLog(1).createSource(Event.class), EventTime.ofLogTime())
                .keyBy(String.class, Event::key)
                .<String>process(
                    "profile",
                    String.class,
                    (event, context) -> context.getState(count).set(event.amount()),
                    count)
                .writeTo("lines", new JobTestDriverTest.UnreachableSink());
    try (var driver =
        new JobTestDriver(
            successor, Map.of("weir.allow-dropped-state", "profile"), Map.of(), savepoint)) {
      // The manifest changes with the flush that follows 512 deltas.
      for (int step = 0; step < 530; step++) {
        driver.pipeInput("left", new Event("k", step));
        driver.advanceClock(Duration.ZERO);
      }
      assertThat(savepoint.listObjects("", "")).doesNotContainAnyElementsOf(files);
    }
  }

  @Test
  void refusesWhatTheJobDoesNotDeclare() throws IOException {
    checkRefusal(operators -> operators.getOperator("left", String.class), "id=left is not among");
    checkRefusal(operators -> operators.getOperator("profile", Long.class), "is keyed by");
    checkRefusal(
        operators ->
            operators
                .getOperator("profile", String.class)
                .setValue(new ValueSpec<>("profile", Long.class), 0, "k", 1L),
        "did not declare state/profile with type");
    checkRefusal(
        operators ->
            operators
                .getOperator("profile", String.class)
                .addElements(new ListSpec<>("history", Long.class, 4), 0, "k", List.of(1L)),
        "list with maxLength=4");
    checkRefusal(
        operators ->
            operators.getOperator("profile", String.class).setValue(StatefulJob.LAST, 0, "k", 1L),
        "call setTimestamp");
  }

  @Test
  void refusesAnOccupiedLocationAndAJobWithoutBootstrap() throws IOException {
    assertThatThrownBy(() -> buildSavepoint(JobTestDriverTest.JOB))
        .hasMessageContaining("does not implement");
    buildSavepoint(new StatefulJob());
    assertThatThrownBy(() -> buildSavepoint(new StatefulJob())).hasMessageContaining("not empty");
  }

  private void checkRefusal(Consumer<Bootstrap.Operators> writes, String message)
      throws IOException {
    var job =
        new StatefulJob() {
          @Override
          public void writeState(Operators operators, Parameters parameters) {
            writes.accept(operators);
          }
        };
    assertThatThrownBy(() -> buildSavepoint(job)).hasMessageContaining(message);
    assertThat(Savepoint.existsIn(savepoint)).isFalse();
  }

  private void buildPart(int partIndex, int parallelism, boolean fails) throws IOException {
    var job =
        new StatefulJob() {
          @Override
          public void writeState(Operators operators, Parameters parameters) {
            StateWriter<String> writer = operators.getOperator("profile", String.class);
            writer.setTimestamp(5000);
            long value = fails ? -1 : partIndex;
            for (int index = 0; index < KEY_COUNT; index++) {
              writer.setValue(LAST, 0, "k" + index, value);
              writer.addElements(HISTORY, 7, "k" + index, List.of(value));
            }
            if (fails) {
              throw new IllegalStateException("injected failure");
            }
          }
        };
    SavepointBuilder.buildPart(
        job,
        Map.of(),
        savepoint,
        new SavepointBuilder.Settings(parallelism, directory, 20_000),
        partIndex);
  }

  private void mergeParts(int partCount) throws IOException {
    SavepointMerger.mergeParts(savepoint, partCount, directory);
  }

  private void buildSavepoint(Job job) throws IOException {
    SavepointBuilder.buildSavepoint(
        job, Map.of(), savepoint, new SavepointBuilder.Settings(1, directory, 1 << 20));
  }
}

package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Job;
import io.weir.store.MemoryStore;
import io.weir.testing.job.JobTestDriverTest.UnreachableSink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Updates a source that has finished its partitions without declaring {@code isBounded}. */
final class BoundedSourceTest {
  @TempDir Path directory;
  private final InputLog finishedInput = new InputLog(1);
  private final InputLog liveInput = new InputLog(1);
  private final OutputLog finishedOutput = new OutputLog();
  private final OutputLog liveOutput = new OutputLog();

  @Test
  void failsIfChangedParametersMayHaveMadeItUnbounded() {
    assertThatThrownBy(() -> updateJob(false, Map.of("follow", "true")))
        .hasMessageContaining("isBounded=false would skip the further records");
  }

  @Test
  void continuesWithUnchangedCode() throws IOException {
    assertThat(updateJob(false, Map.of())).containsExactly("live");
  }

  @Test
  void continuesIfTheSourceDeclaresItsBoundedness() throws IOException {
    assertThat(updateJob(true, Map.of("follow", "false"))).containsExactly("live");
  }

  @Test
  void continuesIfPartialResultsAreAllowed() throws IOException {
    assertThat(
            updateJob(
                false, Map.of("follow", "true", "weir.allow-partial-results", "finished:finished")))
        .containsExactly("live");
  }

  private List<String> updateJob(boolean bounded, Map<String, String> parameters)
      throws IOException {
    var scheduler = new ManualScheduler();
    var store = new MemoryStore(() -> {});
    finishedInput.finishLog();
    var first =
        new EmbeddedWorker(createJob(false), Map.of(), null, scheduler, store, directory, 0);
    first.startJob(Map.of());
    var second =
        new EmbeddedWorker(createJob(bounded), parameters, null, scheduler, store, directory, 1);
    second.replaceWorker(first, false);
    try {
      liveInput.appendEntry(0, 0, null, "live");
      second.runUntil(() -> liveOutput.getPublishedSequence() > 0);
      return liveOutput.takeValues(String.class);
    } finally {
      second.stopJob();
    }
  }

  private Job createJob(boolean bounded) {
    return (graph, _) -> {
      graph
          .readFrom("finished", finishedInput.createSource(String.class, null, bounded))
          .writeTo("finished-output", finishedOutput.createSink(new UnreachableSink()));
      graph
          .readFrom("live", liveInput.createSource(String.class))
          .writeTo("live-output", liveOutput.createSink(new UnreachableSink()));
    };
  }
}

package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.simulation.UpdateScenario.Counted;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/**
 * A job's parallelism follows the workers, each of which has one thread, if the job asks for it.
 */
@Tag("simulation")
final class AutoParallelismTest {
  private static final Map<String, String> AUTOMATIC =
      Map.of(RuntimeParameters.AUTO_PARALLELISM, "true");

  @TempDir Path directory;
  private UpdateScenario scenario;
  private int readingCount;

  @SeededTest(seedCount = 4)
  void growsSoonAndShrinksLateWithExactOutput(long seed) {
    startJob(seed, AUTOMATIC);
    int initialCount = getSpec().parallelism();
    String firstId = scenario.cluster.addWorker();
    runWithInput(20_000);
    scenario.cluster.addWorker();
    runWithInput(20_000);
    assertThat(getSpec().parallelism()).as("while workers are joining").isEqualTo(initialCount);
    if (seed % 2 == 0) {
      scenario.cluster.restartNode(scenario.cluster.raft.getLeaderId(), 1000);
    }
    scenario.waitUntil(() -> getSpec().parallelism() != initialCount);
    assertThat(getSpec().parallelism()).isEqualTo(initialCount + 2);

    scenario.cluster.nodes.get(firstId).killNode();
    runWithInput(280_000);
    assertThat(getSpec().parallelism()).as("soon after a loss").isEqualTo(initialCount + 2);
    runWithInput(40_000);
    assertThat(getSpec().parallelism()).isEqualTo(initialCount + 1);
    scenario.checkReadings("counts");
    assertThat(scenario.readColumn("counts", "count"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, readingCount).boxed().toList());
  }

  @SeededTest(seedCount = 1)
  void stopsFollowingAWorkerThatKeepsFailing(long seed) {
    startJob(seed, AUTOMATIC);
    int initialCount = getSpec().parallelism();
    String id = scenario.cluster.addWorker();
    var parallelisms = new ArrayList<Integer>();
    for (int cycle = 0; cycle < 3; cycle++) {
      scenario.advanceClock(50_000);
      parallelisms.add(getSpec().parallelism());
      scenario.cluster.restartNode(id, 320_000);
      scenario.advanceClock(320_000);
      assertThat(getSpec().parallelism()).isEqualTo(initialCount);
    }
    assertThat(parallelisms).containsExactly(initialCount + 1, initialCount + 1, initialCount);
    scenario.advanceClock(140_000);
    assertThat(getSpec().parallelism()).as("once it stays").isEqualTo(initialCount + 1);
  }

  @SeededTest(seedCount = 2)
  void keepsAFixedParallelism(long seed) {
    startJob(seed, Map.of());
    JobSpec submitted = getSpec();
    scenario.cluster.addWorker();
    runWithInput(60_000);
    assertThat(getSpec()).isEqualTo(submitted);
  }

  @SeededTest(seedCount = 2)
  void neitherResumesAJobNorRepeatsAnOverride(long seed) {
    startJob(seed, AUTOMATIC);
    assertThat(scenario.callLeader(leader -> leader.stopJob("job"))).isCompleted();
    JobSpec stopped = getSpec();
    scenario.cluster.addWorker();
    scenario.advanceClock(60_000);
    assertThat(getSpec()).isEqualTo(stopped);

    assertThat(
            scenario.updateJob(
                Map.of(
                    RuntimeParameters.AUTO_PARALLELISM,
                    "true",
                    RuntimeParameters.ALLOW_DROPPED_OUTPUT,
                    "true")))
        .isCompleted();
    scenario.waitUntil(() -> getSpec().parallelism() == stopped.parallelism() + 1);
    assertThat(getSpec().parameters()).isEqualTo(AUTOMATIC);
  }

  private void startJob(long seed, Map<String, String> parameters) {
    scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, builder) ->
                builder.writeRows(
                    builder.countItems(builder.getReadings(), "count"), "counts", Counted.class));
    var spec = new JobSpec("", 0, "job", "", parameters, List.of(), 0);
    assertThat(scenario.callLeader(leader -> leader.submitJob(spec))).isCompleted();
    assertThat(getSpec().parallelism()).isEqualTo(scenario.cluster.workerIds.size());
  }

  private void runWithInput(int durationMillis) {
    long endMillis = scenario.queue.getMillis() + durationMillis;
    while (scenario.queue.getMillis() < endMillis) {
      scenario.appendReading(readingCount++ % 2);
      scenario.advanceClock(1500);
    }
  }

  private JobSpec getSpec() {
    return scenario.cluster.getLastRecord().deployment().job();
  }
}

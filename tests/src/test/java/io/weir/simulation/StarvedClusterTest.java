package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the verdicts on one worker while all workers run a tenth of the time. */
@Tag("simulation")
final class StarvedClusterTest {
  private static final int WORKER_COUNT = 5;
  private static final int SUSPECT_INDEX = 2;

  /** What a longer wait for a processor looks like to the other nodes. */
  enum Symptom {
    SILENT,
    CUT_OFF,
    WITHOUT_STORE
  }

  private final ScriptedCluster cluster = new ScriptedCluster(WORKER_COUNT);
  private final List<SimulatedNode> nodes =
      IntStream.range(0, WORKER_COUNT)
          .mapToObj(index -> cluster.nodes.get("worker-" + index))
          .toList();
  private final SimulatedNode suspect = nodes.get(SUSPECT_INDEX);

  StarvedClusterTest() {
    cluster.submitJob("job");
    nodes.forEach(node -> node.pausesBriefly = true);
    nodes.getFirst().getLink(suspect.getLocalAddress(), "auto");
    nodes.getLast().getLink(suspect.getLocalAddress(), "auto");
    starveWorkers(5000);
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheAttemptThroughASymptomOfTwentySeconds(Symptom symptom) {
    applySymptom(symptom, 20);
    starveWorkers(20_000);
    cluster.workers.get(SUSPECT_INDEX).reachesStore = true;
    starveWorkers(30_000);

    assertThat(getAttempt()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void leavesAWorkerWhoseSymptomLasts(Symptom symptom) {
    applySymptom(symptom, 1000);
    starveWorkers(symptom == Symptom.SILENT ? 32_000 : 90_000);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(listMemberIds()).hasSize(WORKER_COUNT - 1).doesNotContain("worker-2");
  }

  @Test
  void leavesAnEndedWorkerAtOnce() {
    suspect.killNode();
    starveWorkers(1500);

    assertThat(listMemberIds()).hasSize(WORKER_COUNT - 1).doesNotContain("worker-2");
  }

  @Test
  void leavesASilentWorkerOnceTheOthersRunNormally() {
    applySymptom(Symptom.SILENT, 1000);
    cluster.advanceClock(12_000);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(listMemberIds()).hasSize(WORKER_COUNT - 1).doesNotContain("worker-2");
  }

  private void applySymptom(Symptom symptom, int seconds) {
    long endNanos = cluster.queue.getNanos() + TimeUnit.SECONDS.toNanos(seconds);
    switch (symptom) {
      case SILENT -> {
        suspect.pausesBriefly = false;
        suspect.pausedUntilNanos = endNanos;
      }
      case CUT_OFF -> {
        nodes.getFirst().cutUntilNanos.put("worker-2", endNanos);
        nodes.getLast().cutUntilNanos.put("worker-2", endNanos);
        suspect.cutUntilNanos.put("worker-0", endNanos);
        suspect.cutUntilNanos.put("worker-4", endNanos);
        suspect.getLink(nodes.getFirst().getLocalAddress(), "auto");
        suspect.getLink(nodes.getLast().getLocalAddress(), "auto");
      }
      case WITHOUT_STORE -> cluster.workers.get(SUSPECT_INDEX).reachesStore = false;
    }
  }

  private void starveWorkers(int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      long endNanos = cluster.queue.getNanos() + TimeUnit.MILLISECONDS.toNanos(90);
      for (SimulatedNode node : nodes) {
        node.pausesBriefly |= node.pausedUntilNanos < endNanos;
        node.pausedUntilNanos = Math.max(node.pausedUntilNanos, endNanos);
      }
      cluster.advanceClock(100);
    }
  }

  private int getAttempt() {
    return cluster.getJob("job").record().deployment().attempt();
  }

  private List<String> listMemberIds() {
    return cluster.getJob("job").record().deployment().placement().workers().stream()
        .map(address -> address.id())
        .toList();
  }
}

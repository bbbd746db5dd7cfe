package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;

/** A job with a wide and a small region on scripted workers, each on a machine of its own. */
final class LoadScenario {
  /** Five moves of the small region, each of which the wide one leaves and returns from. */
  private static final int MAX_ROLLBACK_COUNT = 15;

  /**
   * A region that starves each worker moves at doubling intervals. The wide region then leaves its
   * new worker, and returns to two that it has left.
   */
  private static final int ROLLBACKS_PER_MOVE = 4;

  /** What a seed does to the cluster, for the rest of the run. */
  private enum Disturbance {
    SLOW_WORKERS,
    HOT_TASKS,
    BUSY_MACHINE,
    CPU_SHORTAGE,
    FOLLOWING_STARVATION
  }

  final ScriptedCluster cluster = new ScriptedCluster(0);

  LoadScenario(int workerCount, int parallelism, int smallParallelism) {
    for (int index = 0; index < workerCount; index++) {
      cluster.addWorker("host-" + index, NodeAddress.NO_ZONE);
    }
    cluster.advanceClock(1000);
    Map<String, String> parameters =
        Map.of(
            ScriptedWorker.REGION_PARAMETER,
            Integer.toString(smallParallelism),
            ScriptedWorker.MAIN_SOURCE_PARAMETER,
            "");
    var _ =
        cluster.callLeader(
            leader ->
                leader.submitJob(
                    new JobSpec("", 0, "job", "", parameters, List.of(), parallelism)));
    cluster.advanceClock(15_000);
  }

  /**
   * Checks that the placement settles under a constant disturbance, that a shortage everywhere
   * moves nothing, and that no worker stays overloaded while the others have room.
   */
  static void checkSettling(long seed) {
    var random = new Random(new Random(seed).nextLong());
    int workerCount = random.nextInt(5, 9);
    var scenario = new LoadScenario(workerCount, 3 * (workerCount - 1), 2);
    Disturbance disturbance = Disturbance.values()[(int) (seed % Disturbance.values().length)];
    String description = "seed=%d disturbance=%s".formatted(seed, disturbance);
    int startAttempt = scenario.getAttempt();
    scenario.applyDisturbance(disturbance, random);
    boolean starves = disturbance == Disturbance.FOLLOWING_STARVATION;
    scenario.runFor(170, starves);
    int middleAttempt = scenario.getAttempt();
    scenario.runFor(110, starves);

    int lateCount = scenario.getAttempt() - middleAttempt;
    assertThat(lateCount)
        .withFailMessage(
            "%s: the placement does not settle, lateRollbackCount=%d", description, lateCount)
        .isLessThanOrEqualTo(starves ? ROLLBACKS_PER_MOVE : 0);
    int earlyCount = middleAttempt - startAttempt;
    assertThat(earlyCount)
        .withFailMessage("%s: too many moves, rollbackCount=%d", description, earlyCount)
        .isLessThanOrEqualTo(disturbance == Disturbance.CPU_SHORTAGE ? 0 : MAX_ROLLBACK_COUNT);
    if (disturbance != Disturbance.CPU_SHORTAGE && disturbance != Disturbance.BUSY_MACHINE) {
      assertThat(scenario.findMaxUtilization())
          .withFailMessage("%s: a worker stays overloaded", description)
          .isLessThan(1);
    }
  }

  void updateLoads(Consumer<ScriptedLoad> update) {
    cluster.workers.forEach(worker -> update.accept(worker.load));
  }

  /** Returns the job's attempt, which counts the rollbacks of both regions. */
  int getAttempt() {
    return Math.max(
        getMainRegion().record().deployment().attempt(),
        getSmallRegion().record().deployment().attempt());
  }

  JobView getMainRegion() {
    return cluster.getJob("job").listRegions().getFirst();
  }

  JobView getSmallRegion() {
    return cluster.getJob("job").listRegions().getLast();
  }

  List<ScriptedWorker> listWorkers(JobView region) {
    return region.record().deployment().placement().workers().stream()
        .map(address -> cluster.workers.get(Integer.parseInt(address.id().split("-", -1)[1])))
        .toList();
  }

  /** Returns the threads that the main region needs on its busiest worker. */
  double findMaxUtilization() {
    JobView main = getMainRegion();
    return listWorkers(main).stream()
        .mapToDouble(worker -> worker.load.getUtilization(main.record().getRegionId()))
        .max()
        .orElseThrow();
  }

  private void runFor(int seconds, boolean starvesSmallRegion) {
    for (int second = 0; second < seconds; second++) {
      if (starvesSmallRegion) {
        cluster.starveNode(
            getSmallRegion().record().deployment().placement().workers().getFirst().id(), 1000);
      } else {
        cluster.advanceClock(1000);
      }
    }
  }

  private void applyDisturbance(Disturbance disturbance, Random random) {
    List<ScriptedWorker> members = listWorkers(getMainRegion());
    int workerIndex = random.nextInt(members.size());
    switch (disturbance) {
      case SLOW_WORKERS -> {
        members.get(workerIndex).load.nanosPerRecord *= random.nextInt(4, 20);
        members.get(random.nextInt(members.size())).load.nanosPerRecord *= random.nextInt(1, 3);
      }
      case HOT_TASKS -> {
        List<Integer> owners =
            getMainRegion().record().deployment().placement().workerIndexes().getFirst();
        double factor = random.nextDouble(3.4, 4.4);
        updateLoads(
            load -> load.inputFactors = task -> owners.get(task) == workerIndex ? factor : 1);
      }
      case BUSY_MACHINE -> members.get(workerIndex).load.cpuShare = random.nextDouble(0.05, 0.5);
      case CPU_SHORTAGE -> updateLoads(load -> load.cpuShare = random.nextDouble(0.05, 0.4));
      case FOLLOWING_STARVATION -> {}
    }
  }
}

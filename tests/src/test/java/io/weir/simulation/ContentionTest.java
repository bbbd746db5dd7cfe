package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a small region leaves a machine of 8 cores that gets less processor time than it wants. */
@Tag("simulation")
final class ContentionTest {
  private static final int CORE_COUNT = 8;

  @ParameterizedTest
  @CsvSource({
    // The hypervisor withholds a sixth or a third of the cores.
    "4, 1.3, 1",
    "4, 2.7, 1",
    // Other processes use all cores.
    "8, 0, 0.5"
  })
  void leavesAMachineWithLastingContentionForTheBestOne(
      double busyCores, double stealCores, double cpuShare) {
    LoadScenario scenario = createScenario(0.6);
    ScriptedWorker first = getSmallWorker(scenario);
    ScriptedWorker best = scenario.listWorkers(scenario.getMainRegion()).get(1);
    best.load.stealCores = 0.02;
    first.load.busyCores = busyCores;
    first.load.stealCores = stealCores;
    first.load.cpuShare = cpuShare;
    scenario.cluster.advanceClock(20_000);
    assertThat(scenario.getAttempt()).isEqualTo(1);

    scenario.cluster.advanceClock(100_000);
    assertThat(getSmallWorker(scenario)).isSameAs(best);
    first.load.cpuShare = 1;
    scenario.cluster.advanceClock(120_000);
    assertThat(scenario.listWorkers(scenario.getMainRegion())).doesNotContain(best);
    assertThat(scenario.getAttempt()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 1", "8, 0, 0.5", "6, 2, 0.7"})
  void staysFor30MinutesWhileAllMachinesAreAlike(
      double busyCores, double stealCores, double cpuShare) {
    LoadScenario scenario = createScenario(0);
    var random = new Random(1);
    for (int count = 0; count < 360; count++) {
      scenario.updateLoads(
          load -> {
            load.busyCores = busyCores;
            load.stealCores = stealCores * random.nextDouble(0.5, 1);
            // A worker with little to do gets a processor promptly, also on a saturated machine.
            load.cpuShare = 1;
          });
      getSmallWorker(scenario).load.cpuShare = cpuShare;
      scenario.cluster.advanceClock(5000);
    }
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @Test
  void staysOnAMachineWithBriefContention() {
    LoadScenario scenario = createScenario(0);
    ScriptedLoad load = getSmallWorker(scenario).load;
    for (int count = 0; count < 5; count++) {
      load.stealCores = 4;
      scenario.cluster.advanceClock(5000);
      load.stealCores = 0;
      scenario.cluster.advanceClock(25_000);
    }
    assertThat(scenario.getAttempt()).isEqualTo(1);
  }

  @Test
  void movesOnceIfTheContentionFollowsTheRegion() {
    LoadScenario scenario = createScenario(0);
    assertThat(countMoves(scenario, 900, 2)).isEqualTo(1);
  }

  @Test
  void movesAgainAfterALongTimeWithoutContention() {
    LoadScenario scenario = createScenario(0);
    assertThat(countMoves(scenario, 90, 2)).isEqualTo(1);
    assertThat(countMoves(scenario, 700, 0)).isZero();
    assertThat(countMoves(scenario, 90, 2)).isEqualTo(1);
  }

  @Test
  void startsOnAMachineWithoutContention() {
    var cluster = new ScriptedCluster(0);
    for (int index = 0; index < 5; index++) {
      setMachine(cluster.addWorker("host-" + index, NodeAddress.NO_ZONE).load, index == 2 ? 0 : 2);
    }
    cluster.advanceClock(5000);
    cluster.callLeader(
        leader ->
            leader.submitJob(
                ScriptedCluster.createSpec("job", Map.of(ScriptedWorker.REGION_PARAMETER, "2"))));
    cluster.advanceClock(1000);
    Deployment small = cluster.getJob("job").listRegions().getLast().record().deployment();
    assertThat(small.placement().workers())
        .extracting(NodeAddress::hostLabel)
        .containsExactly("host-2");
  }

  /** Only the machine of the small region loses {@code stealCores}. */
  private static int countMoves(LoadScenario scenario, int seconds, double stealCores) {
    int moveCount = 0;
    ScriptedWorker previous = getSmallWorker(scenario);
    for (int second = 0; second < seconds; second++) {
      scenario.updateLoads(load -> load.stealCores = 0);
      previous.load.stealCores = stealCores;
      scenario.cluster.advanceClock(1000);
      moveCount += getSmallWorker(scenario).equals(previous) ? 0 : 1;
      previous = getSmallWorker(scenario);
    }
    return moveCount;
  }

  private static LoadScenario createScenario(double stealCores) {
    var scenario = new LoadScenario(5, 8, 2);
    scenario.updateLoads(load -> setMachine(load, stealCores));
    scenario.cluster.advanceClock(30_000);
    return scenario;
  }

  private static void setMachine(ScriptedLoad load, double stealCores) {
    load.coreCount = CORE_COUNT;
    load.busyCores = 2;
    load.stealCores = stealCores;
  }

  private static ScriptedWorker getSmallWorker(LoadScenario scenario) {
    return scenario.listWorkers(scenario.getSmallRegion()).getFirst();
  }
}

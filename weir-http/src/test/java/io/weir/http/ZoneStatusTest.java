package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.http.status.WorkerStatus;
import io.weir.http.status.ZoneStatus;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.Release;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each node is the name of its zone, "_" for none, and is down if "!" follows. */
final class ZoneStatusTest {
  @ParameterizedTest
  @CsvSource({
    "a b c, a b c, 2.6, a b c",
    "a b c, a b c, 2.7, ''",
    "a b c, a a b c, 2, b c",
    "a b c, a b c!, 2, c",
    "a b c!, a b c, 1, c",
    "a a b, a b c, 1, b c",
    "a b _, a b c, 1, c",
    "a b c, a _ _, 0, b c",
    "_ _ _, _ _ _, 0, ''"
  })
  void reportsTheZonesWhoseLossLeavesAMajorityAndEnoughThreads(
      String replicas, String workers, double busyThreadsPerWorker, String expectedZones) {
    List<ZoneStatus> zones =
        ZoneStatus.listZones(
            Arrays.stream(replicas.split(" "))
                .map(
                    node ->
                        new ReplicaStatus(
                            "id", getZone(node), Release.CURRENT, false, true, isUp(node)))
                .toList(),
            Arrays.stream(workers.split(" "))
                .map(node -> createWorker(node, isUp(node) ? busyThreadsPerWorker : 0))
                .toList());

    assertThat(
            String.join(
                " ", zones.stream().filter(ZoneStatus::survivable).map(ZoneStatus::name).toList()))
        .isEqualTo(expectedZones);
  }

  private static WorkerStatus createWorker(String node, double busyThreads) {
    return new WorkerStatus(
        "id",
        "host",
        getZone(node),
        Release.CURRENT,
        isUp(node),
        Exclusion.NONE,
        1,
        4,
        busyThreads,
        0,
        0,
        0);
  }

  private static String getZone(String node) {
    return node.replaceAll("[_!]", "");
  }

  private static boolean isUp(String node) {
    return !node.endsWith("!");
  }
}

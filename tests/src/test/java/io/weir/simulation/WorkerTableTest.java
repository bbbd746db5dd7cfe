package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.Release;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("simulation")
final class WorkerTableTest {
  private final EventQueue queue = new EventQueue(1);
  private final SimulatedNode node =
      new SimulatedNode(queue, new TreeMap<>(), new CreditLedger(queue), "coordinator", "host");
  private final WorkerTable table = new WorkerTable(node, Release.CURRENT);

  @Test
  void forgetsAWorkerAfterAnHour() {
    NodeAddress silent = startWorker("silent");
    NodeAddress ended = startWorker("ended");
    table.markEnded(ended);
    queue.runUntil(3_500_000, () -> false);
    NodeAddress recent = startWorker("recent");
    assertThat(table.getWorker(silent)).isNotNull();
    assertThat(table.hasEnded(ended)).isTrue();

    queue.runUntil(200_000, () -> false);
    NodeAddress latest = startWorker("latest");
    assertThat(table.getWorker(silent)).isNull();
    assertThat(table.hasEnded(ended)).isFalse();
    assertThat(table.listKnown()).containsExactlyInAnyOrder(recent, latest);
  }

  @Test
  void endsTheStarvationOfAWorkerWhoseKeepalivesHaveStopped() {
    NodeAddress suspect = startWorker("suspect");
    NodeAddress witness = startWorker("witness");
    sendKeepalives(List.of(suspect, witness), 5000);
    table
        .getKeepalives()
        .recordKeepalive(suspect, new ControlMessage.Keepalive(List.of("region"), 900));
    assertThat(table.isStarved(suspect)).isTrue();

    sendKeepalives(List.of(witness), 4000);
    startWorker("suspect");
    assertThat(table.isStarved(suspect)).isFalse();
    assertThat(table.getKeepalives().hasSuspect()).isFalse();
  }

  private void sendKeepalives(List<NodeAddress> senders, int durationMillis) {
    var keepalive = new ControlMessage.Keepalive(List.of("region"), 0);
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
      queue.scheduleAfterMillis(50, () -> {});
      queue.runUntil(50, () -> false);
      senders.forEach(sender -> table.getKeepalives().recordKeepalive(sender, keepalive));
    }
  }

  private NodeAddress startWorker(String id) {
    var address = new NodeAddress(id, 1, "host-of-" + id, Map.of());
    table.recordHeartbeat(
        address,
        new ControlMessage.Heartbeat(
            1, 0, Exclusion.NONE, 0, node.getCpuTimes(), List.of(), List.of(), List.of()));
    return address;
  }
}

package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.membership.NodeCollector;
import io.weir.coordinator.membership.SameStoreNetwork;
import io.weir.coordinator.membership.WorkerRegistration;
import io.weir.protocol.control.StoreProbe;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("simulation")
final class SameStoreNetworkTest {
  private static final int MINUTE_MILLIS = 60_000;

  private final EventQueue queue = new EventQueue(1);
  private final Map<String, SimulatedNode> nodes = new TreeMap<>();
  private final ObjectStore store = new MemoryStore(() -> {});

  @Test
  void admitsAProcessAfterALateWriteOfItsPredecessor() throws Exception {
    var delayedWrites = new MemoryStore(() -> {});
    var _ = startProcess("sender", delayedWrites);
    Network successor = startProcess("sender", store);
    for (ObjectInfo object : delayedWrites.listObjects("", "")) {
      store.copyObject(delayedWrites, object, object.name());
    }
    assertThat(isAdmitted(successor)).isTrue();
  }

  @Test
  void keepsOnlyTheLatestProcessOfAnId() throws Exception {
    Network predecessor = startProcess("sender", store);
    Network successor = startProcess("sender", store);
    assertThat(store.listObjects("", "")).hasSize(1);
    assertThat(isAdmitted(predecessor)).isFalse();
    assertThat(isAdmitted(successor)).isTrue();
  }

  @Test
  void ignoresAProcessOnACopyOfTheStore() throws Exception {
    var _ = startProcess("sender", store);
    assertThat(isAdmitted(startProcess("sender", new MemoryStore(() -> {})))).isFalse();
  }

  @Test
  void deletesOnlyTheObjectsOfFormerWorkers() throws Exception {
    SameStoreNetwork leader = startCollector(() -> true);
    var _ = startProcess("follower", store);
    store.putIfAbsent("coordinator/probes/adoption", new byte[1]);
    Network running = startWorker("running");
    List<ObjectInfo> expected = store.listObjects("", "");
    var _ = startWorker("former");
    nodes.get("former").killNode();
    assertThat(store.listObjects("", "")).hasSize(expected.size() + 3);

    sendHeartbeats(running, leader, 59);
    assertThat(store.listObjects("", "")).hasSize(expected.size() + 3);
    sendHeartbeats(running, leader, 2);
    assertThat(store.listObjects("", "")).isEqualTo(expected);
  }

  @Test
  void deletesNothingAsAFollower() throws Exception {
    var _ = startCollector(() -> false);
    var _ = startWorker("unreachable");
    List<ObjectInfo> expected = store.listObjects("", "");
    queue.runUntil(200 * MINUTE_MILLIS, () -> false);
    assertThat(store.listObjects("", "")).isEqualTo(expected);
  }

  @Test
  void admitsAWorkerThatWasCutOffForHours() throws Exception {
    var _ = startCollector(() -> true);
    Network worker = startWorker("worker");
    queue.runUntil(200 * MINUTE_MILLIS, () -> false);
    assertThat(store.listObjects("coordinator/workers/", "")).isEmpty();
    assertThat(isAdmitted(worker)).isTrue();
  }

  @Test
  void doesNotAnnounceAReplacedProcessAgain() throws Exception {
    // The object with another incarnation is the successor's.
    Network predecessor = startProcess("sender", store);
    String name = store.listObjects("", "").getFirst().name();
    store.putIfAbsent(name + "0", new byte[1]);
    store.deleteObjects(List.of(name));
    queue.runUntil(5 * MINUTE_MILLIS, () -> false);
    assertThat(isAdmitted(predecessor)).isFalse();
  }

  private SameStoreNetwork startCollector(BooleanSupplier leadershipCheck)
      throws InterruptedException {
    SameStoreNetwork network = startProcess("collector", store);
    network.setReceiver(Network.COORDINATOR_PROTOCOL, (_, _) -> {});
    new NodeCollector(
            network,
            store,
            nodes.get("collector"),
            Set.of("collector", "follower"),
            leadershipCheck)
        .scheduleRound();
    return network;
  }

  private Network startWorker(String id) throws InterruptedException, IOException {
    Network network = startProcess(id, store);
    WorkerRegistration.registerWorker(network, store);
    var _ = StoreProbe.writeProbe(store, id);
    return network;
  }

  private void sendHeartbeats(Network sender, Network receiver, int minuteCount) {
    for (int minute = 0; minute < minuteCount; minute++) {
      sender
          .getLink(receiver.getLocalAddress(), Network.AUTO_TRANSPORT)
          .sendMessage(new byte[] {Network.COORDINATOR_PROTOCOL});
      queue.runUntil(MINUTE_MILLIS, () -> false);
    }
  }

  private SameStoreNetwork startProcess(String id, ObjectStore processStore)
      throws InterruptedException {
    var node = new SimulatedNode(queue, nodes, new CreditLedger(queue), id, "host");
    // A simulated incarnation is the number of past events.
    queue.runUntil(1000, () -> false);
    return SameStoreNetwork.announceProcess(node, processStore, node);
  }

  private boolean isAdmitted(Network sender) throws InterruptedException {
    Network receiver = startProcess("receiver", store);
    List<NodeAddress> senders = new ArrayList<>();
    receiver.setReceiver(Network.COORDINATOR_PROTOCOL, (address, _) -> senders.add(address));
    sender
        .getLink(receiver.getLocalAddress(), Network.AUTO_TRANSPORT)
        .sendMessage(new byte[] {Network.COORDINATOR_PROTOCOL});
    queue.runUntil(5000, () -> false);
    return senders.contains(sender.getLocalAddress());
  }
}

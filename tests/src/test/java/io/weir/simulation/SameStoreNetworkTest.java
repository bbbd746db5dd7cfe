package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.membership.SameStoreNetwork;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("simulation")
final class SameStoreNetworkTest {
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

  private Network startProcess(String id, ObjectStore processStore) throws InterruptedException {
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

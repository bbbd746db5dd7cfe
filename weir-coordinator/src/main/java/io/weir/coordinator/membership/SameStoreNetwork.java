package io.weir.coordinator.membership;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.MessageReceiver;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.PeerListener;
import io.weir.protocol.net.TransportScope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers control and Raft messages only from processes that use this node's store, and not a copy
 * with the same identity. Each process writes its incarnation to its store before it sends, and a
 * receiver reads it from its own. Both protocols tolerate lost messages. Job messages need no
 * check, since only admitted workers get tasks.
 */
public final class SameStoreNetwork implements Network {
  private static final Logger LOGGER = LoggerFactory.getLogger(SameStoreNetwork.class);
  private static final String PREFIX = "coordinator/processes/";
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_PENDING_COUNT = 256;

  private record ProcessId(String nodeId, long incarnation) {
    String getNodePrefix() {
      return PREFIX + UUID.nameUUIDFromBytes(nodeId.getBytes(StandardCharsets.UTF_8));
    }

    /** Differs between processes, since a killed one's write can land after its successor's. */
    String getObjectName() {
      return getNodePrefix() + "-" + Long.toHexString(incarnation);
    }
  }

  private enum State {
    UNVERIFIED,
    VERIFYING,
    ADMITTED,
    REFUSED
  }

  private final Network network;
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Map<ProcessId, Peer> peers = new ConcurrentHashMap<>();

  private SameStoreNetwork(Network network, ObjectStore store, Scheduler scheduler) {
    this.network = network;
    this.store = store;
    this.scheduler = scheduler;
  }

  /** Blocks until {@code store} has the incarnation of this process, and no earlier one. */
  public static Network announceProcess(Network network, ObjectStore store, Scheduler scheduler)
      throws InterruptedException {
    NodeAddress local = network.getLocalAddress();
    var process = new ProcessId(local.id(), local.incarnation());
    while (true) {
      try {
        List<String> earlierNames =
            store.listObjects(process.getNodePrefix(), "").stream()
                .map(ObjectInfo::name)
                .filter(name -> !name.equals(process.getObjectName()))
                .toList();
        store.putObject(
            process.getObjectName(),
            ObjectContent.wrapBytes(local.id().getBytes(StandardCharsets.UTF_8)));
        store.deleteObjects(earlierNames);
        return new SameStoreNetwork(network, store, scheduler);
      } catch (IOException exception) {
        LOGGER.warn("waiting until the store accepts a write: {}", exception.toString());
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  @Override
  public void setReceiver(byte protocol, MessageReceiver receiver) {
    network.setReceiver(
        protocol,
        (sender, message) ->
            peers
                .computeIfAbsent(new ProcessId(sender.id(), sender.incarnation()), Peer::new)
                .deliverMessage(() -> receiver.receiveMessage(sender, message)));
  }

  @Override
  public NodeAddress getLocalAddress() {
    return network.getLocalAddress();
  }

  @Override
  public TransportScope getScope(String transport) {
    return network.getScope(transport);
  }

  @Override
  public Link getLink(NodeAddress peer, String transport) {
    return network.getLink(peer, transport);
  }

  @Override
  public int countLinkedWorkers() {
    return network.countLinkedWorkers();
  }

  @Override
  public void addPeerListener(PeerListener listener) {
    network.addPeerListener(listener);
  }

  private boolean isAnnounced(ProcessId process) {
    try {
      if (ClusterIdentity.readIfPresent(store, process.getObjectName()).isPresent()) {
        return true;
      }
      LOGGER.warn(
          "ignoring node id={}: its --store and this node's are separate copies, or a later process has its id",
          process.nodeId());
    } catch (IOException | UncheckedIOException | IllegalStateException exception) {
      LOGGER.warn("cannot verify node id={}: {}", process.nodeId(), exception.toString());
    }
    return false;
  }

  private final class Peer {
    private final ProcessId process;
    private final List<Runnable> pendingDeliveries = new ArrayList<>();
    private State state = State.UNVERIFIED;

    Peer(ProcessId process) {
      this.process = process;
    }

    synchronized void deliverMessage(Runnable delivery) {
      if (state == State.ADMITTED) {
        delivery.run();
      } else if (state != State.REFUSED && pendingDeliveries.size() < MAX_PENDING_COUNT) {
        pendingDeliveries.add(delivery);
      }
      if (state == State.UNVERIFIED) {
        state = State.VERIFYING;
        scheduler.executeBlocking(() -> finishVerification(isAnnounced(process)));
      }
    }

    private synchronized void finishVerification(boolean announced) {
      state = announced ? State.ADMITTED : State.REFUSED;
      if (announced) {
        pendingDeliveries.forEach(Runnable::run);
      } else {
        scheduler.scheduleAction(RETRY_INTERVAL.toNanos(), () -> peers.remove(process));
      }
      pendingDeliveries.clear();
    }
  }
}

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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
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
  static final String PREFIX = "coordinator/processes/";
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(1);
  private static final int MAX_PENDING_COUNT = 256;

  private record ProcessId(String nodeId, long incarnation) {
    /** Differs between processes, since a killed one's write can land after its successor's. */
    String getObjectName() {
      return formatNodePrefix(nodeId) + "-" + Long.toHexString(incarnation);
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
  public static SameStoreNetwork announceProcess(
      Network network, ObjectStore store, Scheduler scheduler) throws InterruptedException {
    NodeAddress local = network.getLocalAddress();
    var process = new ProcessId(local.id(), local.incarnation());
    while (true) {
      try {
        List<String> earlierNames =
            store.listObjects(formatNodePrefix(local.id()), "").stream()
                .map(ObjectInfo::name)
                .filter(name -> !name.equals(process.getObjectName()))
                .toList();
        writeAnnouncement(store, process);
        store.deleteObjects(earlierNames);
        var verified = new SameStoreNetwork(network, store, scheduler);
        verified.scheduleRenewal(process);
        return verified;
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

  static String formatNodePrefix(String nodeId) {
    return PREFIX + UUID.nameUUIDFromBytes(nodeId.getBytes(StandardCharsets.UTF_8));
  }

  static String removeIncarnation(String objectName) {
    return objectName.replaceFirst("-[0-9a-f]+$", "");
  }

  /**
   * Forgets the processes that have sent nothing since the last call, except those of {@code
   * retainedIds}, and returns the ids of the others.
   */
  Set<String> removeSilentPeers(Set<String> retainedIds) {
    peers
        .values()
        .removeIf(
            peer -> !peer.active.getAndSet(false) && !retainedIds.contains(peer.process.nodeId()));
    return peers.keySet().stream().map(ProcessId::nodeId).collect(Collectors.toSet());
  }

  private static void writeAnnouncement(ObjectStore store, ProcessId process) throws IOException {
    store.putObject(
        process.getObjectName(),
        ObjectContent.wrapBytes(process.nodeId().getBytes(StandardCharsets.UTF_8)));
  }

  private void scheduleRenewal(ProcessId process) {
    scheduler.scheduleAction(
        RENEWAL_INTERVAL.toNanos(),
        () -> scheduler.executeBlocking(() -> renewAnnouncement(process)));
  }

  /** Replaces an object that the {@link NodeCollector} has deleted, but not a successor's. */
  private void renewAnnouncement(ProcessId process) {
    try {
      if (!store.hasObject(process.getObjectName())
          && store.listObjects(formatNodePrefix(process.nodeId()), "").isEmpty()) {
        writeAnnouncement(store, process);
      }
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("cannot announce node id={}: {}", process.nodeId(), exception.toString());
    }
    scheduleRenewal(process);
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
    private final AtomicBoolean active = new AtomicBoolean(true);
    private State state = State.UNVERIFIED;

    Peer(ProcessId process) {
      this.process = process;
    }

    synchronized void deliverMessage(Runnable delivery) {
      active.set(true);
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

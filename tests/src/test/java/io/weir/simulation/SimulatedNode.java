package io.weir.simulation;

import io.weir.protocol.concurrent.CpuTimes;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.format.Release;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.MessageReceiver;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.PeerListener;
import io.weir.protocol.net.TransportScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One simulated process: its scheduler and its links, which can be paused, cut and killed. */
final class SimulatedNode implements Scheduler, Network {
  private static final long PROBE_MILLIS = 250;

  private final EventQueue queue;
  private final Map<String, SimulatedNode> nodesById;
  private final CreditLedger credits;
  private final NodeAddress address;
  private final Map<Byte, MessageReceiver> receivers = new HashMap<>();
  private final List<PeerListener> listeners = new ArrayList<>();
  private final Map<NodeAddress, SimulatedLink> links = new LinkedHashMap<>();

  /** Until when what this node sends to another, by id, is held back. */
  final Map<String, Long> cutUntilNanos = new HashMap<>();

  /** Until when another node, by id, refuses this one's connections, as through a firewall. */
  final Map<String, Long> refusedUntilNanos = new HashMap<>();

  /** Observes each message that this node receives. */
  Consumer<byte[]> messageListener = _ -> {};

  /** If it is set, it replaces the random delays of actions and links. */
  DelayModel delayModel;

  long pausedUntilNanos;

  /** True while the node's pauses are shorter than the interval of its peers' probes. */
  boolean pausesBriefly;

  long slowUntilNanos;
  long storeOutageUntilNanos;
  long maxObjectBytes = Long.MAX_VALUE;
  boolean reachesCheckpointLogs = true;
  Supplier<CpuTimes> cpuTimes = Scheduler.super::getCpuTimes;
  long clockOffsetMillis;
  boolean alive = true;

  /** The additional duration of each background load of a task's state. */
  int loadDelayMillis;

  /** The additional duration of each call to a sink's destination. */
  int sinkDelayMillis;

  /** The additional duration of each of a coordinator's probes of the store. */
  int probeDelayMillis;

  SimulatedNode(
      EventQueue queue,
      Map<String, SimulatedNode> nodesById,
      CreditLedger credits,
      String id,
      String hostLabel) {
    this(queue, nodesById, credits, id, hostLabel, NodeAddress.NO_ZONE, Release.CURRENT, Map.of());
  }

  SimulatedNode(
      EventQueue queue,
      Map<String, SimulatedNode> nodesById,
      CreditLedger credits,
      String id,
      String hostLabel,
      String zone,
      Release release,
      Map<String, String> endpoints) {
    this.credits = credits;
    this.queue = queue;
    this.nodesById = nodesById;
    this.address =
        new NodeAddress(id, queue.getEventCount() + 1, hostLabel, zone, release, endpoints);
    nodesById.put(id, this);
    probeLinks();
  }

  @Override
  public CpuTimes getCpuTimes() {
    return cpuTimes.get();
  }

  void killNode() {
    alive = false;
    nodesById
        .values()
        .forEach(
            peer ->
                peer.executeAction(
                    () -> List.copyOf(peer.links.values()).forEach(SimulatedLink::checkPeer)));
  }

  /** Returns true while what this node sends to {@code peerId} is held back. */
  boolean isCutFrom(String peerId) {
    return cutUntilNanos.getOrDefault(peerId, 0L) > queue.getNanos();
  }

  /** Fails one link, which loses its undelivered messages although both processes continue. */
  void breakLink() {
    if (!links.isEmpty()) {
      List.copyOf(links.values()).get(queue.random.nextInt(links.size())).failLink(false);
    }
  }

  @Override
  public long getNanoTime() {
    return queue.getNanos() + queue.getBusyNanos();
  }

  @Override
  public long getEpochMillis() {
    return queue.getMillis() + clockOffsetMillis;
  }

  @Override
  public void executeAction(Runnable action) {
    scheduleAction(drawActionDelayNanos(), action);
  }

  @Override
  public void continueAction(Runnable action) {
    scheduleAction(queue.getBusyNanos() + drawActionDelayNanos(), action);
  }

  @Override
  public void executeBlocking(Runnable action) {
    if (delayModel != null) {
      delayModel.executeBlocking(this, action);
      return;
    }
    int delayMillis =
        selectDelay(loadDelayMillis, frame -> frame.getMethodName().equals("startLoading"))
            + selectDelay(sinkDelayMillis, frame -> frame.getClassName().endsWith("ShardPublisher"))
            + selectDelay(probeDelayMillis, frame -> frame.getMethodName().equals("probeStore"));
    scheduleAction(
        drawDelayNanos(5_000_000, 20, 200_000_000) + TimeUnit.MILLISECONDS.toNanos(delayMillis),
        action);
  }

  /** Returns {@code delayMillis} if the current stack has a {@code caller}, and otherwise 0. */
  private static int selectDelay(int delayMillis, Predicate<StackWalker.StackFrame> caller) {
    return delayMillis > 0 && StackWalker.getInstance().walk(frames -> frames.anyMatch(caller))
        ? delayMillis
        : 0;
  }

  @Override
  public void scheduleAction(long delayNanos, Runnable action) {
    queue.scheduleAt(
        queue.getNanos() + delayNanos,
        () -> {
          if (alive && pausedUntilNanos > queue.getNanos()) {
            scheduleAction(pausedUntilNanos - queue.getNanos(), action);
          } else if (alive) {
            action.run();
          }
        });
  }

  @Override
  public NodeAddress getLocalAddress() {
    return address;
  }

  @Override
  public TransportScope getScope(String transport) {
    return TransportScope.CLUSTER;
  }

  @Override
  public Link getLink(NodeAddress peer, String transport) {
    return links.computeIfAbsent(peer, SimulatedLink::new);
  }

  @Override
  public int countLinkedWorkers() {
    return (int) links.keySet().stream().filter(peer -> peer.incarnation() != 0).count();
  }

  @Override
  public void setReceiver(byte protocol, MessageReceiver receiver) {
    receivers.put(protocol, receiver);
  }

  @Override
  public void addPeerListener(PeerListener listener) {
    listeners.add(listener);
  }

  private long drawActionDelayNanos() {
    return delayModel == null
        ? drawDelayNanos(300_000, 200, 40_000_000)
        : delayModel.drawActionDelayNanos(address);
  }

  /** One delay in {@code outlierOdds}, and every delay of a slow node, has the higher limit. */
  private int drawDelayNanos(int limitNanos, int outlierOdds, int outlierLimitNanos) {
    boolean outlier = slowUntilNanos > queue.getNanos() || queue.random.nextInt(outlierOdds) == 0;
    return queue.random.nextInt(outlier ? outlierLimitNanos : limitNanos);
  }

  private void probeLinks() {
    List.copyOf(links.values()).forEach(SimulatedLink::probePeer);
    scheduleAction(TimeUnit.MILLISECONDS.toNanos(PROBE_MILLIS), this::probeLinks);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record SentMessage(byte[] bytes, int checksum) {}

  private final class SimulatedLink implements Link {
    private final NodeAddress peer;
    private final SimulatedNode target;
    private final ArrayDeque<SentMessage> messages = new ArrayDeque<>();
    private final List<SentMessage> buffered = new ArrayList<>();
    private long silenceMillis;
    private long lastArrivalNanos;
    private boolean failed;

    SimulatedLink(NodeAddress peer) {
      this.peer = peer;
      this.target = nodesById.get(peer.id());
    }

    @Override
    public NodeAddress getPeer() {
      return peer;
    }

    @Override
    public String getTransportName() {
      return "simulated";
    }

    @Override
    public void sendMessage(byte[] message) {
      bufferMessage(message);
      flushMessages();
    }

    @Override
    public void bufferMessage(byte[] message) {
      credits.recordMessage(address.id(), message);
      if (!failed) {
        buffered.add(new SentMessage(message, Arrays.hashCode(message)));
      }
    }

    @Override
    public void flushMessages() {
      if (delayModel != null) {
        transmitMessages();
        return;
      }
      if (!failed && messages.isEmpty() && !buffered.isEmpty()) {
        executeAction(this::deliverMessages);
      }
      messages.addAll(buffered);
      buffered.clear();
    }

    /** Fails the link if the peer's process has ended, and returns false if it has failed. */
    boolean checkPeer() {
      boolean running = target.alive && (peer.incarnation() == 0 || peer.equals(target.address));
      if (!running || refusedUntilNanos.getOrDefault(peer.id(), 0L) > queue.getNanos()) {
        failLink(true);
      }
      return !failed;
    }

    void failLink(boolean processEnded) {
      if (links.remove(peer, this)) {
        failed = true;
        executeAction(
            () -> listeners.forEach(listener -> listener.handleLinkFailure(this, processEnded)));
      }
    }

    void probePeer() {
      flushMessages();
      silenceMillis =
          Math.max(
                      target.pausesBriefly
                          ? cutUntilNanos.getOrDefault(peer.id(), 0L)
                          : getBlockedUntil(),
                      target.cutUntilNanos.getOrDefault(address.id(), 0L))
                  > queue.getNanos()
              ? silenceMillis + PROBE_MILLIS
              : 0;
      if (checkPeer() && silenceMillis >= 1000) {
        listeners.forEach(listener -> listener.handlePeerSilence(this, silenceMillis));
      }
    }

    /** Delivers the buffered messages together, after the delay of {@link #delayModel}. */
    private void transmitMessages() {
      if (buffered.isEmpty()) {
        return;
      }
      List<byte[]> batch = buffered.stream().map(SentMessage::bytes).toList();
      buffered.clear();
      lastArrivalNanos =
          Math.max(lastArrivalNanos, delayModel.transmitBatch(address, target.address, batch));
      target.scheduleAction(
          lastArrivalNanos - queue.getNanos(),
          () -> {
            for (byte[] bytes : batch) {
              target.messageListener.accept(bytes);
              target.receivers.get(bytes[0]).receiveMessage(address, bytes);
            }
          });
    }

    private long getBlockedUntil() {
      return Math.max(target.pausedUntilNanos, cutUntilNanos.getOrDefault(peer.id(), 0L));
    }

    private void deliverMessages() {
      if (!checkPeer()) {
        return;
      }
      if (getBlockedUntil() > queue.getNanos()) {
        scheduleAction(getBlockedUntil() - queue.getNanos(), this::deliverMessages);
        return;
      }
      for (int count = 1 + queue.random.nextInt(messages.size()); count > 0; count--) {
        byte[] bytes = messages.getFirst().bytes();
        if (Arrays.hashCode(bytes) != messages.getFirst().checksum()) {
          queue.reportViolation("a message of " + address.id() + " was modified after it was sent");
        }
        target.messageListener.accept(bytes);
        target.receivers.get(bytes[0]).receiveMessage(address, bytes);
        messages.removeFirst();
      }
      if (!messages.isEmpty()) {
        executeAction(this::deliverMessages);
      }
    }
  }
}

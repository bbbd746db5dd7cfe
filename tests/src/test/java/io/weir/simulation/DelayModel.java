package io.weir.simulation;

import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.runtime.channel.BundlingLink;
import io.weir.runtime.channel.Frames;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * The delays of a deployment on virtual machines, for simulations that measure virtual time. It has
 * no CPU model: a host pauses at random, and otherwise runs any number of actions at once.
 *
 * <p>Each blocking action has a thread of its own, so that it can sleep in virtual time. Only one
 * thread runs at a time, so a seed determines the run.
 */
final class DelayModel implements AutoCloseable {
  private static final int MAX_ACTION_DELAY_NANOS = 200_000;
  private static final long HOST_DELAY_NANOS = 50_000;
  private static final long ZONE_DELAY_NANOS = 250_000;
  private static final long CROSS_ZONE_DELAY_NANOS = 1_500_000;

  /** 200 MB/s from each host. */
  private static final long NETWORK_NANOS_PER_BYTE = 5;

  private static final long MEAN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MEAN_PAUSE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final class Host {
    long pauseStartNanos;
    long pauseEndNanos;
    long sendEndNanos;
  }

  /** Observes each message when its sender flushes it. */
  BiConsumer<NodeAddress, byte[]> sendListener = (_, _) -> {};

  /** Adds to each request of a {@link DelayedStore}. */
  long extraStoreNanos;

  private final EventQueue queue;
  private final Map<String, Host> hostsByLabel = new HashMap<>();
  private final Semaphore schedulerPermit = new Semaphore(0);
  private final Set<BlockingCall> sleepingCalls = new HashSet<>();
  private BlockingCall currentCall;
  private Throwable failure;
  private boolean closed;

  /** The longest sleep of the current call's concurrent requests, or -1 outside those. */
  private long concurrentSleepNanos = -1;

  DelayModel(EventQueue queue) {
    this.queue = queue;
  }

  long drawActionDelayNanos(NodeAddress node) {
    return findResumeNanos(node) - queue.getNanos() + queue.random.nextInt(MAX_ACTION_DELAY_NANOS);
  }

  /**
   * Returns the time at which {@code batch} arrives. A delay of each batch with a marker replaces
   * the CPU time of a checkpoint, whose markers take 0.15 to 1 s on 400 workers.
   */
  long transmitBatch(NodeAddress sender, NodeAddress receiver, List<byte[]> batch) {
    batch.forEach(message -> sendListener.accept(sender, message));
    long markerNanos = batch.stream().anyMatch(DelayModel::hasMarker) ? drawNanos(20, 60) : 0;
    if (sender.hostLabel().equals(receiver.hostLabel())) {
      return queue.getNanos() + markerNanos + HOST_DELAY_NANOS;
    }
    Host host = getHost(sender);
    host.sendEndNanos =
        Math.max(host.sendEndNanos, queue.getNanos())
            + NETWORK_NANOS_PER_BYTE * batch.stream().mapToLong(message -> message.length).sum();
    return Math.max(
        findResumeNanos(receiver),
        host.sendEndNanos
            + markerNanos
            + (sender.zone().equals(receiver.zone()) ? ZONE_DELAY_NANOS : CROSS_ZONE_DELAY_NANOS));
  }

  /**
   * A blocking action waits for each {@link FutureTask} that it starts. So that runs at once, and
   * its requests count as concurrent.
   */
  void executeBlocking(SimulatedNode node, Runnable action) {
    long delayNanos = drawActionDelayNanos(node.getLocalAddress());
    if (!(action instanceof FutureTask)) {
      node.scheduleAction(delayNanos, () -> new BlockingCall(node, action).startCall());
    } else if (currentCall == null || concurrentSleepNanos >= 0) {
      node.scheduleAction(delayNanos, action);
    } else {
      concurrentSleepNanos = 0;
      action.run();
      long sleepNanos = concurrentSleepNanos;
      concurrentSleepNanos = -1;
      sleepNanos(sleepNanos);
    }
  }

  /** Suspends the current blocking action. Has no effect on an event loop. */
  void sleepNanos(long nanos) {
    BlockingCall call = currentCall;
    if (concurrentSleepNanos >= 0) {
      concurrentSleepNanos = Math.max(concurrentSleepNanos, nanos);
    } else if (call != null && nanos > 0 && !closed) {
      sleepingCalls.add(call);
      call.node.scheduleAction(nanos, call::resumeCall);
      schedulerPermit.release();
      call.permit.acquireUninterruptibly();
    }
  }

  /** Returns a log-normal duration with these percentiles. */
  long drawNanos(double medianMillis, double p99Millis) {
    double sigma = Math.log(p99Millis / medianMillis) / 2.326;
    return (long) (1e6 * medianMillis * Math.exp(sigma * queue.random.nextGaussian()));
  }

  /** Runs the sleeping actions to their ends, which frees their threads. */
  @Override
  public void close() {
    closed = true;
    List.copyOf(sleepingCalls).forEach(BlockingCall::resumeCall);
  }

  /** Returns the current time, or the end of the pause of the host of {@code node}. */
  private long findResumeNanos(NodeAddress node) {
    Host host = getHost(node);
    while (host.pauseEndNanos <= queue.getNanos()) {
      host.pauseStartNanos =
          host.pauseEndNanos + (long) (MEAN_PAUSE_GAP_NANOS * queue.random.nextExponential());
      host.pauseEndNanos =
          host.pauseStartNanos + (long) (MEAN_PAUSE_NANOS * queue.random.nextExponential());
    }
    return host.pauseStartNanos <= queue.getNanos() ? host.pauseEndNanos : queue.getNanos();
  }

  private static boolean hasMarker(byte[] message) {
    return message[0] == Network.JOB_PROTOCOL
        && (Frames.getType(message) == Frames.BUNDLE
            ? BundlingLink.splitBundle(message).stream().anyMatch(DelayModel::hasMarker)
            : Frames.getType(message) == Frames.MARKER);
  }

  private Host getHost(NodeAddress node) {
    return hostsByLabel.computeIfAbsent(node.hostLabel(), _ -> new Host());
  }

  private final class BlockingCall {
    final SimulatedNode node;
    final Semaphore permit = new Semaphore(0);
    private final Runnable action;

    BlockingCall(SimulatedNode node, Runnable action) {
      this.node = node;
      this.action = action;
    }

    void startCall() {
      Thread.startVirtualThread(this::runAction);
      resumeCall();
    }

    void resumeCall() {
      sleepingCalls.remove(this);
      currentCall = this;
      permit.release();
      schedulerPermit.acquireUninterruptibly();
      currentCall = null;
      if (failure != null) {
        throw new AssertionError("a blocking action has failed", failure);
      }
    }

    private void runAction() {
      permit.acquireUninterruptibly();
      try {
        action.run();
      } catch (RuntimeException | Error thrown) {
        failure = thrown;
      } finally {
        schedulerPermit.release();
      }
    }
  }
}

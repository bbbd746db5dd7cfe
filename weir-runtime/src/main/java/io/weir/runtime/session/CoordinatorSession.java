package io.weir.runtime.session;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.Backoff;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.CpuTimes;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.control.StallMeter;
import io.weir.protocol.control.StoreProbe;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.CoordinatorClient;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobHost;
import io.weir.protocol.job.RelayTable;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.PeerListener;
import io.weir.protocol.net.SilentPeers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A worker's side of the coordinator protocol. It reports to every replica, so that a new leader
 * knows the cluster at once.
 */
public final class CoordinatorSession implements CoordinatorClient, PeerListener {
  private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int HEARTBEATS_PER_REPORT = 4;
  private static final long SILENCE_REPORT_LIFETIME_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Network.TICK_MILLIS + 350);
  private static final long FAILURE_REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Doubles each time that this process is found slow, so that tasks do not keep returning to it.
   */
  private static final Backoff SLOW_EXCLUSION =
      new Backoff(TimeUnit.MINUTES.toMillis(10), TimeUnit.MINUTES.toMillis(1280));

  private record TimedSuspicion(
      NodeAddress peer, boolean processEnded, long startNanos, long expiryNanos) {}

  private record ClockReading(long epochMillis, long receiptNanos) {}

  private final Scheduler scheduler;
  private final Network network;
  private final List<NodeAddress> coordinators;
  private final int threadCount;
  private final ObjectStore store;
  private final MonitoredStore monitoredStore;
  private final AtomicBoolean probing = new AtomicBoolean();
  private final AtomicBoolean probingLargeWrite = new AtomicBoolean();
  private final Mailbox mailbox;
  private final StallMeter stallMeter;
  private final SilentPeers silentCoordinators;
  private final KeepaliveSender keepalives;

  /** The priority scheduler once this worker has run a declared region, whose commits pass here. */
  private volatile Scheduler mailboxScheduler;

  private final Map<String, ControlMessage.AttemptStatus> attempts = new TreeMap<>();
  private final Map<String, Integer> lastAttempts = new HashMap<>();

  /** By job, the highest {@code requestId} among the directives for its current attempt. */
  private final Map<String, Long> lastRequestIds = new HashMap<>();

  private final Map<NodeAddress, TimedSuspicion> suspicions = new LinkedHashMap<>();
  private @Nullable JobHost host;
  private @Nullable String leaderId;
  private long leaderTerm;
  private volatile @Nullable ClockReading leaderClock;

  /** The heartbeat periods since the last report. */
  private int reportPhase;

  private Exclusion exclusion = Exclusion.NONE;
  private long slowEndNanos;
  private int slowCount;
  private CpuTimes cpuTimes;

  /** The regions whose lag the leader must see at once, to throttle their job's main region. */
  private final Set<String> declaredRegionIds = new HashSet<>();

  public CoordinatorSession(
      Scheduler scheduler,
      Network network,
      List<NodeAddress> coordinators,
      int threadCount,
      ObjectStore store) {
    this.store = store;
    this.monitoredStore = new MonitoredStore(store, scheduler::getNanoTime);
    this.scheduler = scheduler;
    this.network = network;
    this.coordinators = coordinators;
    this.threadCount = threadCount;
    this.mailboxScheduler = scheduler;
    this.mailbox = new Mailbox(action -> mailboxScheduler.executeAction(action));
    this.stallMeter = new StallMeter(scheduler);
    this.cpuTimes = scheduler.getCpuTimes();
    this.silentCoordinators = new SilentPeers(scheduler::getNanoTime);
    this.keepalives = new KeepaliveSender(scheduler, stallMeter, this::sendKeepalive);
  }

  /** Returns the store for the worker's tasks, whose stalled writes this session reports. */
  public ObjectStore getMonitoredStore() {
    return monitoredStore;
  }

  public void startSession(JobHost jobHost) {
    host = jobHost;
    network.setReceiver(
        Network.COORDINATOR_PROTOCOL,
        (sender, message) -> mailbox.execute(() -> handleMessage(jobHost, sender, message)));
    network.addPeerListener(this);
    network.addPeerListener(silentCoordinators);
    stallMeter.scheduleSample();
    mailbox.execute(this::sendPeriodicHeartbeat);
  }

  @Override
  public void proposeCommit(CommitProposal proposal) {
    mailbox.execute(
        () -> {
          ControlMessage.AttemptStatus status = attempts.get(proposal.jobId());
          if (status == null || status.attempt() != proposal.attempt()) {
            return;
          }
          attempts.put(
              status.jobId(),
              new ControlMessage.AttemptStatus(
                  status.jobId(), status.attempt(), status.running(), status.failure(), proposal));
          if (status.failure() == null) {
            sendToCoordinators(listLeaders(), new ControlMessage.Proposal(proposal));
          }
        });
  }

  @Override
  public void reportRunning(String jobId, int attempt) {
    updateStatus(
        jobId,
        attempt,
        status ->
            new ControlMessage.AttemptStatus(
                jobId, attempt, true, status.failure(), status.proposal()));
  }

  @Override
  public void reportFailure(String jobId, int attempt, JobError error) {
    updateStatus(
        jobId,
        attempt,
        status ->
            new ControlMessage.AttemptStatus(jobId, attempt, false, error, status.proposal()));
  }

  @Override
  public long getLeaderEpochMillis() {
    ClockReading reading = leaderClock;
    return reading == null
        ? Long.MIN_VALUE
        : reading.epochMillis()
            + TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - reading.receiptNanos());
  }

  @Override
  public void handlePeerSilence(Link link, long silenceMillis) {
    long nowNanos = scheduler.getNanoTime();
    addSuspicion(
        new TimedSuspicion(
            link.getPeer(),
            false,
            nowNanos - TimeUnit.MILLISECONDS.toNanos(silenceMillis),
            nowNanos + SILENCE_REPORT_LIFETIME_NANOS));
  }

  @Override
  public void handleLinkFailure(Link link, boolean processEnded) {
    if (processEnded) {
      long nowNanos = scheduler.getNanoTime();
      addSuspicion(
          new TimedSuspicion(
              link.getPeer(), true, nowNanos, nowNanos + FAILURE_REPORT_LIFETIME_NANOS));
    }
  }

  private void addSuspicion(TimedSuspicion suspicion) {
    if (suspicion.peer().incarnation() != 0) {
      mailbox.execute(
          () -> {
            suspicions.put(suspicion.peer(), suspicion);
            if (suspicion.processEnded()) {
              sendHeartbeat(coordinators, List.of());
            }
          });
    }
  }

  private void updateStatus(
      String jobId, int attempt, UnaryOperator<ControlMessage.AttemptStatus> update) {
    mailbox.execute(
        () -> {
          ControlMessage.AttemptStatus status = attempts.get(jobId);
          if (status != null && status.attempt() == attempt) {
            attempts.put(jobId, update.apply(status));
            sendHeartbeat(listLeaders(), List.of());
          }
        });
  }

  /** Returns the last leader that has sent a message, or all replicas before that. */
  private List<NodeAddress> listLeaders() {
    return coordinators.stream()
        .filter(coordinator -> leaderId == null || coordinator.id().equals(leaderId))
        .toList();
  }

  private void handleMessage(JobHost jobHost, NodeAddress sender, byte[] message) {
    if (coordinators.stream().anyMatch(coordinator -> coordinator.id().equals(sender.id()))) {
      leaderId = sender.id();
    }
    ControlMessage decoded = ControlMessage.decodeMessage(message);
    switch (decoded) {
      case ControlMessage.Deploy(Deployment deployment) ->
          deployAttempt(jobHost, deployment, message);
      case ControlMessage.AnnounceTerm(long term, long epochMillis) -> {
        if (term >= leaderTerm) {
          leaderTerm = term;
          leaderClock = new ClockReading(epochMillis, scheduler.getNanoTime());
        }
      }
      case ControlMessage.Exclude(Exclusion requested, long term) -> {
        if (term >= leaderTerm) {
          leaderTerm = term;
          changeExclusion(requested);
        }
      }
      case ControlMessage.Stop stop -> {
        if (lastAttempts.merge(stop.jobId(), stop.attempt(), Math::max) == stop.attempt()) {
          attempts.remove(stop.jobId());
          keepalives.setDeployed(stop.jobId(), false);
          lastRequestIds.remove(stop.jobId());
          jobHost.stopJob(stop.jobId(), stop.attempt());
        }
      }
      case ControlMessage.Directive directive -> {
        jobHost.notifyCommit(directive.jobId(), directive.committedCheckpointId());
        if (advanceRequestId(directive) && !directive.sources().isEmpty()) {
          jobHost.directSources(directive.jobId(), directive.attempt(), directive.sources());
        }
        if (directive.halt()) {
          jobHost.requestAlignedCheckpoint(
              directive.jobId(), directive.attempt(), directive.requestId());
        } else {
          jobHost.releaseAlignedCheckpoint(
              directive.jobId(), directive.attempt(), directive.requestId());
        }
      }
      case ControlMessage.Verification(String jobId, int attempt, List<String> objectNames) ->
          jobHost.notifyVerification(jobId, attempt, objectNames);
      case ControlMessage.Throttle(String jobId, int attempt, double taskShare) ->
          jobHost.throttleTasks(jobId, attempt, taskShare);
      case ControlMessage.LimitInterval(String jobId, int attempt, long minIntervalMillis) ->
          jobHost.limitInterval(jobId, attempt, minIntervalMillis);
      case ControlMessage.Suspend suspend ->
          jobHost.suspendCheckpoints(suspend.jobId(), suspend.attempt());
      case ControlMessage.PlanRequest _,
          ControlMessage.DescribeRequest _,
          ControlMessage.RefusalRequest _,
          ControlMessage.KeyComparisonRequest _,
          ControlMessage.WarmUpRequest _,
          ControlMessage.RestoreCheckRequest _,
          ControlMessage.ConnectionCheckRequest _ ->
          new PlanResponder(jobHost, response -> sendReply(sender, response))
              .answerRequest(decoded);
      case ControlMessage.RequestKeepalives(String regionId) -> keepalives.handleRequest(regionId);
      case ControlMessage.ProbeStore _ -> probeStore(sender);
      case ControlMessage.ProbeLargeWrite(long sizeBytes) -> probeLargeWrite(sender, sizeBytes);
      case ControlMessage.CrashRecorded _, ControlMessage.ProbeLink _ -> {}
      case ControlMessage.Heartbeat _,
          ControlMessage.Keepalive _,
          ControlMessage.Proposal _,
          ControlMessage.CrashReport _,
          ControlMessage.PlanResponse _,
          ControlMessage.LargeWriteResult _,
          ControlMessage.StoreReached _ ->
          throw new IllegalStateException(sender.id() + " sent a worker's message to a worker");
    }
  }

  /**
   * Returns false if {@code directive} is for another attempt, or a later leader's has overtaken
   * it. Request ids start with the job record's version, which each adoption raises.
   */
  private boolean advanceRequestId(ControlMessage.Directive directive) {
    return directive.attempt() == lastAttempts.getOrDefault(directive.jobId(), 0)
        && lastRequestIds.merge(directive.jobId(), directive.requestId(), Math::max)
            == directive.requestId();
  }

  private void probeStore(NodeAddress leader) {
    if (probing.compareAndSet(false, true)) {
      scheduler.executeBlocking(
          () -> {
            try {
              var _ = StoreProbe.writeProbe(store, network.getLocalAddress().id());
              sendReply(
                  leader, new ControlMessage.StoreReached(monitoredStore.getStalledWriteBytes()));
            } catch (IOException | UncheckedIOException _) {
              // The missing reply is the result.
            } finally {
              probing.set(false);
            }
          });
    }
  }

  private void probeLargeWrite(NodeAddress leader, long sizeBytes) {
    if (probingLargeWrite.compareAndSet(false, true)) {
      scheduler.executeBlocking(
          () -> {
            boolean stored;
            try {
              stored = StoreProbe.tryLargeProbe(store, network.getLocalAddress().id(), sizeBytes);
            } finally {
              probingLargeWrite.set(false);
            }
            sendReply(leader, new ControlMessage.LargeWriteResult(sizeBytes, stored));
          });
    }
  }

  private void sendReply(NodeAddress leader, ControlMessage reply) {
    network.getLink(leader, Network.AUTO_TRANSPORT).sendMessage(reply.encodeMessage());
  }

  private void changeExclusion(Exclusion requested) {
    if (requested != Exclusion.SLOW) {
      exclusion = requested;
    } else if (exclusion == Exclusion.NONE) {
      exclusion = requested;
      slowEndNanos =
          scheduler.getNanoTime()
              + TimeUnit.MILLISECONDS.toNanos(SLOW_EXCLUSION.computeDelayMillis(slowCount++));
    }
    sendHeartbeat(coordinators, List.of());
  }

  private void deployAttempt(JobHost jobHost, Deployment deployment, byte[] message) {
    String jobId = deployment.job().id();
    if (deployment.attempt() > lastAttempts.getOrDefault(jobId, 0)) {
      lastAttempts.put(jobId, deployment.attempt());
      attempts.remove(jobId);
      lastRequestIds.remove(jobId);
      int localIndex = deployment.placement().workers().indexOf(network.getLocalAddress());
      keepalives.setDeployed(jobId, localIndex >= 0);
      if (localIndex >= 0) {
        if (deployment.job().region().isDeclared()) {
          mailboxScheduler = scheduler.getPriorityScheduler();
          declaredRegionIds.add(jobId);
        }
        relayDeployment(deployment, localIndex, message);
        attempts.put(
            jobId,
            new ControlMessage.AttemptStatus(jobId, deployment.attempt(), false, null, null));
      }
      jobHost.deployAttempt(deployment);
    }
  }

  private void relayDeployment(Deployment deployment, int localIndex, byte[] message) {
    var relays = new RelayTable(deployment);
    List<NodeAddress> members = deployment.placement().workers();
    for (int index = 0; index < members.size(); index++) {
      if (index != localIndex && relays.getDeploymentRelay(index) == localIndex) {
        network.getLink(members.get(index), Network.AUTO_TRANSPORT).sendMessage(message);
      }
    }
  }

  private void sendPeriodicHeartbeat() {
    if (exclusion == Exclusion.SLOW && scheduler.getNanoTime() - slowEndNanos > 0) {
      exclusion = Exclusion.NONE;
    }
    declaredRegionIds.retainAll(attempts.keySet());
    boolean reporting = reportPhase == 0 || !declaredRegionIds.isEmpty();
    if (reporting) {
      cpuTimes = scheduler.getCpuTimes();
    }
    sendHeartbeat(coordinators, reporting ? requireNonNull(host).getReports() : List.of());
    int periodCount = hasUrgentState() ? 1 : HEARTBEATS_PER_REPORT - reportPhase;
    reportPhase = (reportPhase + periodCount) % HEARTBEATS_PER_REPORT;
    scheduler.scheduleAction(
        periodCount * HEARTBEAT_NANOS, () -> mailbox.execute(this::sendPeriodicHeartbeat));
  }

  /**
   * Returns true if a new leader needs a heartbeat of this worker at once. The others send only
   * their reports, which divides the coordinators' load by {@link #HEARTBEATS_PER_REPORT}.
   */
  private boolean hasUrgentState() {
    return !suspicions.isEmpty()
        || !declaredRegionIds.isEmpty()
        || attempts.values().stream()
            .anyMatch(status -> status.failure() != null || status.proposal() != null);
  }

  private List<ControlMessage.Suspicion> listSuspicions() {
    if (suspicions.isEmpty()) {
      return List.of();
    }
    // A refused link no longer exists.
    int linkCount =
        network.countLinkedWorkers()
            + (int) suspicions.values().stream().filter(TimedSuspicion::processEnded).count();
    return suspicions.values().stream()
        .map(
            timed ->
                new ControlMessage.Suspicion(
                    timed.peer(),
                    timed.processEnded(),
                    TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - timed.startNanos()),
                    linkCount))
        .toList();
  }

  private void sendKeepalive(byte[] message) {
    for (NodeAddress coordinator : coordinators) {
      if (!silentCoordinators.isSilent(coordinator.id())) {
        network.getLink(coordinator, Network.AUTO_TRANSPORT).sendMessage(message);
      }
    }
  }

  private void sendHeartbeat(List<NodeAddress> targets, List<AttemptReport> reports) {
    suspicions.values().removeIf(timed -> timed.expiryNanos() - scheduler.getNanoTime() < 0);
    sendToCoordinators(
        targets,
        new ControlMessage.Heartbeat(
            threadCount,
            requireNonNull(host).getHeapBytes(),
            exclusion,
            stallMeter.getScore(),
            cpuTimes,
            List.copyOf(attempts.values()),
            listSuspicions(),
            reports));
  }

  private void sendToCoordinators(List<NodeAddress> targets, ControlMessage content) {
    byte[] message = content.encodeMessage();
    targets.stream()
        .filter(
            coordinator -> silentCoordinators.allowsRepetition(coordinator.id(), message.length))
        .forEach(
            coordinator ->
                network.getLink(coordinator, Network.AUTO_TRANSPORT).sendMessage(message));
  }
}

package io.weir.simulation;

import static io.weir.simulation.SimulatedCluster.COORDINATOR_IDS;

import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.MemoryStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * Draws faults and job changes, and applies them to a cluster. All but a {@link PermanentFault} end
 * by themselves.
 */
final class FaultSchedule {
  /** What can happen. */
  enum Kind {
    KILL_NODE,
    PAUSE_NODE,
    SLOW_NODE,
    ONE_WAY_PARTITION,
    ISOLATE_NODE,
    BREAK_LINK,
    REFUSE_CONNECTIONS,
    NODE_STORE_OUTAGE,
    LOSE_MAJORITY,
    UNCERTAIN_APPENDS,
    TRUNCATE_LOG,
    KILL_WORKER,
    CORRUPT_FILES,
    STORE_ERRORS,
    SINK_ERRORS,
    SINK_OUTAGE,
    JOB_FAILURES,
    POWER_LOSS,
    RESCALE,
    UPGRADE,
    DRAIN_WORKER,
    SAVEPOINT,
    REPAIR,
    STOP_JOB,
    /** A worker of a declared region misses its keepalives, and usually goes on working. */
    FALSE_SUSPICION,
    /** A node fails soon after it has received one of the {@link #MOVE_STEPS}. */
    FAILED_PREPARATION;

    /** Returns true if it can affect coordinators alone. */
    boolean suitsCoordinators() {
      return compareTo(TRUNCATE_LOG) <= 0;
    }
  }

  /** The messages with which a standby or the target of a move is prepared, and takes over. */
  static final List<Class<? extends ControlMessage>> MOVE_STEPS =
      List.of(
          ControlMessage.WarmUpRequest.class,
          ControlMessage.PlanResponse.class,
          ControlMessage.RequestKeepalives.class,
          ControlMessage.Directive.class,
          ControlMessage.Suspend.class,
          ControlMessage.Deploy.class,
          ControlMessage.Stop.class);

  private final EventQueue queue;
  private final Random random;
  private final SimulatedCluster cluster;
  private final List<String> history = new ArrayList<>();

  FaultSchedule(EventQueue queue, SimulatedCluster cluster) {
    this.queue = queue;
    this.random = queue.random;
    this.cluster = cluster;
  }

  /**
   * Schedules faults of a random subset of {@code kinds} on {@code targetIds}. A third of them
   * follow their predecessor closely, to hit its recovery.
   */
  void scheduleFaults(List<Kind> kinds, List<String> targetIds) {
    List<Kind> subset =
        random
            .ints(1 + random.nextInt(kinds.size()), 0, kinds.size())
            .mapToObj(kinds::get)
            .toList();
    int delayMillis = 0;
    for (int count = random.nextInt(12); count > 0; count--) {
      delayMillis =
          random.nextInt(3) == 0
              ? delayMillis + random.nextInt(1 << random.nextInt(13))
              : random.nextInt(RandomJob.DURATION_MILLIS + 1000);
      queue.scheduleAfterMillis(
          delayMillis, () -> injectFault(drawElement(subset), drawElement(targetIds)));
    }
  }

  /** Schedules periods in which some or all calls of the checkpoint logs fail. */
  void scheduleCheckpointLogErrors() {
    for (int count = random.nextInt(4); count > 0; count--) {
      int durationMillis = random.nextInt(random.nextBoolean() ? 500 : 4000);
      queue.scheduleAfterMillis(
          random.nextInt(RandomJob.DURATION_MILLIS),
          () -> {
            history.add(
                "CHECKPOINT_LOG_ERRORS(" + queue.getMillis() + "+" + durationMillis + " ms)");
            cluster.checkpointLogs.startErrors(durationMillis, 1 << random.nextInt(6));
          });
    }
  }

  /** Rescales the job, and resumes it if it is stopped. */
  void rescaleJob() {
    int parallelism = 1 + random.nextInt(5);
    var _ =
        cluster.callLeader(
            leader -> leader.updateJob("job", spec -> spec.withParallelism(parallelism)));
  }

  /** Starts a fault that never ends, and a worker that it spares. */
  void injectPermanentFault() {
    PermanentFault fault = drawElement(List.of(PermanentFault.values()));
    history.add(fault + "(" + queue.getMillis() + ")");
    fault.applyTo(cluster, random);
    if (random.nextInt(3) == 0) {
      history.add(Kind.LOSE_MAJORITY.toString());
      loseMajority(random.nextInt(15_000));
    }
  }

  /**
   * Loses a random zone, and returns for how long. Only a zone that others can replace stays lost.
   */
  int loseZone(boolean mayStayLost) {
    String zone = cluster.nodes.get(drawElement(COORDINATOR_IDS)).getLocalAddress().zone();
    boolean staysLost =
        mayStayLost
            && cluster.workerIds.stream()
                .anyMatch(id -> !ZoneLoss.isIn(cluster.nodes.get(id), zone));
    int durationMillis =
        staysLost ? Integer.MAX_VALUE : random.nextInt(random.nextBoolean() ? 1000 : 8000);
    ZoneLoss loss = drawElement(List.of(ZoneLoss.values()));
    history.add(loss + "(" + zone + ", " + queue.getMillis() + "+" + durationMillis + " ms)");
    loss.applyTo(cluster, zone, queue.getNanos(), durationMillis);
    List<String> otherIds =
        COORDINATOR_IDS.stream().filter(id -> !ZoneLoss.isIn(cluster.nodes.get(id), zone)).toList();
    if (!otherIds.contains(Objects.toString(cluster.raft.getLeaderId()))) {
      cluster.raft.loseMajority();
      queue.scheduleAfterMillis(
          Math.min(random.nextInt(1500), durationMillis),
          () -> cluster.raft.electLeaderAmong(otherIds));
    }
    return durationMillis;
  }

  void killLeaderOrWorker() {
    String leaderId = cluster.raft.getLeaderId();
    String nodeId =
        leaderId != null && random.nextBoolean() ? leaderId : drawElement(cluster.workerIds);
    history.add(Kind.KILL_NODE + "(" + nodeId + ", " + queue.getMillis() + ")");
    cluster.restartNode(nodeId, random.nextInt(500));
  }

  void slowWorker() {
    injectFault(Kind.SLOW_NODE, drawElement(cluster.workerIds));
  }

  /** Kills a worker for up to 100 ms. */
  void restartWorker() {
    String workerId = drawElement(cluster.workerIds);
    history.add(Kind.KILL_WORKER + "(" + workerId + ", " + queue.getMillis() + ")");
    killWorker(workerId, random.nextInt(100));
  }

  /** Returns the spec of a random release of the job, with a random parallelism. */
  JobSpec drawRelease(JobSpec spec) {
    List<String> ids =
        cluster.listRecords().stream()
            .flatMap(record -> record.deployment().plan().listOperatorIds().stream())
            .distinct()
            .toList();
    return new JobSpec(
        spec.id(),
        spec.sequence(),
        spec.name(),
        spec.jarObject(),
        Map.of(
            RandomJob.RELEASE_PARAMETER,
            Integer.toString(random.nextInt(4)),
            RuntimeParameters.ALLOW_DROPPED_STATE,
            ids.stream().map(id -> id + ":components").collect(Collectors.joining(",")),
            RuntimeParameters.ALLOW_PARTIAL_RESULTS,
            ids.stream()
                .map(id -> id + ":components," + id + ":code")
                .collect(Collectors.joining(",")),
            RuntimeParameters.CHECKPOINT_LOG,
            spec.parameters().getOrDefault(RuntimeParameters.CHECKPOINT_LOG, "none"),
            RuntimeParameters.MAX_WAITING_BYTES,
            Long.toString(RuntimeParameters.readMaxWaitingBytes(spec.parameters())),
            RuntimeParameters.CONSOLIDATION_INTERVAL,
            "4"),
        spec.transportOverrides(),
        random.nextBoolean() ? spec.parallelism() : 1 + random.nextInt(5));
  }

  @Override
  public String toString() {
    return history.toString();
  }

  private void injectFault(Kind kind, String nodeId) {
    SimulatedNode node = cluster.nodes.get(nodeId);
    int durationMillis = random.nextInt(random.nextBoolean() ? 500 : 8000);
    long endNanos = queue.getNanos() + TimeUnit.MILLISECONDS.toNanos(durationMillis);
    history.add(kind + "(" + nodeId + ", " + queue.getMillis() + "+" + durationMillis + " ms)");
    switch (kind) {
      case KILL_NODE -> cluster.restartNode(nodeId, durationMillis);
      case PAUSE_NODE -> node.pausedUntilNanos = endNanos;
      case SLOW_NODE -> node.slowUntilNanos = endNanos;
      case ONE_WAY_PARTITION ->
          listPeers(node).stream()
              .filter(_ -> random.nextBoolean())
              .forEach(peer -> cutLink(node, peer, endNanos));
      case ISOLATE_NODE ->
          listPeers(node)
              .forEach(
                  peer -> {
                    cutLink(node, peer, endNanos);
                    cutLink(peer, node, endNanos);
                  });
      case BREAK_LINK -> node.breakLink();
      case REFUSE_CONNECTIONS -> {
        // Only a leader acts on the report of a refusal.
        if (random.nextBoolean()) {
          loseMajority(durationMillis + random.nextInt(8000));
        }
        listPeers(node).stream()
            .filter(_ -> random.nextBoolean())
            .forEach(peer -> peer.refusedUntilNanos.put(nodeId, endNanos));
      }
      case NODE_STORE_OUTAGE -> node.storeOutageUntilNanos = endNanos;
      case LOSE_MAJORITY -> loseMajority(durationMillis);
      case UNCERTAIN_APPENDS -> cluster.raft.startUncertainAppends(durationMillis);
      case TRUNCATE_LOG -> truncateLog(durationMillis);
      case KILL_WORKER -> killWorker(drawElement(cluster.workerIds), durationMillis);
      case CORRUPT_FILES -> {
        cluster.expectedErrors.add("hecksum");
        cluster.getDisk(drawElement(cluster.workerIds)).corruptFiles();
      }
      case STORE_ERRORS -> cluster.store.startErrors(durationMillis, 1 << random.nextInt(6));
      case SINK_ERRORS -> cluster.sinkErrorsUntilMillis = queue.getMillis() + durationMillis;
      case SINK_OUTAGE -> cluster.sinkOutageUntilMillis = queue.getMillis() + 3L * durationMillis;
      case JOB_FAILURES -> cluster.jobFailuresUntilMillis = queue.getMillis() + durationMillis;
      case POWER_LOSS -> {
        cluster.workerIds.forEach(id -> killWorker(id, random.nextInt(1 + durationMillis)));
        truncateLog(random.nextInt(1 + durationMillis));
        cluster.store.undoDeletions();
      }
      case RESCALE -> rescaleJob();
      case UPGRADE -> {
        var _ =
            cluster
                .callLeader(leader -> leader.updateJob("job", this::drawRelease))
                .whenComplete(
                    (_, _) ->
                        queue.scheduleAfterMillis(durationMillis % 1000, this::requestChange));
      }
      case DRAIN_WORKER -> {
        String id = drawElement(cluster.workerIds);
        setDrained(id, true);
        queue.scheduleAfterMillis(durationMillis, () -> setDrained(id, false));
      }
      case SAVEPOINT -> {
        var _ =
            cluster.callLeader(
                leader ->
                    durationMillis % 2 == 0
                        ? leader.createSavepoint("job", new MemoryStore(() -> {}))
                        : leader.createScheduledSavepoint("job", new MemoryStore(() -> {})));
      }
      case REPAIR -> {
        var repair = new Repair(0, Repair.Action.ACCEPT_LOG, "source0", null, null, null);
        var _ = cluster.callLeader(leader -> leader.repairJob("job", repair));
      }
      case STOP_JOB -> {
        var _ = cluster.callLeader(leader -> leader.stopJob("job"));
      }
      case FALSE_SUSPICION -> causeSuspicion(400 + durationMillis % 3000);
      case FAILED_PREPARATION -> failReceiverOf(drawElement(MOVE_STEPS));
    }
  }

  private void causeSuspicion(int durationMillis) {
    List<NodeAddress> members =
        cluster.listRecords().stream()
            .filter(record -> record.deployment().job().region().isDeclared())
            .flatMap(record -> record.deployment().placement().workers().stream())
            .toList();
    if (members.isEmpty()) {
      return;
    }
    SimulatedNode member = cluster.nodes.get(drawElement(members).id());
    long endNanos = queue.getNanos() + TimeUnit.MILLISECONDS.toNanos(durationMillis);
    if (random.nextInt(3) == 0) {
      member.pausedUntilNanos = endNanos;
      return;
    }
    // Without the leader's messages, it runs beside its successor.
    boolean learnsOfSuccessor = random.nextInt(3) == 0;
    for (String coordinatorId : COORDINATOR_IDS) {
      SimulatedNode coordinator = cluster.nodes.get(coordinatorId);
      cutLink(member, coordinator, endNanos);
      if (!learnsOfSuccessor) {
        cutLink(coordinator, member, endNanos);
      }
    }
  }

  /** Injects a fault into the next node that receives a message of {@code type}. */
  private void failReceiverOf(Class<? extends ControlMessage> type) {
    var injected = new AtomicBoolean();
    Kind kind =
        drawElement(
            List.of(Kind.KILL_NODE, Kind.PAUSE_NODE, Kind.ISOLATE_NODE, Kind.NODE_STORE_OUTAGE));
    int delayMillis = random.nextInt(1 << random.nextInt(8));
    cluster.nodes.forEach(
        (id, node) ->
            node.messageListener =
                node.messageListener.andThen(
                    message -> {
                      if (!injected.get()
                          && message[0] == Network.COORDINATOR_PROTOCOL
                          && type.isInstance(ControlMessage.decodeMessage(message))) {
                        injected.set(true);
                        history.add("AFTER(" + type.getSimpleName() + ")");
                        queue.scheduleAfterMillis(delayMillis, () -> injectFault(kind, id));
                      }
                    }));
  }

  /** Skips a job without a base checkpoint, which accepts any change while it fails. */
  private void requestChange() {
    if (cluster.getLastRecord().deployment().base() == null) {
      return;
    }
    JobChange change =
        random.nextBoolean() ? JobChange.LATENESS : drawElement(List.of(JobChange.values()));
    var _ =
        cluster.callLeader(
            leader ->
                leader.updateJob(
                    "job",
                    spec -> {
                      var parameters = new TreeMap<>(spec.parameters());
                      parameters.remove(RuntimeParameters.ALLOW_DROPPED_STATE);
                      parameters.put(JobChange.PARAMETER, change.name());
                      return spec.withParameters(parameters);
                    }));
  }

  /** Repeats an undrain request, which another fault may lose or overtake. */
  private void setDrained(String id, boolean drained) {
    var _ =
        cluster.callLeader(
            leader -> CompletableFuture.completedFuture(leader.setDrained(Set.of(id), drained)));
    if (!drained) {
      queue.scheduleAfterMillis(5000, () -> setDrained(id, false));
    }
  }

  /** The worker returns with an intact, a truncated or an empty disk. */
  private void killWorker(String id, int delayMillis) {
    cluster.restartNode(id, delayMillis);
    switch (random.nextInt(3)) {
      case 0 -> cluster.getDisk(id).truncateFiles();
      case 1 -> cluster.getDisk(id).deleteFiles();
      default -> {}
    }
  }

  private void truncateLog(int delayMillis) {
    COORDINATOR_IDS.forEach(id -> cluster.restartNode(id, delayMillis));
    cluster.raft.truncateLog();
    loseMajority(delayMillis);
  }

  private void loseMajority(int durationMillis) {
    cluster.raft.loseMajority();
    queue.scheduleAfterMillis(durationMillis, cluster.raft::electLeader);
  }

  private List<SimulatedNode> listPeers(SimulatedNode node) {
    return cluster.nodes.values().stream().filter(peer -> !peer.equals(node)).toList();
  }

  private static void cutLink(SimulatedNode sender, SimulatedNode receiver, long endNanos) {
    sender.cutUntilNanos.put(receiver.getLocalAddress().id(), endNanos);
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}

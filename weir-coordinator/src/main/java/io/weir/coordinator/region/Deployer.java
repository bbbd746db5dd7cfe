package io.weir.coordinator.region;

import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RelayTable;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends one attempt's deployment to its workers until each has reported it. */
final class Deployer {
  private static final long REDEPLOY_MILLIS = 1000;
  private static final long REDEPLOY_MILLIS_PER_WORKER = 10;

  private final WorkerTable workers;
  private final WorkerLinks links;
  private final Deployment deployment;
  private final List<NodeAddress> members;
  private final Map<NodeAddress, Long> deployMillisByWorker = new HashMap<>();
  private byte @Nullable [] deployMessage;
  private long lastDeployMillis;

  Deployer(WorkerTable workers, WorkerLinks links, Deployment deployment) {
    this.workers = workers;
    this.links = links;
    this.deployment = deployment;
    members = deployment.placement().workers();
  }

  /** A worker with a relay gets the deployment from the leader only as a repetition. */
  void startDeployment() {
    var relays = new RelayTable(deployment);
    for (int index = 0; index < members.size(); index++) {
      if (relays.getDeploymentRelay(index) != index) {
        deployMillisByWorker.put(members.get(index), workers.getMillis());
      }
    }
    sendDeployment();
  }

  boolean isRepetitionDue() {
    return workers.getMillis() - lastDeployMillis > REDEPLOY_MILLIS;
  }

  /** Sending also reveals a worker whose process has ended. */
  void sendDeployment() {
    lastDeployMillis = workers.getMillis();
    members.stream().filter(address -> getStatus(address) == null).forEach(this::sendDeployMessage);
  }

  /** Has the workers that left the placement stop their tasks without waiting for a heartbeat. */
  void notifyFormerMembers(List<NodeAddress> formerMembers) {
    var current = new HashSet<>(members);
    formerMembers.stream()
        .filter(address -> !current.contains(address) && workers.getWorker(address) != null)
        .forEach(this::sendDeployMessage);
  }

  /** The message grows with the placement, so the time before it is repeated does too. */
  void sendDeployMessage(NodeAddress worker) {
    long nowMillis = workers.getMillis();
    Long lastMillis = deployMillisByWorker.get(worker);
    if (lastMillis != null
        && nowMillis - lastMillis < REDEPLOY_MILLIS_PER_WORKER * members.size()) {
      return;
    }
    deployMillisByWorker.put(worker, nowMillis);
    if (deployMessage == null) {
      deployMessage = new ControlMessage.Deploy(deployment).encodeMessage();
    }
    links.sendMessage(worker, deployMessage);
  }

  /** Has {@code worker} stop this attempt and all earlier ones. */
  void sendStopMessage(NodeAddress worker) {
    links.sendMessage(
        worker,
        new ControlMessage.Stop(deployment.job().id(), deployment.attempt()).encodeMessage());
  }

  boolean isRunningOnAllMembers() {
    return members.stream()
        .map(this::getStatus)
        .allMatch(status -> status != null && status.running());
  }

  private ControlMessage.@Nullable AttemptStatus getStatus(NodeAddress address) {
    WorkerTable.Worker worker = workers.getWorker(address);
    return worker == null ? null : worker.getStatus(deployment);
  }
}

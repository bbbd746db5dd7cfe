package io.weir.coordinator.membership;

import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.StoreProbe;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the store's objects of workers that have sent nothing for two rounds, since an id such as
 * a pod's name is never used again. A worker that was only cut off {@link SameStoreNetwork
 * announces} itself again, and needs none of the other objects.
 */
public final class NodeCollector {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCollector.class);
  private static final Duration ROUND_INTERVAL = Duration.ofMinutes(30);

  private final SameStoreNetwork network;
  private final ObjectStore store;
  private final Scheduler scheduler;
  private final Set<String> replicaIds;
  private final BooleanSupplier leadershipCheck;
  private volatile Set<String> candidateNames = Set.of();

  /** The objects of {@code replicaIds} stay, since followers send nothing to each other. */
  public NodeCollector(
      SameStoreNetwork network,
      ObjectStore store,
      Scheduler scheduler,
      Set<String> replicaIds,
      BooleanSupplier leadershipCheck) {
    this.network = network;
    this.store = store;
    this.scheduler = scheduler;
    this.replicaIds = replicaIds;
    this.leadershipCheck = leadershipCheck;
  }

  /** Starts the rounds, which repeat until the process ends. */
  public void scheduleRound() {
    scheduler.scheduleAction(
        ROUND_INTERVAL.toNanos(), () -> scheduler.executeBlocking(this::runRound));
  }

  private void runRound() {
    Set<String> previousNames = candidateNames;
    candidateNames = Set.of();
    try {
      var activeIds = new HashSet<>(replicaIds);
      activeIds.addAll(network.removeSilentPeers(replicaIds));
      if (leadershipCheck.getAsBoolean()) {
        candidateNames = listUnusedNames(activeIds);
        store.deleteObjects(candidateNames.stream().filter(previousNames::contains).toList());
      }
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("cannot delete the objects of former workers: {}", exception.toString());
    }
    scheduleRound();
  }

  private Set<String> listUnusedNames(Set<String> activeIds) throws IOException {
    var names = new HashSet<String>();
    for (String prefix : List.of(SameStoreNetwork.PREFIX, WorkerRegistration.PREFIX)) {
      store.listObjects(prefix, "").stream().map(ObjectInfo::name).forEach(names::add);
    }
    names.addAll(StoreProbe.listProbes(store));
    Set<String> activePrefixes =
        activeIds.stream().map(SameStoreNetwork::formatNodePrefix).collect(Collectors.toSet());
    names.removeIf(name -> activePrefixes.contains(SameStoreNetwork.removeIncarnation(name)));
    for (String id : activeIds) {
      names.remove(WorkerRegistration.formatName(id));
      names.remove(StoreProbe.formatName(id));
    }
    return names;
  }
}

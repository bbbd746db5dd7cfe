package io.weir.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** A fault that outlasts the simulation, and leaves a majority, a worker and the store. */
enum PermanentFault {
  SILENT_WORKERS,
  WORKER_WITHOUT_STORE,
  LEADER_WITHOUT_STORE,
  LEADER_WITHOUT_WORKERS,
  WORKERS_REFUSE_LEADER,
  PARTITIONED_WORKERS,
  WORKERS_REFUSE_PEERS;

  private static final long END_NANOS = TimeUnit.DAYS.toNanos(1);

  /** Also starts a worker, since the fault may affect all that the job has. */
  void applyTo(SimulatedCluster cluster, Random random) {
    var shuffledIds = new ArrayList<>(cluster.workerIds);
    Collections.shuffle(shuffledIds, random);
    List<String> affectedIds = shuffledIds.subList(0, 1 + random.nextInt(shuffledIds.size()));
    List<String> otherIds =
        new ArrayList<>(shuffledIds.subList(affectedIds.size(), shuffledIds.size()));
    otherIds.add(cluster.addWorker());
    List<String> leaderIds = List.of(cluster.raft.getLeaderId());
    SimulatedNode leader = cluster.nodes.get(leaderIds.getFirst());
    switch (this) {
      case SILENT_WORKERS ->
          affectedIds.forEach(id -> cluster.nodes.get(id).pausedUntilNanos = END_NANOS);
      case WORKER_WITHOUT_STORE ->
          cluster.nodes.get(affectedIds.getFirst()).storeOutageUntilNanos = END_NANOS;
      case LEADER_WITHOUT_STORE -> leader.storeOutageUntilNanos = END_NANOS;
      case LEADER_WITHOUT_WORKERS -> {
        cutLinks(cluster, leaderIds, affectedIds);
        cutLinks(cluster, leaderIds, otherIds);
      }
      case WORKERS_REFUSE_LEADER ->
          affectedIds.forEach(id -> leader.refusedUntilNanos.put(id, END_NANOS));
      case PARTITIONED_WORKERS -> cutLinks(cluster, affectedIds, otherIds);
      case WORKERS_REFUSE_PEERS ->
          otherIds.forEach(
              other ->
                  affectedIds.forEach(
                      id -> cluster.nodes.get(other).refusedUntilNanos.put(id, END_NANOS)));
    }
  }

  private static void cutLinks(
      SimulatedCluster cluster, List<String> firstIds, List<String> secondIds) {
    for (String first : firstIds) {
      for (String second : secondIds) {
        cluster.nodes.get(first).cutUntilNanos.put(second, END_NANOS);
        cluster.nodes.get(second).cutUntilNanos.put(first, END_NANOS);
      }
    }
  }
}

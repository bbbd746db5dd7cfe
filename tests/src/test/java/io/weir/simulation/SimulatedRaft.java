package io.weir.simulation;

import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.ReplicatedLog;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Stands in for Raft. A deposed leader has stale state and may go on believing that it leads, but
 * cannot commit. An append that fails may have committed.
 */
final class SimulatedRaft {
  private final EventQueue queue;
  private final List<String> replicaIds;
  private final BiConsumer<LogEntry, ReplicatedState> commitListener;
  private final List<LogEntry> entries = new ArrayList<>();
  private String leaderId;
  private long term = 1;
  private long uncertainUntilMillis;

  SimulatedRaft(
      EventQueue queue,
      List<String> replicaIds,
      BiConsumer<LogEntry, ReplicatedState> commitListener) {
    this.queue = queue;
    this.replicaIds = replicaIds;
    this.commitListener = commitListener;
    this.leaderId = replicaIds.getFirst();
  }

  /** Returns the leader's id, or null without a majority. */
  String getLeaderId() {
    return leaderId;
  }

  void loseMajority() {
    leaderId = null;
  }

  void electLeader() {
    electLeaderAmong(replicaIds);
  }

  void electLeaderAmong(List<String> candidateIds) {
    leaderId = candidateIds.get(queue.random.nextInt(candidateIds.size()));
    term++;
  }

  /** Drops committed entries, as when every replica has lost them. All must restart. */
  void truncateLog() {
    entries.subList(queue.random.nextInt(entries.size() + 1), entries.size()).clear();
  }

  void clearLog() {
    entries.clear();
  }

  void startUncertainAppends(int durationMillis) {
    uncertainUntilMillis = queue.getMillis() + durationMillis;
  }

  ReplicatedLog openReplica(SimulatedNode node, ReplicatedState state) {
    return new Replica(node, state);
  }

  private final class Replica implements ReplicatedLog {
    private final SimulatedNode node;
    private final ReplicatedState state;
    private long believedTerm;
    private int appliedCount;

    Replica(SimulatedNode node, ReplicatedState state) {
      this.node = node;
      this.state = state;
    }

    @Override
    public long getLeaderTerm() {
      if (isLeader()) {
        believedTerm = term;
        applyEntries();
      } else if (queue.random.nextInt(10) == 0) {
        believedTerm = 0;
      }
      return believedTerm;
    }

    @Override
    public CompletableFuture<Boolean> confirmLeadership(long leaderTerm) {
      return CompletableFuture.completedFuture(isLeader() && leaderTerm == term);
    }

    /**
     * The answers of the majority can arrive after the next election. While appends are uncertain,
     * they take up to a second, and can have the term of a failed candidate.
     */
    @Override
    public CompletableFuture<Boolean> confirmCommits(
        long leaderTerm, List<LogEntry.Commit> commits) {
      var result = new CompletableFuture<Boolean>();
      node.executeAction(
          () -> {
            boolean uncertain = queue.getMillis() < uncertainUntilMillis;
            boolean confirmed =
                isLeader() && leaderTerm == term && (!uncertain || queue.random.nextBoolean());
            if (confirmed) {
              commits.forEach(state::applyEntry);
              commitListener.accept(new LogEntry.ConfirmedCommits(commits), state);
            }
            Runnable reply = () -> result.complete(confirmed);
            if (uncertain) {
              int delayMillis = queue.random.nextInt(1 << queue.random.nextInt(11));
              node.scheduleAction(TimeUnit.MILLISECONDS.toNanos(delayMillis), reply);
            } else {
              node.executeBlocking(reply);
            }
          });
      return result;
    }

    @Override
    public CompletableFuture<?> appendEntry(LogEntry entry) {
      var result = new CompletableFuture<Boolean>();
      long appendTerm = believedTerm;
      node.executeBlocking(
          () -> {
            boolean committed = isLeader() && appendTerm == term;
            if (committed) {
              entries.add(entry);
              applyEntries();
              commitListener.accept(entry, state);
            }
            if (committed
                && (queue.getMillis() >= uncertainUntilMillis || queue.random.nextInt(4) > 0)) {
              result.complete(true);
            } else {
              result.completeExceptionally(new IOException("the outcome of the append is unknown"));
            }
          });
      return result;
    }

    @Override
    public List<NodeAddress> listPeers() {
      return replicaIds.stream()
          .filter(id -> !id.equals(node.getLocalAddress().id()))
          .map(id -> new NodeAddress(id, 0, id, Map.of()))
          .toList();
    }

    @Override
    public void transferLeadership(String replicaId) {
      if (isLeader()) {
        leaderId = replicaId;
        term++;
      }
    }

    private boolean isLeader() {
      return node.getLocalAddress().id().equals(leaderId);
    }

    private void applyEntries() {
      while (appliedCount < entries.size()) {
        state.applyEntry(entries.get(appliedCount++));
      }
    }
  }
}

package io.weir.coordinator.state;

import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The log behind {@link ReplicatedState}. Thread-safe and non-blocking. */
public interface ReplicatedLog {
  /** The stored size of a job's record that always fits into an entry. */
  int MAX_RECORD_BYTES = 12 << 20;

  /**
   * Returns the term in which this replica leads and has applied all earlier entries, or 0. Its
   * appends can wait until that term ends.
   */
  long getLeaderTerm();

  /**
   * Completes with true if no replica led a term after {@code term} when this call began, and with
   * false if a majority does not confirm that. {@link #getLeaderTerm} alone may be outdated, as
   * after a pause.
   */
  CompletableFuture<Boolean> confirmLeadership(long term);

  /**
   * Completes once a majority has the entry and this replica has applied it. A failure leaves the
   * outcome unknown.
   */
  CompletableFuture<?> appendEntry(LogEntry entry);

  /**
   * Like {@link #confirmLeadership}, and applies {@code commits} to this replica's state before it
   * completes with true. It writes no entry. The checkpoints must be durable before this call: a
   * later leader is then elected after them, and its recoveries find them.
   */
  CompletableFuture<Boolean> confirmCommits(long term, List<LogEntry.Commit> commits);

  /** Returns the other replicas. */
  List<NodeAddress> listPeers();

  /** Asks the follower {@code replicaId} to start an election at once, which it may lose. */
  void transferLeadership(String replicaId);
}

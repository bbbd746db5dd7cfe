package io.weir.coordinator.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * The term in which this replica leads. It outlasts Ratis's leadership, which a pause ends, for as
 * long as a majority confirms that it has recorded no later term. No successor exists until then,
 * and none can be elected while the store is down, so commits continue. Thread-safe.
 */
final class LeaderTerm {
  private final LongSupplier readyTerm;
  private final LongSupplier witnessedTerm;
  private final LongFunction<CompletableFuture<Boolean>> confirmation;

  /** 0 while this replica does not lead. */
  private long term;

  /** Fails when {@code term} ends. */
  private CompletableFuture<Object> end = CompletableFuture.failedFuture(createEndException());

  private boolean confirming;

  /**
   * Creates the term of a replica that does not lead yet.
   *
   * @param readyTerm returns the term in which Ratis is ready to lead, or 0
   * @param witnessedTerm returns the last term in this replica's {@link LogWitness}
   * @param confirmation see {@link LinkRpc#confirmTerm}
   */
  LeaderTerm(
      LongSupplier readyTerm,
      LongSupplier witnessedTerm,
      LongFunction<CompletableFuture<Boolean>> confirmation) {
    this.readyTerm = readyTerm;
    this.witnessedTerm = witnessedTerm;
    this.confirmation = confirmation;
  }

  synchronized long getTerm() {
    long ready = readyTerm.getAsLong();
    if (ready == 0 ? witnessedTerm.getAsLong() > term : ready != term) {
      replaceTerm(ready);
    }
    return term;
  }

  /** Returns a future that fails once the present term has ended. */
  synchronized CompletableFuture<Object> getEnd() {
    var _ = getTerm();
    return end;
  }

  /** Ends a term that only the majority's confirmation upholds, once that fails. Call it often. */
  synchronized void checkMajority() {
    long checked = getTerm();
    if (checked != 0 && readyTerm.getAsLong() == 0 && !confirming) {
      confirming = true;
      var _ = confirmation.apply(checked).thenAccept(result -> handleResult(checked, result));
    }
  }

  private synchronized void handleResult(long checked, boolean confirmed) {
    confirming = false;
    if (!confirmed && term == checked) {
      replaceTerm(0);
    }
  }

  private void replaceTerm(long next) {
    if (next != term) {
      term = next;
      end.completeExceptionally(createEndException());
      end = next == 0 ? end : new CompletableFuture<>();
    }
  }

  private static IOException createEndException() {
    return new IOException("this replica no longer leads");
  }
}

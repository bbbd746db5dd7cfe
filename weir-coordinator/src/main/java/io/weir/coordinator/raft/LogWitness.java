package io.weir.coordinator.raft;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in the store what a replica must not forget with its disk: its term, written before it
 * votes or accepts entries in that term, and a recent committed position of its log. A replica that
 * starts behind that position neither stands for election nor supports a candidate that is behind
 * it too.
 *
 * <p>A write may take longer than a round of an election. So a term is <i>reserved</i> first: its
 * write continues in the background, and a later round finds it complete. Thread-safe and blocking.
 */
public final class LogWitness {
  public static final String PREFIX = "coordinator/replicas/";

  /** The stored form. Its name sorts by its components. */
  record Position(long currentTerm, long appliedTerm, long appliedIndex) {}

  /** The write of a term that this replica has not entered yet. */
  private record Reservation(long term, CompletableFuture<?> write) {}

  /**
   * Several rounds of an election. An unused reservation expires, since it would permit an election
   * during a later outage of the store, and raise the replica's term at its next start.
   */
  private static final long RESERVATION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final String prefix;

  /** Guards the writes, {@code objectNames} and the changes of {@code applied}. */
  private final Object writeLock = new Object();

  private final SequencedSet<String> objectNames = new LinkedHashSet<>();
  private final Mailbox termWrites;
  private volatile long currentTerm;
  private volatile TermIndex applied = TermIndex.valueOf(0, 0);
  private @Nullable Reservation reservation;
  private long lastReservationNanos;

  LogWitness(Scheduler scheduler, ObjectStore store, String replicaId) throws IOException {
    this.scheduler = scheduler;
    termWrites = new Mailbox(scheduler::executeBlocking);
    this.store = store;
    this.prefix = PREFIX + replicaId + "/";
    store.listObjects(prefix, "").forEach(object -> objectNames.add(object.name()));
    if (!objectNames.isEmpty()) {
      Position stored =
          StoredFormat.decodeValue(Position.class, store.readObject(objectNames.getLast()));
      currentTerm = stored.currentTerm();
      applied = TermIndex.valueOf(stored.appliedTerm(), stored.appliedIndex());
    }
  }

  long getCurrentTerm() {
    return currentTerm;
  }

  /** Returns true if a log that ends at {@code lastEntry} has the recorded position. */
  boolean isCovered(TermIndex lastEntry) {
    TermIndex required = applied;
    return required.getTerm() == 0 || lastEntry.compareTo(required) >= 0;
  }

  /** Gives up the entries after {@code lastEntry}, which no replica has any more. */
  void lowerPosition(TermIndex lastEntry) {
    synchronized (writeLock) {
      applied = isCovered(lastEntry) ? applied : lastEntry;
    }
  }

  /**
   * Returns once the store has {@code term}, so that {@link #recordTerm} need not wait. After a
   * timeout, the write continues.
   */
  void reserveTerm(long term, long timeoutMillis) throws IOException {
    if (term > currentTerm) {
      waitForWrite(startReservation(term), timeoutMillis);
    }
  }

  /** Starts the write of {@link #reserveTerm} without waiting for it. */
  void prepareTerm(long term) {
    if (term > currentTerm) {
      var _ = startReservation(term);
    }
  }

  /** Like {@link #reserveTerm}, and then enters {@code term}. */
  void recordTerm(long term, long timeoutMillis) throws IOException {
    if (term > currentTerm) {
      Reservation started = startReservation(term);
      waitForWrite(started, timeoutMillis);
      enterTerm(term, started);
    }
  }

  /** Also deletes the earlier records, without the lock that an election needs. */
  void recordPosition(TermIndex entry) throws IOException {
    var earlier = new HashSet<String>();
    synchronized (writeLock) {
      if (entry.compareTo(applied) > 0) {
        String name = writePosition(Math.max(getRequiredTerm(), entry.getTerm()), entry);
        raiseTerm(entry.getTerm());
        earlier.addAll(objectNames);
        earlier.remove(name);
      }
    }
    if (!earlier.isEmpty()) {
      store.deleteObjects(earlier);
      synchronized (writeLock) {
        objectNames.removeAll(earlier);
      }
    }
  }

  private synchronized Reservation startReservation(long term) {
    Reservation live = findReservation();
    if (live == null || live.term < term) {
      var write = new CompletableFuture<Boolean>();
      live = new Reservation(term, write);
      reservation = live;
      termWrites.execute(() -> writeTerm(term, write));
    }
    lastReservationNanos = scheduler.getNanoTime();
    return live;
  }

  /** Discards a failed or expired reservation. */
  private synchronized @Nullable Reservation findReservation() {
    if (reservation != null
        && reservation.write.isDone()
        && (reservation.write.isCompletedExceptionally()
            || scheduler.getNanoTime() - lastReservationNanos > RESERVATION_LIFETIME_NANOS)) {
      reservation = null;
    }
    return reservation;
  }

  /** Returns the term that the next record must have. */
  private synchronized long getRequiredTerm() {
    return Math.max(currentTerm, findReservation() instanceof Reservation live ? live.term : 0);
  }

  /** The store may no longer have the term of a reservation that is not the present one. */
  private synchronized void enterTerm(long term, Reservation written) throws IOException {
    if (term > currentTerm && !written.equals(reservation)) {
      throw new IOException("the reservation of term=" + term + " has ended");
    }
    raiseTerm(term);
  }

  private synchronized void raiseTerm(long term) {
    currentTerm = Math.max(currentTerm, term);
  }

  private void writeTerm(long term, CompletableFuture<Boolean> result) {
    try {
      synchronized (writeLock) {
        var _ = writePosition(Math.max(term, currentTerm), applied);
      }
      result.complete(true);
    } catch (IOException | RuntimeException exception) {
      result.completeExceptionally(exception);
    }
  }

  private static void waitForWrite(Reservation started, long timeoutMillis) throws IOException {
    try {
      started.write.get(timeoutMillis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException exception) {
      throw new IOException("cannot write term=" + started.term, exception.getCause());
    } catch (TimeoutException _) {
      throw new IOException(
          "the write of term=%d exceeds timeoutMillis=%d".formatted(started.term, timeoutMillis));
    }
  }

  /** Returns the object's name. */
  private String writePosition(long term, TermIndex entry) throws IOException {
    String name =
        prefix
            + LongStream.of(term, entry.getTerm(), entry.getIndex())
                .mapToObj(StoreLayout::formatId)
                .collect(Collectors.joining("-"));
    // A failed write may have taken effect, and must not hide the later positions.
    objectNames.add(name);
    store.putObject(
        name,
        ObjectContent.wrapBytes(
            StoredFormat.encodeValue(
                Position.class, new Position(term, entry.getTerm(), entry.getIndex()))));
    applied = entry;
    return name;
  }
}

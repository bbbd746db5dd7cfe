package io.weir.coordinator.raft;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.apache.ratis.util.function.CheckedRunnable;

/**
 * Keeps in the store what a replica must not forget with its disk: its term, written before it
 * votes or accepts entries in that term, and a recent committed position of its log. A replica that
 * starts behind that position neither stands for election nor supports a candidate that is behind
 * it too. Thread-safe and blocking.
 */
public final class LogWitness {
  public static final String PREFIX = "coordinator/replicas/";

  /** The stored form. Its name sorts by its components. */
  record Position(long currentTerm, long appliedTerm, long appliedIndex) {}

  /** Ratis starts new threads for each round of an election, which must not wait for an outage. */
  private static final long LOCK_TIMEOUT_MILLIS = 1000;

  private final ReentrantLock lock = new ReentrantLock();
  private final ObjectStore store;
  private final String prefix;
  private volatile long currentTerm;
  private volatile TermIndex applied = TermIndex.valueOf(0, 0);
  private final List<String> objectNames = new ArrayList<>();

  LogWitness(ObjectStore store, String replicaId) throws IOException {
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
  void lowerPosition(TermIndex lastEntry) throws IOException {
    runLocked(() -> applied = isCovered(lastEntry) ? applied : lastEntry);
  }

  void recordTerm(long term) throws IOException {
    if (term > currentTerm) {
      runLocked(
          () -> {
            if (term > currentTerm) {
              writePosition(term, applied);
            }
          });
    }
  }

  /** Also deletes the earlier records, without the lock that an election needs. */
  void recordPosition(TermIndex entry) throws IOException {
    var earlier = new HashSet<String>();
    runLocked(
        () -> {
          if (entry.compareTo(applied) > 0) {
            writePosition(Math.max(currentTerm, entry.getTerm()), entry);
            earlier.addAll(objectNames.subList(0, objectNames.size() - 1));
          }
        });
    if (!earlier.isEmpty()) {
      store.deleteObjects(earlier);
      runLocked(() -> objectNames.removeAll(earlier));
    }
  }

  private void runLocked(CheckedRunnable<IOException> action) throws IOException {
    if (!Uninterruptibles.tryLockUninterruptibly(
        lock, LOCK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
      throw new IOException(
          "an earlier write under prefix=%s exceeds timeoutMillis=%d"
              .formatted(prefix, LOCK_TIMEOUT_MILLIS));
    }
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  private void writePosition(long term, TermIndex entry) throws IOException {
    String name =
        prefix
            + LongStream.of(term, entry.getTerm(), entry.getIndex())
                .mapToObj(StoreLayout::formatId)
                .collect(Collectors.joining("-"));
    store.putObject(
        name,
        ObjectContent.wrapBytes(
            StoredFormat.encodeValue(
                Position.class, new Position(term, entry.getTerm(), entry.getIndex()))));
    objectNames.remove(name);
    objectNames.add(name);
    currentTerm = term;
    applied = entry;
  }
}

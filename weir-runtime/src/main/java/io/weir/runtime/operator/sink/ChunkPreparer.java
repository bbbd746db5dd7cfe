package io.weir.runtime.operator.sink;

import io.weir.api.connector.IncrementalWriter;
import io.weir.api.connector.SinkWriter;
import io.weir.protocol.concurrent.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a shard's uncommitted chunks to its writer, and limits how long they stay prepared. Only
 * the thread of the {@link ShardPublisher} may use it, unless a method is thread-safe.
 */
final class ChunkPreparer {
  /** After the last write. Outlasts a leader election. In an outage, no transaction stays open. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After the start of the first write. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Lets the last write end before {@link #MAX_AGE_NANOS}. */
  private static final long MAX_WRITE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

  /**
   * The chunks of {@code range} after {@code afterSequence}. They commit with the first checkpoint
   * that has any chunk after {@code committedSequence}.
   */
  record Request(long committedSequence, long afterSequence, ChunkRange range) {}

  /**
   * The chunks after {@code committedSequence} that the writer holds.
   *
   * @param extensible true if further chunks may follow {@code lastSequence}
   */
  record Preparation(
      long committedSequence,
      long lastSequence,
      long byteCount,
      long startNanos,
      long endNanos,
      boolean extensible) {}

  private final Scheduler scheduler;
  private final Consumer<Preparation> expiryListener;
  private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Preparation preparation;

  /** A timer's thread calls {@code expiryListener}. */
  ChunkPreparer(Scheduler scheduler, Consumer<Preparation> expiryListener) {
    this.scheduler = scheduler;
    this.expiryListener = expiryListener;
  }

  /** Thread-safe. */
  void addRequest(Request request) {
    requests.add(request);
  }

  /**
   * Removes {@code first} and the requests that continue it within {@code maxBytes}. Returns none
   * if an earlier call has taken {@code first}.
   */
  @SuppressWarnings("ReferenceEquality")
  List<Request> takeRequests(Request first, long maxBytes) {
    if (requests.peek() != first) {
      return List.of();
    }
    var taken = new ArrayList<>(List.of(requests.remove()));
    long byteCount = first.range().countBytes();
    while (requests.peek() instanceof Request next
        && next.committedSequence() == first.committedSequence()
        && next.afterSequence() == taken.getLast().range().lastSequence()
        && byteCount + next.range().countBytes() <= maxBytes) {
      byteCount += next.range().countBytes();
      taken.add(requests.remove());
    }
    return taken;
  }

  /** Returns null unless the writer holds prepared chunks. */
  @Nullable Preparation getPreparation() {
    return preparation;
  }

  /** Records that the writer has published or discarded the prepared chunks. */
  void clearPreparation() {
    preparation = null;
  }

  /** Writes the chunks of {@code taken} if they begin or continue a preparation. */
  void writeChunks(SinkWriter writer, List<Request> taken) throws IOException {
    Request first = taken.getFirst();
    Preparation previous = preparation;
    long nowNanos = scheduler.getNanoTime();
    long startNanos = previous == null ? nowNanos : previous.startNanos();
    long timeoutNanos = startNanos + MAX_WRITE_AGE_NANOS - nowNanos;
    boolean contiguous =
        previous == null
            ? first.afterSequence() == first.committedSequence()
            : previous.extensible() && first.afterSequence() == previous.lastSequence();
    if (!contiguous || timeoutNanos <= 0) {
      return;
    }
    // A read from a silent store would keep the preparation from expiring.
    if (previous != null && !taken.stream().allMatch(request -> request.range().isLocal())) {
      return;
    }
    var chunks = new ArrayList<byte[]>();
    long byteCount = previous == null ? 0 : previous.byteCount();
    for (Request request : taken) {
      chunks.addAll(request.range().readChunksAfter(request.afterSequence()));
      byteCount += request.range().countBytes();
    }
    long lastSequence = taken.getLast().range().lastSequence();
    boolean extensible = false;
    if (writer instanceof IncrementalWriter incremental) {
      extensible = incremental.appendChunks(chunks, lastSequence, Duration.ofNanos(timeoutNanos));
    } else {
      writer.prepareChunks(chunks, lastSequence);
    }
    long endNanos = scheduler.getNanoTime();
    recordPreparation(
        new Preparation(
            first.committedSequence(), lastSequence, byteCount, startNanos, endNanos, extensible));
  }

  private void recordPreparation(Preparation current) {
    preparation = current;
    scheduler.scheduleAction(
        Math.clamp(current.startNanos() + MAX_AGE_NANOS - current.endNanos(), 0, MAX_IDLE_NANOS),
        () -> {
          if (current.equals(preparation)) {
            expiryListener.accept(current);
          }
        });
  }
}

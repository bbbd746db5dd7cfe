package io.weir.runtime.task;

import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.source.BufferWaits;
import io.weir.runtime.operator.source.BufferWaits.Pause;
import io.weir.runtime.plan.WaitingBuffers.Buffer;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the records that wait for log time in one task.
 *
 * <p>Above half of the limit it requests a pause of the partitions that lead, and above three
 * quarters one of all that feed it. It refuses its input until checkpoints have delivered that
 * request to each source's {@link LeadLimit}, and above the limit. Checkpoints continue throughout,
 * so an update can raise the limit. See journal/waiting-records.md.
 */
final class WaitLimit {
  private final Buffer buffer;
  private final LongSupplier waitingBytes;
  private final TaskSignals signals;
  private final long maxBytes;

  /** The request in the latest checkpoint, which the next one delivers. */
  private Pause requestedPause = Pause.NO_PARTITIONS;

  /** The request in the checkpoint before, which the sources now apply. */
  private Pause appliedPause = Pause.NO_PARTITIONS;

  /** The narrowest pause that the buffer has needed since the latest checkpoint. */
  private Pause minPause = Pause.NO_PARTITIONS;

  /**
   * The applied pause, unless the buffer has needed less since its request: the sources' limit then
   * predates the records that fill it again.
   */
  private Pause effectivePause = Pause.NO_PARTITIONS;

  WaitLimit(OperatorContext context, Buffer buffer, LongSupplier waitingBytes) {
    this.buffer = buffer;
    this.waitingBytes = waitingBytes;
    signals = context.signals();
    maxBytes = context.readMaxWaitingBytes();
  }

  boolean acceptsRecords() {
    Pause neededPause = computePause();
    minPause = minPause.selectNarrower(neededPause);
    effectivePause = effectivePause.selectNarrower(neededPause);
    return signals.isDraining()
        || (neededPause == effectivePause && waitingBytes.getAsLong() <= maxBytes);
  }

  /** Only checkpoints start, move and end a pause. */
  boolean needsSnapshot() {
    return computePause().selectWider(requestedPause).selectWider(appliedPause)
        != Pause.NO_PARTITIONS;
  }

  /** Call it once for each checkpoint. */
  BufferWaits reportWaits() {
    appliedPause = requestedPause;
    effectivePause = minPause;
    requestedPause = computePause();
    minPause = requestedPause;
    return requestedPause == Pause.NO_PARTITIONS
        ? BufferWaits.NONE
        : new BufferWaits(Map.of(buffer.node().name(), requestedPause), Map.of());
  }

  /** Describes a full buffer and the ways to continue, or returns null. */
  @Nullable String describeWait() {
    Pause pause = computePause();
    if (pause == Pause.NO_PARTITIONS) {
      return null;
    }
    return "operator %s has waitingBytes=%d in one task, which wait for the log time of sources=%s. %s of %s=%d. Let the slowest partition advance, or raise that parameter or the parallelism with `job update`"
        .formatted(
            buffer.node().name(),
            waitingBytes.getAsLong(),
            new TreeSet<>(buffer.awaitedIds()),
            pause == Pause.ALL_PARTITIONS
                ? "Its input slows down above three quarters, and stops at the value"
                : "The partitions that lead are paused above half",
            RuntimeParameters.MAX_WAITING_BYTES,
            maxBytes);
  }

  private Pause computePause() {
    long byteCount = waitingBytes.getAsLong();
    if (byteCount <= maxBytes / 2) {
      return Pause.NO_PARTITIONS;
    }
    return byteCount <= maxBytes / 4 * 3 ? Pause.LEADING_PARTITIONS : Pause.ALL_PARTITIONS;
  }
}

package io.weir.runtime.task;

import io.weir.runtime.operator.source.BufferWaits;
import io.weir.runtime.operator.source.BufferWaits.Pause;
import io.weir.runtime.plan.WaitingBuffers.Buffer;
import io.weir.runtime.record.Times;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The log time beyond which a source's partitions pause while a buffer that they feed is full.
 *
 * <p>A buffer never pauses the slowest partition that it awaits.
 */
final class LeadLimit {
  /** A reported time takes effect one checkpoint later, and holds for one more. */
  private static final int DELAY_CHECKPOINT_COUNT = 2;

  private final String sourceId;
  private final boolean awaited;
  private final List<Buffer> fedBuffers;

  /** For each full buffer, its awaited time at the latest checkpoints, the oldest first. */
  private final Map<String, ArrayDeque<Long>> awaitedTimes = new HashMap<>();

  LeadLimit(String sourceId, List<Buffer> buffers) {
    this.sourceId = sourceId;
    awaited = buffers.stream().anyMatch(buffer -> buffer.awaitedIds().contains(sourceId));
    fedBuffers = buffers.stream().filter(buffer -> buffer.inputIds().contains(sourceId)).toList();
  }

  /** Returns the part of a checkpoint's waits for a task whose slowest partition has that time. */
  BufferWaits reportTime(long minLogTime) {
    return awaited ? new BufferWaits(Map.of(), Map.of(sourceId, minLogTime)) : BufferWaits.NONE;
  }

  /** Takes the merged waits of each checkpoint once, and returns the limit until the next. */
  long computeLimit(BufferWaits waits) {
    awaitedTimes.keySet().retainAll(waits.pauseByBuffer().keySet());
    long limit = Times.END;
    for (Buffer buffer : fedBuffers) {
      Pause pause = waits.pauseByBuffer().get(buffer.node().name());
      if (pause != null) {
        limit = Math.min(limit, computeLimit(buffer, pause, waits));
      }
    }
    return limit;
  }

  /**
   * The lead is twice the recent progress of the awaited time. So partitions that catch up together
   * accelerate until they read without a pause, and none leads a silent one. Under the wider pause
   * it is half of that progress, so they slow down to single batches.
   */
  private long computeLimit(Buffer buffer, Pause pause, BufferWaits waits) {
    if (pause == Pause.ALL_PARTITIONS && !buffer.awaitedIds().contains(sourceId)) {
      return Times.UNKNOWN;
    }
    double leadFactor = pause == Pause.ALL_PARTITIONS ? 0.5 : 2;
    long time =
        buffer.awaitedIds().stream()
            .mapToLong(id -> waits.minTimeBySource().getOrDefault(id, Times.END))
            .min()
            .orElseThrow();
    ArrayDeque<Long> times =
        awaitedTimes.computeIfAbsent(buffer.node().name(), _ -> new ArrayDeque<>());
    times.addLast(time);
    long earlierTime =
        times.size() > DELAY_CHECKPOINT_COUNT ? times.removeFirst() : times.getFirst();
    return earlierTime == Times.UNKNOWN || earlierTime >= time
        ? time
        : Times.addMillis(time, (long) (leadFactor * ((double) time - (double) earlierTime)));
  }
}

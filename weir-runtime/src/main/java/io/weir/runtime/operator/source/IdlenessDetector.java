package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceReader;
import io.weir.protocol.concurrent.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Advances the log time of idle partitions. A partition is idle at a wall-clock time only if an end
 * offset that was requested at that time shows nothing beyond its position.
 */
final class IdlenessDetector {
  private static final long MIN_OUTAGE_MILLIS = 1000;

  private record Observation(long endOffset, long requestEpochMillis, long durationMillis) {}

  private final SourceReader<?> reader;
  private final Scheduler scheduler;
  private final Runnable wakeUp;
  private final long timeoutMillis;
  private final Map<Integer, CompletableFuture<Observation>> requestByPartition = new HashMap<>();

  IdlenessDetector(
      SourceReader<?> reader, Scheduler scheduler, Runnable wakeUp, long timeoutMillis) {
    this.reader = reader;
    this.scheduler = scheduler;
    this.wakeUp = wakeUp;
    this.timeoutMillis = timeoutMillis;
  }

  /** Call it after a poll that left the reader without records. */
  void advanceIdlePartitions(List<SourcePartition> partitions) {
    for (SourcePartition partition : partitions) {
      if (!partition.finished) {
        CompletableFuture<Observation> previous = requestByPartition.remove(partition.index);
        if (previous == null || consumeResponse(partition, previous)) {
          consumeResponse(partition, requestEndOffset(partition.index));
        }
      }
    }
  }

  /** Returns false, and retains {@code request}, if it has no response yet. */
  private boolean consumeResponse(
      SourcePartition partition, CompletableFuture<Observation> request) {
    if (!request.isDone()) {
      requestByPartition.put(partition.index, request);
      return false;
    }
    Observation observation = request.join();
    long nowNanos = scheduler.getNanoTime();
    if (observation.durationMillis() > Math.max(MIN_OUTAGE_MILLIS, timeoutMillis / 2)) {
      // Producers could not reach the log either, and get a whole timeout to deliver their records.
      partition.restartSilence(nowNanos);
    }
    if (partition.measureSilenceMillis(nowNanos) >= timeoutMillis
        && observation.endOffset() <= Math.max(0, partition.nextOffset)) {
      partition.jumps.advanceTrustedTime(observation.requestEpochMillis() - timeoutMillis);
    }
    return true;
  }

  private CompletableFuture<Observation> requestEndOffset(int partition) {
    long epochMillis = scheduler.getEpochMillis();
    long startNanos = scheduler.getNanoTime();
    CompletableFuture<Observation> request =
        reader
            .fetchEndOffset(partition)
            .thenApply(
                endOffset ->
                    new Observation(
                        endOffset,
                        epochMillis,
                        TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime() - startNanos)));
    if (!request.isDone()) {
      var _ = request.whenComplete((_, _) -> wakeUp.run());
    }
    return request;
  }
}

package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceReader;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.Times;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Advances the log time of idle partitions. A partition is idle at a wall-clock time only if an end
 * offset that was requested at that time shows nothing beyond its position.
 */
final class IdlenessDetector {
  static final long MIN_OUTAGE_MILLIS = 1000;

  private static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Observation(long endOffset, long requestEpochMillis, long durationMillis) {}

  private final SourceReader<?> reader;
  private final OperatorContext context;
  private final Scheduler scheduler;
  private final long timeoutMillis;
  private final @Nullable SequentialPartitions sequential;
  private final Map<Integer, CompletableFuture<Observation>> requestByPartition = new HashMap<>();

  private long checkNanos;

  IdlenessDetector(
      SourceReader<?> reader,
      OperatorContext context,
      long timeoutMillis,
      @Nullable SequentialPartitions sequential) {
    this.sequential = sequential;
    this.reader = reader;
    this.context = context;
    this.scheduler = context.scheduler();
    this.timeoutMillis = timeoutMillis;
    checkNanos = scheduler.getNanoTime();
  }

  /** Call it after each poll. {@code hasMore} is true if that left records of some partition. */
  void advanceIdlePartitions(List<SourcePartition> partitions, boolean hasMore) {
    long nowNanos = scheduler.getNanoTime();
    if (hasMore && nowNanos - checkNanos < BUSY_INTERVAL_NANOS) {
      return;
    }
    checkNanos = nowNanos;
    if (sequential != null) {
      sequential.observePartitions(partitions, hasMore);
    }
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
      long clockTime = Times.subtractMillis(observation.requestEpochMillis(), timeoutMillis);
      if (sequential != null) {
        // The clock is no evidence for an old jump, but the reporting interval is.
        partition.jumps.confirmPlausibleJumps(clockTime);
      }
      long time = sequential == null ? clockTime : sequential.findIdleTime(partition, clockTime);
      if (time != Times.UNKNOWN) {
        partition.jumps.advanceIdleTime(time);
      }
    }
    return true;
  }

  private CompletableFuture<Observation> requestEndOffset(int partition) {
    // Either clock may be ahead.
    long epochMillis =
        Math.min(scheduler.getEpochMillis(), context.leaderEpochMillis().getAsLong());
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
      var _ = request.whenComplete((_, _) -> context.wakeUp().run());
    }
    return request;
  }
}

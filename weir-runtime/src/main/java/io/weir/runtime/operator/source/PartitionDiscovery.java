package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceReader;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a source task's time until a partition count confirms that no unknown partition has earlier
 * records. A count confirms the time that the known partitions had reached at its request.
 */
final class PartitionDiscovery {
  private record Request(long time, CompletableFuture<Integer> partitionCount) {}

  private final SourceReader<?> reader;
  private final Runnable wakeUp;
  private final IntConsumer partitionCountListener;
  private @Nullable Request pending;

  PartitionDiscovery(SourceReader<?> reader, Runnable wakeUp, IntConsumer partitionCountListener) {
    this.reader = reader;
    this.wakeUp = wakeUp;
    this.partitionCountListener = partitionCountListener;
  }

  /**
   * Returns the time up to which the listener knows all partitions, at least {@code outputTime}.
   *
   * @param reachedTime the lowest log time of the known partitions
   */
  long confirmTime(long outputTime, long reachedTime) {
    long confirmedTime = consumeResponse(outputTime);
    if (pending != null || reachedTime <= confirmedTime) {
      return confirmedTime;
    }
    CompletableFuture<Integer> partitionCount = reader.fetchPartitionCount();
    pending = new Request(reachedTime, partitionCount);
    if (!partitionCount.isDone()) {
      var _ = partitionCount.whenComplete((_, _) -> wakeUp.run());
    }
    return consumeResponse(confirmedTime);
  }

  private long consumeResponse(long confirmedTime) {
    Request request = pending;
    if (request == null || !request.partitionCount().isDone()) {
      return confirmedTime;
    }
    pending = null;
    partitionCountListener.accept(request.partitionCount().join());
    return Math.max(confirmedTime, request.time());
  }
}

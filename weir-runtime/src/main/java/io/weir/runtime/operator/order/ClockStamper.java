package io.weir.runtime.operator.order;

import io.weir.protocol.job.CheckpointIds;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.Stamp;
import java.util.function.Consumer;

/**
 * Stamps the records of a source, a window or an interval join. It stores nothing, since checkpoint
 * ids ascend across attempts and savepoints.
 *
 * <p>A tick is about the nanoseconds since the last marker, so tasks advance together and their
 * consumers buffer little. Any ascending ticks would be correct.
 */
public final class ClockStamper extends Stamper {
  /** A task with fewer records in a round is not expected to send progress during the next. */
  private static final int MIN_BUSY_RECORD_COUNT = 256;

  /** Above the ticks of all busy tasks, which therefore do not wait for a task that starts here. */
  private static final long IDLE_TICK = Long.MAX_VALUE / 2;

  private final OperatorContext context;
  private final boolean stampsFunction;
  private long round;
  private long roundStartNanos;
  private long tick;
  private long recordCount;

  /**
   * If {@code stampsFunction}, a result without an origin gets a child stamp, which distinguishes
   * it from that of a window or an interval join.
   */
  public ClockStamper(OperatorContext context, boolean stampsFunction) {
    this.stampsFunction = stampsFunction;
    this.context = context;
    round = CheckpointIds.getFirstId(context.deployment().attempt());
    roundStartNanos = context.scheduler().getNanoTime();
  }

  @Override
  public void updateFrontier(Frontier frontier) {
    // A marker can wait for empty channels, which a frontier that keeps changing would refill.
    if (recordCount > 0) {
      tick = Math.max(tick, context.scheduler().getNanoTime() - roundStartNanos);
    }
    frontier.setStamp(new Stamp(round, tick));
  }

  @Override
  public void finishRound(long checkpointId) {
    if (round <= checkpointId) {
      round = checkpointId + 1;
      roundStartNanos = context.scheduler().getNanoTime();
      boolean busy = recordCount >= MIN_BUSY_RECORD_COUNT || context.signals().isBlocked();
      tick = busy ? 0 : IDLE_TICK;
      recordCount = 0;
    }
  }

  @Override
  Consumer<Object> wrapConsumer(Consumer<Object> consumer) {
    CurrentRecord current = context.record();
    return value -> {
      recordCount++;
      var stamp = new Stamp(round, tick++);
      current.setStamp(
          stampsFunction && current.origin == Origins.NONE ? stamp.createFirstChild(1) : stamp);
      consumer.accept(value);
    };
  }
}

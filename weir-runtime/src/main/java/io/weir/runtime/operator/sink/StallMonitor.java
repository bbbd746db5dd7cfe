package io.weir.runtime.operator.sink;

import io.weir.protocol.job.SecretMask;
import io.weir.runtime.operator.OperatorContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells the task why the blocking calls of a {@link ShardPublisher} make no progress. */
final class StallMonitor {
  /** A call that lasts this long is reported, since its own timeout may take minutes. */
  private static final long STALLED_CALL_SECONDS = 5;

  private final OperatorContext context;
  private volatile @Nullable String stallCause;
  private volatile @Nullable Long callStartNanos;

  StallMonitor(OperatorContext context) {
    this.context = context;
  }

  void runMonitoredCall(Runnable call) {
    callStartNanos = context.scheduler().getNanoTime();
    try {
      call.run();
    } finally {
      callStartNanos = null;
    }
  }

  /**
   * Returns the error, without secrets, of the last call unless that has succeeded, or else the
   * duration of a long call.
   */
  @Nullable String getStallCause() {
    String cause = stallCause;
    Long startNanos = callStartNanos;
    if (cause != null || startNanos == null) {
      return cause;
    }
    long seconds = TimeUnit.NANOSECONDS.toSeconds(context.scheduler().getNanoTime() - startNanos);
    return seconds < STALLED_CALL_SECONDS
        ? null
        : "the sink has waited %d s for its destination, which is unreachable, locked or slow"
            .formatted(seconds);
  }

  /** Stores {@code cause} without its secrets. Null ends the stall. */
  void setStallCause(@Nullable String cause) {
    if (cause != null || stallCause != null) {
      stallCause = cause == null ? null : maskText(cause);
      context.wakeUp().run();
    }
  }

  /** Returns {@code text} without the job's secrets. */
  String maskText(String text) {
    return new SecretMask(context.deployment().job().parameters()).maskText(text);
  }
}

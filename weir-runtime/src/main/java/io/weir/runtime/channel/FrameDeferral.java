package io.weir.runtime.channel;

import io.weir.protocol.net.Network;
import java.util.concurrent.TimeUnit;

/**
 * Lets the frames from one end of a channel wait for a tick: in the sender's link, in a relay, and
 * in the queue of an idle receiver. The frames of many channels then share one wake-up. See
 * journal/deferred-frames.md.
 */
public final class FrameDeferral {
  /** The longest time until a deferred frame in a task's queue wakes the task. */
  public static final long MAX_WAKE_UP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The longest time in the sender's link and in that of a relay. */
  static final long MAX_LINK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * Network.TICK_MILLIS);

  static final long MAX_DELAY_NANOS = MAX_LINK_DELAY_NANOS + MAX_WAKE_UP_DELAY_NANOS;

  /** When the frames of a channel may wait. */
  public enum Policy {
    NEVER,
    /** Only those that report the time. */
    ONLY_REPORTS,
    /**
     * Only frames that are far apart, so that a marker finds few records that are not processed.
     */
    WHILE_SLOW,
    ALWAYS
  }

  private final ChannelContext context;
  private final long minIntervalNanos;
  private long frameNanos;
  private boolean deferred;

  /** A channel is slow if its previous frame is at least {@code slowIntervalNanos} older. */
  FrameDeferral(ChannelContext context, long slowIntervalNanos) {
    this.context = context;
    minIntervalNanos = context.deferral() == Policy.WHILE_SLOW ? slowIntervalNanos : 0;
    frameNanos = context.nanoClock().getAsLong();
  }

  /** Returns true if the policy covers full batches and their grants. */
  boolean coversBatches() {
    return context.deferral() != Policy.ONLY_REPORTS;
  }

  /** Marks a new {@code frame} as deferred, if {@code canWait} and the policy allow it. */
  void markFrame(byte[] frame, boolean canWait) {
    if (context.deferral() == Policy.NEVER) {
      return;
    }
    long nowNanos = context.nanoClock().getAsLong();
    deferred = canWait && nowNanos - frameNanos >= minIntervalNanos;
    frameNanos = nowNanos;
    if (deferred) {
      Frames.markDeferred(frame);
    }
  }

  /** Returns true if the latest frame may still be waiting. */
  boolean hasPendingFrame() {
    return deferred && context.nanoClock().getAsLong() - frameNanos < MAX_DELAY_NANOS;
  }
}

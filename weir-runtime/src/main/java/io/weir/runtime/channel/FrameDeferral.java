package io.weir.runtime.channel;

import io.weir.protocol.net.Network;
import java.util.concurrent.TimeUnit;

/**
 * Lets the frames from one end of a slow channel wait for a network tick, in the sender and in the
 * relay. The frames of many channels then share one wake-up. See journal/light-workers.md.
 */
final class FrameDeferral {
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * Network.TICK_MILLIS);

  private final ChannelContext context;
  private final long minIntervalNanos;
  private long frameNanos;
  private boolean deferred;

  /** A frame can wait only if the previous one is {@code minIntervalNanos} older. */
  FrameDeferral(ChannelContext context, long minIntervalNanos) {
    this.context = context;
    this.minIntervalNanos = minIntervalNanos;
    frameNanos = context.nanoClock().getAsLong();
  }

  /** Returns false if the caller must send {@code frame}. */
  boolean tryDeferFrame(byte[] frame, boolean canWait) {
    if (!context.defersFrames()) {
      return false;
    }
    long nowNanos = context.nanoClock().getAsLong();
    deferred = canWait && nowNanos - frameNanos >= minIntervalNanos;
    frameNanos = nowNanos;
    if (deferred) {
      context.link().bufferMessage(Frames.copyAsDeferred(frame));
    }
    return deferred;
  }

  /** Returns true if the latest frame may still be waiting. */
  boolean hasPendingFrame() {
    return deferred && context.nanoClock().getAsLong() - frameNanos < MAX_DELAY_NANOS;
  }
}

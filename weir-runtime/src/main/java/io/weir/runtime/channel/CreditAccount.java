package io.weir.runtime.channel;

import io.weir.api.io.Bytes;

/**
 * The receiver's credit accounting for one channel.
 *
 * <p>Once the receiver has consumed everything, the sender has at least three quarters of the
 * window in the last grant. It fragments frames to half of that window, so it never waits forever.
 */
final class CreditAccount {
  private final ChannelContext context;
  private final FrameDeferral deferral;
  private long receivedCredit;
  private long consumedCredit;
  private long grantedLimit;
  private int grantedWindowBytes;

  /** The {@code receivedCredit} above which the sender may be waiting for the latest grant. */
  private long previousGrantEnd;

  CreditAccount(ChannelContext context) {
    this.context = context;
    deferral = new FrameDeferral(context, FrameDeferral.MAX_DELAY_NANOS);
  }

  void chargeCredit(int creditBytes) {
    receivedCredit += creditBytes;
    if (receivedCredit > grantedLimit) {
      throw new IllegalStateException(
          "receivedCredit="
              + receivedCredit
              + " exceeds grantedLimit="
              + grantedLimit
              + " on "
              + context.id());
    }
    if (receivedCredit > previousGrantEnd && deferral.hasPendingFrame()) {
      sendGrant();
    }
  }

  /**
   * Returns consumed credit, and grants up to {@code windowBytes} ahead if the sender is running
   * low.
   */
  void returnCredit(int creditBytes, int windowBytes) {
    consumedCredit += creditBytes;
    if (grantedLimit - consumedCredit <= grantedWindowBytes - grantedWindowBytes / 4) {
      previousGrantEnd = grantedLimit - Math.max(1, grantedWindowBytes / 2);
      grantedWindowBytes = windowBytes;
      grantedLimit = Math.max(grantedLimit, consumedCredit + windowBytes);
      sendGrant();
    }
  }

  private void sendGrant() {
    byte[] frame =
        Frames.createFrame(context.id(), Frames.GRANT, Frames.BODY + Long.BYTES + Integer.BYTES);
    Bytes.putLong(frame, Frames.BODY, grantedLimit);
    Bytes.putInt(frame, Frames.BODY + Long.BYTES, grantedWindowBytes);
    deferral.markFrame(frame, receivedCredit <= previousGrantEnd);
    // On shared memory, this pair of calls wakes the peer without this worker's network thread.
    context.link().bufferMessage(frame);
    if (!Frames.isDeferred(frame)) {
      context.link().flushMessages();
    }
  }
}

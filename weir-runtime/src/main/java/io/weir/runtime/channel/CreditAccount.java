package io.weir.runtime.channel;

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

  /** The sender may have used this limit before a lower one reached it. */
  private long maxGrantedLimit;

  /** False if the sender may be waiting for a grant, according to its latest frame. */
  private boolean senderHasSpareCredit;

  CreditAccount(ChannelContext context) {
    this.context = context;
    deferral = new FrameDeferral(context, FrameDeferral.MAX_LINK_DELAY_NANOS);
  }

  /** Returns the cost of an uncompressed {@code frame}. */
  int chargeFrame(byte[] frame) {
    int creditBytes = Frames.getCost(frame.length);
    receivedCredit += creditBytes;
    if (receivedCredit > maxGrantedLimit) {
      throw new IllegalStateException(
          "receivedCredit="
              + receivedCredit
              + " exceeds grantedLimit="
              + maxGrantedLimit
              + " on "
              + context.id());
    }
    senderHasSpareCredit = Frames.hasSpareCredit(frame);
    if (!senderHasSpareCredit && deferral.hasPendingFrame()) {
      sendGrant();
    }
    return creditBytes;
  }

  /**
   * Returns consumed credit, and grants up to {@code windowBytes} ahead if the sender is running
   * low.
   */
  void returnCredit(int creditBytes, int windowBytes) {
    consumedCredit += creditBytes;
    if (grantedLimit - consumedCredit <= grantedWindowBytes - grantedWindowBytes / 4) {
      grantedWindowBytes = windowBytes;
      grantedLimit = Math.max(grantedLimit, consumedCredit + windowBytes);
      sendGrant();
    }
  }

  /** Lowers the limit at once if the last grant has more than twice {@code windowBytes}. */
  void limitWindow(int windowBytes) {
    if (grantedLimit - consumedCredit > 2L * windowBytes) {
      grantedWindowBytes = windowBytes;
      grantedLimit = consumedCredit + windowBytes;
      senderHasSpareCredit = false;
      sendGrant();
    }
  }

  private void sendGrant() {
    maxGrantedLimit = Math.max(maxGrantedLimit, grantedLimit);
    byte[] frame = Frames.createGrant(context.id(), grantedLimit, grantedWindowBytes);
    deferral.markFrame(frame, senderHasSpareCredit && deferral.coversBatches());
    // On shared memory, this pair of calls wakes the peer without this worker's network thread.
    context.link().bufferMessage(frame);
    if (!Frames.isDeferred(frame)) {
      context.link().flushMessages();
    }
  }
}

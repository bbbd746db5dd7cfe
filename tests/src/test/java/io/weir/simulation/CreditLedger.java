package io.weir.simulation;

import io.weir.api.io.Bytes;
import io.weir.protocol.net.Network;
import io.weir.runtime.channel.BundlingLink;
import io.weir.runtime.channel.FrameCompressor;
import io.weir.runtime.channel.Frames;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks P4 on the wire, apart from the runtime's accounting: sent bytes never exceed the grants.
 */
final class CreditLedger {
  private record Channel(
      long jobSequence, int attempt, int edgeIndex, int sourceTask, int targetTask) {}

  private static final class Account {
    long grantedBytes;

    /** By the id of the producer's worker, and that of a relay. */
    final Map<String, Long> sentBytes = new HashMap<>();
  }

  private final EventQueue queue;
  private final Map<Channel, Account> accounts = new HashMap<>();

  CreditLedger(EventQueue queue) {
    this.queue = queue;
  }

  void recordMessage(String senderId, byte[] message) {
    if (message[0] != Network.JOB_PROTOCOL) {
      return;
    }
    switch (Frames.getType(message)) {
      case Frames.BUNDLE ->
          BundlingLink.splitBundle(message).forEach(frame -> recordMessage(senderId, frame));
      case Frames.COMPRESSED -> recordMessage(senderId, FrameCompressor.decompressFrame(message));
      case Frames.GRANT -> {
        Account account = getAccount(message);
        account.grantedBytes = Math.max(account.grantedBytes, Bytes.getLong(message, Frames.BODY));
      }
      case Frames.DATA, Frames.FRAGMENT, Frames.CHECKED_FRAGMENT -> {
        Account account = getAccount(message);
        long sentBytes = account.sentBytes.merge(senderId, (long) message.length, Long::sum);
        if (sentBytes > account.grantedBytes) {
          queue.reportViolation(
              "P4: sentBytes=%d exceeds grantedBytes=%d on edge=%d"
                  .formatted(sentBytes, account.grantedBytes, Frames.getEdgeIndex(message)));
        }
      }
      default -> {}
    }
  }

  private Account getAccount(byte[] frame) {
    return accounts.computeIfAbsent(
        new Channel(
            Frames.getJobSequence(frame),
            Frames.getAttempt(frame),
            Frames.getEdgeIndex(frame),
            Frames.getSourceTask(frame),
            Frames.getTargetTask(frame)),
        _ -> new Account());
  }
}

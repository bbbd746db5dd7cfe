package io.weir.protocol.net;

/**
 * Delivers messages to one peer once each and in order, also across reconnections. When that
 * becomes impossible the link fails: it delivers nothing further and notifies each {@link
 * PeerListener}.
 */
public interface Link {
  NodeAddress getPeer();

  /** Returns the name of the transport in use, never {@code auto}. */
  String getTransportName();

  /**
   * Queues a message without blocking. Callers bound what they queue, and never modify {@code
   * message} afterwards.
   */
  void sendMessage(byte[] message);

  /**
   * Like {@link #sendMessage}, but the link may hold the message back to share one wake-up of the
   * peer among several: until it has enough bytes, until {@link #sendMessage} or {@link
   * #flushMessages} is called, or for at most {@link Network#TICK_MILLIS}.
   */
  default void bufferMessage(byte[] message) {
    sendMessage(message);
  }

  /** Sends what {@link #bufferMessage} holds back. */
  default void flushMessages() {}
}

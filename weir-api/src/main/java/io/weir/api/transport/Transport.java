package io.weir.api.transport;

import java.io.IOException;
import java.net.InetSocketAddress;

/**
 * Connects workers by non-blocking byte streams. Found with {@link java.util.ServiceLoader}.
 *
 * <p>Authentication, sequence numbers, reconnection, credits and markers are layered above it. One
 * thread makes all calls on a node's listeners and streams.
 */
public interface Transport {
  String getName();

  /** Returns true if it connects only nodes with the same host label. */
  boolean isHostLocal();

  /**
   * Starts listening. {@code tcpAddress} is the node's advertised TCP address, which is unique on
   * its machine.
   */
  StreamListener openListener(InetSocketAddress tcpAddress) throws IOException;

  /**
   * Starts connecting to a listener's endpoint.
   *
   * @throws java.net.ConnectException here or from the stream, only if no process listens there
   */
  ByteStream openStream(String endpoint) throws IOException;
}

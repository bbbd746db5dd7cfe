package io.weir.connector.kafka.client;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The target of a connection.
 *
 * @param clusterId the cluster that must answer at {@code address}, or null for any
 */
record Endpoint(InetSocketAddress address, @Nullable String clusterId) {
  @Override
  public String toString() {
    return BrokerAddresses.formatAddress(address);
  }
}

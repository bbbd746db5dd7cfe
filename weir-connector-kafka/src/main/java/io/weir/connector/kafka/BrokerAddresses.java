package io.weir.connector.kafka;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/**
 * The addresses to ask for metadata: the bootstrap servers and the brokers that they last reported.
 * Host names are resolved at each connection, so that a DNS failure is transient. Thread-safe.
 */
final class BrokerAddresses {
  private final List<InetSocketAddress> bootstrapAddresses;
  private final SequencedSet<InetSocketAddress> addresses = new LinkedHashSet<>();

  BrokerAddresses(String parameterName, String servers) {
    bootstrapAddresses =
        Arrays.stream(servers.split(",", -1))
            .map(server -> parseAddress(parameterName, server.strip()))
            .toList();
    addresses.addAll(bootstrapAddresses);
  }

  /** Returns the addresses, with the one that responded most recently first. */
  synchronized List<InetSocketAddress> listAddresses() {
    return List.copyOf(addresses);
  }

  synchronized void reportResponse(InetSocketAddress address) {
    addresses.addFirst(address);
  }

  synchronized void updateBrokers(Collection<Node> brokers) {
    var current = new LinkedHashSet<>(bootstrapAddresses);
    brokers.forEach(
        node -> current.add(InetSocketAddress.createUnresolved(node.host(), node.port())));
    addresses.retainAll(current);
    addresses.addAll(current);
  }

  private static InetSocketAddress parseAddress(String parameterName, String server) {
    String host = Utils.getHost(server);
    if (host == null
        || host.isEmpty()
        || !server.matches(".*:\\d{1,5}")
        || Utils.getPort(server) > 65_535) {
      throw new IllegalArgumentException(
          "parameter " + parameterName + " has the entry '" + server + "', which is not HOST:PORT");
    }
    return InetSocketAddress.createUnresolved(host, Utils.getPort(server));
  }
}

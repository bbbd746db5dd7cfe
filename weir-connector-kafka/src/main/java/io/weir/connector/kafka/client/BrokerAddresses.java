package io.weir.connector.kafka.client;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/**
 * The addresses to ask for metadata: the bootstrap servers and the brokers that they last reported.
 * Host names are resolved at each connection, so that a DNS failure is transient. Thread-safe.
 */
public final class BrokerAddresses {
  private final List<InetSocketAddress> bootstrapAddresses;
  private final SequencedSet<InetSocketAddress> addresses = new LinkedHashSet<>();

  BrokerAddresses(String parameterName, String servers) {
    bootstrapAddresses =
        Arrays.stream(servers.split(",", -1))
            .map(server -> parseAddress(parameterName, server.strip()))
            .toList();
    addresses.addAll(bootstrapAddresses);
  }

  static InetSocketAddress getAddress(Node broker) {
    return InetSocketAddress.createUnresolved(broker.host(), broker.port());
  }

  static String formatAddress(InetSocketAddress address) {
    return Utils.formatAddress(address.getHostString(), address.getPort());
  }

  public boolean sharesServerWith(BrokerAddresses other) {
    return !Collections.disjoint(bootstrapAddresses, other.bootstrapAddresses);
  }

  /** Returns the addresses, with the one that responded most recently first. */
  synchronized List<InetSocketAddress> listAddresses() {
    return List.copyOf(addresses);
  }

  /** Returns each IP address of the bootstrap servers that have several. Blocks for DNS. */
  List<InetSocketAddress> resolveAmbiguousNames() {
    var resolved = new ArrayList<InetSocketAddress>();
    for (InetSocketAddress server : bootstrapAddresses) {
      try {
        InetAddress[] hosts = InetAddress.getAllByName(server.getHostString());
        if (hosts.length > 1) {
          Arrays.stream(hosts)
              .forEach(host -> resolved.add(new InetSocketAddress(host, server.getPort())));
        }
      } catch (UnknownHostException _) {
        // The connection to the name reports it.
      }
    }
    return resolved;
  }

  synchronized void reportResponse(InetSocketAddress address) {
    addresses.addFirst(address);
  }

  synchronized void updateBrokers(Collection<InetSocketAddress> brokers) {
    var current = new LinkedHashSet<>(bootstrapAddresses);
    current.addAll(brokers);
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

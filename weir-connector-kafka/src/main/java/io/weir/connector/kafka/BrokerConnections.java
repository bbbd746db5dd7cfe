package io.weir.connector.kafka;

import io.weir.api.io.ContextClassLoader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/**
 * Queues each broker's requests while it connects or throttles, so that it delays no other
 * broker's. While one is silent, the others are asked whether the cluster has fenced it. Its
 * requests then fail without waiting for their timeout. One thread uses it.
 */
final class BrokerConnections implements AutoCloseable {
  private static final long HEDGE_INTERVAL_MILLIS = 100;

  /** Longer than the wait of a fetch. */
  private static final long SILENCE_MILLIS = 1000;

  private static final long PROBE_INTERVAL_MILLIS = 200;

  /** Brokers and load balancers drop idle connections, the latter without notice. */
  private static final long MAX_IDLE_MILLIS = 180_000;

  private static final int MAX_UNSENT_METADATA_REQUESTS = 5;

  private static final class Connection {
    final Node node;
    final ArrayDeque<PendingRequest> unsent = new ArrayDeque<>();
    final ArrayDeque<PendingRequest> inFlight = new ArrayDeque<>();

    /** The time of the last received byte, or of the request that ended an idle period. */
    long activityMillis = Time.SYSTEM.milliseconds();

    /** The length of the incomplete response at the last poll. */
    int receivedBytes;

    /** False during the handshake, which the library does not count as part of the setup. */
    boolean established;

    @Nullable InetAddress host;

    Connection(Node node) {
      this.node = node;
    }

    boolean isIdle() {
      return unsent.isEmpty() && inFlight.isEmpty();
    }

    long getSilenceDeadline() {
      return isIdle() || node.id() < 0 ? Long.MAX_VALUE : activityMillis + SILENCE_MILLIS;
    }
  }

  private record Probe(InetSocketAddress address, long startMillis, PendingRequest request) {}

  private final BrokerAddresses addresses;
  private final Metrics metrics = new Metrics();
  private final Selector selector;
  private final NetworkClient client;
  private final int requestTimeoutMillis;
  private final long connectTimeoutMillis;
  private final Map<Integer, Connection> connections = new HashMap<>();
  private final Map<InetSocketAddress, Node> metadataNodes = new HashMap<>();
  private final List<Probe> probes = new ArrayList<>();
  private long nextProbeMillis;
  private int probeCount;
  private long throttleCount;

  /** By node id, the IP address of a metadata node whose host name has several. */
  private final Map<Integer, InetAddress> fixedHosts = new HashMap<>();

  /** The library resolves a node's host name while it is asked whether the node is ready. */
  private int connectingNodeId;

  BrokerConnections(KafkaSettings settings, MemoryPool responseBuffers) {
    AdminClientConfig config = settings.createConfig();
    addresses = settings.getAddresses();
    requestTimeoutMillis = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
    connectTimeoutMillis =
        config.getLong(AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG);
    try (var _ = new ContextClassLoader(AdminClientConfig.class)) {
      selector = NetworkClients.createSelector(config, metrics, responseBuffers);
      client = NetworkClients.createClient(config, selector, this::resolveHost);
    }
  }

  /**
   * Returns the broker under another node id, which has its own connection for each {@code index}
   * from 1 to 127. A broker answers the requests of one connection one at a time.
   */
  static Node createAlias(Node broker, int index) {
    return broker.isEmpty()
        ? broker
        : new Node(broker.id() ^ (index << 24), broker.host(), broker.port());
  }

  int getRequestTimeoutMillis() {
    return requestTimeoutMillis;
  }

  /** Returns the time until no broker throttles this client. */
  long getThrottleMillis() {
    long nowMillis = Time.SYSTEM.milliseconds();
    long throttleMillis = 0;
    for (Connection connection : connections.values()) {
      throttleMillis = Math.max(throttleMillis, client.throttleDelayMs(connection.node, nowMillis));
    }
    return throttleMillis;
  }

  /** Returns the number of responses that have throttled this client. */
  long getThrottleCount() {
    return throttleCount;
  }

  /** Queues a request after the earlier ones of the same node id. */
  PendingRequest startRequest(Node node, AbstractRequest.Builder<?> builder) {
    var request = new PendingRequest(builder);
    if (node.isEmpty()) {
      request.setFailure(new IOException("a partition has no leader"));
      return request;
    }
    long nowMillis = Time.SYSTEM.milliseconds();
    Connection connection = connections.get(node.id());
    if (connection == null || isObsolete(connection, node, nowMillis)) {
      if (connection != null) {
        closeConnection(connection, new IOException("the broker has moved to " + node));
      }
      connection = new Connection(node);
      connections.put(node.id(), connection);
    } else if (connection.isIdle()) {
      connection.activityMillis = nowMillis;
    }
    connection.unsent.add(request);
    transmitRequests(connection, nowMillis);
    return request;
  }

  /** Waits up to {@code timeoutMillis} for network activity, or for {@link #wakeUp}. */
  void pollNetwork(long timeoutMillis) {
    long nowMillis = Time.SYSTEM.milliseconds();
    long waitMillis = Math.min(timeoutMillis, getProbeDeadline() - nowMillis);
    for (Connection connection : connections.values()) {
      if (!connection.inFlight.isEmpty()) {
        waitMillis = Math.min(waitMillis, getRequestDeadline(connection) - nowMillis);
      }
      if (!connection.unsent.isEmpty()) {
        long throttleMillis = client.throttleDelayMs(connection.node, nowMillis);
        transmitRequests(connection, nowMillis);
        waitMillis =
            Math.min(waitMillis, throttleMillis > 0 ? throttleMillis : HEDGE_INTERVAL_MILLIS);
      }
    }
    client.poll(Math.max(0, waitMillis), nowMillis);
    nowMillis = Time.SYSTEM.milliseconds();
    for (Connection connection : connections.values()) {
      checkFailure(connection);
      checkTimeout(connection, nowMillis);
      transmitRequests(connection, nowMillis);
      if (!connection.established
          && !connection.isIdle()
          && nowMillis - connection.activityMillis > connectTimeoutMillis) {
        closeConnection(
            connection, new IOException("timeout while connecting to " + connection.node));
      }
    }
    probes.removeIf(this::completeProbe);
    if (nowMillis >= getProbeDeadline()) {
      startProbe(nowMillis);
    }
  }

  /**
   * Returns the first response, and its broker. The request goes to one more broker per interval,
   * so that a silent one does not cost a timeout.
   */
  <R extends AbstractResponse> Map.Entry<Node, R> sendToAnyBroker(
      AbstractRequest.Builder<?> builder) throws IOException {
    var candidates = new ArrayDeque<>(addresses.listAddresses());
    var started = new LinkedHashMap<InetSocketAddress, PendingRequest>();
    var failures = new ArrayList<String>();
    for (long hedgeMillis = 0; !candidates.isEmpty() || !started.isEmpty(); ) {
      long remainingMillis = hedgeMillis - Time.SYSTEM.milliseconds();
      var done = started.entrySet().stream().filter(each -> each.getValue().isDone()).findFirst();
      if (done.isPresent()) {
        InetSocketAddress address = done.get().getKey();
        try {
          R response = Objects.requireNonNull(started.remove(address)).getResponse();
          addresses.reportResponse(address);
          started.keySet().forEach(this::cancelRequests);
          return Map.entry(getMetadataNode(address), response);
        } catch (IOException exception) {
          failures.add(exception.getMessage());
          hedgeMillis = 0;
        }
      } else if (!candidates.isEmpty() && remainingMillis <= 0) {
        InetSocketAddress address = candidates.remove();
        started.put(address, startRequest(getMetadataNode(address), builder));
        hedgeMillis = Time.SYSTEM.milliseconds() + HEDGE_INTERVAL_MILLIS;
      } else {
        pollNetwork(candidates.isEmpty() ? HEDGE_INTERVAL_MILLIS : remainingMillis);
      }
    }
    throw createUnreachableError(failures);
  }

  /** Starts a request that no fetch delays. It fails if many earlier ones have no response. */
  PendingRequest startMetadataRequest(
      InetSocketAddress address, AbstractRequest.Builder<?> builder) {
    Node node = getMetadataNode(address);
    Connection connection = connections.get(node.id());
    if (connection != null && connection.unsent.size() >= MAX_UNSENT_METADATA_REQUESTS) {
      var request = new PendingRequest(builder);
      request.setFailure(new IOException("earlier requests wait for " + node));
      pollNetwork(0);
      return request;
    }
    return startRequest(node, builder);
  }

  /** Returns true if the metadata requests to {@code address} have long had no response. */
  boolean isSilent(InetSocketAddress address) {
    Connection connection = connections.get(getMetadataNode(address).id());
    return connection != null
        && !connection.isIdle()
        && Time.SYSTEM.milliseconds() - connection.activityMillis > SILENCE_MILLIS;
  }

  static IOException createUnreachableError(List<String> failures) {
    return new IOException(
        "no broker of bootstrap-servers responded: "
            + failures
            + "; if they run, check the addresses and kafka.security.protocol");
  }

  /** Thread-safe. */
  void wakeUp() {
    client.wakeup();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }

  private boolean isObsolete(Connection connection, Node node, long nowMillis) {
    return !hasEqualAddress(connection.node, node)
        || (connection.isIdle()
            && (nowMillis - connection.activityMillis > MAX_IDLE_MILLIS
                || client.connectionFailed(node)));
  }

  private InetAddress[] resolveHost(String name) throws UnknownHostException {
    Connection connection = Objects.requireNonNull(connections.get(connectingNodeId));
    InetAddress fixed = fixedHosts.get(connectingNodeId);
    InetAddress host = fixed == null ? addresses.resolveHost(name) : fixed;
    connection.host = host;
    return new InetAddress[] {host};
  }

  private void transmitRequests(Connection connection, long nowMillis) {
    connectingNodeId = connection.node.id();
    while (!connection.unsent.isEmpty() && client.ready(connection.node, nowMillis)) {
      PendingRequest request = connection.unsent.remove();
      connection.established = true;
      if (connection.inFlight.isEmpty()) {
        connection.activityMillis = Math.max(connection.activityMillis, nowMillis);
      }
      connection.inFlight.add(request);
      client.send(
          client.newClientRequest(
              connection.node.idString(),
              request.builder,
              nowMillis,
              true,
              Integer.MAX_VALUE,
              response -> completeRequest(connection, request, response)),
          nowMillis);
    }
    checkFailure(connection);
  }

  private long getRequestDeadline(Connection connection) {
    return connection.activityMillis + requestTimeoutMillis;
  }

  /**
   * The library's timeout would also end a response that is still arriving, so that a large one
   * never passed a slow link.
   */
  private void checkTimeout(Connection connection, long nowMillis) {
    if (connection.inFlight.isEmpty()) {
      return;
    }
    KafkaChannel channel = selector.channel(connection.node.idString());
    NetworkReceive receive = channel == null ? null : channel.currentReceive();
    int receivedBytes = receive == null ? 0 : receive.bytesRead();
    if (receivedBytes != connection.receivedBytes) {
      connection.receivedBytes = receivedBytes;
      connection.activityMillis = Math.max(connection.activityMillis, nowMillis);
    } else if (nowMillis >= getRequestDeadline(connection)) {
      closeConnection(connection, new IOException("timeout of a request to " + connection.node));
    }
  }

  private void checkFailure(Connection connection) {
    if (!connection.unsent.isEmpty() && client.connectionFailed(connection.node)) {
      Exception refusal = client.authenticationException(connection.node);
      closeConnection(
          connection,
          refusal != null ? refusal : new IOException("cannot connect to " + connection.node));
    }
  }

  private void completeRequest(
      Connection connection, PendingRequest request, ClientResponse response) {
    connection.inFlight.remove(request);
    connection.activityMillis = response.receivedTimeMs();
    if (response.versionMismatch() != null) {
      request.setFailure(response.versionMismatch());
    } else if (response.wasDisconnected()) {
      request.setFailure(new IOException("disconnected from " + connection.node));
    } else {
      request.setResponse(response.responseBody());
      int throttleMillis = response.responseBody().throttleTimeMs();
      connection.activityMillis += throttleMillis;
      throttleCount += throttleMillis > 0 ? 1 : 0;
    }
  }

  private void cancelRequests(InetSocketAddress address) {
    closeConnection(
        Objects.requireNonNull(connections.get(getMetadataNode(address).id())),
        new IOException("another broker responded before " + address));
  }

  private void closeConnection(Connection connection, Exception failure) {
    if (!connection.established && connection.host != null) {
      addresses.reportFailure(connection.host);
    }
    client.close(connection.node.idString());
    Stream.concat(connection.inFlight.stream(), connection.unsent.stream())
        .forEach(request -> request.setFailure(failure));
    connection.inFlight.clear();
    connection.unsent.clear();
    connection.established = false;
  }

  /** A negative node id gives the address its own connection, on which no fetch waits. */
  private Node getMetadataNode(InetSocketAddress address) {
    int nodeId = -1 - metadataNodes.size();
    Node node =
        metadataNodes.computeIfAbsent(
            address, _ -> new Node(nodeId, address.getHostString(), address.getPort()));
    if (!address.isUnresolved()) {
      fixedHosts.put(node.id(), address.getAddress());
    }
    return node;
  }

  private long getProbeDeadline() {
    long deadlineMillis = Long.MAX_VALUE;
    for (Connection connection : connections.values()) {
      deadlineMillis = Math.min(deadlineMillis, connection.getSilenceDeadline());
    }
    return Math.max(deadlineMillis, nextProbeMillis);
  }

  /** Asks the brokers in turn, since one that is cut off from the controller has stale metadata. */
  private void startProbe(long nowMillis) {
    nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
    var candidates = new ArrayList<>(addresses.listAddresses());
    probes.forEach(probe -> candidates.remove(probe.address()));
    if (!candidates.isEmpty()) {
      InetSocketAddress address = candidates.get(Math.floorMod(probeCount++, candidates.size()));
      var builder = new MetadataRequest.Builder(List.of(), false);
      probes.add(new Probe(address, nowMillis, startRequest(getMetadataNode(address), builder)));
    }
  }

  /** Returns false while the probe has no outcome. Metadata omits the brokers that are fenced. */
  private boolean completeProbe(Probe probe) {
    if (!probe.request().isDone()) {
      return false;
    }
    try {
      MetadataResponse metadata = probe.request().getResponse();
      for (Connection connection : connections.values()) {
        if (connection.getSilenceDeadline() <= probe.startMillis()
            && metadata.brokers().stream()
                .noneMatch(node -> hasEqualAddress(node, connection.node))) {
          addresses.reportResponse(probe.address());
          closeConnection(connection, new IOException("the cluster has fenced " + connection.node));
        }
      }
    } catch (IOException _) {
      // The next probe asks another broker.
    }
    return true;
  }

  private static boolean hasEqualAddress(Node first, Node second) {
    return first.port() == second.port() && first.host().equals(second.host());
  }
}

package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import io.weir.connector.kafka.client.Connection.State;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/**
 * The connections that one thread polls. None carries a request before its broker has named the
 * cluster of its {@link Endpoint}. See journal/kafka-cluster-identity.md.
 */
final class ConnectionSet implements AutoCloseable {
  /** Brokers and load balancers drop idle connections, the latter without notice. */
  private static final long MAX_IDLE_MILLIS = 180_000;

  private static final long MAX_POLL_MILLIS = 100;

  /** By IP address and port, the time of the last failed setup in this process. */
  private static final Map<InetSocketAddress, Long> FAILURE_MILLIS = new ConcurrentHashMap<>();

  private final Metrics metrics = new Metrics();
  private final Selector selector;
  private final NetworkClient client;
  private final int requestTimeoutMillis;
  private final long setupTimeoutMillis;
  private final List<Connection> connections = new ArrayList<>();
  private int nextId;

  /** The library resolves a node's host name while it is asked whether the node is ready. */
  private @Nullable Connection resolving;

  ConnectionSet(ClientSettings settings, MemoryPool responseBuffers) {
    AdminClientConfig config = settings.createConfig();
    requestTimeoutMillis = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
    setupTimeoutMillis =
        config.getLong(AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG);
    selector =
        settings
            .getPluginLoader()
            .callLibrary(() -> NetworkClients.createSelector(config, metrics, responseBuffers));
    client = NetworkClients.createClient(config, selector, this::resolveHost);
  }

  int getRequestTimeoutMillis() {
    return requestTimeoutMillis;
  }

  /** The setup timeout doubles for each of {@code timeoutCount} earlier ones. */
  Connection openConnection(Endpoint endpoint, int timeoutCount) {
    var connection = new Connection(nextId++, endpoint, setupTimeoutMillis << timeoutCount);
    connections.add(connection);
    updateConnection(connection, connection.openMillis);
    return connection;
  }

  /** Also closes a connection that has been idle too long, if no poll has done so. */
  boolean isUsable(Connection connection) {
    if (connection.isIdle()) {
      updateConnection(connection, Time.SYSTEM.milliseconds());
    }
    return connection.isOpen();
  }

  /** Queues {@code request} after the earlier ones of {@code connection}. */
  void startRequest(Connection connection, PendingRequest request) {
    long nowMillis = Time.SYSTEM.milliseconds();
    if (connection.isIdle()) {
      connection.activityMillis = Math.max(connection.activityMillis, nowMillis);
    }
    connection.unsent.add(request);
    if (connection.state == State.ESTABLISHED) {
      transmitRequests(connection, nowMillis);
    }
  }

  /** Waits up to {@code timeoutMillis} for network activity, or for {@link #wakeUp}. */
  void pollNetwork(long timeoutMillis) {
    long nowMillis = Time.SYSTEM.milliseconds();
    long waitMillis = timeoutMillis;
    for (Connection connection : connections) {
      waitMillis = Math.min(waitMillis, computeWaitMillis(connection, nowMillis));
    }
    client.poll(Math.max(0, waitMillis), nowMillis);
    nowMillis = Time.SYSTEM.milliseconds();
    for (Connection connection : connections) {
      updateConnection(connection, nowMillis);
    }
    connections.removeIf(connection -> !connection.isOpen());
  }

  /** Fails all requests of {@code connection}. */
  void closeConnection(Connection connection, Exception failure) {
    if (connection.isOpen()) {
      endConnection(connection, State.CLOSED, failure);
    }
    connection.unsent.forEach(request -> request.setFailure(failure));
    connection.unsent.clear();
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

  private long computeWaitMillis(Connection connection, long nowMillis) {
    return switch (connection.state) {
      case CONNECTING -> MAX_POLL_MILLIS;
      case ESTABLISHED -> {
        if (connection.unsent.isEmpty()) {
          yield getDeadline(connection) - nowMillis;
        }
        long throttleMillis = client.throttleDelayMs(connection.node, nowMillis);
        transmitRequests(connection, nowMillis);
        yield throttleMillis > 0 ? throttleMillis : MAX_POLL_MILLIS;
      }
      // Its owner has not seen the failure yet.
      default -> 0;
    };
  }

  private long getDeadline(Connection connection) {
    return connection.activityMillis
        + (connection.isIdle() ? MAX_IDLE_MILLIS : requestTimeoutMillis);
  }

  private void updateConnection(Connection connection, long nowMillis) {
    if (connection.state == State.CONNECTING) {
      continueSetup(connection, nowMillis);
    }
    if (connection.state != State.ESTABLISHED) {
      return;
    }
    if (client.connectionFailed(connection.node)) {
      closeConnection(connection, describeDisconnection(connection, "disconnected from "));
    } else if (!isReceiving(connection, nowMillis) && nowMillis >= getDeadline(connection)) {
      var failure = new IOException("timeout of a request to " + connection.endpoint);
      endConnection(
          connection, connection.isIdle() ? State.CLOSED : State.REQUEST_TIMED_OUT, failure);
      closeConnection(connection, failure);
    } else {
      transmitRequests(connection, nowMillis);
    }
  }

  private void continueSetup(Connection connection, long nowMillis) {
    PendingRequest request = connection.clusterRequest;
    if (!request.isDone()
        && connection.inFlight.isEmpty()
        && !client.connectionFailed(connection.node)) {
      resolving = connection;
      if (client.ready(connection.node, nowMillis)) {
        sendRequest(connection, request, nowMillis);
      }
    }
    if (client.connectionFailed(connection.node)) {
      failSetup(connection, State.REFUSED, describeDisconnection(connection, "cannot connect to "));
    } else if (request.isDone()) {
      checkCluster(connection);
    } else if (nowMillis - connection.activityMillis > connection.setupTimeoutMillis) {
      failSetup(
          connection,
          State.SETUP_TIMED_OUT,
          new IOException("timeout while connecting to " + connection.endpoint));
    }
  }

  private void checkCluster(Connection connection) {
    String expectedId = connection.endpoint.clusterId();
    try {
      String actualId = ClusterIdentity.getId(connection.clusterRequest.getResponse());
      if (expectedId == null || expectedId.equals(actualId)) {
        connection.state = State.ESTABLISHED;
      } else {
        failSetup(
            connection,
            State.OTHER_CLUSTER,
            ClusterIdentity.createMismatchError(connection.endpoint, actualId));
      }
    } catch (IOException | RuntimeException exception) {
      failSetup(connection, State.REFUSED, exception);
    }
  }

  private Exception describeDisconnection(Connection connection, String prefix) {
    Exception refusal = client.authenticationException(connection.node);
    return refusal != null ? refusal : new IOException(prefix + connection.endpoint);
  }

  /**
   * The library's timeout would also end a response that is still arriving, so that a large one
   * never passed a slow link.
   */
  private boolean isReceiving(Connection connection, long nowMillis) {
    if (connection.inFlight.isEmpty()) {
      return false;
    }
    KafkaChannel channel = selector.channel(connection.node.idString());
    NetworkReceive receive = channel == null ? null : channel.currentReceive();
    int receivedBytes = receive == null ? 0 : receive.bytesRead();
    if (receivedBytes == connection.receivedBytes) {
      return false;
    }
    connection.receivedBytes = receivedBytes;
    connection.activityMillis = Math.max(connection.activityMillis, nowMillis);
    return true;
  }

  /** Unlike {@code ready}, {@code isReady} never reconnects, which would skip the cluster check. */
  private void transmitRequests(Connection connection, long nowMillis) {
    while (!connection.unsent.isEmpty() && client.isReady(connection.node, nowMillis)) {
      sendRequest(connection, connection.unsent.remove(), nowMillis);
    }
  }

  private void sendRequest(Connection connection, PendingRequest request, long nowMillis) {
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

  private void completeRequest(
      Connection connection, PendingRequest request, ClientResponse response) {
    connection.inFlight.remove(request);
    connection.activityMillis = response.receivedTimeMs();
    if (response.versionMismatch() != null) {
      request.setFailure(response.versionMismatch());
    } else if (response.wasDisconnected()) {
      request.setFailure(new IOException("disconnected from " + connection.endpoint));
    } else {
      connection.responseMillis = response.receivedTimeMs();
      connection.activityMillis += response.responseBody().throttleTimeMs();
      request.setResponse(response.responseBody());
    }
  }

  private void failSetup(Connection connection, State state, Exception failure) {
    if (connection.resolvedAddress != null) {
      FAILURE_MILLIS.put(connection.resolvedAddress, Time.SYSTEM.milliseconds());
    }
    endConnection(connection, state, failure);
  }

  private void endConnection(Connection connection, State state, Exception failure) {
    client.close(connection.node.idString());
    connection.state = state;
    connection.failure = failure;
    connection.inFlight.forEach(request -> request.setFailure(failure));
    connection.inFlight.clear();
  }

  /** Returns the IP address of {@code name} whose last failed setup is the oldest. */
  private InetAddress[] resolveHost(String name) throws UnknownHostException {
    Connection connection = requireNonNull(resolving);
    InetSocketAddress address = connection.endpoint.address();
    if (address.isUnresolved()) {
      InetAddress[] hosts = InetAddress.getAllByName(name);
      // Like Kafka's own clients, this uses only the protocol version of the first address.
      address =
          Arrays.stream(hosts)
              .filter(host -> host.getClass() == hosts[0].getClass())
              .map(host -> new InetSocketAddress(host, connection.node.port()))
              .min(Comparator.comparingLong(each -> FAILURE_MILLIS.getOrDefault(each, 0L)))
              .orElseThrow();
    }
    connection.resolvedAddress = address;
    return new InetAddress[] {address.getAddress()};
  }
}

package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import io.weir.connector.kafka.client.Connection.State;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/**
 * Sends each request of one client on its {@link Route}, so that no broker delays another's. The
 * requests of a silent broker fail without waiting for their timeout once the cluster has fenced
 * it. One thread uses it.
 */
final class BrokerConnections implements AutoCloseable {
  /** How often a setup is repeated, with twice the timeout, while its broker answers the pool. */
  private static final int MAX_SETUP_TIMEOUT_COUNT = 2;

  private record Target(InetSocketAddress address, Route route, int connectionIndex) {}

  private record OwnConnection(Connection connection, int setupTimeoutCount) {
    long getSilenceMillis() {
      return connection.unsent.isEmpty() && connection.inFlight.isEmpty()
          ? Long.MAX_VALUE
          : connection.activityMillis + EndpointPool.SILENCE_MILLIS;
    }
  }

  /** {@code broker} is null if the request went to an address that need not be a broker's. */
  private record SharedRequest(
      @Nullable InetSocketAddress broker, long startMillis, PendingRequest request) {
    long getSilenceMillis() {
      return broker == null ? Long.MAX_VALUE : startMillis + EndpointPool.SILENCE_MILLIS;
    }
  }

  private final BrokerAddresses addresses;
  private final ClusterIdentity identity;
  private final ConnectionSet network;
  private final ConnectionPool pool;
  private final FencingProbes probes;
  private final Map<Target, OwnConnection> ownConnections = new HashMap<>();
  private final List<SharedRequest> sharedRequests = new ArrayList<>();
  private final AtomicLong throttleCount = new AtomicLong();
  private final AtomicLong throttleEndMillis = new AtomicLong();
  private boolean closed;

  BrokerConnections(ClientSettings settings, MemoryPool responseBuffers) {
    addresses = settings.getAddresses();
    identity = settings.getClusterIdentity();
    probes =
        new FencingProbes(
            addresses,
            address ->
                startAddressedRequests(address, new MetadataRequest.Builder(List.of(), false))
                    .getFirst());
    network = new ConnectionSet(settings, responseBuffers);
    try {
      pool = ConnectionPool.acquirePool(settings);
    } catch (RuntimeException exception) {
      network.close();
      throw exception;
    }
  }

  int getRequestTimeoutMillis() {
    return network.getRequestTimeoutMillis();
  }

  /** Returns the time until no broker throttles this client. */
  long getThrottleMillis() {
    return Math.max(0, throttleEndMillis.get() - Time.SYSTEM.milliseconds());
  }

  /** Returns the number of responses that have throttled this client. */
  long getThrottleCount() {
    return throttleCount.get();
  }

  PendingRequest startRequest(Node broker, Route route, AbstractRequest.Builder<?> builder) {
    return startRequest(broker, route, 0, builder);
  }

  /** Each {@code connectionIndex} of a route other than the shared one is another connection. */
  PendingRequest startRequest(
      Node broker, Route route, int connectionIndex, AbstractRequest.Builder<?> builder) {
    PendingRequest request =
        route == Route.SHARED
            ? createSharedRequest(builder)
            : new PendingRequest(builder, this::recordThrottle);
    if (broker.isEmpty()) {
      request.setFailure(new IOException("a partition has no leader"));
      return request;
    }
    InetSocketAddress address = BrokerAddresses.getAddress(broker);
    if (route == Route.SHARED) {
      sharedRequests.add(new SharedRequest(address, Time.SYSTEM.milliseconds(), request));
      pool.startRequests(getEndpoint(address), List.of(request));
    } else {
      network.startRequest(openConnection(new Target(address, route, connectionIndex)), request);
    }
    return request;
  }

  /** Has one broker answer in order, even if {@code address} is that of a load balancer. */
  List<PendingRequest> startAddressedRequests(
      InetSocketAddress address, AbstractRequest.Builder<?>... builders) {
    List<PendingRequest> requests = Arrays.stream(builders).map(this::createSharedRequest).toList();
    requests.forEach(request -> sharedRequests.add(new SharedRequest(null, 0, request)));
    pool.startRequests(getEndpoint(address), requests);
    return requests;
  }

  /** Waits up to {@code timeoutMillis} for network activity, or for {@link #wakeUp}. */
  void pollNetwork(long timeoutMillis) {
    network.pollNetwork(Math.min(timeoutMillis, getProbeDeadline() - Time.SYSTEM.milliseconds()));
    ownConnections.replaceAll(this::handleFailedSetup);
    sharedRequests.removeIf(shared -> shared.request().isDone());
    probes.takeResults().forEach(this::abandonFencedBrokers);
    long nowMillis = Time.SYSTEM.milliseconds();
    if (nowMillis >= getProbeDeadline()) {
      probes.startProbe(nowMillis);
    }
  }

  /** Returns true if the shared requests to {@code address} have long had no response. */
  boolean isSilent(InetSocketAddress address) {
    return pool.isSilent(getEndpoint(address));
  }

  /** Thread-safe. */
  void wakeUp() {
    network.wakeUp();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      sharedRequests.forEach(shared -> shared.request().cancelRequest());
      pool.releasePool();
      network.close();
    }
  }

  private Endpoint getEndpoint(InetSocketAddress address) {
    return new Endpoint(address, identity.findId());
  }

  private PendingRequest createSharedRequest(AbstractRequest.Builder<?> builder) {
    return new PendingRequest(
        builder,
        request -> {
          recordThrottle(request);
          network.wakeUp();
        });
  }

  private void recordThrottle(PendingRequest request) {
    int throttleMillis = request.getThrottleMillis();
    if (throttleMillis > 0) {
      throttleCount.incrementAndGet();
      throttleEndMillis.accumulateAndGet(Time.SYSTEM.milliseconds() + throttleMillis, Math::max);
    }
  }

  private Connection openConnection(Target target) {
    OwnConnection own = ownConnections.computeIfPresent(target, this::handleFailedSetup);
    if (own == null || !network.isUsable(own.connection())) {
      own = new OwnConnection(network.openConnection(getEndpoint(target.address()), 0), 0);
      ownConnections.put(target, own);
    }
    return own.connection();
  }

  /**
   * A broker that limits its rate of new connections accepts them late. Failing the requests would
   * make the client replace its other connections too.
   */
  private OwnConnection handleFailedSetup(Target target, OwnConnection own) {
    Connection ended = own.connection();
    if (ended.isOpen() || ended.unsent.isEmpty()) {
      return own;
    }
    Exception failure = requireNonNull(ended.failure);
    if (ended.state == State.SETUP_TIMED_OUT
        && pool.hasResponded(ended.endpoint, ended.openMillis + ended.setupTimeoutMillis / 2)) {
      int timeoutCount = own.setupTimeoutCount() + 1;
      if (timeoutCount <= MAX_SETUP_TIMEOUT_COUNT) {
        Connection successor = network.openConnection(ended.endpoint, timeoutCount);
        ended.unsent.forEach(request -> network.startRequest(successor, request));
        return new OwnConnection(successor, timeoutCount);
      }
      failure = reportShortage(ended.endpoint, failure);
    } else if (ended.state == State.REFUSED
        && failure instanceof IOException
        && pool.isConnected(ended.endpoint)) {
      failure = reportShortage(ended.endpoint, failure);
    }
    network.closeConnection(ended, failure);
    return own;
  }

  private static IOException reportShortage(Endpoint endpoint, Exception failure) {
    EndpointPool.reportShortage(endpoint);
    return new IOException(
        failure.getMessage()
            + ", which keeps its other connections: check its max.connections, max.connections.per.ip and max.connection.creation.rate");
  }

  private long getProbeDeadline() {
    long silenceMillis = Long.MAX_VALUE;
    for (OwnConnection own : ownConnections.values()) {
      silenceMillis = Math.min(silenceMillis, own.getSilenceMillis());
    }
    for (SharedRequest shared : sharedRequests) {
      silenceMillis = Math.min(silenceMillis, shared.getSilenceMillis());
    }
    return probes.getDeadline(silenceMillis);
  }

  private void abandonFencedBrokers(FencingProbes.Result result) {
    ownConnections.forEach(
        (target, own) -> {
          if (result.showsFenced(target.address(), own.getSilenceMillis())) {
            network.closeConnection(own.connection(), reportFencing(target.address(), result));
          }
        });
    for (SharedRequest shared : sharedRequests) {
      if (shared.broker() instanceof InetSocketAddress broker
          && result.showsFenced(broker, shared.getSilenceMillis())) {
        shared.request().setFailure(reportFencing(broker, result));
      }
    }
  }

  private IOException reportFencing(InetSocketAddress broker, FencingProbes.Result result) {
    addresses.reportResponse(result.source());
    return new IOException("the cluster has fenced " + BrokerAddresses.formatAddress(broker));
  }
}

package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import io.weir.connector.kafka.client.Connection.State;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a {@link ConnectionPool} to one endpoint. Each serves one {@link Exchange} at
 * a time, so a slow request delays no other. A request that finds all of them busy opens another,
 * and takes whichever is free first: a broker that limits connections only reduces the concurrency.
 * Only the pool's thread modifies it.
 */
final class EndpointPool {
  /** Longer than the wait of a fetch. */
  static final long SILENCE_MILLIS = 1000;

  /** Most requests take less, so a burst of them needs few connections. */
  private static final long GROWTH_DELAY_MILLIS = 2;

  private static final long SETUP_BACKOFF_MILLIS = 1000;
  private static final long POLL_MILLIS = 100;

  /** Exceeds the backoff of a client whose connection was refused. */
  private static final long SHORTAGE_MILLIS = 10_000;

  /** Until these times, every pool of this process keeps only one connection to the endpoint. */
  private static final Map<Endpoint, Long> SHORTAGE_END_MILLIS = new ConcurrentHashMap<>();

  /** Requests that one broker must answer in order. */
  record Exchange(Endpoint endpoint, List<PendingRequest> requests, long startMillis) {
    boolean isDone() {
      return requests.getLast().isDone();
    }

    /** A publication waits for the requests of its transaction. */
    long getGrowthMillis() {
      ApiKeys key = requests.getFirst().builder.apiKey();
      return key == ApiKeys.END_TXN || key == ApiKeys.ADD_PARTITIONS_TO_TXN
          ? startMillis
          : startMillis + GROWTH_DELAY_MILLIS;
    }

    void setFailure(Exception failure) {
      requests.forEach(request -> request.setFailure(failure));
    }
  }

  private final ConnectionSet network;
  private final Endpoint endpoint;
  private final ArrayDeque<Exchange> queue = new ArrayDeque<>();

  /** The oldest first. They are preferred, so that a surplus becomes idle and closes. */
  private final List<Connection> connections = new ArrayList<>();

  private long nextSetupMillis;

  /** Fails all requests until {@link #nextSetupMillis}. */
  private @Nullable Exception lastingFailure;

  private volatile long responseMillis;
  private volatile boolean silent;
  private volatile boolean connected;

  EndpointPool(ConnectionSet network, Endpoint endpoint) {
    this.network = network;
    this.endpoint = endpoint;
  }

  /** Frees connections for a client that a broker has refused one of its own. Thread-safe. */
  static void reportShortage(Endpoint endpoint) {
    SHORTAGE_END_MILLIS.put(endpoint, Time.SYSTEM.milliseconds() + SHORTAGE_MILLIS);
  }

  /** Thread-safe. */
  boolean isConnected() {
    return connected;
  }

  /** Returns true if requests have long had no response. Thread-safe. */
  boolean isSilent() {
    return silent;
  }

  /** Returns the time of the last response, or 0. Thread-safe. */
  long getResponseMillis() {
    return responseMillis;
  }

  void addExchange(Exchange exchange) {
    queue.add(exchange);
  }

  /** Starts the exchanges that can start, and returns the milliseconds until the next call. */
  long dispatchExchanges(long nowMillis, int maxConnectionCount) {
    for (Connection connection : connections) {
      if (!connection.isOpen()) {
        handleEnd(connection, nowMillis);
      }
    }
    boolean shortage = nowMillis < SHORTAGE_END_MILLIS.getOrDefault(endpoint, 0L);
    if (shortage) {
      closeSurplus();
    }
    connections.removeIf(connection -> !connection.isOpen());
    if (nowMillis >= nextSetupMillis) {
      lastingFailure = null;
    } else if (lastingFailure != null) {
      failQueue(lastingFailure);
    }
    // Even a cancelled request opens the first connection, which shows whether the broker is
    // silent.
    if (connections.isEmpty() && !queue.isEmpty()) {
      connections.add(network.openConnection(endpoint, 0));
    }
    queue.removeIf(Exchange::isDone);
    for (Connection connection : connections) {
      if (connection.isIdle() && !queue.isEmpty()) {
        queue.remove().requests().forEach(request -> network.startRequest(connection, request));
      }
    }
    boolean busy = updateSilence(nowMillis);
    return Math.min(
        openConnections(nowMillis, shortage ? 1 : maxConnectionCount),
        busy ? POLL_MILLIS : Long.MAX_VALUE);
  }

  void failRequests(Exception failure) {
    failQueue(failure);
    for (Connection connection : connections) {
      connection.inFlight.forEach(request -> request.setFailure(failure));
      connection.unsent.forEach(request -> request.setFailure(failure));
    }
  }

  /** At most doubles the connections at once. Returns the milliseconds until another is due. */
  private long openConnections(long nowMillis, int maxConnectionCount) {
    if (queue.isEmpty()) {
      return Long.MAX_VALUE;
    }
    int establishedCount = countEstablished();
    int maxCount = Math.min(maxConnectionCount, 2 * establishedCount);
    int requiredCount = establishedCount;
    long waitMillis = Long.MAX_VALUE;
    for (Exchange exchange : queue) {
      long remainingMillis = Math.max(nextSetupMillis, exchange.getGrowthMillis()) - nowMillis;
      if (remainingMillis > 0) {
        waitMillis = Math.min(waitMillis, remainingMillis);
      } else if (++requiredCount > connections.size() && connections.size() < maxCount) {
        connections.add(network.openConnection(endpoint, 0));
      }
    }
    return waitMillis;
  }

  private void closeSurplus() {
    for (Connection connection : connections.reversed()) {
      if ((connection.isIdle() && countEstablished() > 1)
          || (connection.state == State.CONNECTING && countEstablished() > 0)) {
        network.closeConnection(connection, new IOException(endpoint + " limits its connections"));
      }
    }
  }

  private void handleEnd(Connection ended, long nowMillis) {
    Exception failure = requireNonNull(ended.failure);
    switch (ended.state) {
      case REFUSED, SETUP_TIMED_OUT, OTHER_CLUSTER -> {
        if (countEstablished() > 0) {
          nextSetupMillis = nowMillis + SETUP_BACKOFF_MILLIS;
        } else if (ended.state == State.OTHER_CLUSTER) {
          nextSetupMillis = nowMillis + SETUP_BACKOFF_MILLIS;
          lastingFailure = failure;
        } else {
          failQueue(failure);
        }
      }
      case REQUEST_TIMED_OUT -> {
        // Each of them could cost another timeout.
        connections.stream()
            .filter(each -> each.isIdle() && each.responseMillis <= ended.activityMillis)
            .forEach(each -> network.closeConnection(each, failure));
        if (responseMillis <= ended.activityMillis) {
          failQueue(failure);
        }
      }
      default -> {}
    }
  }

  /** Returns true if a connection waits for the broker. */
  private boolean updateSilence(long nowMillis) {
    long lastResponseMillis = responseMillis;
    long waitStartMillis = Long.MAX_VALUE;
    boolean established = countEstablished() > 0;
    for (Connection connection : connections) {
      if (connection.state == State.ESTABLISHED) {
        lastResponseMillis = Math.max(lastResponseMillis, connection.responseMillis);
      }
      if (!established || (connection.state == State.ESTABLISHED && !connection.isIdle())) {
        waitStartMillis = Math.min(waitStartMillis, connection.activityMillis);
      }
    }
    connected = established;
    responseMillis = lastResponseMillis;
    silent = nowMillis - Math.max(waitStartMillis, lastResponseMillis) > SILENCE_MILLIS;
    return waitStartMillis != Long.MAX_VALUE;
  }

  private int countEstablished() {
    int count = 0;
    for (Connection connection : connections) {
      count += connection.state == State.ESTABLISHED ? 1 : 0;
    }
    return count;
  }

  private void failQueue(Exception failure) {
    queue.forEach(exchange -> exchange.setFailure(failure));
    queue.clear();
  }
}

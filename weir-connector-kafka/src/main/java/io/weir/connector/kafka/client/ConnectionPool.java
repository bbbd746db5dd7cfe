package io.weir.connector.kafka.client;

import io.weir.connector.kafka.client.EndpointPool.Exchange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/**
 * The connections that the clients of one operator share in a process, and the thread that polls
 * them. Thread-safe. See journal/kafka-connections.md.
 */
final class ConnectionPool {
  /** Lets the successor of a client that has failed continue on the same connections. */
  private static final long LINGER_MILLIS = 5000;

  /** A shard ends one transaction while it begins the next. */
  private static final int CONNECTIONS_PER_CLIENT = 2;

  /** They serve metadata requests while all clients wait for a coordinator. */
  private static final int SPARE_CONNECTION_COUNT = 2;

  private static final long MAX_POLL_MILLIS = 1000;

  /** By {@link ClientSettings#getPoolKey}. Its lock guards each pool's {@link #clientCount}. */
  private static final Map<Object, ConnectionPool> SHARED_POOLS = new HashMap<>();

  private final @Nullable Object key;
  private final ConnectionSet network;
  private final Queue<Exchange> submitted = new ConcurrentLinkedQueue<>();
  private final Map<Endpoint, EndpointPool> endpoints = new ConcurrentHashMap<>();
  private volatile int clientCount = 1;
  private long closeMillis;

  /** Set when the thread ends. */
  private volatile @Nullable RuntimeException failure;

  private ConnectionPool(ClientSettings settings) {
    key = settings.getPoolKey();
    network = new ConnectionSet(settings, MemoryPool.NONE);
  }

  /** {@link #releasePool} must follow. */
  static ConnectionPool acquirePool(ClientSettings settings) {
    ConnectionPool existing = joinPool(settings.getPoolKey(), null);
    if (existing != null) {
      return existing;
    }
    // A login may block, so the lock is not held.
    var created = new ConnectionPool(settings);
    existing = joinPool(created.key, created);
    if (existing != null) {
      created.network.close();
      return existing;
    }
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .inheritInheritableThreadLocals(false)
            .name("kafka-connections")
            .unstarted(created::pollUntilUnused);
    thread.setContextClassLoader(settings.getPluginLoader().loader());
    thread.start();
    return created;
  }

  void releasePool() {
    synchronized (SHARED_POOLS) {
      closeMillis = key == null ? 0 : Time.SYSTEM.milliseconds() + LINGER_MILLIS;
      clientCount = clientCount - 1;
    }
    network.wakeUp();
  }

  /** Sends {@code requests} in order, on one connection that has no others. */
  void startRequests(Endpoint endpoint, List<PendingRequest> requests) {
    submitted.add(new Exchange(endpoint, requests, Time.SYSTEM.milliseconds()));
    network.wakeUp();
    failSubmitted();
  }

  /** Returns true if the requests to {@code endpoint} have long had no response. */
  boolean isSilent(Endpoint endpoint) {
    return endpoints.get(endpoint) instanceof EndpointPool pool && pool.isSilent();
  }

  boolean isConnected(Endpoint endpoint) {
    return endpoints.get(endpoint) instanceof EndpointPool pool && pool.isConnected();
  }

  boolean hasResponded(Endpoint endpoint, long sinceMillis) {
    return endpoints.get(endpoint) instanceof EndpointPool pool
        && pool.getResponseMillis() >= sinceMillis;
  }

  /**
   * Adds a client to the pool of {@code key}, or else registers {@code created} and returns null.
   */
  private static @Nullable ConnectionPool joinPool(
      @Nullable Object key, @Nullable ConnectionPool created) {
    synchronized (SHARED_POOLS) {
      ConnectionPool existing = SHARED_POOLS.get(key);
      if (existing != null) {
        existing.clientCount = existing.clientCount + 1;
      } else if (key != null && created != null) {
        SHARED_POOLS.put(key, created);
      }
      return existing;
    }
  }

  private void pollUntilUnused() {
    RuntimeException cause = new IllegalStateException("the connections to Kafka are closed");
    try (network) {
      while (clientCount > 0 || !tryRetire()) {
        network.pollNetwork(dispatchExchanges());
      }
    } catch (RuntimeException exception) {
      cause = exception;
    } finally {
      failPool(cause);
    }
  }

  private void failPool(RuntimeException cause) {
    synchronized (SHARED_POOLS) {
      SHARED_POOLS.remove(key, this);
    }
    failure = cause;
    endpoints.values().forEach(pool -> pool.failRequests(cause));
    failSubmitted();
  }

  private boolean tryRetire() {
    synchronized (SHARED_POOLS) {
      boolean unused = clientCount == 0 && Time.SYSTEM.milliseconds() >= closeMillis;
      if (unused) {
        SHARED_POOLS.remove(key, this);
      }
      return unused;
    }
  }

  /** Returns the milliseconds until the next call. */
  private long dispatchExchanges() {
    for (Exchange exchange = submitted.poll(); exchange != null; exchange = submitted.poll()) {
      endpoints
          .computeIfAbsent(exchange.endpoint(), endpoint -> new EndpointPool(network, endpoint))
          .addExchange(exchange);
    }
    long nowMillis = Time.SYSTEM.milliseconds();
    int maxConnectionCount = SPARE_CONNECTION_COUNT + CONNECTIONS_PER_CLIENT * clientCount;
    long waitMillis = MAX_POLL_MILLIS;
    for (EndpointPool pool : endpoints.values()) {
      waitMillis = Math.min(waitMillis, pool.dispatchExchanges(nowMillis, maxConnectionCount));
    }
    return waitMillis;
  }

  private void failSubmitted() {
    if (failure instanceof RuntimeException cause) {
      for (Exchange exchange = submitted.poll(); exchange != null; exchange = submitted.poll()) {
        exchange.setFailure(cause);
      }
    }
  }
}

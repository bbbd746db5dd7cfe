package io.weir.connector.kafka.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;

/** Collects the {@link MetadataViews} of at most one topic from all brokers, once. */
final class MetadataQuery {
  /** How long a response that is not required may follow the first one. */
  private static final long OPTIONAL_WAIT_MILLIS = 100;

  /** How long the first response waits for those of a majority. */
  private static final long MAJORITY_WAIT_MILLIS = 1000;

  /** While a required broker is silent, the others are asked whether it is still in sync. */
  private static final long REPETITION_INTERVAL_MILLIS = 200;

  private static final long POLL_MILLIS = 20;

  private final BrokerConnections connections;
  private final BrokerAddresses addresses;
  private final List<String> topics;
  private final MetadataViews views = new MetadataViews();
  private final Set<InetSocketAddress> requested = new HashSet<>();
  private final Map<InetSocketAddress, PendingRequest> pending = new HashMap<>();
  private final Map<InetSocketAddress, Exception> failures = new LinkedHashMap<>();
  private long firstResponseMillis;

  MetadataQuery(BrokerConnections connections, BrokerAddresses addresses, List<String> topics) {
    this.connections = connections;
    this.addresses = addresses;
    this.topics = topics;
  }

  /** Throws a permanent one of {@code failures}, such as one of authentication. */
  static IOException createUnreachableError(Collection<Exception> failures) {
    for (Exception failure : failures) {
      if (failure instanceof RuntimeException permanent) {
        throw permanent;
      }
    }
    return new IOException(
        "no broker of bootstrap-servers responded: "
            + failures.stream().map(Exception::getMessage).toList()
            + "; if they run, check the addresses and kafka.security.protocol");
  }

  /**
   * Returns the responses of the bootstrap servers that answer soon, in a query without a topic.
   */
  Map<InetSocketAddress, MetadataResponse> fetchBootstrapViews() throws IOException {
    awaitFirstResponse();
    while (mayAwaitResponses(MAJORITY_WAIT_MILLIS)) {
      pollResponses();
    }
    cancelRequests();
    return views.getViews();
  }

  /** Returns the newest view of a majority of the brokers, or else of those that respond soon. */
  MetadataResponse fetchNewestView() throws IOException {
    awaitFirstResponse();
    while (!views.hasMajority() && mayAwaitResponses(MAJORITY_WAIT_MILLIS)) {
      pollResponses();
    }
    return selectView();
  }

  /** Returns a view for which {@link MetadataViews#findMissingBrokers} returns nothing. */
  MetadataResponse fetchConfirmedView(Collection<Integer> partitions, int minAckCount)
      throws IOException {
    awaitFirstResponse();
    for (long repetitionMillis = firstResponseMillis; ; pollResponses()) {
      Set<InetSocketAddress> missing = views.findMissingBrokers(partitions, minAckCount);
      if (missing.isEmpty()) {
        if (!mayAwaitResponses(OPTIONAL_WAIT_MILLIS)) {
          return selectView();
        }
      } else if (failures.keySet().containsAll(missing)
          || Time.SYSTEM.hiResClockMs() - firstResponseMillis
              > connections.getRequestTimeoutMillis()) {
        var _ = selectView();
        throw new IOException(
            "cannot confirm the leaders of topic=%s: brokers=%s do not respond or lack its metadata, and are not fenced"
                .formatted(
                    topics.getFirst(),
                    missing.stream().map(BrokerAddresses::formatAddress).toList()));
      } else if (Time.SYSTEM.hiResClockMs() - repetitionMillis > REPETITION_INTERVAL_MILLIS) {
        repetitionMillis = Time.SYSTEM.hiResClockMs();
        requested.removeIf(each -> !pending.containsKey(each) && !failures.containsKey(each));
        startRequests(views.listBrokers());
      }
    }
  }

  private void awaitFirstResponse() throws IOException {
    startRequests(addresses.listAddresses());
    boolean resolved = false;
    for (long startMillis = Time.SYSTEM.hiResClockMs(); views.isEmpty(); ) {
      if (!resolved
          && (pending.isEmpty()
              || Time.SYSTEM.hiResClockMs() - startMillis > OPTIONAL_WAIT_MILLIS)) {
        resolved = true;
        startRequests(addresses.resolveAmbiguousNames());
      } else if (pending.isEmpty()) {
        throw createUnreachableError(failures.values());
      } else {
        pollResponses();
      }
    }
    firstResponseMillis = Time.SYSTEM.hiResClockMs();
  }

  private boolean mayAwaitResponses(long maxWaitMillis) {
    return !pending.keySet().stream().allMatch(connections::isSilent)
        && Time.SYSTEM.hiResClockMs() - firstResponseMillis < maxWaitMillis;
  }

  private void cancelRequests() {
    pending.values().forEach(PendingRequest::cancelRequest);
  }

  private MetadataResponse selectView() {
    cancelRequests();
    addresses.updateBrokers(views.listBrokers());
    views.rankAddresses().reversed().forEach(addresses::reportResponse);
    return views.getNewestView();
  }

  private void startRequests(Collection<InetSocketAddress> targets) {
    for (InetSocketAddress address : targets) {
      if (requested.add(address)) {
        pending.put(
            address,
            connections
                .startAddressedRequests(address, new MetadataRequest.Builder(topics, false))
                .getFirst());
      }
    }
  }

  private void pollResponses() {
    if (pending.values().stream().noneMatch(PendingRequest::isDone)) {
      connections.pollNetwork(POLL_MILLIS);
    }
    pending.entrySet().removeIf(entry -> collectOutcome(entry.getKey(), entry.getValue()));
    if (!topics.isEmpty()) {
      startRequests(views.listBrokers());
    }
  }

  private boolean collectOutcome(InetSocketAddress address, PendingRequest request) {
    if (!request.isDone()) {
      return false;
    }
    try {
      views.addView(address, request.getResponse());
    } catch (IOException | RuntimeException exception) {
      failures.put(address, exception);
    }
    return true;
  }
}

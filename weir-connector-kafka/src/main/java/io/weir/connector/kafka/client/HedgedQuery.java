package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;

/** Asks one more broker per interval until one responds, so that a silent one costs no timeout. */
final class HedgedQuery {
  private static final long INTERVAL_MILLIS = 100;

  private HedgedQuery() {}

  /**
   * Returns the responses of the first broker that has answered all {@code builders}, in order.
   * KRaft's brokers forward a request for the controller. With ZooKeeper they refuse it, and name
   * the controller in their metadata.
   */
  static List<AbstractResponse> sendToAnyBroker(
      BrokerConnections connections,
      BrokerAddresses addresses,
      AbstractRequest.Builder<?>... builders)
      throws IOException {
    List<AbstractResponse> responses =
        sendInTurn(connections, addresses, addresses.listAddresses(), _ -> false, builders);
    if (!isRedirection(responses)) {
      return responses;
    }
    var metadata =
        (MetadataResponse)
            sendToAnyBroker(connections, addresses, new MetadataRequest.Builder(List.of(), false))
                .getFirst();
    // The metadata may name a former controller.
    List<InetSocketAddress> brokers =
        Stream.concat(Stream.ofNullable(metadata.controller()), metadata.brokers().stream())
            .map(BrokerAddresses::getAddress)
            .distinct()
            .toList();
    return sendInTurn(connections, addresses, brokers, HedgedQuery::isRedirection, builders);
  }

  private static boolean isRedirection(List<AbstractResponse> responses) {
    return responses.stream()
        .anyMatch(response -> response.errorCounts().containsKey(Errors.NOT_CONTROLLER));
  }

  /** Returns responses that match {@code isRefusal} only if no broker has given others. */
  private static List<AbstractResponse> sendInTurn(
      BrokerConnections connections,
      BrokerAddresses addresses,
      List<InetSocketAddress> brokers,
      Predicate<List<AbstractResponse>> isRefusal,
      AbstractRequest.Builder<?>... builders)
      throws IOException {
    var candidates = new ArrayDeque<>(brokers);
    List<AbstractResponse> refusal = null;
    var started = new LinkedHashMap<InetSocketAddress, List<PendingRequest>>();
    var failures = new ArrayList<Exception>();
    for (long hedgeMillis = 0; !candidates.isEmpty() || !started.isEmpty(); ) {
      long remainingMillis = hedgeMillis - Time.SYSTEM.milliseconds();
      var done =
          started.entrySet().stream()
              .filter(each -> each.getValue().getLast().isDone())
              .findFirst();
      if (done.isPresent()) {
        InetSocketAddress address = done.get().getKey();
        try {
          var responses = new ArrayList<AbstractResponse>();
          for (PendingRequest request : requireNonNull(started.remove(address))) {
            responses.add(request.getResponse());
          }
          if (isRefusal.test(responses)) {
            refusal = responses;
            hedgeMillis = 0;
            continue;
          }
          addresses.reportResponse(address);
          started.values().forEach(requests -> requests.forEach(PendingRequest::cancelRequest));
          return responses;
        } catch (IOException | RuntimeException exception) {
          // The address may have passed to a cluster that refuses the credentials.
          failures.add(exception);
          hedgeMillis = 0;
        }
      } else if (!candidates.isEmpty() && remainingMillis <= 0) {
        InetSocketAddress address = candidates.remove();
        started.put(address, connections.startAddressedRequests(address, builders));
        hedgeMillis = Time.SYSTEM.milliseconds() + INTERVAL_MILLIS;
      } else {
        connections.pollNetwork(candidates.isEmpty() ? INTERVAL_MILLIS : remainingMillis);
      }
    }
    if (refusal != null) {
      return refusal;
    }
    throw MetadataQuery.createUnreachableError(failures);
  }
}

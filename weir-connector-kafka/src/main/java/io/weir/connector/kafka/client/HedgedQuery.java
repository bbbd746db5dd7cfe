package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;

/** Asks one more broker per interval until one responds, so that a silent one costs no timeout. */
final class HedgedQuery {
  private static final long INTERVAL_MILLIS = 100;

  private HedgedQuery() {}

  /** Returns the responses of the first broker that has answered all {@code builders}, in order. */
  static List<AbstractResponse> sendToAnyBroker(
      BrokerConnections connections,
      BrokerAddresses addresses,
      AbstractRequest.Builder<?>... builders)
      throws IOException {
    var candidates = new ArrayDeque<>(addresses.listAddresses());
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
    throw MetadataQuery.createUnreachableError(failures);
  }
}

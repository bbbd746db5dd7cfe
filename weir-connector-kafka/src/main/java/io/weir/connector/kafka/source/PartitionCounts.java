package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.BrokerClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Finds a partition count that covers every partition with records. The metadata of any broker can
 * be stale, but a partition's leader knows that partition, so all brokers are asked.
 */
final class PartitionCounts {
  /** The metadata of one broker. {@code brokers} omits those that it knows to be fenced. */
  record View(int partitionCount, Set<Node> brokers) {}

  interface ViewFetcher {
    /** Returns the views of those {@code brokers} that respond. */
    Map<Node, View> fetchViews(Set<Node> brokers) throws IOException;
  }

  /** Limits the controller's load. */
  private static final long CONTROLLER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  /** How long an answer of the controller counts while all known brokers respond. */
  private static final long CONTROLLER_LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final String topic;

  /** The start of the last request that the controller has answered. */
  private long confirmationNanos = System.nanoTime() - CONTROLLER_LEASE_NANOS;

  PartitionCounts(String topic) {
    this.topic = topic;
  }

  int fetchMaxCount(BrokerClient client) throws IOException {
    boolean leaseExpired = System.nanoTime() - confirmationNanos >= CONTROLLER_LEASE_NANOS;
    MetadataResponse response = client.fetchMetadata(topic);
    var first =
        new View(BrokerClient.getLeaders(response, topic).size(), Set.copyOf(response.brokers()));
    var silentBrokers = new HashSet<Node>();
    int count =
        findMaxCount(
            first,
            brokers -> {
              Map<Node, View> views = fetchViews(client, topic, brokers);
              brokers.stream().filter(each -> !views.containsKey(each)).forEach(silentBrokers::add);
              return views;
            });
    if (!silentBrokers.isEmpty() || hasFencedReplica(response)) {
      LockSupport.parkNanos(CONTROLLER_INTERVAL_NANOS);
    } else if (!leaseExpired) {
      return count;
    }
    return Math.max(count, fetchCurrentCount(client));
  }

  private static boolean hasFencedReplica(MetadataResponse response) {
    Set<Integer> brokerIds = response.brokersById().keySet();
    return response.topicMetadata().iterator().next().partitionMetadata().stream()
        .anyMatch(partition -> !brokerIds.containsAll(partition.replicaIds));
  }

  /**
   * A broker that is fenced only in stale views may have returned, or an unknown one may have
   * joined, and lead an added partition. So this asks a broker that the controller still answers.
   */
  private int fetchCurrentCount(BrokerClient client) throws IOException {
    long startNanos = System.nanoTime();
    try {
      int count = BrokerClient.getLeaders(client.fetchCurrentMetadata(topic), topic).size();
      confirmationNanos = startNanos;
      return count;
    } catch (UnsupportedVersionException _) {
      // A broker before Kafka 2.4 lacks the request, so only the brokers' views count.
      confirmationNanos = startNanos;
      return 0;
    } catch (IOException exception) {
      throw new IOException(
          "the watermark waits for a broker that reaches Kafka's controller, unless the source has EventTime.withFixedPartitions(): "
              + exception.getMessage(),
          exception);
    }
  }

  /** Throws an IOException while a broker neither responds nor is fenced. */
  static int findMaxCount(View first, ViewFetcher fetcher) throws IOException {
    var views = new ArrayList<>(List.of(first));
    var requested = new HashSet<Node>();
    var responded = new HashSet<Node>();
    for (int index = 0; index < views.size(); index++) {
      var brokers = new HashSet<>(views.get(index).brokers());
      brokers.removeAll(requested);
      if (requested.addAll(brokers)) {
        Map<Node, View> responses = fetcher.fetchViews(brokers);
        responded.addAll(responses.keySet());
        views.addAll(responses.values());
      }
    }
    for (Node broker : requested) {
      if (!responded.contains(broker)
          && views.stream().allMatch(view -> view.brokers().contains(broker))) {
        throw new IOException(
            "the watermark waits for the partition count of broker="
                + broker
                + ", unless the source has EventTime.withFixedPartitions()");
      }
    }
    return views.stream().mapToInt(View::partitionCount).max().orElseThrow();
  }

  private static Map<Node, View> fetchViews(BrokerClient client, String topic, Set<Node> brokers)
      throws IOException {
    var views = new HashMap<Node, View>();
    for (Node broker : brokers) {
      client.startFallibleRequest(
          broker,
          new MetadataRequest.Builder(List.of(topic), false),
          request -> {
            try {
              MetadataResponse response = request.getResponse();
              int partitionCount =
                  response.topicMetadata().iterator().next().partitionMetadata().size();
              views.put(broker, new View(partitionCount, Set.copyOf(response.brokers())));
            } catch (IOException _) {
              // The other views show whether the broker is fenced.
            }
          });
    }
    client.awaitResponses();
    return views;
  }
}

package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.apache.kafka.common.requests.MetadataResponse.TopicMetadata;

/**
 * The metadata that several brokers have of one topic. A broker that has lost its controller keeps
 * answering with its last metadata, and still acts as the leader of its former partitions.
 */
final class MetadataViews {
  private final Map<InetSocketAddress, MetadataResponse> views = new LinkedHashMap<>();

  void addView(InetSocketAddress address, MetadataResponse view) {
    views.put(address, view);
  }

  Map<InetSocketAddress, MetadataResponse> getViews() {
    return views;
  }

  boolean isEmpty() {
    return views.isEmpty();
  }

  /** Returns the brokers that are not fenced in at least one view. */
  Set<InetSocketAddress> listBrokers() {
    return views.values().stream()
        .flatMap(view -> view.brokers().stream())
        .map(BrokerAddresses::getAddress)
        .collect(Collectors.toSet());
  }

  boolean hasMajority() {
    Set<InetSocketAddress> brokers = listBrokers();
    return 2 * brokers.stream().filter(views::containsKey).count() > brokers.size();
  }

  /** Returns the addresses that have responded, with that of the newest view first. */
  List<InetSocketAddress> rankAddresses() {
    Comparator<InetSocketAddress> byVotes = Comparator.comparingLong(this::countVotes);
    // Epochs order only the views of one topic id. Between ids, the least fenced broker decides.
    Uuid topicId =
        getTopicId(
            views.keySet().stream()
                .max(byVotes.thenComparing(each -> getTopic(each).error() == Errors.NONE))
                .orElseThrow());
    return views.keySet().stream()
        .sorted(
            Comparator.<InetSocketAddress, Boolean>comparing(
                    each -> getTopicId(each).equals(topicId))
                .thenComparingLong(this::sumEpochs)
                .thenComparing(byVotes)
                .reversed())
        .toList();
  }

  MetadataResponse getNewestView() {
    return requireNonNull(views.get(rankAddresses().getFirst()));
  }

  /**
   * Returns the brokers that must still respond to prove that, before the first request, no
   * successor of the newest view's leaders had accepted a record for {@code partitions}.
   *
   * <p>A successor is elected from the in-sync replicas, and knows its own epoch. So do all the
   * replicas that have acknowledged its records. The absence of a topic needs every broker.
   *
   * @param minAckCount the least number of replicas that acknowledge a relevant record
   */
  Set<InetSocketAddress> findMissingBrokers(Collection<Integer> partitions, int minAckCount) {
    InetSocketAddress newest = rankAddresses().getFirst();
    MetadataResponse view = requireNonNull(views.get(newest));
    Uuid topicId = getTopicId(newest);
    if (getTopic(newest).error() != Errors.NONE) {
      return findUnconfirmed(view.brokers().stream(), topicId);
    }
    Map<Integer, Node> brokers = view.brokersById();
    var missing = new HashSet<InetSocketAddress>();
    for (PartitionMetadata partition : getTopic(newest).partitionMetadata()) {
      if (partitions.contains(partition.partition())) {
        long confirmingCount =
            partition.replicaIds.stream()
                .map(brokers::get)
                .filter(node -> node != null && confirmsTopic(node, topicId))
                .count();
        boolean intersectsQuorum =
            confirmingCount > 0 && partition.replicaIds.size() - confirmingCount < minAckCount;
        Stream<Integer> required =
            intersectsQuorum ? partition.leaderId.stream() : partition.inSyncReplicaIds.stream();
        missing.addAll(
            findUnconfirmed(required.filter(brokers::containsKey).map(brokers::get), topicId));
      }
    }
    return missing;
  }

  private Set<InetSocketAddress> findUnconfirmed(Stream<Node> brokers, Uuid topicId) {
    return brokers
        .filter(node -> !confirmsTopic(node, topicId))
        .map(BrokerAddresses::getAddress)
        .collect(Collectors.toSet());
  }

  private boolean confirmsTopic(Node broker, Uuid topicId) {
    InetSocketAddress address = BrokerAddresses.getAddress(broker);
    return views.containsKey(address) && getTopicId(address).equals(topicId);
  }

  /** Returns the number of views in which {@code address} is a broker that is not fenced. */
  private long countVotes(InetSocketAddress address) {
    return views.values().stream()
        .flatMap(view -> view.brokers().stream())
        .filter(node -> BrokerAddresses.getAddress(node).equals(address))
        .count();
  }

  /** Grows with each election and each added partition. */
  private long sumEpochs(InetSocketAddress address) {
    return getTopic(address).partitionMetadata().stream()
        .mapToLong(partition -> partition.leaderEpoch.orElse(0) + 1L)
        .sum();
  }

  /** Returns zero if the broker does not know the topic. */
  private Uuid getTopicId(InetSocketAddress address) {
    return getTopic(address).topicId();
  }

  private TopicMetadata getTopic(InetSocketAddress address) {
    return requireNonNull(views.get(address)).topicMetadata().iterator().next();
  }
}

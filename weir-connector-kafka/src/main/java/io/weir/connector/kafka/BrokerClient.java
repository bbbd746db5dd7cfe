package io.weir.connector.kafka;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;

/**
 * Sends Kafka requests through the client library's network layer, so that batches pass without
 * per-record objects. One thread uses it. An IOException is transient; an unchecked exception is
 * not.
 */
final class BrokerClient implements AutoCloseable {
  private static final long TOPIC_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long CONNECT_INTERVAL_MILLIS = 100;

  /** Receives a response. */
  interface ResponseHandler<R> {
    void handleResponse(R response) throws IOException;
  }

  private interface Completion {
    void runHandler() throws IOException;
  }

  private final BrokerAddresses addresses;
  private final Map<InetSocketAddress, Node> metadataNodes = new HashMap<>();
  private final Metrics metrics = new Metrics();
  private final NetworkClient client;
  private final int requestTimeoutMillis;
  private final long connectTimeoutMillis;
  private final ArrayDeque<Completion> completions = new ArrayDeque<>();

  BrokerClient(KafkaSettings settings) {
    this(settings, MemoryPool.NONE);
  }

  BrokerClient(KafkaSettings settings, MemoryPool responseBuffers) {
    AdminClientConfig config = settings.createConfig();
    addresses = settings.getAddresses();
    requestTimeoutMillis = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
    connectTimeoutMillis =
        config.getLong(AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG);
    client = NetworkClients.createClient(config, metrics, responseBuffers);
  }

  /** Throws the exception that suits {@code errorCode}, if it is an error. */
  static void checkError(short errorCode, String operation) throws IOException {
    Errors error = Errors.forCode(errorCode);
    if (error != Errors.NONE) {
      String message = "cannot " + operation + ": " + error + ": " + error.message();
      if (error.exception() instanceof RetriableException || error == Errors.UNKNOWN_SERVER_ERROR) {
        throw new IOException(message);
      }
      throw new IllegalStateException(message, error.exception());
    }
  }

  /** Returns the partition count of a topic that must exist. */
  static int fetchPartitionCount(KafkaSettings settings, String topic) throws IOException {
    try (var client = new BrokerClient(settings)) {
      return client.fetchLeaders(topic).size();
    }
  }

  /** Starts a request, whose handler a later {@link #pollResponses} calls. */
  @SuppressWarnings("unchecked")
  <R extends AbstractResponse> void startRequest(
      Node node, AbstractRequest.Builder<?> request, ResponseHandler<R> handler)
      throws IOException {
    transmitRequest(
        node,
        request,
        response -> completions.add(() -> handler.handleResponse((R) getBody(node, response))));
  }

  /** Waits up to {@code timeoutMillis} for responses, or for {@link #wakeUp}. */
  void pollResponses(long timeoutMillis) throws IOException {
    client.poll(completions.isEmpty() ? timeoutMillis : 0, Time.SYSTEM.milliseconds());
    while (!completions.isEmpty()) {
      completions.remove().runHandler();
    }
  }

  void awaitResponses() throws IOException {
    while (client.hasInFlightRequests() || !completions.isEmpty()) {
      pollResponses(1000);
    }
  }

  /** Waits for the response. It calls no handler, so an exception concerns only this request. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  <R extends AbstractResponse> R sendRequest(Node node, AbstractRequest.Builder<?> request)
      throws IOException {
    var result = new ArrayList<ClientResponse>(1);
    transmitRequest(node, request, result::add);
    while (result.isEmpty()) {
      client.poll(requestTimeoutMillis, Time.SYSTEM.milliseconds());
    }
    return (R) getBody(node, result.getFirst());
  }

  private void transmitRequest(
      Node node, AbstractRequest.Builder<?> request, RequestCompletionHandler callback)
      throws IOException {
    if (node.isEmpty()) {
      throw new IOException("a partition has no leader");
    }
    if (!client.ready(node, Time.SYSTEM.milliseconds())
        && !NetworkClientUtils.awaitReady(client, node, Time.SYSTEM, connectTimeoutMillis)) {
      throw new IOException("timeout while connecting to " + node);
    }
    long nowMillis = Time.SYSTEM.milliseconds();
    client.send(
        client.newClientRequest(
            node.idString(), request, nowMillis, true, requestTimeoutMillis, callback),
        nowMillis);
  }

  /** Returns each partition's leader, or an empty node if it has none. */
  List<Node> fetchLeaders(String topic) throws IOException {
    return getLeaders(fetchMetadata(topic), topic);
  }

  TopicLayout fetchLayout(String topic) throws IOException {
    MetadataResponse response = fetchMetadata(topic);
    MetadataResponse.TopicMetadata metadata = response.topicMetadata().iterator().next();
    return new TopicLayout(
        metadata.topicId(),
        getLeaders(response, topic),
        metadata.partitionMetadata().stream()
            .sorted(Comparator.comparingInt(MetadataResponse.PartitionMetadata::partition))
            .map(partition -> partition.leaderEpoch.orElse(-1))
            .toList());
  }

  /**
   * Returns the leaders of a topic, which it first creates unless it exists. A {@code replicaCount}
   * of -1 is the cluster's default.
   */
  List<Node> ensureTopic(
      String topic, int partitionCount, int replicaCount, Map<String, String> configuration)
      throws IOException {
    MetadataResponse response = fetchMetadata(topic);
    if (!response.errors().isEmpty()) {
      createTopic(topic, partitionCount, replicaCount, configuration);
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(requestTimeoutMillis);
    while (!response.errors().isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(TOPIC_POLL_NANOS);
      response = fetchMetadata(topic);
    }
    List<Node> leaders = getLeaders(response, topic);
    if (leaders.size() < partitionCount) {
      throw new IllegalStateException(
          "topic "
              + topic
              + " has partitionCount="
              + leaders.size()
              + " instead of "
              + partitionCount);
    }
    return leaders;
  }

  MetadataResponse fetchMetadata(String topic) throws IOException {
    MetadataResponse response = sendToAnyBroker(new MetadataRequest.Builder(List.of(topic), false));
    addresses.updateBrokers(response.brokers());
    return response;
  }

  static List<Node> getLeaders(MetadataResponse response, String topic) throws IOException {
    MetadataResponse.TopicMetadata metadata = response.topicMetadata().iterator().next();
    checkError(metadata.error().code(), "find topic " + topic);
    return metadata.partitionMetadata().stream()
        .sorted(Comparator.comparingInt(MetadataResponse.PartitionMetadata::partition))
        .map(partition -> partition.leaderId.map(response.brokersById()::get).orElse(Node.noNode()))
        .toList();
  }

  /**
   * Returns a coordinator under its own node id, so that its requests never queue behind a fetch.
   */
  Node findCoordinator(FindCoordinatorRequest.CoordinatorType type, String key) throws IOException {
    FindCoordinatorResponse response =
        sendToAnyBroker(
            new FindCoordinatorRequest.Builder(
                new FindCoordinatorRequestData()
                    .setKeyType(type.id())
                    .setCoordinatorKeys(List.of(key))));
    var coordinator = response.coordinators().getFirst();
    checkError(coordinator.errorCode(), "find the coordinator of " + key);
    return new Node(
        Integer.MAX_VALUE - coordinator.nodeId(), coordinator.host(), coordinator.port());
  }

  private void createTopic(
      String topic, int partitionCount, int replicaCount, Map<String, String> configuration)
      throws IOException {
    var description =
        new CreateTopicsRequestData.CreatableTopic()
            .setName(topic)
            .setNumPartitions(partitionCount)
            .setReplicationFactor((short) replicaCount);
    configuration.forEach(
        (name, value) ->
            description
                .configs()
                .add(
                    new CreateTopicsRequestData.CreatableTopicConfig()
                        .setName(name)
                        .setValue(value)));
    var request = new CreateTopicsRequestData().setTimeoutMs(requestTimeoutMillis);
    request.topics().add(description);
    CreateTopicsResponse response = sendToAnyBroker(new CreateTopicsRequest.Builder(request));
    short errorCode = response.data().topics().iterator().next().errorCode();
    if (errorCode != Errors.TOPIC_ALREADY_EXISTS.code()) {
      checkError(errorCode, "create topic " + topic);
    }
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

  <R extends AbstractResponse> R sendToAnyBroker(AbstractRequest.Builder<?> request)
      throws IOException {
    var failures = new ArrayList<String>();
    var candidates = new ArrayList<>(addresses.listAddresses());
    while (!candidates.isEmpty()) {
      List<Node> nodes = candidates.stream().map(this::getMetadataNode).toList();
      int index = awaitFirstConnection(nodes);
      if (index < 0) {
        failures.add("timeout while connecting to " + nodes);
        break;
      }
      InetSocketAddress address = candidates.remove(index);
      try {
        R response = sendRequest(nodes.get(index), request);
        addresses.reportResponse(address);
        return response;
      } catch (IOException exception) {
        failures.add(exception.getMessage());
      }
    }
    throw new IOException("no broker of bootstrap-servers responded: " + failures);
  }

  /** A negative node id gives the address its own connection, on which no fetch waits. */
  private Node getMetadataNode(InetSocketAddress address) {
    int nodeId = -1 - metadataNodes.size();
    return metadataNodes.computeIfAbsent(
        address, _ -> new Node(nodeId, address.getHostString(), address.getPort()));
  }

  /**
   * Connects to one more of {@code nodes} per interval, so that a silent one does not cost the
   * connection timeout. Returns the index of the first that is ready or has failed, or -1 after the
   * timeout.
   */
  private int awaitFirstConnection(List<Node> nodes) {
    long timeoutMillis = connectTimeoutMillis + (nodes.size() - 1) * CONNECT_INTERVAL_MILLIS;
    for (Timer timer = Time.SYSTEM.timer(timeoutMillis); ; timer.update()) {
      long startedCount = Math.min(nodes.size(), 1 + timer.elapsedMs() / CONNECT_INTERVAL_MILLIS);
      for (int index = 0; index < startedCount; index++) {
        Node node = nodes.get(index);
        NetworkClientUtils.maybeThrowAuthFailure(client, node);
        if (client.ready(node, timer.currentTimeMs()) || client.connectionFailed(node)) {
          closeConnections(
              nodes.stream().limit(startedCount).filter(other -> !other.equals(node)).toList());
          return index;
        }
      }
      if (timer.isExpired()) {
        closeConnections(nodes);
        return -1;
      }
      client.poll(
          CONNECT_INTERVAL_MILLIS - timer.elapsedMs() % CONNECT_INTERVAL_MILLIS,
          timer.currentTimeMs());
    }
  }

  /** Also cancels their handshakes, for which {@link #awaitResponses} would wait. */
  private void closeConnections(List<Node> nodes) {
    nodes.forEach(node -> client.close(node.idString()));
  }

  private static AbstractResponse getBody(Node node, ClientResponse response) throws IOException {
    if (response.versionMismatch() != null) {
      throw response.versionMismatch();
    }
    if (response.wasDisconnected()) {
      throw new IOException("disconnected from " + node);
    }
    return response.responseBody();
  }
}

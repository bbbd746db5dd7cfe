package io.weir.connector.kafka.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.ListPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ListPartitionReassignmentsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Sends Kafka requests through the client library's network layer, so that batches pass without
 * per-record objects. One thread uses it. An IOException is transient; an unchecked exception is
 * not.
 */
public final class BrokerClient implements AutoCloseable {
  private static final long TOPIC_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Receives a response. */
  public interface ResponseHandler<R> {
    void handleResponse(R response) throws IOException;
  }

  private record Completion(PendingRequest request, ResponseHandler<PendingRequest> handler) {}

  private final BrokerAddresses addresses;
  private final ClusterIdentity identity;
  private final BrokerConnections connections;
  private final int requestTimeoutMillis;
  private final List<Completion> completions = new ArrayList<>();
  private volatile boolean stopRequested;
  private long maxPollMillis = Long.MAX_VALUE;

  public BrokerClient(ClientSettings settings) {
    this(settings, MemoryPool.NONE);
  }

  BrokerClient(ClientSettings settings, MemoryPool responseBuffers) {
    addresses = settings.getAddresses();
    identity = settings.getClusterIdentity();
    connections = new BrokerConnections(settings, responseBuffers);
    requestTimeoutMillis = connections.getRequestTimeoutMillis();
  }

  /** Throws the exception that suits {@code errorCode}, if it is an error. */
  public static void checkError(short errorCode, String operation) throws IOException {
    Errors error = Errors.forCode(errorCode);
    if (error != Errors.NONE) {
      String message = "cannot " + operation + ": " + error + ": " + error.message();
      if (error.exception() instanceof RetriableException || error == Errors.UNKNOWN_SERVER_ERROR) {
        throw new IOException(message, error.exception());
      }
      throw new IllegalStateException(message, error.exception());
    }
  }

  /** Returns the partition count of a topic that must exist. */
  public static int fetchPartitionCount(ClientSettings settings, String topic) throws IOException {
    try (var client = new BrokerClient(settings)) {
      return client.fetchLeaders(topic).size();
    }
  }

  /** Connects to every unfenced broker, since each can be a leader or a coordinator. */
  public static void checkConnections(ClientSettings settings) throws IOException {
    try (var client = new BrokerClient(settings)) {
      MetadataResponse metadata =
          client.sendToAnyBroker(new MetadataRequest.Builder(List.of(), false));
      var requests = new HashMap<Node, AbstractRequest.Builder<?>>();
      metadata.brokers().forEach(broker -> requests.put(broker, new ApiVersionsRequest.Builder()));
      var _ = client.sendRequests(requests);
    }
  }

  /** Returns the id of the only cluster that this client may use. */
  String fetchClusterId() throws IOException {
    if (identity.findId() == null) {
      identity.adoptId(new MetadataQuery(connections, addresses, List.of()).fetchBootstrapViews());
    }
    return requireNonNull(identity.findId());
  }

  /** Starts a request. A later {@link #pollResponses} calls its handler, or throws its failure. */
  public <R extends AbstractResponse> void startRequest(
      Node node, AbstractRequest.Builder<?> request, ResponseHandler<R> handler) {
    startFallibleRequest(node, request, outcome -> handler.handleResponse(outcome.getResponse()));
  }

  /**
   * Like {@link #startRequest}, on the client's own connection with that index, of which 0 is
   * {@link Route#DATA}. A broker handles only one request of a connection at a time.
   */
  public <R extends AbstractResponse> void startParallelRequest(
      Node node,
      int connectionIndex,
      AbstractRequest.Builder<?> request,
      ResponseHandler<R> handler) {
    completions.add(
        new Completion(
            connections.startRequest(node, Route.DATA, connectionIndex, request),
            outcome -> handler.handleResponse(outcome.getResponse())));
  }

  /** Starts a request whose handler also receives its failure. */
  public void startFallibleRequest(
      Node node, AbstractRequest.Builder<?> request, ResponseHandler<PendingRequest> handler) {
    startFallibleRequest(node, Route.selectDefault(request), request, handler);
  }

  public void startFallibleRequest(
      Node node,
      Route route,
      AbstractRequest.Builder<?> request,
      ResponseHandler<PendingRequest> handler) {
    completions.add(new Completion(connections.startRequest(node, route, request), handler));
  }

  /** Waits up to {@code timeoutMillis} for responses, or for {@link #wakeUp}. */
  public void pollResponses(long timeoutMillis) throws IOException {
    connections.pollNetwork(findCompletion() < 0 ? Math.min(timeoutMillis, maxPollMillis) : 0);
    maxPollMillis = Long.MAX_VALUE;
    for (int index = findCompletion(); index >= 0; index = findCompletion()) {
      Completion completion = completions.remove(index);
      completion.handler().handleResponse(completion.request());
    }
  }

  /** Makes the next {@link #pollResponses} return within {@code millis}. */
  public void limitNextPoll(long millis) {
    maxPollMillis = Math.min(maxPollMillis, millis);
  }

  public void awaitResponses() throws IOException {
    while (!completions.isEmpty()) {
      pollResponses(requestTimeoutMillis);
    }
  }

  /** Waits for the response. It calls no handler, so an exception concerns only this request. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <R extends AbstractResponse> R sendRequest(Node node, AbstractRequest.Builder<?> request)
      throws IOException {
    return this.<R>sendRequests(Map.of(node, request)).getFirst();
  }

  /** Sends to the nodes in parallel, like {@link #sendRequest}. */
  <R extends AbstractResponse> List<R> sendRequests(Map<Node, AbstractRequest.Builder<?>> requests)
      throws IOException {
    var started = new ArrayList<PendingRequest>();
    requests.forEach(
        (node, request) ->
            started.add(connections.startRequest(node, Route.selectDefault(request), request)));
    var responses = new ArrayList<R>();
    for (PendingRequest pending : started) {
      while (!pending.isDone()) {
        connections.pollNetwork(requestTimeoutMillis);
      }
      responses.add(pending.getResponse());
    }
    return responses;
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public <R extends AbstractResponse> R sendToAnyBroker(AbstractRequest.Builder<?> request)
      throws IOException {
    var _ = fetchClusterId();
    return (R) HedgedQuery.sendToAnyBroker(connections, addresses, request).getFirst();
  }

  /**
   * Returns the metadata of a broker that has just reached the controller. Only the controller
   * answers the first request. With KRaft, it also denies the permission. With ZooKeeper, any
   * broker does that, but the controller is one of the brokers whose metadata a caller can compare.
   */
  public MetadataResponse fetchCurrentMetadata(String topic) throws IOException {
    var _ = fetchClusterId();
    var request =
        new ListPartitionReassignmentsRequestData()
            .setTimeoutMs(requestTimeoutMillis)
            .setTopics(
                List.of(
                    new ListPartitionReassignmentsRequestData.ListPartitionReassignmentsTopics()
                        .setName(topic)));
    List<AbstractResponse> responses =
        HedgedQuery.sendToAnyBroker(
            connections,
            addresses,
            new ListPartitionReassignmentsRequest.Builder(request),
            new MetadataRequest.Builder(List.of(topic), false));
    short errorCode =
        ((ListPartitionReassignmentsResponse) responses.getFirst()).data().errorCode();
    if (errorCode != Errors.CLUSTER_AUTHORIZATION_FAILED.code()) {
      checkError(errorCode, "reach the controller");
    }
    return (MetadataResponse) responses.getLast();
  }

  public long getThrottleMillis() {
    return connections.getThrottleMillis();
  }

  public long getThrottleCount() {
    return connections.getThrottleCount();
  }

  /** Returns each partition's leader, or an empty node if it has none. */
  public List<Node> fetchLeaders(String topic) throws IOException {
    return getLeaders(fetchMetadata(topic), topic);
  }

  public TopicLayout fetchLayout(String topic) throws IOException {
    return TopicLayout.parseResponse(fetchMetadata(topic), topic);
  }

  /** Throws unless {@link #fetchConfirmedMetadata} still has the leaders of {@code layout}. */
  public void confirmLeaders(TopicLayout layout, Collection<Integer> partitions, int minAckCount)
      throws IOException {
    TopicLayout confirmed =
        TopicLayout.parseResponse(
            fetchConfirmedMetadata(layout.topic(), partitions, minAckCount), layout.topic());
    for (int partition : partitions) {
      if (!confirmed.hasSameLeader(layout, partition)) {
        throw new IOException(
            "the leader of topic=%s partition=%d has changed".formatted(layout.topic(), partition));
      }
    }
  }

  /**
   * Returns the leaders of a topic, which it first creates unless it exists. A {@code replicaCount}
   * of -1 is the cluster's default.
   */
  public List<Node> ensureTopic(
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

  /** Returns metadata that may be stale, so it suits only requests that a former leader refuses. */
  public MetadataResponse fetchMetadata(String topic) throws IOException {
    return createQuery(topic).fetchNewestView();
  }

  /**
   * Returns metadata whose leaders of {@code partitions} have every record that {@code minAckCount}
   * replicas had acknowledged before this call.
   */
  public MetadataResponse fetchConfirmedMetadata(
      String topic, Collection<Integer> partitions, int minAckCount) throws IOException {
    return createQuery(topic).fetchConfirmedView(partitions, minAckCount);
  }

  private MetadataQuery createQuery(String topic) throws IOException {
    var _ = fetchClusterId();
    return new MetadataQuery(connections, addresses, List.of(topic));
  }

  public static List<Node> getLeaders(MetadataResponse response, String topic) throws IOException {
    MetadataResponse.TopicMetadata metadata = response.topicMetadata().iterator().next();
    checkError(metadata.error().code(), "find topic " + topic);
    return metadata.partitionMetadata().stream()
        .sorted(Comparator.comparingInt(MetadataResponse.PartitionMetadata::partition))
        .map(partition -> partition.leaderId.map(response.brokersById()::get).orElse(Node.noNode()))
        .toList();
  }

  public Node findCoordinator(FindCoordinatorRequest.CoordinatorType type, String key)
      throws IOException {
    return findCoordinators(type, List.of(key)).getFirst();
  }

  /** Returns the results of {@link #findCoordinator} for all {@code keys}, with one request. */
  public List<Node> findCoordinators(FindCoordinatorRequest.CoordinatorType type, List<String> keys)
      throws IOException {
    return parseCoordinators(sendToAnyBroker(createCoordinatorRequest(type, keys)), keys);
  }

  /** Returns true if {@code broker} names {@code coordinator}. */
  public boolean confirmsCoordinator(Node broker, String transactionalId, Node coordinator)
      throws IOException {
    List<String> keys = List.of(transactionalId);
    var request =
        createCoordinatorRequest(FindCoordinatorRequest.CoordinatorType.TRANSACTION, keys);
    Node named = parseCoordinators(sendRequest(broker, request), keys).getFirst();
    return BrokerAddresses.getAddress(named).equals(BrokerAddresses.getAddress(coordinator));
  }

  private static FindCoordinatorRequest.Builder createCoordinatorRequest(
      FindCoordinatorRequest.CoordinatorType type, List<String> keys) {
    return new FindCoordinatorRequest.Builder(
        new FindCoordinatorRequestData().setKeyType(type.id()).setCoordinatorKeys(keys));
  }

  private static List<Node> parseCoordinators(FindCoordinatorResponse response, List<String> keys)
      throws IOException {
    var nodes = new ArrayList<Node>();
    for (String key : keys) {
      var coordinator = response.coordinatorByKey(key).orElseThrow();
      checkError(coordinator.errorCode(), "find the coordinator of " + key);
      nodes.add(new Node(coordinator.nodeId(), coordinator.host(), coordinator.port()));
    }
    return nodes;
  }

  /**
   * Opens {@link Route#DATA} during the next polls. A failure is left for the first request to
   * report.
   */
  public void startConnection(Node node) {
    var _ = connections.startRequest(node, Route.DATA, new ApiVersionsRequest.Builder());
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
  public void wakeUp() {
    connections.wakeUp();
  }

  /** Ends the repetition of throttled fetches. Any thread may call it. */
  void requestStop() {
    stopRequested = true;
  }

  boolean isStopRequested() {
    return stopRequested;
  }

  @Override
  public void close() {
    connections.close();
  }

  /** Returns the index of the oldest request that is done, or -1. */
  private int findCompletion() {
    for (int index = 0; index < completions.size(); index++) {
      if (completions.get(index).request().isDone()) {
        return index;
      }
    }
    return -1;
  }
}

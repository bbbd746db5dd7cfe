package io.weir.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/**
 * Speaks Kafka's protocol on loopback, with the metadata and the log of one partition that a test
 * gives it. Brokers share no state, so one can be stale.
 */
public final class FakeBroker implements AutoCloseable {
  public static final String TOPIC = "topic";
  public static final Uuid TOPIC_ID = new Uuid(1, 2);

  public final Node node;

  /** A handler that returns null leaves the request unanswered. */
  public final Map<ApiKeys, Function<AbstractRequest, ApiMessage>> handlers =
      new ConcurrentHashMap<>();

  public final List<AbstractRequest> requests = new CopyOnWriteArrayList<>();

  /** The log has a batch of one record for each offset below this. */
  public volatile long endOffset;

  public volatile long highWatermark;
  public volatile Uuid topicId = TOPIC_ID;
  public volatile int partitionCount = 1;
  public volatile String clusterId = "cluster";

  /** Runs before the broker reads a new connection, and closes it by returning false. */
  public volatile BooleanSupplier connectionFilter = () -> true;

  /** The pause after each byte of a response to a fetch. */
  public volatile Duration fetchByteDelay = Duration.ZERO;

  /** Returns the batch at an offset, or null if compaction has removed it. */
  public volatile LongFunction<MemoryRecords> batches = offset -> createBatch(offset, 0);

  private final ServerSocket server;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile List<FakeBroker> unfencedBrokers = List.of(this);
  private volatile int leaderEpoch;

  public FakeBroker(int id) throws IOException {
    server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    node = new Node(id, "127.0.0.1", server.getLocalPort());
    handlers.put(ApiKeys.API_VERSIONS, _ -> listVersions());
    handlers.put(ApiKeys.METADATA, request -> describeTopic((MetadataRequest) request));
    handlers.put(ApiKeys.LIST_OFFSETS, request -> listOffsets((ListOffsetsRequest) request));
    handlers.put(ApiKeys.FETCH, request -> fetchRecords((FetchRequest) request));
    handlers.put(
        ApiKeys.DESCRIBE_CONFIGS,
        _ ->
            new DescribeConfigsResponseData()
                .setResults(List.of(new DescribeConfigsResponseData.DescribeConfigsResult())));
    handlers.put(
        ApiKeys.LIST_PARTITION_REASSIGNMENTS, _ -> new ListPartitionReassignmentsResponseData());
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  public static KafkaSettings createSettings(
      Map<String, String> moreParameters, FakeBroker... servers) {
    var parameters = new HashMap<>(moreParameters);
    parameters.put(
        "bootstrap-servers",
        Arrays.stream(servers)
            .map(broker -> broker.node.host() + ":" + broker.node.port())
            .collect(Collectors.joining(",")));
    return KafkaSettings.fromParameters(parameters);
  }

  /** Returns a batch of leader epoch 0 with one record, whose value is its offset. */
  public static MemoryRecords createBatch(long offset, long timestamp) {
    var record = new SimpleRecord(timestamp, Long.toString(offset).getBytes(UTF_8));
    return MemoryRecords.withRecords(offset, Compression.NONE, 0, record);
  }

  /** The {@code unfenced} brokers are in sync, and lead in turn. The replicas are 1 to 3. */
  public void setMetadata(int epoch, FakeBroker... unfenced) {
    leaderEpoch = epoch;
    unfencedBrokers = List.of(unfenced);
  }

  public void setRecordCount(long count) {
    endOffset = count;
    highWatermark = count;
  }

  /** Makes this broker the coordinator of all groups. */
  public void serveGroupOffsets(Function<String, OffsetFetchResponsePartitions> offsetsByGroup) {
    handlers.put(
        ApiKeys.FIND_COORDINATOR,
        request -> {
          String key = ((FindCoordinatorRequest) request).data().coordinatorKeys().getFirst();
          return FindCoordinatorResponse.prepareResponse(Errors.NONE, key, node).data();
        });
    handlers.put(
        ApiKeys.OFFSET_FETCH,
        request -> {
          String group = ((OffsetFetchRequest) request).groupIds().getFirst();
          var partition = offsetsByGroup.apply(group);
          var topic =
              new OffsetFetchResponseTopics().setName(TOPIC).setPartitions(List.of(partition));
          return new OffsetFetchResponseData()
              .setGroups(
                  List.of(
                      new OffsetFetchResponseGroup().setGroupId(group).setTopics(List.of(topic))));
        });
  }

  public long countRequests(ApiKeys key) {
    return requests.stream().filter(request -> request.apiKey() == key).count();
  }

  /** Includes the connections that are closed. */
  public int countConnections() {
    return sockets.size();
  }

  public long countOpenConnections() {
    return sockets.stream().filter(socket -> !socket.isClosed()).count();
  }

  @Override
  public void close() throws IOException {
    server.close();
    closeConnections();
  }

  public void closeConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = server.accept();
        socket.setTcpNoDelay(true);
        sockets.add(socket);
        if (server.isClosed()) {
          // close() may have iterated over the sockets before this one was added.
          socket.close();
          return;
        }
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket));
      }
    } catch (IOException _) {
      // The broker is closed.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      if (!connectionFilter.getAsBoolean()) {
        return;
      }
      var input = new DataInputStream(socket.getInputStream());
      var output = new DataOutputStream(socket.getOutputStream());
      while (true) {
        ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
        RequestHeader header = RequestHeader.parse(frame);
        ApiKeys key = header.apiKey();
        AbstractRequest request =
            AbstractRequest.parseRequest(key, header.apiVersion(), new ByteBufferAccessor(frame))
                .request;
        requests.add(request);
        ApiMessage response = handlers.getOrDefault(key, _ -> null).apply(request);
        if (response == null) {
          input.transferTo(OutputStream.nullOutputStream());
          return;
        }
        byte[] bytes =
            Utils.toArray(
                RequestUtils.serialize(
                    new ResponseHeaderData().setCorrelationId(header.correlationId()),
                    key.responseHeaderVersion(header.apiVersion()),
                    response,
                    header.apiVersion()));
        output.writeInt(bytes.length);
        if (key == ApiKeys.FETCH && !fetchByteDelay.isZero()) {
          for (byte each : bytes) {
            output.write(each);
            LockSupport.parkNanos(fetchByteDelay.toNanos());
          }
        } else {
          output.write(bytes);
        }
      }
    } catch (IOException _) {
      // The client has disconnected.
    }
  }

  private static ApiMessage listVersions() {
    var response = new ApiVersionsResponseData();
    Arrays.stream(ApiKeys.values())
        .filter(ApiKeys::hasValidVersion)
        .forEach(key -> response.apiKeys().add(ApiVersionsResponse.toApiVersion(key)));
    return response;
  }

  private ApiMessage describeTopic(MetadataRequest request) {
    List<Node> brokers = unfencedBrokers.stream().map(broker -> broker.node).toList();
    var response = new MetadataResponseData().setClusterId(clusterId);
    for (Node broker : brokers) {
      response
          .brokers()
          .add(
              new MetadataResponseData.MetadataResponseBroker()
                  .setNodeId(broker.id())
                  .setHost(broker.host())
                  .setPort(broker.port()));
    }
    for (String name : request.topics()) {
      var topic =
          new MetadataResponseData.MetadataResponseTopic().setName(name).setTopicId(topicId);
      if (topicId.equals(Uuid.ZERO_UUID)) {
        topic.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
      }
      for (int index = 0; topic.errorCode() == 0 && index < partitionCount; index++) {
        topic
            .partitions()
            .add(
                new MetadataResponseData.MetadataResponsePartition()
                    .setPartitionIndex(index)
                    .setLeaderId(brokers.get(index % brokers.size()).id())
                    .setLeaderEpoch(leaderEpoch)
                    .setReplicaNodes(List.of(1, 2, 3))
                    .setIsrNodes(brokers.stream().map(Node::id).toList()));
      }
      response.topics().add(topic);
    }
    return response;
  }

  private Stream<MemoryRecords> listBatches(long startOffset) {
    return LongStream.range(startOffset, highWatermark).mapToObj(batches).filter(Objects::nonNull);
  }

  private ApiMessage listOffsets(ListOffsetsRequest request) {
    var topic = request.topics().getFirst();
    var result =
        new ListOffsetsResponseData.ListOffsetsPartitionResponse()
            .setPartitionIndex(topic.partitions().getFirst().partitionIndex());
    long timestamp = topic.partitions().getFirst().timestamp();
    if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
      result.setOffset(0);
    } else if (timestamp >= 0) {
      listBatches(0)
          .map(MemoryRecords::firstBatch)
          .filter(batch -> batch.maxTimestamp() >= timestamp)
          .findFirst()
          .ifPresent(batch -> result.setOffset(batch.baseOffset()));
    } else if (request.replicaId() == ListOffsetsRequest.CONSUMER_REPLICA_ID
        && highWatermark < endOffset) {
      result.setErrorCode(Errors.OFFSET_NOT_AVAILABLE.code());
    } else {
      result.setOffset(endOffset);
    }
    return new ListOffsetsResponseData()
        .setTopics(
            List.of(
                new ListOffsetsResponseData.ListOffsetsTopicResponse()
                    .setName(topic.name())
                    .setPartitions(List.of(result))));
  }

  /** Returns at most one batch, of the first partition. */
  public FetchResponseData fetchRecords(FetchRequest request) {
    var first = request.data().topics().getFirst().partitions().getFirst();
    return createFetchResponse(request, List.of(readPartition(first)));
  }

  /** Returns at most one batch. */
  public FetchResponseData.PartitionData readPartition(FetchRequestData.FetchPartition partition) {
    long offset = partition.fetchOffset();
    long readableOffset = highWatermark;
    var result =
        new FetchResponseData.PartitionData()
            .setPartitionIndex(partition.partition())
            .setHighWatermark(readableOffset)
            .setLastStableOffset(readableOffset)
            .setRecords(MemoryRecords.EMPTY);
    if (offset > endOffset) {
      result.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
    } else if (offset < readableOffset) {
      listBatches(offset).findFirst().ifPresent(result::setRecords);
    } else {
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    return result;
  }

  public static FetchResponseData createFetchResponse(
      FetchRequest request, List<FetchResponseData.PartitionData> partitions) {
    var topic = request.data().topics().getFirst();
    return new FetchResponseData()
        .setResponses(
            List.of(
                new FetchResponseData.FetchableTopicResponse()
                    .setTopic(topic.topic())
                    .setTopicId(topic.topicId())
                    .setPartitions(partitions)));
  }
}

package io.weir.connector.kafka;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ServerIdProvider;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import io.weir.codec.Utf8;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.sink.BatchChunkBuilder;
import io.weir.connector.kafka.sink.LearnedLimits;
import io.weir.connector.kafka.sink.ShardWriter;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Writes to an existing topic exactly once, partitioned like Kafka's default partitioner. Consumers
 * must use {@code read_committed}. Records without a key go to partition 0.
 */
public final class KafkaSink<T> implements Sink<T>, ServerIdProvider {
  private static final int DEFAULT_SHARD_COUNT = 8;

  /** With its batch header, a record fits Kafka's default {@code max.message.bytes}. */
  private static final int MAX_RECORD_BYTES = 1_000_000;

  private record EncodedKey<T, K>(
      Function<? super T, @Nullable K> function, Encoder<? super K> encoder)
      implements Function<T, byte @Nullable []> {
    @Override
    public byte @Nullable [] apply(T value) {
      K key = function.apply(value);
      if (key == null) {
        return null;
      }
      var output = new ByteWriter();
      encoder.encodeValue(key, output);
      return output.toByteArray();
    }
  }

  private final ClientSettings settings;
  private final String topic;
  private final Function<? super T, byte @Nullable []> keyFunction;
  private final Encoder<? super T> valueEncoder;
  private final SinkFormat<T> format;
  private final LearnedLimits limits;

  /** 0 if the runtime chooses it. */
  private final int shardCount;

  private KafkaSink(
      ClientSettings settings,
      String topic,
      Function<? super T, byte @Nullable []> keyFunction,
      Encoder<? super T> valueEncoder,
      SinkFormat<T> format,
      int shardCount) {
    this.format = format;
    this.settings = settings;
    this.topic = topic;
    this.keyFunction = keyFunction;
    this.valueEncoder = valueEncoder;
    this.shardCount = shardCount;
    limits = new LearnedLimits(settings.getTransactionTimeoutMillis());
  }

  /** Returns a sink whose keys are bytes, or null. */
  public static <T> KafkaSink<T> ofBytesKey(
      KafkaSettings settings,
      String topic,
      Function<? super T, byte @Nullable []> keyFunction,
      Encoder<? super T> valueEncoder) {
    return new KafkaSink<>(
        settings.getClientSettings(),
        topic,
        keyFunction,
        valueEncoder,
        new SinkFormat<>(null, null, null),
        0);
  }

  /** Returns a sink whose keys {@code keyEncoder} writes. A null key stays null. */
  public static <T, K> KafkaSink<T> ofEncodedKey(
      KafkaSettings settings,
      String topic,
      Function<? super T, @Nullable K> keyFunction,
      Encoder<? super K> keyEncoder,
      Encoder<? super T> valueEncoder) {
    return ofBytesKey(settings, topic, new EncodedKey<>(keyFunction, keyEncoder), valueEncoder);
  }

  /** Returns a sink whose keys are UTF-8 text, or null. */
  public static <T> KafkaSink<T> ofStringKey(
      KafkaSettings settings,
      String topic,
      Function<? super T, @Nullable String> keyFunction,
      Encoder<? super T> valueEncoder) {
    return ofBytesKey(
        settings,
        topic,
        value -> {
          String key = keyFunction.apply(value);
          return key == null ? null : Utf8.encodeText(key);
        },
        valueEncoder);
  }

  /**
   * Returns this sink with {@code count} parallel writers instead of the default. They own whole
   * partitions if it divides the partition count.
   */
  public KafkaSink<T> withShardCount(int count) {
    if (count < 1) {
      throw new IllegalArgumentException("shardCount=" + count + " is less than 1");
    }
    return new KafkaSink<>(settings, topic, keyFunction, valueEncoder, format, count);
  }

  /** Returns this sink with the headers that {@code function} returns for each record. */
  public KafkaSink<T> withHeaders(Function<? super T, List<KafkaHeader>> function) {
    return withFormat(
        new SinkFormat<>(function, format.timestampFunction(), format.tombstonePredicate()));
  }

  /**
   * Returns this sink with each record's own timestamp, in epoch milliseconds, instead of the time
   * of its publication. Kafka's retention then counts from that timestamp.
   */
  public KafkaSink<T> withTimestamp(ToLongFunction<? super T> function) {
    return withFormat(
        new SinkFormat<>(format.headerFunction(), function, format.tombstonePredicate()));
  }

  /** Returns this sink with a null value for the records that {@code predicate} accepts. */
  public KafkaSink<T> withTombstones(Predicate<? super T> predicate) {
    return withFormat(
        new SinkFormat<>(format.headerFunction(), format.timestampFunction(), predicate));
  }

  private KafkaSink<T> withFormat(SinkFormat<T> replacement) {
    return new KafkaSink<>(settings, topic, keyFunction, valueEncoder, replacement, shardCount);
  }

  @Override
  public int getShardCount() {
    return shardCount == 0 ? DEFAULT_SHARD_COUNT : shardCount;
  }

  @Override
  public KafkaSink<T> withDefaultShardCount(int count) {
    return shardCount == 0 ? withShardCount(count) : this;
  }

  @Override
  public String getDestination() {
    return "topic=" + topic;
  }

  @Override
  public void adoptServerIds(Map<String, String> jobParameters) {
    settings.adoptServerIds(jobParameters);
  }

  @Override
  public Map<String, String> fetchServerIds() throws IOException {
    var ids = new HashMap<String, String>();
    if (keyFunction instanceof EncodedKey<?, ?> key
        && key.encoder() instanceof ServerIdProvider provider) {
      ids.putAll(provider.fetchServerIds());
    }
    if (valueEncoder instanceof ServerIdProvider provider) {
      ids.putAll(provider.fetchServerIds());
    }
    ids.putAll(settings.fetchServerIds());
    return ids;
  }

  @Override
  public void checkConnection() throws IOException {
    BrokerClient.checkConnections(settings);
  }

  @Override
  public int fetchPartitionCount() throws IOException {
    try (var client = new BrokerClient(settings)) {
      int partitionCount = client.fetchLeaders(topic).size();
      ApiVersionsResponse versions = client.sendToAnyBroker(new ApiVersionsRequest.Builder());
      BrokerClient.checkError(versions.data().errorCode(), "list the broker's requests");
      if (versions.apiVersion(ApiKeys.DESCRIBE_TRANSACTIONS.id) == null) {
        throw new IllegalStateException(
            "the sink of topic=%s needs Kafka 3.0 or later: the broker lacks DescribeTransactions"
                .formatted(topic));
      }
      return partitionCount;
    }
  }

  /** Encodes the forms that {@link BatchChunkBuilder#addRecord} takes. */
  @Override
  public SinkEncoder<T> createEncoder() {
    if (format.isPlain()) {
      return (value, output) -> {
        int start = output.getPosition();
        int hash = writeKey(value, output);
        valueEncoder.encodeValue(value, output);
        checkSize(output.getPosition() - start);
        return hash;
      };
    }
    SinkEncoder<T> encoder = format.createEncoder(this::writeKey, valueEncoder);
    return (value, output) -> {
      int start = output.getPosition();
      int hash = encoder.encodeRecord(value, output);
      checkSize(output.getPosition() - start);
      return hash;
    };
  }

  /** Writes {@code int hash, int keyLength, key}, and returns the hash. */
  private int writeKey(T value, ByteWriter output) {
    byte[] key = keyFunction.apply(value);
    int hash = key == null ? 0 : Utils.toPositive(Utils.murmur2(key));
    output.writeInt(hash);
    output.writeInt(key == null ? -1 : key.length);
    if (key != null) {
      output.writeBytes(key);
    }
    return hash;
  }

  private void checkSize(int recordBytes) {
    if (recordBytes > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "recordBytes=" + recordBytes + " for topic " + topic + " exceeds " + MAX_RECORD_BYTES);
    }
  }

  @Override
  public ChunkBuilder createChunkBuilder(int partitionCount) {
    return new BatchChunkBuilder(partitionCount, settings.getCompression());
  }

  @Override
  public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
      throws IOException {
    var client = new BrokerClient(settings.withSharedConnections(context));
    try {
      return new ShardWriter(
          settings, client, context, topic, shard, getShardCount(), limits, claim);
    } catch (IOException | RuntimeException exception) {
      client.close();
      throw exception;
    }
  }
}

package io.weir.connector.kafka;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ServerIdProvider;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.Encoder;
import io.weir.codec.Utf8;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.sink.BatchChunkBuilder;
import io.weir.connector.kafka.sink.LearnedLimits;
import io.weir.connector.kafka.sink.ShardWriter;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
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

  private final ClientSettings settings;
  private final String topic;
  private final Function<? super T, byte @Nullable []> keyFunction;
  private final Encoder<? super T> valueEncoder;
  private final LearnedLimits limits;

  /** 0 if the runtime chooses it. */
  private final int shardCount;

  private KafkaSink(
      ClientSettings settings,
      String topic,
      Function<? super T, byte @Nullable []> keyFunction,
      Encoder<? super T> valueEncoder,
      int shardCount) {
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
    return new KafkaSink<>(settings.getClientSettings(), topic, keyFunction, valueEncoder, 0);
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
    return new KafkaSink<>(settings, topic, keyFunction, valueEncoder, count);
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
  public Map<String, String> fetchServerIds() throws IOException {
    return settings.fetchServerIds();
  }

  @Override
  public void checkConnection() throws IOException {
    BrokerClient.checkConnections(settings);
  }

  @Override
  public int fetchPartitionCount() throws IOException {
    return BrokerClient.fetchPartitionCount(settings, topic);
  }

  /** Encodes {@code int hash, int keyLength, key, value}. */
  @Override
  public SinkEncoder<T> createEncoder() {
    return (value, output) -> {
      int start = output.getPosition();
      byte[] key = keyFunction.apply(value);
      int hash = key == null ? 0 : Utils.toPositive(Utils.murmur2(key));
      output.writeInt(hash);
      output.writeInt(key == null ? -1 : key.length);
      if (key != null) {
        output.writeBytes(key);
      }
      valueEncoder.encodeValue(value, output);
      if (output.getPosition() - start > MAX_RECORD_BYTES) {
        throw new IllegalArgumentException(
            "recordBytes="
                + (output.getPosition() - start)
                + " for topic "
                + topic
                + " exceeds "
                + MAX_RECORD_BYTES);
      }
      return hash;
    };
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
      var writer =
          new ShardWriter(settings, client, context, topic, shard, getShardCount(), limits);
      writer.claimShard(claim);
      return writer;
    } catch (IOException | RuntimeException exception) {
      client.close();
      throw exception;
    }
  }
}

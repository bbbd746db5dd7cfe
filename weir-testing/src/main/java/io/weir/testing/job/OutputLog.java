package io.weir.testing.job;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.TypedValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The destination that replaces a job's sink. A record travels as its id in a map. */
final class OutputLog {
  private static final int MAX_SHARD_COUNT = 2;

  private final Map<Integer, Object> unpublishedValues = new HashMap<>();
  private final boolean alwaysKeyed;
  private final List<Object> unreadValues = new ArrayList<>();
  private final Map<Integer, SinkProgress> progressByShard = new HashMap<>();

  /** The shard count that the replaced sink declares, or 0. */
  private int declaredShardCount;

  /** Ids are negative, unlike those in a savepoint of 0.1.0 or 0.2.0, which lacks their values. */
  private int lastValueId;

  OutputLog() {
    this(false);
  }

  OutputLog(boolean alwaysKeyed) {
    this.alwaysKeyed = alwaysKeyed;
  }

  void restoreValues(List<TypedValue> values, ClassLoader loader) {
    for (TypedValue value : values) {
      unpublishedValues.put(value.id(), value.decodeValue(loader));
      lastValueId = Math.min(lastValueId, value.id());
    }
  }

  List<TypedValue> encodeUnpublishedValues() {
    return unpublishedValues.entrySet().stream()
        .map(entry -> TypedValue.encodeValue(entry.getKey(), entry.getValue()))
        .toList();
  }

  long getPublishedSequence() {
    return progressByShard.values().stream().mapToLong(SinkProgress::sequence).sum();
  }

  <T> List<T> takeValues(Class<T> type) {
    List<T> values = unreadValues.stream().map(type::cast).toList();
    unreadValues.clear();
    return values;
  }

  /**
   * The replacement needs order only if {@code original} does. The encoder of that still runs, so
   * that it can refuse a record.
   */
  <T> Sink<T> createSink(Sink<T> original) {
    checkShardCount(original);
    return createSink(original, 1);
  }

  private <T> Sink<T> createSink(Sink<T> original, int shardCount) {
    return new Sink<>() {
      /**
       * The planner compares hash descriptions only for a sink with several shards. For a restored
       * sink, {@code count} is the stored count, which must stay.
       */
      @Override
      public Sink<T> withDefaultShardCount(int count) {
        int maxCount =
            count > MAX_SHARD_COUNT && describeHash().isEmpty()
                ? 1
                : Math.min(count, MAX_SHARD_COUNT);
        return createSink(
            original,
            Math.clamp(original.withDefaultShardCount(count).getShardCount(), 1, maxCount));
      }

      @Override
      public String describeHash() {
        return original.describeHash();
      }

      @Override
      public String getDestination() {
        return original.getDestination();
      }

      @Override
      public int getShardCount() {
        return shardCount;
      }

      @Override
      public boolean isKeyed() {
        return alwaysKeyed || original.isKeyed();
      }

      @Override
      public SinkEncoder<T> createEncoder() {
        SinkEncoder<T> encoder = original.createEncoder();
        return (value, output) -> {
          encoder.encodeRecord(value, new ByteWriter());
          output.writeInt(--lastValueId);
          unpublishedValues.put(lastValueId, value);
          return 0;
        };
      }

      @Override
      public int fetchPartitionCount() {
        return 1;
      }

      @Override
      public ChunkBuilder createChunkBuilder(int partitionCount) {
        return ChunkBuilder.createConcatenating(new byte[0]);
      }

      @Override
      public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
          throws IOException {
        long sequence = claim.resolveSequence(progressByShard.get(shard), _ -> null);
        var claimed =
            new SinkProgress(
                context.jobSequence(), context.attempt(), sequence, claim.createMetadata());
        progressByShard.put(shard, claimed);
        return new Writer(shard, claimed);
      }
    };
  }

  /** Refuses what a cluster's planner would refuse. */
  private void checkShardCount(Sink<?> sink) {
    int count = sink.withDefaultShardCount(1).getShardCount();
    if (count != sink.withDefaultShardCount(2).getShardCount()) {
      return;
    }
    if (declaredShardCount != 0 && count != declaredShardCount) {
      throw new IllegalArgumentException(
          "cannot restore the output of a sink that changed from shardCount=%d to shardCount=%d"
              .formatted(declaredShardCount, count));
    }
    declaredShardCount = count;
  }

  private final class Writer implements SinkWriter {
    private final int shard;
    private final SinkProgress claimed;

    Writer(int shard, SinkProgress claimed) {
      this.claimed = claimed;
      this.shard = shard;
    }

    @Override
    public long getPublishedSequence() {
      return claimed.sequence();
    }

    @Override
    public void publishChunks(List<byte[]> chunks, long lastSequence) {
      for (byte[] chunk : chunks) {
        for (var ids = new ByteReader(chunk); ids.getRemaining() > 0; ) {
          int id = ids.readInt();
          if (!unpublishedValues.containsKey(id)) {
            throw new IllegalStateException(
                "the savepoint lacks the output record with id=%d: write it again with this release's JobTestDriver"
                    .formatted(id));
          }
          unreadValues.add(unpublishedValues.remove(id));
        }
      }
      progressByShard.put(shard, claimed.withSequence(lastSequence));
    }

    @Override
    public void close() {}
  }
}

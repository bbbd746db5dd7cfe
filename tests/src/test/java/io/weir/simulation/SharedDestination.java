package io.weir.simulation;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteReader;
import io.weir.simulation.ScriptedLog.Item;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A destination for the jobs of several clusters. Like Kafka, it fences in favor of the last writer
 * to open. A backup has both its records and its progress.
 */
final class SharedDestination implements Sink<Item> {
  static final int KEY_COUNT = 6;

  /**
   * The immutable content of one shard.
   *
   * @param publicationId distinguishes the last publication from all others, or 0
   */
  record Shard(List<Integer> itemIds, long publicationId, Map<String, SinkProgress> progressByKey) {
    Shard withProgress(String jobName, SinkProgress progress) {
      var result = new HashMap<>(progressByKey);
      result.put(jobName, progress);
      result.put(jobName + "@" + progress.jobSequence(), progress);
      return new Shard(itemIds, publicationId, result);
    }
  }

  /** By shard, the time until which each call fails. */
  final long[] outageEndMillis;

  /** The shards from this index on accept claims, but fail each publication. */
  int publishingShardCount = Integer.MAX_VALUE;

  /** Runs after each publication. */
  Runnable publicationListener = () -> {};

  private final EventQueue queue;
  private final String name;
  private final boolean keyed;
  private final Shard[] shards;
  private final int[] epochs;

  SharedDestination(EventQueue queue, String name, int shardCount, boolean keyed) {
    this.queue = queue;
    this.name = name;
    this.keyed = keyed;
    shards = new Shard[shardCount];
    Arrays.fill(shards, new Shard(List.of(), 0, Map.of()));
    epochs = new int[shardCount];
    outageEndMillis = new long[shardCount];
  }

  List<Shard> createBackup() {
    return List.of(shards);
  }

  void restoreBackup(List<Shard> backup) {
    IntStream.range(0, shards.length).forEach(index -> replaceShard(index, backup.get(index)));
  }

  void deleteProgress(int index) {
    replaceShard(index, new Shard(shards[index].itemIds, shards[index].publicationId, Map.of()));
  }

  @Override
  public int getShardCount() {
    return shards.length;
  }

  @Override
  public boolean isKeyed() {
    return keyed;
  }

  @Override
  public String getDestination() {
    return "log=" + name;
  }

  @Override
  public SinkEncoder<Item> createEncoder() {
    return (item, output) -> {
      output.writeInt(item.id());
      return item.id() % KEY_COUNT;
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
  public SinkWriter claimShard(ConnectorContext context, int index, ShardClaim claim)
      throws IOException {
    checkAvailable(index);
    int epoch = ++epochs[index];
    String jobName = context.jobName();
    Map<String, SinkProgress> stored = shards[index].progressByKey;
    long sequence =
        claim.resolveSequence(stored.get(jobName), job -> stored.get(jobName + "@" + job));
    String metadata = claim.createMetadata();
    var claimed = new SinkProgress(context.jobSequence(), context.attempt(), sequence, metadata);
    shards[index] = shards[index].withProgress(jobName, claimed);
    return new SinkWriter() {
      @Override
      public long getPublishedSequence() {
        return sequence;
      }

      @Override
      public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
        checkAvailable(index);
        if (index >= publishingShardCount) {
          throw new IOException("injected failure of a publication");
        }
        if (epoch != epochs[index]) {
          throw new IOException("another writer has opened");
        }
        var itemIds = new ArrayList<>(shards[index].itemIds);
        for (byte[] chunk : chunks) {
          for (var input = new ByteReader(chunk); input.getRemaining() > 0; ) {
            itemIds.add(input.readInt());
          }
        }
        shards[index] =
            new Shard(itemIds, queue.getEventCount(), shards[index].progressByKey)
                .withProgress(jobName, claimed.withSequence(lastSequence));
        publicationListener.run();
        if (queue.random.nextInt(20) == 0) {
          throw new IOException("injected loss of the response");
        }
      }

      @Override
      public void close() {}
    };
  }

  private void replaceShard(int index, Shard replacement) {
    epochs[index]++;
    shards[index] = replacement;
  }

  private void checkAvailable(int index) throws IOException {
    if (queue.getMillis() < outageEndMillis[index]) {
      throw new IOException("injected outage");
    }
  }
}

package io.weir.flowcheck.job;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.flowcheck.job.RunDirectory.Flag;
import io.weir.flowcheck.job.RunDirectory.FlagReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one file per shard with its progress and a {@link Digest}. It does not fence earlier
 * writers, so it suits runs in which no paused worker is replaced.
 *
 * @param paddingBytes added to each encoded result
 */
record DigestSink(RunDirectory directory, String name, int paddingBytes, boolean isKeyed)
    implements Sink<Result> {
  private static final int SHARD_COUNT = 2;
  private static final int RESULT_BYTES = 3 * Long.BYTES;

  @Override
  public int getShardCount() {
    return SHARD_COUNT;
  }

  @Override
  public SinkEncoder<Result> createEncoder() {
    ByteBuffer buffer = ByteBuffer.allocate(RESULT_BYTES + paddingBytes);
    return (result, output) -> {
      buffer.clear().putLong(result.key()).putLong(result.position()).putLong(result.value());
      output.writeBytes(buffer.array());
      return (int) (Digest.hashPair(result.key(), 0) >>> 33);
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
    long[] stored = directory.readNumbers(getFileName(shard));
    long sequence = claim.resolveSequence(decodeProgress(stored), _ -> null);
    var claimed =
        new SinkProgress(
            context.jobSequence(), context.attempt(), sequence, claim.createMetadata());
    var writer = new ShardWriter(this, shard, claimed, decodeDigest(stored));
    writer.writeProgress(sequence);
    return writer;
  }

  /** Returns the digest of everything that has been published. */
  Digest readDigest() {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> decodeDigest(directory.readNumbers(getFileName(shard))))
        .reduce(Digest.EMPTY, Digest::mergeWith);
  }

  private String getFileName(int shard) {
    return name + "-" + shard + ".digest";
  }

  private static Digest decodeDigest(long[] stored) {
    return stored.length == 0 ? Digest.EMPTY : new Digest(stored[1], stored[2], stored[3]);
  }

  /** The characters of the metadata follow the other numbers. */
  private static @Nullable SinkProgress decodeProgress(long[] stored) {
    int[] metadata = Arrays.stream(stored).skip(6).mapToInt(Math::toIntExact).toArray();
    return stored.length == 0
        ? null
        : new SinkProgress(
            stored[4], (int) stored[5], stored[0], new String(metadata, 0, metadata.length));
  }

  private static final class ShardWriter implements SinkWriter {
    private final DigestSink sink;
    private final String fileName;
    private final SinkProgress claimed;
    private final FlagReader stopSink;
    private final Map<Long, Long> positionsByKey = new HashMap<>();
    private Digest digest;

    ShardWriter(DigestSink sink, int shard, SinkProgress claimed, Digest digest) {
      this.sink = sink;
      this.claimed = claimed;
      this.digest = digest;
      fileName = sink.getFileName(shard);
      stopSink = sink.directory.createReader(Flag.STOP_SINK);
    }

    @Override
    public long getPublishedSequence() {
      return claimed.sequence();
    }

    @Override
    public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
      stopSink.waitUntilCleared();
      for (byte[] chunk : chunks) {
        for (ByteBuffer buffer = ByteBuffer.wrap(chunk); buffer.hasRemaining(); ) {
          var result = new Result(buffer.getLong(), buffer.getLong(), buffer.getLong());
          buffer.position(buffer.position() + sink.paddingBytes);
          Long previous = positionsByKey.put(result.key(), result.position());
          digest = digest.addResult(result, previous == null || previous < result.position());
        }
      }
      writeProgress(lastSequence);
    }

    void writeProgress(long sequence) throws IOException {
      var numbers =
          LongStream.of(
              sequence,
              digest.recordCount(),
              digest.hashSum(),
              digest.orderViolationCount(),
              claimed.jobSequence(),
              claimed.attempt());
      sink.directory.writeNumbers(
          fileName,
          LongStream.concat(numbers, claimed.metadata().chars().asLongStream()).toArray());
    }

    @Override
    public void close() {}
  }
}

package io.weir.flowcheck.job;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.flowcheck.job.RunDirectory.Flag;
import io.weir.flowcheck.job.RunDirectory.FlagReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Keeps one file per shard with the last published sequence and a {@link Digest}. It does not fence
 * earlier writers, so it suits runs in which no paused worker is replaced.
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
  public SinkWriter openWriter(ConnectorContext context, int shard) {
    return new ShardWriter(this, shard);
  }

  /** Returns the digest of everything that has been published. */
  Digest readDigest() {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> new ShardWriter(this, shard).digest)
        .reduce(Digest.EMPTY, Digest::mergeWith);
  }

  private static final class ShardWriter implements SinkWriter {
    private final DigestSink sink;
    private final String fileName;
    private final long publishedSequence;
    private final FlagReader stopSink;
    private final Map<Long, Long> positionsByKey = new HashMap<>();
    private Digest digest;

    ShardWriter(DigestSink sink, int shard) {
      this.sink = sink;
      fileName = sink.name + "-" + shard + ".digest";
      stopSink = sink.directory.createReader(Flag.STOP_SINK);
      long[] stored = sink.directory.readNumbers(fileName);
      publishedSequence = stored.length == 0 ? 0 : stored[0];
      digest = stored.length == 0 ? Digest.EMPTY : new Digest(stored[1], stored[2], stored[3]);
    }

    @Override
    public long getPublishedSequence() {
      return publishedSequence;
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
      sink.directory.writeNumbers(
          fileName,
          lastSequence,
          digest.recordCount(),
          digest.hashSum(),
          digest.orderViolationCount());
    }

    @Override
    public void close() {}
  }
}

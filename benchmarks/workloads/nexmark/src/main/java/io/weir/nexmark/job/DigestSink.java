package io.weir.nexmark.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.Bytes;
import io.weir.nexmark.model.Digest;
import io.weir.nexmark.model.Generator;
import io.weir.nexmark.model.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * Keeps the {@link Digest} of each shard's committed results in a file, followed by the shard's
 * progress. It survives a killed worker, but does not fence a paused one.
 */
final class DigestSink implements Sink<Result> {
  private final Path directory;
  private final boolean keyed;

  DigestSink(Path directory, boolean keyed) {
    this.keyed = keyed;
    this.directory = directory;
  }

  @Override
  public int getShardCount() {
    return Generator.PARTITION_COUNT;
  }

  /** A digest does not depend on the order of the results, but early ones need a key. */
  @Override
  public boolean isKeyed() {
    return keyed;
  }

  @Override
  public int fetchPartitionCount() {
    return 1;
  }

  @Override
  public SinkEncoder<Result> createEncoder() {
    return (result, output) -> {
      output.writeLong(result.computeHash());
      return keyed ? Long.hashCode(result.selectKey()) : 0;
    };
  }

  @Override
  public ChunkBuilder createChunkBuilder(int partitionCount) {
    return new ChunkBuilder() {
      private Digest digest = new Digest();

      @Override
      public void addRecord(byte[] array, int offset, int length) {
        digest.addHash(Bytes.getLong(array, offset));
      }

      @Override
      public byte[] finishChunk() {
        byte[] chunk = digest.toString().getBytes(UTF_8);
        digest = new Digest();
        return chunk;
      }
    };
  }

  @Override
  public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
      throws IOException {
    Path file = Files.createDirectories(directory).resolve(shard + Digest.FILE_SUFFIX);
    String text = Files.exists(file) ? Files.readString(file) : null;
    Digest digest = text == null ? new Digest() : Digest.parseText(text);
    long sequence = claim.resolveSequence(text == null ? null : parseProgress(text), _ -> null);
    String owner = context.jobSequence() + " " + context.attempt() + " " + claim.createMetadata();
    var writer =
        new SinkWriter() {
          @Override
          public long getPublishedSequence() {
            return sequence;
          }

          @Override
          public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
            chunks.forEach(chunk -> digest.addDigest(Digest.parseText(new String(chunk, UTF_8))));
            Path temporary = directory.resolve(shard + "." + context.attempt());
            Files.writeString(temporary, digest + " " + lastSequence + " " + owner);
            Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
          }

          @Override
          public void close() {}
        };
    writer.publishChunks(List.of(), sequence);
    return writer;
  }

  private static SinkProgress parseProgress(String text) {
    String[] words = text.split(" ", 6);
    return new SinkProgress(
        Long.parseLong(words[3]), Integer.parseInt(words[4]), Long.parseLong(words[2]), words[5]);
  }
}

package io.weir.connector.file;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Appends records exactly once to files in a directory that all workers see under the same absolute
 * path. A shard writes {@code SINK_ID-SUBMISSION-SHARD-SEGMENT.EXTENSION}, and starts the next
 * segment when a file is full or an upgrade changes the header.
 *
 * <p>Files hold only committed output and are never truncated. As in any log, the last line of a
 * shard's newest file may be incomplete while the job runs.
 */
public final class FileSink<T extends Record> implements Sink<T> {
  private static final long DEFAULT_SEGMENT_BYTES = 128 * 1024 * 1024;

  private final Path directory;
  private final FileFormat<T> format;
  private final int shardCount;
  private final @Nullable Function<? super T, String> keyFunction;
  private final long segmentBytes;

  private FileSink(
      Path directory,
      FileFormat<T> format,
      int shardCount,
      @Nullable Function<? super T, String> keyFunction,
      long segmentBytes) {
    this.directory = directory;
    this.format = format;
    this.shardCount = shardCount;
    this.keyFunction = keyFunction;
    this.segmentBytes = segmentBytes;
  }

  /** Returns a sink with one shard. It creates {@code directory} at submission. */
  public static <T extends Record> FileSink<T> of(Path directory, FileFormat<T> format) {
    return new FileSink<>(directory, format, 1, _ -> "", DEFAULT_SEGMENT_BYTES);
  }

  /** Returns this sink with {@code count} parallel writers. Each key goes to one, in order. */
  public FileSink<T> withShards(int count, Function<? super T, String> keyFunction) {
    return new FileSink<>(directory, format, count, keyFunction, segmentBytes);
  }

  /**
   * Returns this sink with {@code count} parallel writers, for records whose order does not matter.
   * They stay in the worker that computes them, if it has a writer.
   */
  public FileSink<T> withUnorderedShards(int count) {
    return new FileSink<>(directory, format, count, null, segmentBytes);
  }

  /** Returns this sink with files that are full at {@code bytes}, instead of at 128 MiB. */
  public FileSink<T> withSegmentBytes(long bytes) {
    return new FileSink<>(directory, format, shardCount, keyFunction, bytes);
  }

  @Override
  public String getDestination() {
    return "directory=" + directory.normalize();
  }

  @Override
  public int getShardCount() {
    return shardCount;
  }

  @Override
  public boolean isKeyed() {
    return keyFunction != null;
  }

  @Override
  public SinkEncoder<T> createEncoder() {
    Encoder<T> encoder = format.createEncoder();
    return (value, output) -> {
      encoder.encodeValue(value, output);
      return keyFunction == null ? 0 : keyFunction.apply(value).hashCode() & Integer.MAX_VALUE;
    };
  }

  @Override
  public int fetchPartitionCount() throws IOException {
    FileSource.checkAbsolute(directory);
    try {
      Files.createDirectories(directory.resolve(ShardProgress.DIRECTORY_NAME));
    } catch (IOException exception) {
      throw new IOException(
          "cannot create output directory=" + directory + ": " + exception, exception);
    }
    return 1;
  }

  @Override
  public ChunkBuilder createChunkBuilder(int partitionCount) {
    var layout = new SegmentLayout(format.getExtension(), format.createHeader(), segmentBytes);
    return ChunkBuilder.createConcatenating(layout.createChunkHeader());
  }

  @Override
  public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
      throws IOException {
    return new ProgressFiles(directory, context, shard).claimShard(claim);
  }
}

package io.weir.connector.file;

import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;

/**
 * Publishes one shard's chunks. Their content and their file and offset are the same in every
 * attempt, so a repeated write, or that of a paused worker, changes nothing and needs no lock.
 */
final class SegmentWriter implements SinkWriter {
  private final Path directory;
  private final String shardName;
  private final Path progressFile;
  private final String resetCommand;
  private ShardProgress progress;

  SegmentWriter(
      Path directory,
      String shardName,
      Path progressFile,
      ShardProgress progress,
      String resetCommand) {
    this.directory = directory;
    this.shardName = shardName;
    this.progressFile = progressFile;
    this.progress = progress;
    this.resetCommand = resetCommand;
  }

  @Override
  public long getPublishedSequence() {
    return progress.sequence();
  }

  @Override
  public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
    if (!progress.isStoredIn(progressFile)) {
      throw new IOException("file=" + progressFile + " no longer holds " + progress);
    }
    if (lastSequence - chunks.size() != progress.sequence()) {
      throw new IllegalStateException(
          "the output continues after sequence=%d, but %s ends at sequence=%d"
              .formatted(lastSequence - chunks.size(), progressFile, progress.sequence()));
    }
    for (byte[] chunk : chunks) {
      writeChunk(new ByteReader(chunk));
    }
    progress.writeTo(progressFile);
  }

  @Override
  public void close() {}

  private void writeChunk(ByteReader chunk) throws IOException {
    SegmentLayout layout = SegmentLayout.readChunkHeader(chunk);
    boolean startsSegment =
        progress.segmentLength() == 0
            || progress.segmentLength() >= layout.segmentBytes()
            || progress.fingerprint() != layout.computeFingerprint();
    int segment = progress.segment() + (startsSegment ? 1 : 0);
    Path file =
        directory.resolve(
            String.format(Locale.ROOT, "%s-%06d.%s", shardName, segment, layout.extension()));
    try (var channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (startsSegment) {
        syncDirectory(directory);
        writeBuffer(channel, ByteBuffer.wrap(layout.fileHeader()));
      } else if (channel.size() < progress.segmentLength()) {
        throw new IllegalStateException(
            "file=%s has sizeBytes=%d, below the published %d: restore it, or run `%s`"
                .formatted(file, channel.size(), progress.segmentLength(), resetCommand));
      } else {
        channel.position(progress.segmentLength());
      }
      writeBuffer(
          channel, ByteBuffer.wrap(chunk.getArray(), chunk.getPosition(), chunk.getRemaining()));
      channel.force(false);
      progress =
          new ShardProgress(
              progress.sequence() + 1, segment, channel.position(), layout.computeFingerprint());
    }
  }

  static void writeBuffer(FileChannel channel, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer);
    }
  }

  static void syncDirectory(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}

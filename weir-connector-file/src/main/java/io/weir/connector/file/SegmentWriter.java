package io.weir.connector.file;

import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Publishes one shard's chunks. Their content and their file and offset are the same in every
 * attempt, so a repeated write, or that of a paused worker, changes nothing and needs no lock. If
 * another job has written other bytes there, the chunk starts a new segment.
 */
final class SegmentWriter implements SinkWriter {
  /** The JDK copies each write through a direct buffer of its size, which the thread keeps. */
  private static final int MAX_WRITE_BYTES = 256 * 1024;

  private final SegmentFiles segments;
  private final Path progressFile;
  private final WriteIntents intents;

  /** Becomes the next segment. A later claim deletes it, so that this writer creates no segment. */
  private final Path pendingFile;

  private final String resetCommand;
  private final int lastSegmentAtClaim;
  private ShardProgress progress;
  private ShardProgress storedProgress;

  SegmentWriter(
      SegmentFiles segments,
      Path progressFile,
      WriteIntents intents,
      Path pendingFile,
      ShardProgress progress,
      String resetCommand)
      throws IOException {
    this.segments = segments;
    this.progressFile = progressFile;
    this.intents = intents;
    this.pendingFile = pendingFile;
    this.progress = progress;
    this.resetCommand = resetCommand;
    storedProgress = progress;
    lastSegmentAtClaim = segments.findLastSegment();
  }

  @Override
  public long getPublishedSequence() {
    return progress.sequence();
  }

  @Override
  public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
    checkClaim();
    if (lastSequence - chunks.size() != progress.sequence()) {
      throw new IllegalStateException(
          "the output continues after sequence=%d, but %s ends at sequence=%d"
              .formatted(lastSequence - chunks.size(), progressFile, progress.sequence()));
    }
    intents.addIntent(lastSequence);
    for (byte[] chunk : chunks) {
      while (!writeChunk(new ByteReader(chunk))) {
        progress = new ShardProgress(progress.sequence(), segments.findLastSegment(), 0, 0);
      }
    }
    storeProgress();
    intents.removeIntent(lastSequence);
  }

  @Override
  public void close() {}

  /** Returns false, and writes nothing, if the chunk's position holds other bytes. */
  private boolean writeChunk(ByteReader chunk) throws IOException {
    SegmentLayout layout = SegmentLayout.readChunkHeader(chunk);
    boolean startsSegment =
        progress.segmentLength() == 0
            || progress.segmentLength() >= layout.segmentBytes()
            || progress.fingerprint() != layout.computeFingerprint();
    int segment = progress.segment() + (startsSegment ? 1 : 0);
    Path file = segments.getFile(segment, layout);
    long offset = startsSegment ? 0 : progress.segmentLength();
    if (startsSegment) {
      startSegment(segment, file);
    } else {
      checkLength(file, offset);
    }
    var header = ByteBuffer.wrap(startsSegment ? layout.fileHeader() : new byte[0]);
    var records = ByteBuffer.wrap(chunk.getArray(), chunk.getPosition(), chunk.getRemaining());
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      if (channel.size() > offset
          && !(matchesFile(channel.position(offset), header) && matchesFile(channel, records))) {
        return false;
      }
      checkClaim();
      writeBuffer(channel.position(offset), header);
      writeBuffer(channel, records);
      channel.force(false);
      progress =
          new ShardProgress(
              progress.sequence() + 1, segment, channel.position(), layout.computeFingerprint());
    }
    return true;
  }

  /** Once {@code file} exists, its predecessors can be moved, so no attempt may need them again. */
  private void startSegment(int segment, Path file) throws IOException {
    storeProgress();
    if (!Files.exists(file)) {
      if (segment < lastSegmentAtClaim) {
        throw createLossError("file=%s is missing, and may hold the next records".formatted(file));
      }
      Files.createFile(pendingFile);
      try {
        checkClaim();
        Files.move(pendingFile, file);
      } finally {
        Files.deleteIfExists(pendingFile);
      }
    }
    syncDirectory(segments.directory());
  }

  private void checkLength(Path file, long publishedBytes) throws IOException {
    long sizeBytes = Files.notExists(file) ? 0 : Files.size(file);
    if (sizeBytes < publishedBytes) {
      throw createLossError(
          "file=%s has sizeBytes=%d, below the published %d"
              .formatted(file, sizeBytes, publishedBytes));
    }
  }

  /** A replaced writer fails with an IOException instead, since its segment may have been moved. */
  private IllegalStateException createLossError(String evidence) throws IOException {
    checkClaim();
    return new IllegalStateException(evidence + ": restore it, or run `" + resetCommand + "`");
  }

  /** Afterwards either a later claim reads this progress, or this call has failed. */
  private void storeProgress() throws IOException {
    if (!progress.equals(storedProgress)) {
      progress.writeTo(progressFile);
      storedProgress = progress;
      checkClaim();
    }
  }

  private void checkClaim() throws IOException {
    if (!storedProgress.isStoredIn(progressFile)) {
      throw new IOException("file=" + progressFile + " no longer holds " + storedProgress);
    }
  }

  /**
   * Reads on, and returns true if the file has {@code expected} as far as it is written. A power
   * loss can leave zeros in the place of unwritten bytes.
   */
  private static boolean matchesFile(FileChannel channel, ByteBuffer expected) throws IOException {
    byte[] actual = Channels.newInputStream(channel).readNBytes(expected.remaining());
    for (int index = 0; index < actual.length; index++) {
      if (actual[index] != 0 && actual[index] != expected.get(expected.position() + index)) {
        return false;
      }
    }
    return true;
  }

  static void writeBuffer(FileChannel channel, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      int length = Math.min(MAX_WRITE_BYTES, buffer.remaining());
      buffer.position(buffer.position() + channel.write(buffer.slice(buffer.position(), length)));
    }
  }

  static void syncDirectory(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}

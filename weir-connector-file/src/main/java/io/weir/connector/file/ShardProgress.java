package io.weir.connector.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Where a shard's output ends after the chunk {@code sequence}.
 *
 * @param segmentLength 0 if the next chunk starts a new segment
 * @param fingerprint that of the segment's {@link SegmentLayout}
 */
record ShardProgress(long sequence, int segment, long segmentLength, int fingerprint) {
  static final String DIRECTORY_NAME = ".progress";
  private static final int FORMAT_VERSION = 1;
  private static final int CHECKSUM_OFFSET = 28;
  private static final int METADATA_OFFSET = CHECKSUM_OFFSET + Integer.BYTES;

  /** Returns nothing for a file whose first write has not completed. */
  static Optional<ShardProgress> decodeBytes(byte[] bytes) {
    var buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < CHECKSUM_OFFSET + Integer.BYTES
        || buffer.getInt(CHECKSUM_OFFSET) != computeChecksum(bytes)) {
      return Optional.empty();
    }
    int version = buffer.getInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "a progress file has formatVersion=" + version + ", and not " + FORMAT_VERSION);
    }
    return Optional.of(
        new ShardProgress(buffer.getLong(), buffer.getInt(), buffer.getLong(), buffer.getInt()));
  }

  static Optional<ShardProgress> readFrom(Path file) throws IOException {
    return decodeBytes(Files.readAllBytes(file));
  }

  /** Returns the claim's metadata from the {@code bytes} of a complete file. */
  static String decodeMetadata(byte[] bytes) {
    return new String(
        bytes, METADATA_OFFSET, bytes.length - METADATA_OFFSET, StandardCharsets.US_ASCII);
  }

  ShardProgress withSequence(long value) {
    return new ShardProgress(value, segment, segmentLength, fingerprint);
  }

  boolean isStoredIn(Path file) throws IOException {
    return readFrom(file).equals(Optional.of(this));
  }

  /** Fails if a later writer has removed the file, since it may not have read this progress. */
  void writeTo(Path file) throws IOException {
    writeTo(file, "");
  }

  /** Appends {@code metadata} within the same disk sector. A later write without any keeps it. */
  void writeTo(Path file, String metadata) throws IOException {
    byte[] suffix = metadata.getBytes(StandardCharsets.US_ASCII);
    ByteBuffer content =
        ByteBuffer.allocate(METADATA_OFFSET + suffix.length).put(encodeBytes()).put(suffix).flip();
    try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      SegmentWriter.writeBuffer(channel, content);
      channel.force(false);
    }
  }

  /** Returns fewer bytes than a disk sector holds, so that overwriting them is atomic. */
  ByteBuffer encodeBytes() {
    ByteBuffer buffer =
        ByteBuffer.allocate(CHECKSUM_OFFSET + Integer.BYTES)
            .putInt(FORMAT_VERSION)
            .putLong(sequence)
            .putInt(segment)
            .putLong(segmentLength)
            .putInt(fingerprint);
    return buffer.putInt(computeChecksum(buffer.array())).flip();
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, CHECKSUM_OFFSET);
    return (int) checksum.getValue();
  }
}

package io.weir.state.checkpoint;

import io.weir.state.cache.DiskCache;
import io.weir.state.file.Checksums;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds spilled blobs on the local disk. Small ones share a file, since creating it costs more than
 * writing a frame. A file is deleted with its last blob. Thread-safe.
 */
final class SpillFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpillFiles.class);

  /** Bounds the disk space that one small blob can keep in use. */
  private static final int MAX_SHARED_BYTES = 512 * 1024;

  private static final int COPY_BYTES = 256 * 1024;

  /** The location of one blob. */
  record Range(SpillFile file, long start, int length, int checksum) {}

  /** One file, whose counters the lock of its {@link SpillFiles} guards. */
  static final class SpillFile {
    private final Path path;
    private long sizeBytes;
    private int rangeCount;

    private SpillFile(Path path) {
      this.path = path;
    }
  }

  private final Path directory;
  private final DiskCache cache;
  private final SpillReserve reserve;
  private final AtomicLong refusedBytes = new AtomicLong();
  private final AtomicLong refusalCount = new AtomicLong();
  private @Nullable SpillFile latest;

  SpillFiles(DiskCache cache, SpillReserve reserve) {
    this.directory = cache.getDirectory();
    this.cache = cache;
    this.reserve = reserve;
  }

  /** Returns true if this job's refused blobs are among those that fill the reserve. */
  boolean requiresPause() {
    return refusedBytes.get() > 0 && reserve.requiresPause();
  }

  /** Returns null if the disk refuses the bytes, which then need {@link #releaseRefusedBytes}. */
  @Nullable Range writeRange(byte[] bytes) {
    try {
      return appendRange(bytes);
    } catch (IOException exception) {
      handleRefusal(bytes.length, exception);
      return null;
    }
  }

  /** Like {@link #writeRange}, for bytes that the store has too, and that need no release. */
  @Nullable Range writeCopy(byte[] bytes) {
    try {
      return appendRange(bytes);
    } catch (IOException _) {
      return null;
    }
  }

  void releaseRefusedBytes(int byteCount) {
    refusedBytes.addAndGet(-byteCount);
    reserve.releaseBytes(byteCount);
  }

  byte[] readRange(Range range) throws IOException {
    var bytes = new byte[range.length];
    try (var input = new RandomAccessFile(range.file.path.toFile(), "r")) {
      input.seek(range.start);
      input.readFully(bytes);
    }
    Checksums.verifyChecksum(bytes, 0, bytes.length, range.checksum, range.file.path.toString());
    return bytes;
  }

  /** Returns the file of {@code range}, which stays readable after its release. */
  static RandomAccessFile openRange(Range range) {
    try {
      return new RandomAccessFile(range.file.path.toFile(), "r");
    } catch (IOException exception) {
      throw new IllegalStateException("cannot open spill file=" + range.file.path, exception);
    }
  }

  /** Copies {@code range} in pieces. Throws an IllegalStateException if it is damaged. */
  static void copyRange(Range range, RandomAccessFile input, WritableByteChannel output)
      throws IOException {
    var piece = new byte[Math.min(range.length, COPY_BYTES)];
    var checksum = new CRC32C();
    for (int offset = 0; offset < range.length; offset += piece.length) {
      int length = Math.min(piece.length, range.length - offset);
      try {
        input.seek(range.start + offset);
        input.readFully(piece, 0, length);
      } catch (IOException exception) {
        throw new IllegalStateException("cannot read spill file=" + range.file.path, exception);
      }
      checksum.update(piece, 0, length);
      if (offset + length == range.length && (int) checksum.getValue() != range.checksum) {
        throw new IllegalStateException("spill file=" + range.file.path + " is corrupt");
      }
      CheckpointObject.writeBytes(ByteBuffer.wrap(piece, 0, length), output);
    }
  }

  synchronized void releaseRange(Range range) {
    try {
      if (--range.file.rangeCount == 0) {
        Files.deleteIfExists(range.file.path);
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot delete {}: {}", range.file.path, exception.toString());
    }
  }

  private Range appendRange(byte[] bytes) throws IOException {
    Range range = reserveRange(bytes.length, Checksums.computeChecksum(bytes, 0, bytes.length));
    try (var output = new RandomAccessFile(range.file.path.toFile(), "rw")) {
      output.seek(range.start);
      output.write(bytes);
    } catch (IOException exception) {
      releaseRange(range);
      throw exception;
    }
    return range;
  }

  private void handleRefusal(int byteCount, IOException cause) {
    cache.releaseSpace();
    if (!reserve.tryAcquireBytes(byteCount)) {
      throw new UncheckedIOException(
          "cannot spill " + byteCount + " bytes to " + directory + ": " + cause.getMessage(),
          cause);
    }
    refusedBytes.addAndGet(byteCount);
    long count = refusalCount.incrementAndGet();
    if (Long.bitCount(count) == 1) {
      LOGGER.warn(
          "cannot spill to directory={}, so input waits for checkpoints: refusalCount={}: {}",
          directory,
          count,
          cause.toString());
    }
  }

  private synchronized Range reserveRange(int length, int checksum) throws IOException {
    SpillFile file = latest;
    if (file == null || file.rangeCount == 0 || file.sizeBytes + length > MAX_SHARED_BYTES) {
      file = new SpillFile(cache.createFile("spill-"));
      latest = file;
    }
    file.rangeCount++;
    file.sizeBytes += length;
    return new Range(file, file.sizeBytes - length, length, checksum);
  }
}

package io.weir.state.cache;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's local copies of store objects, each whole or in a sparse file. The least recently used
 * are evicted. A failure of the disk is a cache miss, and the caller verifies what it reads.
 * Thread-safe.
 */
public final class DiskCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCache.class);

  /** Each copy holds a file descriptor. */
  private static final int MAX_COPY_COUNT = 4096;

  /** Stays free for spill files and for the files of a flush. */
  private static final long RESERVED_BYTES = 1L << 30;

  /** One object's local file. The cache's lock guards the mutable fields. */
  private static final class Copy {
    final Path file;
    final FileChannel channel;
    final LongHashSet rangeOffsets = new LongHashSet();
    boolean complete;
    long sizeBytes;

    Copy(Path file) throws IOException {
      this.file = file;
      this.channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }
  }

  private final Path directory;
  private final long capacityBytes;
  private final LinkedHashMap<String, Copy> copies = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;
  private volatile boolean writable;

  public DiskCache(Path directory, long capacityBytes) {
    this.directory = directory;
    this.capacityBytes = capacityBytes;
    this.writable = capacityBytes > 0;
  }

  /** Fills {@code target} from {@code offset}. */
  public static void readFully(FileChannel channel, long offset, byte[] target) throws IOException {
    for (var buffer = ByteBuffer.wrap(target); buffer.hasRemaining(); ) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("the file ends before offset=" + (offset + target.length));
      }
    }
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Creates a temporary file, and the directory if an operator has deleted it. */
  public Path createFile(String prefix) throws IOException {
    restoreDirectory();
    return Files.createTempFile(directory, prefix, null);
  }

  /** Returns false if the last attempt to add bytes has failed. */
  public boolean isWritable() {
    return writable;
  }

  public boolean containsObject(String name) {
    return findCopy(name, -1) != null;
  }

  /** Returns true if the range that was added at {@code rangeOffset} is present. */
  public boolean containsRange(String name, long rangeOffset) {
    return findCopy(name, rangeOffset) != null;
  }

  /**
   * Fills {@code target} from {@code offset}, which lies in the range that was added at {@code
   * rangeOffset}. Returns false on a miss.
   */
  public boolean readBytes(String name, long rangeOffset, long offset, byte[] target) {
    Copy copy = findCopy(name, rangeOffset);
    if (copy == null) {
      return false;
    }
    try {
      readFully(copy.channel, offset, target);
      return true;
    } catch (IOException exception) {
      handleFailure(name, exception);
      return false;
    }
  }

  public void addRange(String name, long offset, byte[] bytes) {
    if (!reserveSpace(bytes.length)) {
      return;
    }
    try {
      Copy copy = openCopy(name);
      for (var buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
        copy.channel.write(buffer, offset + buffer.position());
      }
      synchronized (this) {
        if (copy.equals(copies.get(name)) && copy.rangeOffsets.add(offset)) {
          growCopy(copy, bytes.length);
        }
      }
    } catch (IOException exception) {
      writable = exception instanceof ClosedChannelException;
      handleFailure(name, exception);
    }
  }

  /**
   * Moves {@code file}, which lies in the cache's directory and holds the whole object, into it.
   */
  public void adoptFile(String name, Path file, long sizeBytes) {
    if (!reserveSpace(sizeBytes)) {
      return;
    }
    try {
      Path target = file.resolveSibling("cache-" + file.getFileName());
      var copy = new Copy(Files.move(file, target));
      copy.complete = true;
      synchronized (this) {
        removeCopy(name);
        copies.put(name, copy);
        growCopy(copy, sizeBytes);
      }
    } catch (IOException exception) {
      handleFailure(name, exception);
    }
  }

  public synchronized void removeCopy(String name) {
    Copy copy = copies.remove(name);
    if (copy != null) {
      usedBytes -= copy.sizeBytes;
      try {
        copy.channel.close();
        Files.deleteIfExists(copy.file);
      } catch (IOException exception) {
        LOGGER.warn("cannot delete {}: {}", copy.file, exception.toString());
      }
    }
  }

  /** Evicts half of the cached bytes, after another user of the disk has failed to write. */
  public synchronized void releaseSpace() {
    evictCopies(usedBytes / 2);
  }

  /** Returns true if {@code byteCount} may be added. Shrinks the cache if the disk is filling. */
  private boolean reserveSpace(long byteCount) {
    restoreDirectory();
    long missingBytes =
        Math.min(RESERVED_BYTES, capacityBytes / 8) - directory.toFile().getUsableSpace();
    if (missingBytes > 0) {
      synchronized (this) {
        evictCopies(Math.max(0, usedBytes - missingBytes - byteCount));
      }
    }
    writable = missingBytes <= 0 && capacityBytes > 0;
    return writable && byteCount <= capacityBytes;
  }

  /** A failure shows in the next use of the directory. */
  private void restoreDirectory() {
    var _ = directory.toFile().mkdirs();
  }

  private synchronized @Nullable Copy findCopy(String name, long rangeOffset) {
    Copy copy = copies.get(name);
    return copy != null && (copy.complete || copy.rangeOffsets.contains(rangeOffset)) ? copy : null;
  }

  private synchronized Copy openCopy(String name) throws IOException {
    Copy copy = copies.get(name);
    if (copy == null) {
      copy = new Copy(createFile("cache-"));
      copies.put(name, copy);
    }
    return copy;
  }

  private void growCopy(Copy copy, long byteCount) {
    copy.sizeBytes += byteCount;
    usedBytes += byteCount;
    evictCopies(capacityBytes);
  }

  private void evictCopies(long maxBytes) {
    while (usedBytes > maxBytes || copies.size() > MAX_COPY_COUNT) {
      removeCopy(copies.firstEntry().getKey());
    }
  }

  /** A closed channel is the normal result of a concurrent eviction. */
  private void handleFailure(String name, IOException exception) {
    if (!(exception instanceof ClosedChannelException)) {
      LOGGER.warn("discarding the local copy of {}: {}", name, exception.toString());
    }
    removeCopy(name);
  }
}

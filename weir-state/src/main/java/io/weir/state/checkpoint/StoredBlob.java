package io.weir.state.checkpoint;

import io.weir.state.Blob;
import io.weir.state.file.Checksums;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A blob in memory, in a local spill file, or in the checkpoint object that first contained it. */
final class StoredBlob implements Blob {
  private static final int MAX_READ_BYTES = 1024 * 1024;

  /** How long the bytes stay in memory. */
  private enum Retention {
    UNTIL_SPILLED,
    UNTIL_STORED,
    /** Like {@code UNTIL_STORED}, and counted in the {@link SpillReserve}. */
    REFUSED_BY_DISK
  }

  private final CheckpointStorage storage;
  private final int length;
  private final @Nullable SpillScope scope = SpillScope.findCurrent();
  private final List<BlobLocation> restoredLocations;
  private Retention retention;
  private byte @Nullable [] bytes;
  private SpillFiles.@Nullable Range spillRange;
  private @Nullable BlobLocation location;
  private boolean spillFileKept;
  private long minCheckpointId;
  private int referenceCount = 1;
  private volatile @Nullable Integer checksum;

  StoredBlob(CheckpointStorage storage, byte[] bytes, boolean evictWhenStored) {
    this.storage = storage;
    this.length = bytes.length;
    this.retention = evictWhenStored ? Retention.UNTIL_STORED : Retention.UNTIL_SPILLED;
    this.bytes = bytes;
    this.restoredLocations = List.of();
  }

  /**
   * Restores the blob at the first of {@code locations}.
   *
   * @param locations continue with those of the snapshot's later blobs
   * @param bytes null to read them on demand
   */
  StoredBlob(CheckpointStorage storage, List<BlobLocation> locations, byte @Nullable [] bytes) {
    this.bytes = bytes;
    this.storage = storage;
    this.length = locations.getFirst().length();
    this.retention = Retention.UNTIL_STORED;
    this.location = locations.getFirst();
    this.restoredLocations = locations;
  }

  @Override
  public int getLength() {
    return length;
  }

  /** Holds no lock while it waits for the store, since a checkpoint may need the location. */
  @Override
  public byte[] readBytes() {
    byte[] local = readLocalBytes();
    if (local != null) {
      return local;
    }
    try {
      BlobLocation stored = getLocation();
      if (stored == null) {
        // The write of an abandoned attempt's checkpoint can outlive the blob's owner.
        throw new IOException("blob of length=" + length + " was released before it was stored");
      }
      boolean isUnmoved =
          !restoredLocations.isEmpty() && restoredLocations.getFirst().equals(stored);
      return storage.readBlob(isUnmoved ? restoredLocations : List.of(stored));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public boolean hasLocationOf(Blob other) {
    return equals(other)
        || (other instanceof StoredBlob stored
            && getLocation() instanceof BlobLocation own
            && own.equals(stored.getLocation()));
  }

  @Override
  public void shareStoredRange(Blob source, int start) {
    Objects.checkFromIndexSize(start, length, source.getLength());
    if (((StoredBlob) source).getLocation() instanceof BlobLocation stored) {
      markStored(
          new BlobLocation(
              stored.checkpointId(),
              stored.objectIndex(),
              stored.offset() + start,
              length,
              computeChecksum()));
    }
  }

  @Override
  public synchronized void spillBytes() {
    if (scope != null && bytes != null) {
      scope.addBlob(this);
    }
    if (bytes != null && location == null && retention != Retention.REFUSED_BY_DISK) {
      spillRange = storage.getSpillFiles().writeRange(bytes);
      if (spillRange == null) {
        retention = Retention.REFUSED_BY_DISK;
      } else {
        checksum = spillRange.checksum();
      }
    } else if (bytes != null && keepsSpillFile() && referenceCount > 0) {
      spillRange = storage.getSpillFiles().writeCopy(bytes);
    }
    bytes = retention == Retention.REFUSED_BY_DISK ? bytes : null;
  }

  @Override
  public synchronized void keepSpillFile() {
    spillFileKept = true;
  }

  @Override
  public synchronized boolean isLocal() {
    return bytes != null || spillRange != null;
  }

  @Override
  public synchronized void retainBlob() {
    checkReferenced();
    referenceCount++;
  }

  @Override
  public synchronized void releaseBlob() {
    checkReferenced();
    if (--referenceCount == 0) {
      releaseSpillSpace();
    }
  }

  /** Frees the disk space of a blob whose references are lost. */
  synchronized void discardSpilledBytes() {
    releaseSpillSpace();
  }

  /** A blob in a checkpoint log is part of many objects. Blocks like {@link #readBytes}. */
  int computeChecksum() {
    Integer cached = checksum;
    if (cached == null) {
      cached = Checksums.computeChecksum(readBytes(), 0, length);
      checksum = cached;
    }
    return cached;
  }

  /** Does not read a large spilled blob as a whole. Blocks like {@link #readBytes}. */
  void writeTo(WritableByteChannel channel) throws IOException {
    SpillFiles.Range range;
    RandomAccessFile file;
    synchronized (this) {
      range = bytes == null && location == null && length > MAX_READ_BYTES ? spillRange : null;
      file = range == null ? null : SpillFiles.openRange(range);
    }
    if (range == null || file == null) {
      CheckpointObject.writeBytes(ByteBuffer.wrap(readBytes()), channel);
      return;
    }
    try (file) {
      SpillFiles.copyRange(range, file, channel);
    }
  }

  synchronized @Nullable BlobLocation getLocation() {
    return location;
  }

  /** Makes {@link #markStored} ignore the objects of checkpoints before {@code checkpointId}. */
  synchronized void ignoreWritesBefore(long checkpointId) {
    minCheckpointId = Math.max(minCheckpointId, checkpointId);
  }

  /**
   * Records that the blob is durable. The write of an abandoned attempt may end after a later one,
   * whose object the collector spares instead.
   */
  synchronized void markStored(BlobLocation stored) {
    if (stored.checkpointId() < minCheckpointId) {
      return;
    }
    if (location == null || location.checkpointId() < stored.checkpointId()) {
      location = stored;
    }
    bytes = retention == Retention.UNTIL_SPILLED ? bytes : null;
    if (!keepsSpillFile()) {
      releaseSpillSpace();
    }
  }

  /** The tasks of a region with a checkpoint log read their buffers without the store. */
  private boolean keepsSpillFile() {
    return retention == Retention.UNTIL_SPILLED && (spillFileKept || storage.usesCheckpointLog());
  }

  private synchronized byte @Nullable [] readLocalBytes() {
    if (bytes != null || spillRange == null) {
      return bytes;
    }
    try {
      return storage.getSpillFiles().readRange(spillRange);
    } catch (IOException exception) {
      if (location != null) {
        return null;
      }
      // A damaged spill file cannot be read again, so this must not look like a transient error.
      throw new IllegalStateException(exception);
    }
  }

  private void checkReferenced() {
    if (referenceCount == 0) {
      throw new IllegalStateException("blob of length=" + length + " has referenceCount=0");
    }
  }

  private void releaseSpillSpace() {
    if (retention == Retention.REFUSED_BY_DISK) {
      storage.getSpillFiles().releaseRefusedBytes(length);
      retention = Retention.UNTIL_STORED;
    }
    if (spillRange != null) {
      storage.getSpillFiles().releaseRange(spillRange);
      spillRange = null;
    }
  }
}

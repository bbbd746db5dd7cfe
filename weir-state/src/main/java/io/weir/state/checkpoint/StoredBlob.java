package io.weir.state.checkpoint;

import io.weir.state.Blob;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A blob in memory, in a local spill file, or in the checkpoint object that first contained it. */
final class StoredBlob implements Blob {

  private final CheckpointStorage storage;
  private final int length;
  private final boolean evictWhenStored;
  private byte @Nullable [] bytes;
  private SpillFiles.@Nullable Range spillRange;
  private @Nullable BlobLocation location;
  private int referenceCount = 1;

  StoredBlob(CheckpointStorage storage, byte[] bytes, boolean evictWhenStored) {
    this.storage = storage;
    this.length = bytes.length;
    this.evictWhenStored = evictWhenStored;
    this.bytes = bytes;
  }

  StoredBlob(CheckpointStorage storage, BlobLocation location) {
    this.storage = storage;
    this.length = location.length();
    this.evictWhenStored = true;
    this.location = location;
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
      return storage.readBlob(stored);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public synchronized void spillBytes() {
    if (bytes != null && location == null) {
      spillRange = storage.getSpillFiles().writeRange(bytes);
    }
    bytes = null;
  }

  @Override
  public synchronized void retainBlob() {
    referenceCount++;
  }

  @Override
  public synchronized void releaseBlob() {
    if (--referenceCount == 0) {
      releaseSpillRange();
    }
  }

  synchronized @Nullable BlobLocation getLocation() {
    return location;
  }

  /**
   * Records that the blob is durable, after which it needs no spill file. The write of an abandoned
   * attempt may end after a later one, whose object the collector spares instead.
   */
  synchronized void markStored(BlobLocation stored) {
    if (location == null || location.checkpointId() < stored.checkpointId()) {
      location = stored;
    }
    bytes = evictWhenStored ? null : bytes;
    releaseSpillRange();
  }

  private synchronized byte @Nullable [] readLocalBytes() {
    if (bytes != null || spillRange == null) {
      return bytes;
    }
    try {
      return storage.getSpillFiles().readRange(spillRange);
    } catch (IOException exception) {
      // A damaged spill file cannot be read again, so this must not look like a transient error.
      throw new IllegalStateException(exception);
    }
  }

  private void releaseSpillRange() {
    if (spillRange != null) {
      storage.getSpillFiles().releaseRange(spillRange);
      spillRange = null;
    }
  }
}

package io.weir.runtime.operator;

import io.weir.state.Blob;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/** The blobs of one buffer that are in memory. Beyond a changing limit, the newest ones spill. */
public final class ResidentBlobs {
  private final LongSupplier limitBytes;
  private final SequencedSet<Blob> blobs = new LinkedHashSet<>();
  private long byteCount;

  public ResidentBlobs(LongSupplier limitBytes) {
    this.limitBytes = limitBytes;
  }

  public void addBlob(Blob blob) {
    byteCount += blobs.add(blob) ? blob.getLength() : 0;
    spillExcess();
  }

  /** Ignores a blob that has spilled. */
  public void removeBlob(Blob blob) {
    byteCount -= blobs.remove(blob) ? blob.getLength() : 0;
  }

  /** Also applies a lowered limit to a buffer that has stopped growing. */
  public void spillExcess() {
    while (!blobs.isEmpty() && byteCount > limitBytes.getAsLong()) {
      Blob blob = blobs.getLast();
      removeBlob(blob);
      blob.spillBytes();
    }
  }
}

package io.weir.runtime.channel;

import static java.util.Objects.requireNonNull;

import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A frame in a channel's queue. It becomes a compressed blob only when it is checkpointed or
 * spilled.
 */
final class QueuedFrame {
  /** For a restored frame, that of its blob. */
  final int length;

  /** The credit that consuming this frame returns. */
  int creditBytes;

  /** The append or read that is in progress for this frame in the edge's log. */
  @Nullable CompletableFuture<?> logOperation;

  private byte @Nullable [] bytes;
  private @Nullable Blob blob;

  QueuedFrame(byte[] bytes) {
    this.length = bytes.length;
    this.bytes = bytes;
  }

  /** Adds a reference to a restored blob. */
  QueuedFrame(Blob blob) {
    this.length = blob.getLength();
    this.blob = blob;
    blob.retainBlob();
  }

  byte[] getBytes() {
    if (bytes == null) {
      LargeValueBudget.reserveBytes(length);
      bytes = FrameCompressor.decompressFrame(requireNonNull(blob).readBytes());
    }
    return bytes;
  }

  /** Returns the frame as a blob, with a new reference for the caller. */
  Blob retainBlob(JobStorage storage) {
    Blob result = getBlob(storage);
    result.retainBlob();
    return result;
  }

  void spillBytes(JobStorage storage) {
    getBlob(storage).spillBytes();
    bytes = null;
  }

  void releaseFrame() {
    if (blob != null) {
      blob.releaseBlob();
      blob = null;
    }
  }

  private Blob getBlob(JobStorage storage) {
    if (blob == null) {
      blob = storage.createBlob(FrameCompressor.compressFrame(requireNonNull(bytes)));
    }
    return blob;
  }
}

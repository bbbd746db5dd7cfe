package io.weir.state;

import java.io.IOException;

/** One worker's share of a checkpoint object that another worker may write. */
public interface CheckpointPart {
  /** Returns the input of {@code JobStorage.writeParts}. Blocks while it reads spilled blobs. */
  byte[] toBytes() throws IOException;

  /** Records that the part is durable, with its result of {@code JobStorage.writeParts}. */
  void markStored(long displacementBytes);
}

package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;

/** Where a blob lies in a checkpoint object. */
record BlobLocation(long checkpointId, int objectIndex, long offset, int length, int checksum) {
  String getObjectName(String jobId) {
    return StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex);
  }

  BlobLocation moveBy(long displacementBytes) {
    return new BlobLocation(
        checkpointId, objectIndex, offset + displacementBytes, length, checksum);
  }

  boolean followsBlob(BlobLocation previous) {
    return checkpointId == previous.checkpointId
        && objectIndex == previous.objectIndex
        && offset == previous.offset + previous.length;
  }

  byte[] readBytes(ObjectStore store, String jobId) throws IOException {
    return CheckpointObject.readVerified(store, getObjectName(jobId), offset, length, checksum);
  }
}

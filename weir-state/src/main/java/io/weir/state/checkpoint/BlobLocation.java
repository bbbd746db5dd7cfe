package io.weir.state.checkpoint;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.file.Checksums;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Where a blob lies in a checkpoint object. */
record BlobLocation(long checkpointId, int objectIndex, long offset, int length, int checksum) {
  String getObjectName(String jobId) {
    return StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex);
  }

  BlobLocation moveBy(long displacementBytes) {
    return new BlobLocation(
        checkpointId, objectIndex, offset + displacementBytes, length, checksum);
  }

  BlobLocation withObjectIndex(int otherIndex) {
    return new BlobLocation(checkpointId, otherIndex, offset, length, checksum);
  }

  boolean followsBlob(BlobLocation previous) {
    return checkpointId == previous.checkpointId
        && objectIndex == previous.objectIndex
        && offset == previous.offset + previous.length;
  }

  byte[] readBytes(ObjectStore store, String jobId) throws IOException {
    return readAdjacentBlobs(store, jobId, List.of(this)).getFirst();
  }

  /**
   * Reads {@code locations}, each of which follows the previous one, as one range, and verifies
   * each.
   */
  static List<byte[]> readAdjacentBlobs(
      ObjectStore store, String jobId, List<BlobLocation> locations) throws IOException {
    BlobLocation first = locations.getFirst();
    String name = first.getObjectName(jobId);
    byte[] range =
        CheckpointObject.readRange(
            store, name, first.offset, locations.stream().mapToInt(BlobLocation::length).sum());
    var blobs = new ArrayList<byte[]>();
    for (BlobLocation location : locations) {
      int start = (int) (location.offset - first.offset);
      Checksums.verifyChecksum(range, start, location.length, location.checksum, name);
      blobs.add(
          locations.size() == 1
              ? range
              : Arrays.copyOfRange(range, start, start + location.length));
    }
    return blobs;
  }
}

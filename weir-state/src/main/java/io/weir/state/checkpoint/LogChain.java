package io.weir.state.checkpoint;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Turns one worker's checkpoint objects into log records. A record is the object without the blobs
 * that earlier records have, and {@link LoggedCheckpoints} restores the object's exact bytes.
 */
final class LogChain {
  /** The object index of a location in the same worker's log record of that checkpoint. */
  static final int LOGGED_INDEX = -1;

  /** A longer chain is replaced by a full snapshot, which so adds at most half to its bytes. */
  private static final int MAX_CHAIN_BYTES_PER_BLOB_BYTE = 2;

  /**
   * One record.
   *
   * @param firstId the checkpoint of the oldest record that it needs, which may be its own
   * @param locations where a later record finds each blob of the object
   */
  record Entry(
      long checkpointId,
      long firstId,
      CheckpointObject content,
      Map<StoredBlob, BlobLocation> locations) {}

  private final long minChainBytes;
  private final NavigableMap<Long, Long> recordSizesById = new TreeMap<>();
  private Map<StoredBlob, BlobLocation> loggedLocations = Map.of();
  private long chainBytes;

  /** A chain of up to {@code minChainBytes} needs no full snapshot. */
  LogChain(long minChainBytes) {
    this.minChainBytes = minChainBytes;
  }

  Entry createEntry(long checkpointId, CheckpointObject object) {
    if (chainBytes > minChainBytes + MAX_CHAIN_BYTES_PER_BLOB_BYTE * object.getBlobBytes()) {
      restartChain();
    }
    CheckpointObject content = object.omitBlobs(loggedLocations);
    var locations = new HashMap<StoredBlob, BlobLocation>();
    long firstId = checkpointId;
    for (StoredBlob blob : object.listNewBlobs()) {
      BlobLocation location = loggedLocations.get(blob);
      if (location == null) {
        location = content.locateNewBlob(blob).withObjectIndex(LOGGED_INDEX);
      }
      locations.put(blob, location);
      firstId = Math.min(firstId, location.checkpointId());
    }
    return new Entry(checkpointId, firstId, content, locations);
  }

  /** Lets the next record refer to {@code entry}, which is durable. */
  void confirmEntry(Entry entry) {
    loggedLocations = entry.locations();
    Map<Long, Long> unneeded = recordSizesById.headMap(entry.firstId());
    unneeded.values().forEach(sizeBytes -> chainBytes -= sizeBytes);
    unneeded.clear();
    recordSizesById.put(entry.checkpointId(), entry.content().getSizeBytes());
    chainBytes += entry.content().getSizeBytes();
  }

  /** Makes the next record a full snapshot. */
  void restartChain() {
    loggedLocations = Map.of();
    recordSizesById.clear();
    chainBytes = 0;
  }
}

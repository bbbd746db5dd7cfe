package io.weir.state.checkpoint;

import io.weir.protocol.job.StoreLayout;
import io.weir.state.file.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Restores checkpoint objects from the fragments in one attempt's checkpoint log. A failed append
 * can take effect late, so fragments may come in any order and repeatedly.
 */
public final class LoggedCheckpoints {
  @SuppressWarnings("ArrayRecordComponent")
  private record LogRecord(long firstId, byte[] bytes) {}

  /** A retry appends a full snapshot, which is another record of the same object. */
  private record RecordKey(long checkpointId, int objectIndex, long firstId) {}

  private final Map<RecordKey, Map<Integer, byte[]>> fragmentsByRecord = new HashMap<>();
  private final Map<Integer, NavigableMap<Long, LogRecord>> recordsByObjectIndex = new TreeMap<>();
  private final NavigableSet<Long> checkpointIds = new TreeSet<>();

  /** Takes the arguments of a visitor of the log. */
  public void addFragment(String name, byte[] content) {
    FragmentName fragment = FragmentName.parseName(name);
    var key =
        new RecordKey(
            StoreLayout.parseCheckpointId(fragment.objectName()),
            StoreLayout.parseLastNumber(fragment.objectName()),
            fragment.firstId());
    Map<Integer, byte[]> fragments = fragmentsByRecord.computeIfAbsent(key, _ -> new TreeMap<>());
    fragments.put(fragment.fragmentIndex(), content);
    if (fragments.size() == fragment.fragmentCount()) {
      fragmentsByRecord.remove(key);
      var bytes =
          ByteBuffer.allocate(fragments.values().stream().mapToInt(part -> part.length).sum());
      fragments.values().forEach(bytes::put);
      recordsByObjectIndex
          .computeIfAbsent(key.objectIndex(), _ -> new TreeMap<>())
          .merge(
              key.checkpointId(),
              new LogRecord(key.firstId(), bytes.array()),
              (first, second) -> first.firstId() >= second.firstId() ? first : second);
      checkpointIds.add(key.checkpointId());
    }
  }

  /** Returns the checkpoints for which some worker has a complete record. */
  public NavigableSet<Long> getCheckpointIds() {
    return checkpointIds;
  }

  /** Frees the records that no checkpoint from {@code checkpointId} on needs. */
  public void discardBefore(long checkpointId) {
    checkpointIds.headSet(checkpointId).clear();
    fragmentsByRecord.keySet().removeIf(key -> key.checkpointId() < checkpointId);
    for (NavigableMap<Long, LogRecord> records : recordsByObjectIndex.values()) {
      Map.Entry<Long, LogRecord> oldest = records.floorEntry(checkpointId);
      if (oldest != null) {
        records.headMap(oldest.getValue().firstId()).clear();
      }
    }
  }

  /**
   * Returns the bytes that the worker writes to the store for this object, which refer only to
   * themselves and to the store. Returns null if the object's record, or one that it needs, is
   * absent.
   */
  public byte @Nullable [] readObject(long checkpointId, int objectIndex) throws IOException {
    Map<Long, LogRecord> records = recordsByObjectIndex.get(objectIndex);
    LogRecord record = records == null ? null : records.get(checkpointId);
    if (records == null || record == null) {
      return null;
    }
    CheckpointObject.Index index = CheckpointObject.parseIndex(record.bytes());
    var blobs = new ArrayList<ByteBuffer>();
    int indexOffset = CheckpointObject.HEADER_BYTES;
    var movedLocations = new HashMap<BlobLocation, BlobLocation>();
    for (BlobLocation location : index.listLocations()) {
      boolean own =
          location.checkpointId() == checkpointId && location.objectIndex() == objectIndex;
      if ((own || location.objectIndex() == LogChain.LOGGED_INDEX)
          && !movedLocations.containsKey(location)) {
        LogRecord source = records.get(location.checkpointId());
        if (source == null) {
          return null;
        }
        int start = Math.toIntExact(location.offset());
        Checksums.verifyChecksum(
            source.bytes(),
            start,
            location.length(),
            location.checksum(),
            "the log record of checkpoint=" + location.checkpointId());
        movedLocations.put(
            location,
            CheckpointObject.createLocation(
                checkpointId, objectIndex, indexOffset, location.length(), location.checksum()));
        blobs.add(ByteBuffer.wrap(source.bytes(), start, location.length()));
        indexOffset += location.length();
      }
    }
    byte[] indexBytes =
        CheckpointObject.INDEX_CODEC.toBytes(
            index.mapLocations(location -> movedLocations.getOrDefault(location, location)));
    var output = ByteBuffer.allocate(indexOffset + indexBytes.length);
    output.put(CheckpointObject.encodeHeader(indexOffset, indexBytes));
    blobs.forEach(output::put);
    return output.put(indexBytes).array();
  }
}

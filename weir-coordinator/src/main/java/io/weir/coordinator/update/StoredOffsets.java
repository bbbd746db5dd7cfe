package io.weir.coordinator.update;

import io.weir.codec.Codecs;
import io.weir.state.SnapshotSections;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the offsets of a source from a checkpoint, in the stored form of its tasks' positions. */
final class StoredOffsets {
  private static final String SECTION = "source";

  record State(long time, List<Position> positions) {}

  record Position(int partition, long nextOffset, long logTime, boolean finished) {}

  private StoredOffsets() {}

  /** Returns the next offset by partition, which is negative before the first read. Blocks. */
  static Map<Integer, Long> readOffsets(SourceCheckpoint checkpoint, String sourceId)
      throws IOException {
    var offsets = new HashMap<Integer, Long>();
    for (byte[] metadata : checkpoint.readVertex(sourceId).listMetadata()) {
      if (SnapshotSections.decodeSections(metadata).get(SECTION) instanceof byte[] section) {
        for (Position position : Codecs.forType(State.class).fromBytes(section).positions()) {
          offsets.put(position.partition(), position.nextOffset());
        }
      }
    }
    return offsets;
  }
}

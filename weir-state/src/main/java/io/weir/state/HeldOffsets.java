package io.weir.state;

import io.weir.codec.Codecs;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * By partition, the log's offset of the first record that a source task holds at a time jump. Its
 * {@link StoredPositions} are past those records. A stored form.
 */
public record HeldOffsets(Map<Integer, Long> offsetByPartition) {
  /** Its name among the {@link SnapshotSections}. */
  public static final String SECTION = "held-offsets";

  /** The sections of time jumps, which release 0.4.0 and earlier ones store without this one. */
  private static final List<String> JUMP_SECTIONS =
      List.of("time-jumps", "time-jump-batches", "time-jump-spills");

  /** Returns null if the task may hold records whose offsets its {@code sections} do not name. */
  public static @Nullable HeldOffsets readFrom(Map<String, byte[]> sections) {
    if (sections.get(SECTION) instanceof byte[] section) {
      return Codecs.forType(HeldOffsets.class).fromBytes(section);
    }
    return JUMP_SECTIONS.stream().anyMatch(sections::containsKey)
        ? null
        : new HeldOffsets(Map.of());
  }
}

package io.weir.protocol.job;

import io.weir.codec.DefaultFor;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one region's copy of a source learns about the other copies. Maps are by partition.
 *
 * @param committedOffsets what all regions have committed; only one copy gets and acknowledges them
 * @param startTimes see {@link SharedPosition.Phase#PROPOSED}
 * @param endOffsets where another copy has finished a partition
 * @param partitionCount the highest that a region has discovered
 * @param offsetLimits null to read freely; a partition without an entry is not read
 * @param catchingUp true while a required cut waits for this region to reach the others' offsets
 */
public record SourceDirective(
    String sourceId,
    Map<Integer, Long> committedOffsets,
    Map<Integer, Long> startTimes,
    Map<Integer, Long> endOffsets,
    int partitionCount,
    @Nullable Map<Integer, Long> offsetLimits,
    boolean catchingUp) {
  @DefaultFor("catchingUp")
  static final boolean DEFAULT_CATCHING_UP = false;

  public SourceDirective(
      String sourceId,
      Map<Integer, Long> committedOffsets,
      Map<Integer, Long> startTimes,
      Map<Integer, Long> endOffsets,
      int partitionCount,
      @Nullable Map<Integer, Long> offsetLimits) {
    this(sourceId, committedOffsets, startTimes, endOffsets, partitionCount, offsetLimits, false);
  }

  public SourceDirective withCatchingUp(boolean value) {
    return new SourceDirective(
        sourceId, committedOffsets, startTimes, endOffsets, partitionCount, offsetLimits, value);
  }
}

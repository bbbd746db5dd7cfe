package io.weir.state;

import java.util.List;

/**
 * The stored form of a source task's positions.
 *
 * @param time where the log time of a partition that is discovered later starts
 */
public record StoredPositions(long time, List<Position> positions) {
  /** Its name among the {@link SnapshotSections}. */
  public static final String SECTION = "source";

  /** {@code nextOffset} is negative before the first read from the earliest offset. */
  public record Position(int partition, long nextOffset, long logTime, boolean finished) {}
}

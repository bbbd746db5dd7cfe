package io.weir.runtime.operator.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.plan.SourceAlignment;
import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.record.Times;
import io.weir.state.StoredPositions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The filter of a dense partition of a source that feeds a temporal join. */
final class TimeJumpFilterTest {
  private static final long START = 1_704_067_200_000L;

  private final TimeJumpFilter filter =
      new SourcePartition(
              1,
              new PartitionStart(
                  new StoredPositions.Position(0, 0, Times.UNKNOWN, false),
                  "",
                  OffsetAdjustment.NONE),
              new JumpSettings(
                  new SourceRules(
                      300_000,
                      true,
                      false,
                      false,
                      false,
                      List.of(),
                      false,
                      new SourceAlignment("source", Set.of(), Set.of())),
                  5_000,
                  5_000,
                  5_000,
                  5_000,
                  0,
                  false,
                  (_, _, _) -> {}),
              0)
          .jumps;

  @BeforeEach
  void completeHistory() {
    for (int index = 0; index < 20; index++) {
      filter.addEmittedRecord(START + 1000 * index);
    }
  }

  @Test
  void keepsFewLargeRecordsOnTheHeap() {
    HeldRecord large = createRecord(150_000);
    assertThat(filter.mustSpillRecord(large)).isFalse();
    filter.addEntry(new TimeJumpFilter.Entry(START + 3_600_000, large));
    assertThat(filter.mustSpillRecord(large)).isTrue();
    assertThat(filter.mustSpillRecord(createRecord(100))).isFalse();
  }

  private static HeldRecord createRecord(int valueBytes) {
    return new HeldRecord(0, -1, valueBytes, new byte[valueBytes], null, null);
  }
}

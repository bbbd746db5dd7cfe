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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The filter of a dense partition of a source that feeds a temporal join. */
final class TimeJumpFilterTest {
  private static final long START = 1_704_067_200_000L;

  private final TimeJumpFilter filter = createFilter();
  private int emittedCount;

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

  /** Each record visits the whole run, so an unbounded run would take quadratic time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10, 4000})
  void boundsTheRunOfFirstRecordsThatSpanLittleTime(int spanMillis) {
    TimeJumpFilter unstarted = createFilter();
    int recordCount = 3 * TimeJumpFilter.MAX_RUN_LENGTH;
    for (long index = 0; index < recordCount; index++) {
      long time = START + index * spanMillis / recordCount;
      unstarted.addEntry(new TimeJumpFilter.Entry(time, createRecord(1)));
      assertThat(unstarted.getRun().size()).isLessThan(TimeJumpFilter.MAX_RUN_LENGTH);
    }
    assertThat(unstarted.getRun()).isEmpty();
    assertThat(emittedCount).isEqualTo(recordCount);
  }

  private TimeJumpFilter createFilter() {
    return new SourcePartition(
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
                (_, _, _) -> emittedCount++),
            0)
        .jumps;
  }

  private static HeldRecord createRecord(int valueBytes) {
    return new HeldRecord(0, -1, valueBytes, new byte[valueBytes], null, null);
  }
}

package io.weir.runtime.operator.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.record.Times;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The filter of a dense partition of a shared source that feeds a temporal join. */
final class TimeJumpFilterTest {
  private static final long START = 1_704_067_200_000L;

  private final List<Long> emittedLogTimes = new ArrayList<>();
  private final TimeJumpFilter filter =
      new SourcePartition(
              1,
              new PartitionStart(
                  new SourcePartition.Position(0, 0, Times.UNKNOWN, false),
                  "",
                  OffsetAdjustment.NONE),
              new JumpSettings(
                  new SourceRules(300_000, true, false, false, List.of(), false, 0),
                  5_000,
                  5_000,
                  5_000,
                  0,
                  true,
                  true,
                  START,
                  () -> START,
                  (_, _, logTime) -> emittedLogTimes.add(logTime)),
              0)
          .jumps;

  @BeforeEach
  void completeHistory() {
    for (int index = 0; index < 20; index++) {
      filter.addEmittedRecord(START + index, false);
    }
  }

  /** A restored filter knows no other clock. */
  @Test
  void judgesARunByTheClockOfItsConfirmation() {
    filter.addEmittedRecord(START + 20_000, true);
    filter.addRecord(new TimeJumpFilter.Entry(START + 290_000, createRecord(1)), false);
    filter.addEmittedRecord(START + 21_000, true);
    filter.setAgreedMillis(START + 300_000);
    filter.confirmProvisionalTime();
    assertThat(emittedLogTimes).containsExactly(START + 290_000);
  }

  @Test
  void keepsFewLargeRecordsOnTheHeap() {
    HeldRecord large = createRecord(150_000);
    assertThat(filter.mustSpillRecord(large)).isFalse();
    filter.addRecord(new TimeJumpFilter.Entry(START + 3_600_000, large), false);
    assertThat(filter.mustSpillRecord(large)).isTrue();
    assertThat(filter.mustSpillRecord(createRecord(100))).isFalse();
  }

  private static HeldRecord createRecord(int valueBytes) {
    return new HeldRecord(0, -1, valueBytes, new byte[valueBytes], null, null);
  }
}

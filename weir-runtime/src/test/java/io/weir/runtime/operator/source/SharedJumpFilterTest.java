package io.weir.runtime.operator.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.record.Times;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A source that regions share decides without a clock, and holds no partition's only record. */
final class SharedJumpFilterTest {
  private static final long START = 1_704_067_200_000L;

  private final SourcePartition partition =
      new SourcePartition(
          1,
          new PartitionStart(
              new SourcePartition.Position(0, 0, Times.UNKNOWN, false), "", OffsetAdjustment.NONE),
          new JumpSettings(
              new SourceRules(300_000, true, false, false, List.of(), false, 0),
              5_000,
              5_000,
              5_000,
              0,
              true,
              true,
              2 * START,
              () -> 2 * START,
              (_, _, _) -> {}),
          0);

  @Test
  void emitsTheFirstRecordAndTrustsTheFirstAdvances() {
    assertThat(partition.jumps.mustHoldRecord(START)).isFalse();
    assertThat(partition.jumps.addEmittedRecord(START, false)).isEqualTo(START);
    partition.jumps.addEmittedRecord(START + 60_000, false);
    assertThat(partition.logTime).isEqualTo(START + 60_000);
  }

  @Test
  void awaitsSuccessorsAfterwards() {
    for (int index = 0; index < 5; index++) {
      partition.jumps.addEmittedRecord(START + index, false);
    }
    partition.jumps.addEmittedRecord(START + 60_000, false);
    assertThat(partition.logTime).isEqualTo(START + 4);
    assertThat(partition.jumps.getProvisionalTime()).isEqualTo(TimeJumpFilter.NO_TIME);
  }
}

package io.weir.runtime.operator.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores the undecided jump of a partition that was added to a shared source. */
final class StoredTimeJumpsTest {
  private static final long START_TIME = 1_704_067_200_000L;
  private static final long JUMP_TIME = START_TIME + 7_000;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void decidesARunOfAnEarlierReleaseLikeACopyThatReadsIt(int restartCount) {
    SnapshotWriter snapshot = createWriter();
    var run = new StoredTimeJumps.Run(0, List.of(new TimeJumpFilter.Entry(JUMP_TIME, null)));
    snapshot.putSection(
        "time-jumps", StoredTimeJumps.State.class, new StoredTimeJumps.State("", List.of(run)));
    for (int index = 0; index < restartCount; index++) {
      SourcePartition partition = createPartition();
      StoredTimeJumps jumps = restoreJumps(snapshot, partition);
      snapshot = createWriter();
      jumps.writeRuns(List.of(partition), snapshot);
    }
    SourcePartition restoredCopy = createPartition();
    restoreJumps(snapshot, restoredCopy).replayRuns(_ -> restoredCopy);
    SourcePartition readingCopy = createPartition();
    readingCopy.jumps.addEmittedRecord(JUMP_TIME, false);

    for (SourcePartition copy : List.of(readingCopy, restoredCopy)) {
      copy.jumps.confirmProvisionalTime();
      assertThat(copy.logTime).isEqualTo(JUMP_TIME);
    }
  }

  @Test
  void addsNoProvisionalTimeToARunOfThisRelease() {
    SourcePartition partition = createPartition();
    partition.jumps.restoreRun(List.of(new TimeJumpFilter.Entry(JUMP_TIME, null)));
    SnapshotWriter snapshot = createWriter();
    restoreJumps(createWriter(), partition).writeRuns(List.of(partition), snapshot);
    SourcePartition restored = createPartition();
    restoreJumps(snapshot, restored).replayRuns(_ -> restored);

    assertThat(restored.jumps.getProvisionalTime()).isEqualTo(TimeJumpFilter.NO_TIME);
  }

  private static StoredTimeJumps restoreJumps(SnapshotWriter snapshot, SourcePartition partition) {
    var state = new RestoredState(List.of(snapshot.finishSnapshot(0, 0, null)), false);
    var jumps = new StoredTimeJumps(Object.class, state, _ -> true, "source", Map.of());
    jumps.restoreHistories(_ -> partition);
    return jumps;
  }

  /** A snapshot without blobs needs no storage. */
  @SuppressWarnings("NullAway")
  private static SnapshotWriter createWriter() {
    return new SnapshotWriter(1, null);
  }

  private static SourcePartition createPartition() {
    var rules = new SourceRules(300_000, false, false, false, List.of(), false, 0);
    return new SourcePartition(
        1,
        new PartitionStart(
            new SourcePartition.Position(0, 0, START_TIME, false), "", OffsetAdjustment.NONE),
        new JumpSettings(
            rules,
            1_000,
            1_000,
            1_000,
            0,
            true,
            true,
            START_TIME,
            () -> JUMP_TIME,
            (_, _, _) -> {}),
        0);
  }
}

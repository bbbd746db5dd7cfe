package io.weir.runtime.operator.sink;

import static io.weir.runtime.operator.sink.ShardOwnership.UNKNOWN_JOB_SEQUENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.runtime.operator.sink.ShardOwnership.Permission;
import io.weir.runtime.operator.sink.ShardOwnership.Predecessor;
import io.weir.runtime.operator.sink.ShardOwnership.Status;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Progress is written {@code JOB_SEQUENCE/ATTEMPT/SEQUENCE}. The shard's own starts with 20/3. */
final class ProgressCheckTest {
  private static final ShardIdentity SHARD =
      new ShardIdentity("job", 20, 3, "output", 0, true, false);

  /** The shard has published chunk 5, and possibly up to chunk 7. */
  @ParameterizedTest
  @CsvSource({
    "NONE,      20/2/5, ,       5",
    "NONE,      20/3/7, ,       7",
    "NONE,      20/3/4, ,       gone back.*reset-sink job --operator output",
    "NONE,      20/3/8, ,       beyond",
    "NONE,      20/4/6, ,       from attempt=4",
    "NONE,      ,       20/3/6, absent.*reset-sink",
    "NONE,      30/1/6, 20/3/6, job-30.*take-over-sink job --operator output",
    "NONE,      10/1/6, ,       job-10.*take-over-sink",
    "TAKE_OVER, 30/1/9, 20/2/6, 6",
    "TAKE_OVER, 30/1/9, 20/2/4, gone back",
    "TAKE_OVER, 10/1/9, ,       absent.*reset-sink",
    "RESET,     ,       ,       5",
    "RESET,     20/3/1, ,       5",
    "RESET,     20/3/6, ,       6",
    "RESET,     20/3/9, ,       7",
    "RESET,     30/1/9, 20/2/6, 6",
    "RESET,     20/4/9, ,       from attempt=4"
  })
  void checksTheProgressOfARunningJob(
      Permission permission, @Nullable String current, @Nullable String retained, String expected)
      throws IOException {
    var ownership = ShardOwnership.of("job", Status.RECORDED).withPermission(permission);
    assertOutcome(new ProgressCheck(SHARD, ownership, 5, 7, 0), current, retained, expected);
  }

  /** The savepoint of job 10 holds its unpublished chunks 6 and 7. */
  @ParameterizedTest
  @CsvSource({
    "NONE,          10/9/5, ,       0",
    "NONE,          10/9/6, ,       1",
    "NONE,          20/2/2, ,       2",
    "NONE,          10/9/4, ,       gone back from sequence=5",
    "NONE,          10/9/8, ,       --allow-repeated-output",
    "NONE,          15/2/0, 10/9/5, --allow-repeated-output",
    "NONE,          ,       ,       absent",
    "REPEAT_OUTPUT, 10/9/8, ,       2",
    "REPEAT_OUTPUT, 15/2/4, 10/9/6, 1",
    "REPEAT_OUTPUT, ,       ,       0",
    "REPEAT_OUTPUT, 10/9/4, ,       gone back",
    "REPEAT_OUTPUT, 30/1/0, ,       take-over-sink"
  })
  void checksTheProgressOfASavepoint(
      Permission permission, @Nullable String current, @Nullable String retained, String expected)
      throws IOException {
    var predecessor = new Predecessor("job-10", 10, 9, 5, 7, "job", 0, UNKNOWN_JOB_SEQUENCE);
    var ownership =
        new ShardOwnership(
            "job", Status.RECORDED, List.of(predecessor), permission, "", 0, UNKNOWN_JOB_SEQUENCE);
    assertOutcome(new ProgressCheck(SHARD, ownership, 0, 2, 0), current, retained, expected);
  }

  /** Job 10 had published all of its 7 chunks at the savepoint. */
  @ParameterizedTest
  @CsvSource({
    "10/9/7, ,       0",
    "10/9/9, ,       0",
    ",       ,       0",
    "15/1/2, ,       0",
    "5/1/2,  10/9/7, 0",
    "10/9/6, ,       gone back from sequence=7 to sequence=6",
    "15/1/2, 10/9/6, gone back from sequence=7 to sequence=6",
    "5/1/9,  ,       gone back from sequence=7 to sequence=0"
  })
  void checksAPermittedRepetitionForLostOutput(
      @Nullable String current, @Nullable String retained, String expected) throws IOException {
    ShardOwnership repeating = createRepeatingOwnership();
    for (var ownership : List.of(repeating, repeating.withPermission(Permission.TAKE_OVER))) {
      assertOutcome(new ProgressCheck(SHARD, ownership, 0, 0, 0), current, retained, expected);
    }
    ShardOwnership reset = repeating.withPermission(Permission.RESET);
    assertOutcome(new ProgressCheck(SHARD, reset, 0, 0, 0), current, retained, "0");
  }

  /** The shard has published its chunk 1, which is chunk 6 of job 10. */
  @ParameterizedTest
  @CsvSource({
    "RECORDED, 20/3/1, false",
    "RECORDED, 20/3/2, true",
    "RECORDED, 20/4/9, true",
    "RECORDED, 10/9/6, false",
    "RECORDED, 10/9/7, true",
    "RECORDED, 15/1/7, false",
    "ADDED,    20/2/9, false"
  })
  void reportsTheChunksThatTheWriterMayReceive(Status status, String progress, boolean expected) {
    var predecessor = new Predecessor("job-10", 10, 9, 5, 7, "job", 0, UNKNOWN_JOB_SEQUENCE);
    var ownership =
        new ShardOwnership(
            "job", status, List.of(predecessor), Permission.NONE, "", 0, UNKNOWN_JOB_SEQUENCE);
    assertThat(new ProgressCheck(SHARD, ownership, 1, 2, 0).mayHoldChunk(parseProgress(progress)))
        .isEqualTo(expected);
  }

  /** The shard has published its chunk 1, which is chunk 6 of job 10, and holds up to chunk 3. */
  @ParameterizedTest
  @CsvSource({
    "0, 20/3/1, false",
    "0, 20/3/2, true",
    "0, 20/3/4, false",
    "3, 20/3/3, false",
    "0, 10/9/7, true",
    "0, 10/9/8, false",
    "2, 10/9/7, false"
  })
  void reportsTheCommittedChunksWithoutAConfirmation(
      long confirmedSequence, String progress, boolean expected) {
    var predecessors =
        List.of(new Predecessor("job-10", 10, 9, 5, 7, "job", 0, UNKNOWN_JOB_SEQUENCE));
    var ownership =
        new ShardOwnership(
            "job", Status.RECORDED, predecessors, Permission.NONE, "", 0, UNKNOWN_JOB_SEQUENCE);
    var check = new ProgressCheck(SHARD, ownership, 1, 3, confirmedSequence);
    assertThat(check.isPublicationUnconfirmed(parseProgress(progress))).isEqualTo(expected);
  }

  private static ShardOwnership createRepeatingOwnership() {
    var job = new Predecessor("job-10", 10, 9, 7, 7, "job", 0, UNKNOWN_JOB_SEQUENCE);
    return new ShardOwnership(
        "job",
        Status.UNRECORDED,
        List.of(job.toCheckOnly(), job),
        Permission.REPEAT_OUTPUT,
        "",
        0,
        UNKNOWN_JOB_SEQUENCE);
  }

  private static void assertOutcome(
      ProgressCheck check, @Nullable String current, @Nullable String retained, String expected)
      throws IOException {
    SinkProgress former = parseProgress(retained);
    ShardClaim.History history =
        jobSequence -> former != null && former.jobSequence() == jobSequence ? former : null;
    if (expected.matches("[0-9]")) {
      assertThat(check.resolveSequence(parseProgress(current), history))
          .isEqualTo(Long.parseLong(expected));
    } else {
      assertThatThrownBy(() -> check.resolveSequence(parseProgress(current), history))
          .hasMessageFindingMatch(expected);
    }
  }

  private static @Nullable SinkProgress parseProgress(@Nullable String text) {
    if (text == null) {
      return null;
    }
    String[] parts = text.split("/", -1);
    return new SinkProgress(
        Long.parseLong(parts[0]), Integer.parseInt(parts[1]), Long.parseLong(parts[2]));
  }
}

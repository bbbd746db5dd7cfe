package io.weir.runtime.operator.sink;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.sink.ShardIdentity.Phase;
import io.weir.runtime.operator.sink.ShardOwnership.Inheritance;
import io.weir.runtime.operator.sink.ShardOwnership.Permission;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The shard belongs to attempt 3 of job 20, and to log 10. Unless it is fresh, it has released
 * chunk 5 and holds the chunks 6 and 7. Those up to 6 have id 1, chunk 7 has id 2, and later ones
 * id 3. Progress has the form {@code JOB/ATTEMPT/SEQUENCE/ID/LOG}.
 */
final class ProgressCheckTest {
  private static final ChunkIds IDS = ChunkIds.of(10, 1).startRange(7, 2).startRange(8, 3);

  @ParameterizedTest
  @CsvSource({
    "NONE,      20/2/5/1/10, ,            5",
    "NONE,      20/2/7/2/10, ,            7",
    "NONE,      10/9/6/1/10, ,            6",
    "NONE,      15/9/6/1/10, ,            6",
    "NONE,      ,            10/9/6/1/10, 6",
    "NONE,      ,            ,            is absent",
    "NONE,      20/2/4/1/10, ,            has gone back",
    "NONE,      20/2/6/9/10, ,            output that the checkpoint lacks",
    "NONE,      20/2/7/1/10, ,            output that the checkpoint lacks",
    "NONE,      20/2/8/2/10, ,            output that the checkpoint lacks",
    "NONE,      15/1/9/9/10, 10/9/6/1/10, output that the checkpoint lacks",
    "NONE,      20/4/5/1/10, ,            from attempt=4",
    "NONE,      20/3/5/9/10, ,            from attempt=3",
    "NONE,      30/1/5/1/10, ,            take-over-sink",
    "NONE,      30/1/2/9/30, 20/2/6/1/10, take-over-sink",
    "NONE,      5/1/5/9/5,   ,            reset-sink",
    "TAKE_OVER, 30/1/5/1/10, ,            5",
    "TAKE_OVER, 30/1/2/9/30, 20/2/6/1/10, 6",
    "TAKE_OVER, 30/1/2/9/30, 20/2/4/1/10, reset-sink",
    "TAKE_OVER, 30/1/2/9/30, ,            reset-sink",
    "TAKE_OVER, 30/1/9/9/10, 20/2/6/1/10, reset-sink",
    "RESET,     ,            ,            5",
    "RESET,     20/2/4/1/10, ,            5",
    "RESET,     20/2/7/2/10, ,            7",
    "RESET,     20/9/9/1/10, ,            6",
    "RESET,     20/2/7/9/10, ,            5",
    "RESET,     30/1/7/9/30, ,            5"
  })
  void continuesOnlyAtAMatchingPair(
      Permission permission, @Nullable String current, @Nullable String retained, String expected)
      throws IOException {
    assertOutcome(createClaim(permission, 0), current, retained, expected);
  }

  @ParameterizedTest
  @CsvSource({
    ",             0",
    "15/1/9/9/15,  0",
    "20/2/0/20/20, 0",
    "20/2/9/9/21,  0",
    "20/2/9/9/20,  output that the checkpoint lacks",
    "30/1/9/9/30,  take-over-sink"
  })
  void replacesOnlyAnEarlierJobOrSinkWhenFresh(@Nullable String current, String expected)
      throws IOException {
    var check =
        new ProgressCheck(
            createShard(),
            ShardOwnership.createFresh("job"),
            ChunkIds.of(20, 20).startRange(1, 3),
            0,
            0,
            0);

    assertOutcome(createClaim(check), current, null, expected);
  }

  /** Job 25 continues a savepoint of job 20, and the unrelated jobs 30 and 40 then displace it. */
  @ParameterizedTest
  @CsvSource({"25/1/7/2/10, 7", "25/1/8/9/10, reset-sink"})
  void takesOverOnlyFromTheLastOwnerOfItsLog(String successor, String expected) throws IOException {
    var progressByJob = new HashMap<Long, SinkProgress>();
    progressByJob.put(20L, parseProgress("20/2/6/1/10"));
    SinkProgress current = parseProgress(successor);
    // Each job claims in two attempts.
    for (long job : new long[] {30, 30, 40, 40}) {
      progressByJob.put(current.jobSequence(), current);
      var shard = new ShardIdentity("job", job, 1, "sink", 0, Phase.EXECUTION);
      var ownership = ShardOwnership.createFresh("job");
      ShardClaim claim =
          createClaim(new ProgressCheck(shard, ownership, ChunkIds.of(job, job), 0, 0, 0));
      long sequence = claim.resolveSequence(current, progressByJob::get);
      current = new SinkProgress(job, 0, sequence, claim.createMetadata());
    }

    assertResolution(createClaim(Permission.TAKE_OVER, 0), current, progressByJob::get, expected);
  }

  @Test
  void namesBothPositionsInARefusal() throws IOException {
    assertOutcome(
        createClaim(Permission.NONE, 0),
        "20/2/6/9/10",
        null,
        "ends at sequence=6 id=9, and the checkpoint continues after sequence=5 id=1 with the chunks up"
            + " to sequence=7 id=2. To continue although output may repeat or be missing, run `weir job"
            + " repair reset-sink job --operator sink`");
  }

  @ParameterizedTest
  @CsvSource({
    "NONE,  20/2/5/1/10, false",
    "NONE,  10/9/6/1/10, true",
    "NONE,  20/2/6/9/10, true",
    "RESET, 20/2/6/1/10, true",
    "RESET, 20/2/6/9/10, false"
  })
  void reportsTheChunksThatASinkMustVerify(Permission permission, String text, boolean expected) {
    assertThat(createClaim(permission, 0).mayHoldChunk(parseProgress(text))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 20/2/5/1/10, false",
    "0, 20/2/6/1/10, true",
    "0, 20/3/8/3/10, false",
    "7, 20/2/7/2/10, false",
    "0, 10/9/6/1/10, true",
    "0, 10/9/7/1/10, false"
  })
  void reportsTheCommittedChunksWithoutAConfirmation(
      long confirmedSequence, String text, boolean expected) {
    ShardClaim claim = createClaim(Permission.NONE, confirmedSequence);

    assertThat(claim.isPublicationUnconfirmed(parseProgress(text))).isEqualTo(expected);
  }

  private static void assertOutcome(
      ShardClaim claim, @Nullable String current, @Nullable String retained, String expected)
      throws IOException {
    SinkProgress former = retained == null ? null : parseProgress(retained);
    assertResolution(
        claim,
        current == null ? null : parseProgress(current),
        job -> former != null && former.jobSequence() == job ? former : null,
        expected);
  }

  private static void assertResolution(
      ShardClaim claim, @Nullable SinkProgress current, ShardClaim.History history, String expected)
      throws IOException {
    try {
      long sequence = claim.resolveSequence(current, history);
      assertThat(Long.toString(sequence)).isEqualTo(expected);
    } catch (IllegalStateException refusal) {
      assertThat(expected).as(refusal.getMessage()).doesNotMatch("[0-9]+");
      assertThat(refusal).hasMessageContaining(expected);
    }
  }

  private static ShardIdentity createShard() {
    return new ShardIdentity("job", 20, 3, "sink", 0, Phase.EXECUTION);
  }

  private static ShardClaim createClaim(Permission permission, long confirmedSequence) {
    var ownership =
        new ShardOwnership("job", false, permission, Inheritance.NONE.addJob(10, 6), null);
    return createClaim(new ProgressCheck(createShard(), ownership, IDS, 5, confirmedSequence, 7));
  }

  private static ShardClaim createClaim(ProgressCheck check) {
    return new CheckedClaim(
        TestTasks.createContext(
            new RestoredState(List.of(), false),
            createStub(JobStorage.class, Map.of()),
            createStub(Scheduler.class, Map.of()),
            1024),
        check,
        0);
  }

  private static SinkProgress parseProgress(String text) {
    String[] fields = text.split("/", -1);
    var ids = ChunkIds.of(Long.parseLong(fields[4]), Long.parseLong(fields[3]));
    return new SinkProgress(
        Long.parseLong(fields[0]),
        Integer.parseInt(fields[1]),
        Long.parseLong(fields[2]),
        new ProgressMetadata(Diversion.NONE, ids).encodeText());
  }
}

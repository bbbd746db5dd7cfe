package io.weir.runtime.operator.sink;

import static io.weir.runtime.TestTasks.createStub;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.SinkProgress;
import io.weir.codec.Codecs;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.sink.ProgressCheck.Continuation;
import io.weir.runtime.operator.sink.ShardMigration.Ownership3;
import io.weir.runtime.operator.sink.ShardMigration.Permission;
import io.weir.runtime.operator.sink.ShardMigration.Predecessor3;
import io.weir.runtime.operator.sink.ShardMigration.PublicationLimit;
import io.weir.runtime.operator.sink.ShardMigration.Status;
import io.weir.runtime.operator.sink.ShardMigration.Version3;
import io.weir.runtime.operator.sink.ShardState.StoredPack;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.Blob;
import io.weir.state.SnapshotSections;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Job 1 of release 0.3.0 has released its chunk 4, and holds the chunks 5 to 7. -1 is a refusal.
 */
final class ShardMigrationTest {
  private static final byte[] PACK = {1, 2, 3};
  private static final long REFUSED = -1;

  private boolean limitRemoved;

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"3; ''; -1", "4; ''; 4", "7; ''; 7", "8; ''; -1", "6; 1,0,0,0,0,,1,9; -1"})
  void matchesTheSequencesOfItsJobBeforeALaterReset(long sequence, String metadata, long expected)
      throws IOException {
    TaskSnapshot snapshot = createSnapshot(List.of(), "");

    assertThat(resolveSequence(snapshot, new SinkProgress(1, 0, sequence, metadata)))
        .isEqualTo(expected);
  }

  /** Chunk 10 of job 0 is chunk 4, and that job has staged up to its chunk 12. */
  @ParameterizedTest
  @CsvSource({"9, -1", "10, 4", "12, 6", "13, -1"})
  void matchesTheNumberingOfAPredecessor(long sequence, long expected) throws IOException {
    var predecessor = new Predecessor3("job-0", 0, 1, 6, 12, "job", 0, 0);

    assertThat(
            resolveSequence(
                createSnapshot(List.of(predecessor), ""), new SinkProgress(0, 1, sequence)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false, 5, 5", "false, 6, -1", "true, 7, 7", "true, 8, -1"})
  void matchesAboveAPublicationLimitOnlyAfterItsRemoval(
      boolean removed, long sequence, long expected) throws IOException {
    limitRemoved = removed;

    assertThat(resolveSequence(createLimitedSnapshot(), new SinkProgress(1, 0, sequence)))
        .isEqualTo(expected);
  }

  @Test
  void matchesTheChunksThatACancellationHasPublishedAboveALimit() throws IOException {
    String key = "forward/0/7/" + UUID.nameUUIDFromBytes(PACK);
    String metadata = "1,0,0,0,0,%s,0".formatted(UUID.nameUUIDFromBytes(key.getBytes(UTF_8)));

    assertThat(resolveSequence(createLimitedSnapshot(), new SinkProgress(1, 0, 7, metadata)))
        .isEqualTo(7);
  }

  /** The attempt that has published them may have ended without a checkpoint. */
  @Test
  void givesTheChunksAboveALimitTheSameIdInEachAttempt() throws IOException {
    ChunkIds ids = ShardState.restoreState(createContext(createLimitedSnapshot())).chunkIds();
    var progress =
        new SinkProgress(1, 0, 7, new ProgressMetadata(Diversion.NONE, ids).encodeText());

    assertThat(resolveSequence(createLimitedSnapshot(), progress)).isEqualTo(7);
  }

  @Test
  void matchesNothingAfterAConflict() throws IOException {
    assertThat(resolveSequence(createSnapshot(List.of(), "conflict"), new SinkProgress(1, 0, 6)))
        .isEqualTo(REFUSED);
  }

  /** The sink's other shards may have claimed, and then wait for this one at their barrier. */
  @Test
  void checksAnAddedShardInASavepointWithTheOthers() {
    OperatorContext context = createContext(createSnapshot(Status.ADDED, List.of(), ""));
    Deployment deployment = context.deployment();
    var origin = new Deployment.Origin("job", 0, 1, false);
    var base =
        new Deployment.Base(
            1, deployment.plan(), deployment.placement(), true, origin, false, false, false);
    var restoring =
        new OperatorContext(
            deployment.withBase(base),
            context.vertex(),
            context.record(),
            context.signals(),
            context.restored(),
            context.storage(),
            context.scheduler(),
            context.taskExecutor(),
            context.wakeUp(),
            context.memoryLimit(),
            context.leaderEpochMillis());

    assertThat(ShardState.restoreState(context).ownership().fresh()).isTrue();
    assertThat(ShardState.restoreState(restoring).ownership().awaitsShards()).isTrue();
  }

  private long resolveSequence(TaskSnapshot snapshot, SinkProgress progress) throws IOException {
    OperatorContext context = createContext(snapshot);
    ShardState state = ShardState.restoreState(context);
    var check =
        new ProgressCheck(
            ShardIdentity.of(context),
            state.ownership(),
            state.chunkIds(),
            state.releasedSequence(),
            0,
            state.getLastSequence());
    return check.compareProgress(progress, _ -> null) instanceof Continuation continuation
        ? continuation.sequence()
        : REFUSED;
  }

  private OperatorContext createContext(TaskSnapshot snapshot) {
    return TestTasks.createContext(
        new RestoredState(List.of(snapshot), false),
        createStub(JobStorage.class, Map.of("hasMarker", limitRemoved)),
        createStub(Scheduler.class, Map.of()),
        1024);
  }

  /** Returns {@code snapshot} with the section {@code name}, which keeps any value that it has. */
  private static <S extends Record> TaskSnapshot addMissingSection(
      TaskSnapshot snapshot, String name, Class<S> type, S value) {
    var sections = new LinkedHashMap<>(SnapshotSections.decodeSections(snapshot.metadata()));
    sections.putIfAbsent(name, Codecs.forType(type).toBytes(value));
    return new TaskSnapshot(
        snapshot.vertexIndex(),
        snapshot.taskIndex(),
        SnapshotSections.encodeSections(sections),
        snapshot.blobs(),
        snapshot.keyedState());
  }

  private static TaskSnapshot createLimitedSnapshot() {
    return addMissingSection(
        createSnapshot(List.of(), ""),
        "publication-limit",
        PublicationLimit.class,
        new PublicationLimit(5, 1));
  }

  private static TaskSnapshot createSnapshot(List<Predecessor3> predecessors, String conflict) {
    return createSnapshot(Status.RECORDED, predecessors, conflict);
  }

  private static TaskSnapshot createSnapshot(
      Status status, List<Predecessor3> predecessors, String conflict) {
    var ownership = new Ownership3("job", status, predecessors, Permission.NONE, conflict, 0, 0);
    List<Blob> blobs = List.of(createStub(Blob.class, Map.of("readBytes", PACK)));
    return addMissingSection(
        new TaskSnapshot(0, 0, SnapshotSections.encodeSections(Map.of()), blobs, null),
        "shard-3",
        Version3.class,
        new Version3(4, List.of(new StoredPack(7, 3, 0)), ownership, 0));
  }
}

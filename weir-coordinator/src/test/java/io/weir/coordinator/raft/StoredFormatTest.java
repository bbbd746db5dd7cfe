package io.weir.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.Fixtures;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.InputRules;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.StoredFormat;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.TransportScope;
import io.weir.store.DirectoryStore;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the coordinator's files of format version 1, which every later release must read. Never
 * rewrite them: {@code -Dweir.writeFixtures=DIRECTORY} writes those of a new version.
 */
@Timeout(120)
final class StoredFormatTest {
  private static final Path FIXTURES = Path.of("src/test/fixtures/version-1");
  private static final NodeAddress REPLICA = new NodeAddress("a", 0, "a", Map.of());
  private static final long COMMITTED_ID = 20_000_000_005L;
  private static final JobPlan PLAN =
      new JobPlan(
              List.of(
                  new JobPlan.Vertex(
                      "input",
                      JobPlan.VertexKind.SOURCE,
                      1,
                      4,
                      List.of("input", "input/map"),
                      List.of(new JobPlan.StateSchema("offsets", "source", List.of("long")))),
                  new JobPlan.Vertex(
                      "count",
                      JobPlan.VertexKind.KEYED,
                      2,
                      0,
                      List.of("count"),
                      List.of(
                          new JobPlan.StateSchema(
                              "state/total",
                              "value",
                              List.of("record(sum:int)", "record(sum:long)")))),
                  new JobPlan.Vertex(
                      "output", JobPlan.VertexKind.SINK, 1, 8, List.of("output"), List.of())),
              List.of(
                  new JobPlan.Edge(
                      "input->count", 0, 1, JobPlan.Routing.KEYED, "shm", TransportScope.HOST),
                  new JobPlan.Edge(
                      "count->output",
                      1,
                      2,
                      JobPlan.Routing.SHARDED,
                      "auto",
                      TransportScope.CLUSTER)),
              25)
          .withInputRules(new InputRules(false, false));
  private static final Placement PLACEMENT =
      new Placement(
          List.of(
              new NodeAddress("worker-1", 11, "host-1", Map.of("tcp", "127.0.0.1:7410")),
              Fixtures.createAddress(2)),
          List.of(List.of(0), List.of(0, 1), List.of(1)));
  private static final RegionRecord RECORD =
      new RegionRecord(
          4,
          RegionRecord.State.RUNNING,
          new Deployment(
              new JobSpec(
                  Fixtures.JOB_ID,
                  7,
                  "grid",
                  "jars/0",
                  Map.of("name", "value"),
                  List.of("input->*=shm"),
                  2),
              3,
              PLAN,
              PLACEMENT,
              new Deployment.Base(10_000_000_009L, PLAN, PLACEMENT, true)),
          List.of(
              new RegionRecord.Failure(
                  2,
                  1_800_000_000_000L,
                  new JobError(
                      "message",
                      "stack trace",
                      "count",
                      "source=input partition=1 offset=2",
                      true))));
  private static final Savepoint SAVEPOINT =
      new Savepoint(
          "grid", 7, 1_800_000_000_000L, true, COMMITTED_ID, PLAN, PLACEMENT.workerIndexes());
  private static final List<LogEntry> ENTRIES =
      List.of(
          new LogEntry.Put(RECORD),
          new LogEntry.Commit(Fixtures.JOB_ID, COMMITTED_ID),
          new LogEntry.Fence(Fixtures.JOB_ID, 3));
  private static final ReplicatedState.Region FINAL_STATE =
      new ReplicatedState.Region(RECORD, true, COMMITTED_ID);

  @TempDir Path directory;
  @AutoClose private final ThreadScheduler scheduler = new ThreadScheduler("witness", 1);

  @Test
  void readsJobRecordSavepointAndWitness() throws IOException {
    var store = new DirectoryStore(FIXTURES.resolve("store"));
    assertThat(new JobStore(store).readRecords(List.of()).records()).containsExactly(RECORD);
    assertThat(Savepoint.readFrom(store)).isEqualTo(SAVEPOINT);
    var witness = new LogWitness(scheduler, store, REPLICA.id());
    assertThat(witness.getCurrentTerm()).isEqualTo(9);
    assertThat(witness.isCovered(TermIndex.valueOf(8, 99))).isFalse();
    assertThat(witness.isCovered(TermIndex.valueOf(8, 100))).isTrue();
  }

  @Test
  void readsSnapshot() throws IOException {
    var state = new ReplicatedState();
    state.restoreFrom(Files.readAllBytes(FIXTURES.resolve("snapshot")));
    assertThat(state.listRegions()).containsExactly(FINAL_STATE);
  }

  @Test
  void replaysRaftLog() throws Exception {
    PathUtils.copyDirectory(FIXTURES.resolve("raft"), directory.resolve("raft"));
    assertThat(runReplica(directory.resolve("raft"), List.of()).listRegions())
        .containsExactly(FINAL_STATE);
  }

  /** Release 0.3.0 reads versions 1 to 3, and would misread the checkpoints of this release. */
  @Test
  void writesJobRecordAndSavepointInVersionThatEarlierReleasesRefuse() throws IOException {
    var store = new MemoryStore(() -> {});
    new JobStore(store).putRecord(RECORD);
    SAVEPOINT.writeTo(store);
    assertThat(store.listObjects("", ""))
        .hasSize(2)
        .allSatisfy(
            object -> assertThat(store.readObject(object.name())[0]).isGreaterThan((byte) 3));
  }

  @Test
  void refusesOtherVersionsAndDamagedBytes() {
    byte[] bytes = StoredFormat.encodeValue(RegionRecord.class, RECORD);
    bytes[bytes.length / 2] ^= 1;
    assertThatThrownBy(() -> StoredFormat.decodeValue(RegionRecord.class, bytes))
        .hasMessageContaining("invalid checksum");
    bytes[0] = 99;
    assertThatThrownBy(() -> StoredFormat.decodeValue(RegionRecord.class, bytes))
        .hasMessageContaining("formatVersion=99");
  }

  @Test
  @EnabledIfSystemProperty(named = "weir.writeFixtures", matches = ".+")
  void writeFixtures() throws Exception {
    Path target = Path.of(System.getProperty("weir.writeFixtures"));
    var store = new DirectoryStore(Files.createDirectories(target.resolve("store")));
    new JobStore(store).putRecord(RECORD);
    SAVEPOINT.writeTo(store);
    var witness = new LogWitness(scheduler, store, REPLICA.id());
    witness.recordTerm(9, 10_000);
    witness.recordPosition(TermIndex.valueOf(8, 100));
    Files.write(target.resolve("snapshot"), runReplica(target.resolve("raft"), ENTRIES).toBytes());
    // Without the snapshot that Ratis takes when it closes, the entries are replayed.
    try (Stream<Path> paths = Files.walk(target.resolve("raft"))) {
      for (Path path :
          paths.filter(file -> file.getFileName().toString().startsWith("snapshot.")).toList()) {
        Files.delete(path);
      }
    }
  }

  private static ReplicatedState runReplica(Path logDirectory, List<LogEntry> entries)
      throws IOException, InterruptedException {
    var state = new ReplicatedState();
    try (var scheduler = new ThreadScheduler(REPLICA.id(), 1);
        var log =
            RatisLog.openLog(
                scheduler,
                new MemoryNetwork(REPLICA, Map.of()),
                List.of(REPLICA),
                Files.createDirectories(logDirectory),
                new MemoryStore(() -> {}),
                state)) {
      while (log.getLeaderTerm() == 0) {
        Thread.sleep(20);
      }
      for (LogEntry entry : entries) {
        var _ = log.appendEntry(entry).join();
      }
    }
    return state;
  }
}

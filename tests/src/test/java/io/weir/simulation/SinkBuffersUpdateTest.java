package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_PARTIAL_RESULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.api.state.ValueSpec;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SinkEncoding;
import io.weir.protocol.update.PreviousCode;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes a sink whose shards hold encoded rows behind a temporal join. */
@Tag("simulation")
final class SinkBuffersUpdateTest {
  @TempDir Path directory;

  private final RecordingSink sink = new RecordingSink();

  /** The sink of the code that {@link #restoreJob} declares as the previous one. */
  private final RecordingSink previousSink = new RecordingSink();

  @SeededTest(seedCount = 4)
  void movesHeldRowsToTheFirstShard(long seed) {
    UpdateScenario scenario = startJob(seed, false);
    sink.hashConsistent = false;

    assertThat(rescaleJob(scenario)).isCompleted();
    checkRows(scenario, 0);
  }

  @SeededTest(seedCount = 2)
  void movesTheHeldRowsOfASavepoint(long seed) {
    UpdateScenario scenario = startJob(seed, false);
    MemoryStore store = saveJob(scenario);
    sink.hashConsistent = false;

    assertThat(restoreJob(scenario, store, createParameters(seed))).isCompleted();
    checkRows(scenario, 0);
  }

  @SeededTest(seedCount = 2)
  void movesHeldRowsInARoutingUpgrade(long seed) {
    UpdateScenario scenario = startJob(2 * seed, true);

    scenario.waitUntil(
        () ->
            SinkEncoding.usesFirstShard(
                scenario.cluster.getLastRecord().deployment().plan(), "rows"));
    checkRows(scenario, 0);
  }

  @SeededTest(seedCount = 2)
  void keepsTheFirstShardBehindAJoin(long seed) {
    sink.hashConsistent = false;
    UpdateScenario scenario = startJob(seed, false);
    sink.hashConsistent = true;

    assertThat(rescaleJob(scenario)).isCompleted();
    checkRows(scenario, 0);
  }

  @SeededTest(seedCount = 2)
  void refusesAMissingFieldOnlyWhileRowsAreHeld(long seed) {
    sink.fieldName = "price";
    UpdateScenario scenario = startJob(seed, false);
    sink.fieldName = "cents";

    assertThat(rescaleJob(scenario).exceptionNow()).hasMessageContaining("lacks [price]");
    checkRows(scenario, 1);
    assertThat(rescaleJob(scenario)).isCompleted();
  }

  @SeededTest(seedCount = 2)
  void restoresHeldRowsOfAnEarlierReleaseOnlyWithThePreviousCode(long seed) throws IOException {
    UpdateScenario scenario = startJob(0, false);
    MemoryStore store = saveJobWithoutEntries(scenario);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), 0);

    assertThat(scenario.callLeader(leader -> leader.restoreJob(spec, store, null)).exceptionNow())
        .hasMessageContaining("--previous-jar");
    assertThat(restoreJob(scenario, store, createParameters(seed))).isCompleted();
    checkRows(scenario, 1);
  }

  @Test
  @ExpectedFailure(
      value = "dropped-column-fails-held-rows",
      message = "[update without the column]")
  void refusesAMissingFieldThatAnEarlierUpdateRemoved() {
    sink.fieldName = "price";
    UpdateScenario scenario = startJob(0, false);
    sink.fieldName = "cents";
    sink.hasRemovedFields = true;
    rescaleJob(scenario).join();
    scenario.advanceClock(1000);
    sink.hasRemovedFields = false;

    assertThat(rescaleJob(scenario)).as("update without the column").isCompletedExceptionally();
  }

  @SeededTest(seedCount = 2)
  void refusesAnotherKeyOrAMissingFieldOfAnEarlierRelease(long seed) throws IOException {
    sink.fieldName = "price";
    previousSink.fieldName = "price";
    UpdateScenario scenario = startJob(0, false);
    MemoryStore store = saveJobWithoutEntries(scenario);

    sink.hash = 0;
    assertThat(restoreJob(scenario, store, createParameters(seed)).exceptionNow())
        .hasMessageContaining("the key of sink rows changes");
    sink.hash = 1;
    sink.fieldName = "cents";
    assertThat(restoreJob(scenario, store, createParameters(seed)).exceptionNow())
        .hasMessageContaining("lacks [price]");
    sink.fieldName = "price";
    assertThat(restoreJob(scenario, store, createParameters(seed))).isCompleted();
    checkRows(scenario, 1);
  }

  @Test
  void changesAFieldTypeOnlyOnceTheRowsOfAnEarlierReleaseArePublished() throws IOException {
    UpdateScenario scenario = startJob(0, false);
    MemoryStore store = saveJobWithoutEntries(scenario);
    sink.fieldType = "int";
    assertThat(restoreJob(scenario, store, Map.of()).exceptionNow())
        .hasMessageContaining("the fields [long] change");
    sink.fieldType = "long";
    assertThat(restoreJob(scenario, store, Map.of())).isCompleted();
    assertThat(rescaleJob(scenario)).isCompleted();

    sink.fieldType = "int";
    assertThat(rescaleJob(scenario).exceptionNow())
        .hasMessageContaining("the fields [long] change");
    checkRows(scenario, 1);
    assertThat(rescaleJob(scenario)).isCompleted();
  }

  @SeededTest(seedCount = 2)
  void ignoresAFailedCheckOnlyForUnchangedFieldTypes(long seed) {
    UpdateScenario scenario = startJob(seed, false);
    sink.checkFails = true;
    assertThat(rescaleJob(scenario)).isCompleted();
    sink.fieldType = "double";

    assertThat(rescaleJob(scenario).exceptionNow()).hasMessageContaining("injected refusal");
  }

  @SeededTest(seedCount = 2)
  void movesTheRowsOfASorter(long seed) {
    var state = new ValueSpec<>("state", Long.class);
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (self, graph) -> {
              var versions =
                  graph
                      .readLog("versions", self.versions)
                      .keyBy(Integer.class, _ -> 0)
                      .<Item>process(
                          "function", Item.class, (item, context) -> context.emit(item), state);
              graph.writeRows(
                  graph
                      .getReadings()
                      .keyBy(Integer.class, Item::id)
                      .<Item, Item>joinTemporal(
                          "join",
                          versions.keyBy(Integer.class, Item::id),
                          Item.class,
                          (item, _, output) -> output.emit(item)),
                  "joined",
                  Item.class);
              versions.union(graph.getReadings().filter(_ -> false)).writeTo("rows", sink);
            });
    scenario.submitJob(Map.of());
    scenario.appendReading(0);
    scenario.appendReading(1);
    for (int index = 0; index < 4; index++) {
      scenario.appendVersion();
    }
    sink.hashConsistent = false;

    assertThat(rescaleJob(scenario)).isCompleted();
    assertThat(sink.publishedIds).isEmpty();
    scenario.appendVersion();
    scenario.appendReadingsContinuously(500);
    scenario.waitUntil(() -> sink.publishedIds.size() >= 4);
    assertThat(sink.publishedIds).containsExactly(0, 1, 2, 3);
    assertThat(sink.publishingShards).containsExactly(0);
  }

  /** A job with an odd {@code seed} has two regions. */
  private static Map<String, String> createParameters(long seed) {
    return Map.of(UpdateScenario.REGION_PARAMETER, seed % 2 == 0 ? "" : "rows");
  }

  private UpdateScenario startJob(long seed, boolean needsRoutingUpgrade) {
    var scenario =
        new UpdateScenario(
            seed,
            directory,
            (_, graph) -> {
              graph.writeRows(graph.getReadings(), "copy", Item.class);
              graph
                  .joinReadings(false)
                  .union(graph.getReadings())
                  .writeTo("rows", graph.isEnabled("previous") ? previousSink : sink);
            });
    scenario.cluster.planning.omitsDescriptions = needsRoutingUpgrade;
    scenario.submitJob(createParameters(seed));
    if (needsRoutingUpgrade) {
      scenario.cluster.planning.omitsDescriptions = false;
      scenario.cluster.planning.delayMillis = 4000;
      sink.hashConsistent = false;
    }
    for (int index = 0; index < 4; index++) {
      scenario.appendReading(0);
    }
    scenario.advanceClock(1000);
    sink.publishingShards.clear();
    return scenario;
  }

  private static CompletableFuture<?> rescaleJob(UpdateScenario scenario) {
    return scenario.callLeader(leader -> leader.updateJob("job", spec -> spec.withParallelism(4)));
  }

  private static MemoryStore saveJob(UpdateScenario scenario) {
    var store = new MemoryStore(() -> {});
    scenario.callLeader(leader -> leader.stopJob("job")).join();
    scenario.callLeader(leader -> leader.createSavepoint("job", store)).join();
    scenario.callLeader(leader -> leader.cancelJob("job", false)).join();
    return store;
  }

  /** Returns a savepoint with the plan of release 0.2.0. The job must have one region. */
  private static MemoryStore saveJobWithoutEntries(UpdateScenario scenario) throws IOException {
    MemoryStore store = saveJob(scenario);
    Savepoint savepoint = Savepoint.readFrom(store);
    JobPlan plan = savepoint.plan();
    savepoint
        .withPlan(
            plan.withVertices(plan.vertices().stream().map(Retention::removeEntries).toList()))
        .writeTo(store);
    return store;
  }

  private static CompletableFuture<?> restoreJob(
      UpdateScenario scenario, MemoryStore store, Map<String, String> parameters) {
    var overridden = new HashMap<>(parameters);
    overridden.put(ALLOW_PARTIAL_RESULTS, "join:code");
    var spec = new JobSpec("", 0, "job", "", overridden, List.of(), 0);
    var previousCode = new PreviousCode("", Map.of("previous", "true"));
    return scenario.callLeader(leader -> leader.restoreJob(spec, store, null, previousCode));
  }

  private void checkRows(UpdateScenario scenario, int expectedShard) {
    scenario.appendReading(0);
    scenario.releaseAllReadings();
    scenario.waitUntil(() -> sink.publishedIds.size() >= 10);
    assertThat(sink.publishedIds).containsExactly(0, 0, 1, 1, 2, 2, 3, 3, 4, 4);
    assertThat(sink.publishingShards).containsExactly(expectedShard);
  }

  /** All records have the same hash. A chunk has one header byte, and one byte for each id. */
  private static final class RecordingSink implements Sink<Item> {
    final List<Integer> publishedIds = new ArrayList<>();
    final Set<Integer> publishingShards = new HashSet<>();
    boolean hashConsistent = true;
    boolean checkFails;
    boolean hasRemovedFields;

    int hash = 1;
    String fieldName = "";
    String fieldType = "long";
    private final SinkProgress[] progressByShard = new SinkProgress[2];

    @Override
    public int getShardCount() {
      return progressByShard.length;
    }

    @Override
    public boolean fetchHashConsistency() {
      return hashConsistent;
    }

    @Override
    public String describeHash() {
      return fieldName.isEmpty() ? "" : "constant " + hash;
    }

    @Override
    public List<String> listFields() {
      return fieldName.isEmpty() ? List.of() : List.of(fieldName);
    }

    @Override
    public List<String> listFieldTypes() {
      return List.of(fieldType);
    }

    @Override
    public List<String> fetchMissingFields(List<String> names) {
      return hasRemovedFields ? List.of() : names;
    }

    @Override
    public int fetchPartitionCount() throws IOException {
      if (checkFails) {
        throw new IOException("injected refusal");
      }
      return 1;
    }

    @Override
    public SinkEncoder<Item> createEncoder() {
      return (item, output) -> {
        output.writeByte((byte) item.id());
        return hash;
      };
    }

    @Override
    public ChunkBuilder createChunkBuilder(int partitionCount) {
      return ChunkBuilder.createConcatenating(new byte[] {1});
    }

    @Override
    public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
        throws IOException {
      long sequence = claim.resolveSequence(progressByShard[shard], _ -> null);
      var claimed =
          new SinkProgress(
              context.jobSequence(), context.attempt(), sequence, claim.createMetadata());
      progressByShard[shard] = claimed;
      return new SinkWriter() {
        @Override
        public long getPublishedSequence() {
          return sequence;
        }

        @Override
        public void publishChunks(List<byte[]> chunks, long lastSequence) {
          for (byte[] chunk : chunks) {
            for (int index = 1; index < chunk.length; index++) {
              publishedIds.add((int) chunk[index]);
              publishingShards.add(shard);
            }
          }
          progressByShard[shard] = claimed.withSequence(lastSequence);
        }

        @Override
        public void close() {}
      };
    }
  }
}

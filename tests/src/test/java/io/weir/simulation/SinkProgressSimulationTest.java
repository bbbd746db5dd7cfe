package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.RESET_SINKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.DataStream;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.api.store.ObjectInfo;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.connector.SinkWriters;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Changes a destination's progress and its owner. The sink reports any line that is published
 * twice, and any publication that skips a chunk.
 */
@Tag("simulation")
final class SinkProgressSimulationTest {
  private static final int DURATION_MILLIS = 20_000;
  private static final String SECOND_SINK_PARAMETER = "second-sink";
  private static final String NO_OUTPUT_PARAMETER = "no-output";
  private static final String RESET_COMMAND = "weir job repair reset-sink job --operator sink";
  private static final String LATER_OUTPUT = "has output that the checkpoint lacks";

  private enum ProgressFault {
    NONE,
    DELETED,
    RESTORED
  }

  private static final class CopyJob extends CheckedJob {
    private final SimulatedSource<Long> source;
    private final SimulatedSink sink;
    private final ExpectedOutput secondOutput;
    private final SimulatedSink secondSink;
    private final CommitHistory commits;

    CopyJob(
        EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults, int inputScale) {
      this.commits = commits;
      var nextId = new AtomicLong();
      source =
          new SimulatedSource<>(
              queue,
              commits,
              Long.class,
              2000 * inputScale,
              DURATION_MILLIS * inputScale,
              _ -> nextId.getAndIncrement());
      outputs.add(createOutput(queue, "sink"));
      sink = new SimulatedSink(queue, commits, outputs.getFirst(), faults);
      secondOutput = createOutput(queue, "second");
      secondSink = new SimulatedSink(queue, commits, secondOutput, faults);
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      DataStream<String> lines =
          graph.readFrom("source0", source).map(String.class, CopyJob::formatLine);
      (parameters.asMap().containsKey(NO_OUTPUT_PARAMETER) ? lines.filter(_ -> false) : lines)
          .writeTo("sink", sink);
      if (parameters.getString(SECOND_SINK_PARAMETER, "").equals("true")) {
        lines.writeTo("second", secondSink);
      } else if (parameters.getString(SECOND_SINK_PARAMETER, "").equals("quiet")) {
        lines.filter(_ -> false).writeTo("second", secondSink);
      }
    }

    private ExpectedOutput createOutput(EventQueue queue, String sinkId) {
      var expected = new ExpectedOutput(queue, sinkId);
      for (SimulatedSource.Entry<Long> entry : source.listEntries()) {
        expected.addLine(
            formatLine(entry.value()), entry.partition() + "/" + entry.value() % 4, entry.offset());
      }
      if (queue.random.nextInt(3) == 0) {
        expected.ignoreOrder();
      }
      return expected;
    }

    private static String formatLine(long id) {
      return id % 4 + "/" + id;
    }
  }

  @TempDir Path directory;
  private EventQueue queue;
  private SimulatedCluster cluster;
  private CopyJob job;
  private String destination = "log=output";
  private Map<String, String> parameters = Map.of();
  private Runnable restoreInitialStore;
  private Runnable deleteProgress;
  private long savepointCheckpointId;

  /** Multiplies the record count and the duration of the input. */
  private int inputScale = 1;

  @SeededTest(seedCount = 6)
  void stopsWhileProgressHasGoneBack(long seed) {
    startJob(seed);
    Runnable restoreBackup = job.sink.createBackup();
    runFor(1000);
    Runnable restorePrimary = job.sink.createBackup();

    restoreBackup.run();

    assertStopped("has gone back", RESET_COMMAND);
    restorePrimary.run();
    assertExactOutput();
  }

  @SeededTest(seedCount = 6)
  void continuesWithoutProgressOnlyAfterAReset(long seed) {
    startJob(seed);
    job.sink.available = false;
    runFor(1000);

    deleteProgress.run();
    job.sink.available = true;

    assertStopped(RESET_COMMAND);
    job.sink.permitRepetitionOfUnconfirmedChunks();
    repairSink(Repair.Action.RESET_SINK);
    assertExactOutput();
  }

  @SeededTest(seedCount = 6)
  void takesAShardBackFromALaterJob(long seed) throws IOException {
    startJob(seed);

    var laterJob = new ConnectorContext("job", "later", Long.MAX_VALUE, 1, "sink", 0);
    for (int shard = 0; shard < job.sink.getShardCount(); shard++) {
      SinkWriters.openWriter(job.sink, laterJob, shard).close();
    }

    waitForError("weir job repair take-over-sink job --operator sink");
    repairSink(Repair.Action.TAKE_OVER_SINK);
    assertExactOutput();
  }

  @SeededTest(seedCount = 6)
  void divertsOnlyRecordsThatWereCommittedAtTheRepair(long seed) throws IOException {
    startJob(seed);
    for (long id : new long[] {400, 1900}) {
      job.sink.refusedLine = CopyJob.formatLine(id);
      waitForError("weir job repair divert-record job --operator sink");
      assertThat(readDivertedRecords()).doesNotContain(job.sink.refusedLine);

      repairSink(Repair.Action.DIVERT_RECORD);

      runFor(5000);
      assertThat(readDivertedRecords()).containsOnlyOnce(job.sink.refusedLine);
    }
    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    assertThat(job.sink.lineCount).isEqualTo(job.source.listEntries().size() - 2);
  }

  @SeededTest(seedCount = 10)
  void publishesWhatTheDestinationLacksOfASavepoint(long seed) {
    startJob(seed);
    job.sink.available = false;
    runFor(1000);
    cluster.sinkErrorsUntilMillis = queue.getMillis() + 1000;
    job.sink.available = true;
    long lineCount = job.sink.lineCount;
    waitUntil(() -> job.sink.lineCount > lineCount);
    job.sink.available = false;
    killWorkerSoon();
    runFor(2000);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    job.sink.available = true;

    restoreJob(queue.random.nextBoolean() ? "job" : "renamed", savepoint);

    killWorkerSoon();
    assertExactOutput();
  }

  @ParameterizedTest
  @CsvSource({"log=output, 1", "log=moved, 8"})
  void keepsASavepointsPartitionCountOnlyForItsDestination(String name, int expectedCount) {
    startJob(0);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    job.sink.destination = name;
    job.sink.partitionCount = 8;

    restoreJob("job", savepoint);

    Deployment deployment = cluster.getLastRecord().deployment();
    JobPlan plan = deployment.plan();
    assertThat(plan.vertices().get(plan.findVertex("sink")).partitionCount())
        .isEqualTo(expectedCount);
    assertThat(deployment.job().parameters()).isEmpty();
  }

  @Test
  void refusesATrialsSavepointAtTheDestinationOfTheOriginalJob() {
    startJob(0);
    MemoryStore original = stopWithSavepoint();
    updateJob(Map.of());
    runFor(1000);
    cancelJob("job");
    Runnable selectProduction = job.sink.createBackup();
    deleteProgress.run();
    job.sink.destination = "log=staging";
    parameters = Map.of(NO_OUTPUT_PARAMETER, "true", RESET_SINKS, "sink");
    restoreJob("job", original);
    runFor(2000);
    MemoryStore trial = stopWithSavepoint();
    cancelJob("job");
    selectProduction.run();
    job.sink.destination = destination;
    parameters = Map.of();

    assertRefused(trial, LATER_OUTPUT);
  }

  @SeededTest(seedCount = 6)
  void repeatsNoInheritedChunkInTheSavepointOfARestoredJob(long seed) {
    inputScale = 4;
    startJob(seed);
    startOutage(job.sink, false);
    MemoryStore first = stopWithSavepoint();
    job.sink.available = true;
    callLeader(leader -> leader.cancelJob("job", false));
    long lineCount = job.sink.lineCount;
    parameters = Map.of(NO_OUTPUT_PARAMETER, "true");
    restoreJob("job", first);
    // The restored job opens its writer only with an even seed.
    job.sink.available = seed % 2 == 0;
    runFor(1500);
    MemoryStore second = stopWithSavepoint();
    cancelJob("job");
    job.sink.available = true;

    restoreJob("job", second);

    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    assertThat(job.sink.lineCount).isEqualTo(lineCount);
  }

  @SeededTest(seedCount = 4)
  void publishesInheritedChunksAfterARestartThatFollowsTheFirstOpening(long seed) {
    startJob(seed);
    job.sink.refusedLine = CopyJob.formatLine(400);
    waitForError("divert-record");
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    restoreJob("job", savepoint);
    waitForError("divert-record");

    job.sink.refusedLine = null;

    assertExactOutput();
  }

  @SeededTest(seedCount = 10)
  void repeatsNothingInASecondRestore(long seed) {
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    restoreJob("job", savepoint);
    runFor(1000);
    cancelJob("job");

    assertRefused(savepoint, LATER_OUTPUT);
  }

  @SeededTest(seedCount = 6)
  void repeatsNothingInASecondRestoreWithoutProgress(long seed) {
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    restoreJob("job", savepoint);
    runFor(1000);
    cancelJob("job");
    deleteProgress.run();

    assertRefused(savepoint, "progress is absent");
  }

  @SeededTest(seedCount = 10)
  void repeatsNothingOfAJobThatResumedAfterItsSavepoint(long seed) {
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    updateJob(Map.of());
    runFor(1000);
    cancelJob("job");

    assertRefused(savepoint, LATER_OUTPUT);
  }

  @SeededTest(seedCount = 6)
  void repeatsNothingOfAResumedJobWhoseProgressWasDeleted(long seed) {
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    updateJob(Map.of());
    runFor(1000);
    cancelJob("job");
    deleteProgress.run();

    assertRefused(savepoint, "progress is absent");
  }

  /** The quiet sink's progress alone would admit the older savepoint. */
  @SeededTest(seedCount = 6)
  void restoresTheLatestSavepointAfterARefusedOne(long seed) {
    startJob(seed);
    parameters = Map.of(SECOND_SINK_PARAMETER, "quiet");
    updateJob(parameters);
    runFor(500);
    MemoryStore older = stopWithSavepoint();
    updateJob(parameters);
    runFor(1000);
    MemoryStore latest = stopWithSavepoint();
    cancelJob("job");

    assertRefused(older, LATER_OUTPUT);
    restoreJob("job", latest);

    assertExactOutput();
  }

  @SeededTest(seedCount = 6)
  void repeatsNothingInARestoreAfterOneWithAReset(long seed) {
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    parameters = Map.of(RESET_SINKS, "sink");
    restoreJob("permitted", savepoint);
    runFor(1000);
    cancelJob("permitted");
    parameters = Map.of();

    assertRefused(savepoint, LATER_OUTPUT);
  }

  @SeededTest(seedCount = 4)
  void publishesExactOutputAfterATrialOnAnotherServer(long seed) {
    startJob(seed);
    MemoryStore savepoint = runTrial();

    restoreJob("job", savepoint);
    killWorkerSoon();

    assertExactOutput();
  }

  @SeededTest(seedCount = 12)
  void restoresASavepointWhoseOutputTheCancellationHasPublished(long seed) {
    startJob(seed);
    parameters = Map.of(SECOND_SINK_PARAMETER, "true");
    updateJob(parameters);
    runFor(1000);
    startOutage(job.secondSink, seed % 3 == 0);
    MemoryStore savepoint = stopWithSavepoint();
    if (seed % 5 == 0) {
      assertThatThrownBy(() -> callLeader(leader -> leader.cancelJob("job", false)))
          .hasMessageContaining("--allow-dropped-output");
    }
    job.secondSink.available = true;
    callLeader(leader -> leader.cancelJob("job", false));

    restoreJob("job", savepoint);

    assertExactOutput();
  }

  @ParameterizedTest
  @CsvSource({
    "TAKE_OVER_SINK, false",
    "TAKE_OVER_SINK, true",
    "RESET_SINK, false",
    "RESET_SINK, true"
  })
  void displacesNoJobInTheCancellationOfAStoppedOne(Repair.Action action, boolean pending)
      throws IOException {
    inputScale = 4;
    startJob(0);
    startOutage(job.sink, false);
    if (pending) {
      callLeader(leader -> leader.stopJob("job"));
    }
    callLeader(leader -> leader.repairJob("job", new Repair(0, action, "sink", null, null, null)));
    callLeader(leader -> leader.stopJob("job"));
    runFor(2000);
    job.sink.available = true;
    var laterJob = new ConnectorContext("job", "later", Long.MAX_VALUE, 1, "sink", 0);
    for (int shard = 0; shard < job.sink.getShardCount(); shard++) {
      SinkWriters.openWriter(job.sink, laterJob, shard).close();
    }
    long lineCount = job.sink.lineCount;
    cluster.expectedErrors.add("has claimed the destination");

    assertThatThrownBy(() -> callLeader(leader -> leader.cancelJob("job", false)))
        .hasMessageContainingAll("and resume this job", "--allow-dropped-output");

    assertThat(job.sink.lineCount).isEqualTo(lineCount);
    updateJob(Map.of());
    assertExactOutput();
  }

  @SeededTest(seedCount = 4)
  void refusesASavepointAtLostOutput(long seed) {
    startJob(seed);
    Runnable restoreBackup = job.sink.createBackup();
    runFor(1000);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    restoreBackup.run();

    assertRestoredOnlyByAReset(savepoint, "has gone back");
  }

  @Test
  void stopsAtLostOutputAfterATakeOver() {
    startJob(0);
    Runnable restoreBackup = job.sink.createBackup();
    runFor(1000);
    restoreBackup.run();
    assertStopped("has gone back");

    repairSink(Repair.Action.TAKE_OVER_SINK);

    assertStopped("has gone back", RESET_COMMAND);
  }

  @Test
  void refusesAResetOfAnUnknownSinkOrWithoutASavepoint() {
    startJob(0);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    parameters = Map.of(RESET_SINKS, "sink,source0");
    JobSpec spec = createSpec("job").withParameters(parameters);

    assertThatThrownBy(() -> restoreJob("job", savepoint))
        .hasMessageContaining("\"source0\" is none of the job's sinks [sink]");
    assertThatThrownBy(() -> callLeader(leader -> leader.submitJob(spec)))
        .hasMessageContaining("--reset-sink needs --savepoint");
  }

  @SeededTest(seedCount = 16)
  void continuesAResetInACompleteOrNewDestination(long seed) {
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    if (seed % 4 < 2) {
      deleteProgress.run();
    }
    parameters = Map.of(RESET_SINKS, "sink");

    restoreJob(seed % 8 < 4 ? "job" : "renamed", savepoint);

    killWorkerSoon();
    assertExactOutput();
  }

  /** Neither the progress's attempt nor its sequence is beyond the job's. */
  @SeededTest(seedCount = 4)
  void stopsAtADiversionThatTheStoreLacks(long seed) throws IOException {
    inputScale = 8;
    startJob(seed);
    job.sink.refusedLine = CopyJob.formatLine(400);
    waitForError("divert-record");
    updateJob(Map.of(NO_OUTPUT_PARAMETER, "true"));
    waitForError("divert-record");
    job.sink.failsAfterPublication = true;
    var divert = new Repair(0, Repair.Action.DIVERT_RECORD, "sink", null, null, null);
    callLeader(leader -> leader.repairJob("job", divert));
    waitUntil(() -> !job.sink.available);
    job.sink.failsAfterPublication = false;
    restartWorkers();
    runFor(3000);

    deleteObjects("restores/diversions/");
    job.sink.available = true;

    waitForError("may have been diverted");
  }

  /** Another cluster's store lacks the diverted records too. */
  @SeededTest(seedCount = 4)
  void restoresASavepointWithADiversionOnceItsObjectsAreCopied(long seed) throws IOException {
    MemoryStore savepoint = divertRecordAfterSavepoint(seed);
    long lineCount = job.sink.lineCount;
    List<String> markerNames =
        cluster.store.listObjects("restores/", "").stream().map(ObjectInfo::name).toList();
    cluster.store.deleteObjects(markerNames);
    assertRefused(savepoint, "may have been diverted", "diverted/", markerNames.getLast());

    cluster.store.putIfAbsent(markerNames.getLast(), new byte[0]);
    restoreJob("job", savepoint);

    waitUntil(() -> job.sink.lineCount > lineCount + 1000);
    assertThat(cluster.getLastRecord().errors()).isEmpty();
  }

  @Test
  void reportsADiversionThatABackupFromBeforeTheSubmissionLacks() throws IOException {
    MemoryStore savepoint = divertRecordAfterSavepoint(0);
    cluster.acceptsLostCommits = true;
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    restoreInitialStore.run();
    runFor(5000);

    assertThatThrownBy(() -> restoreJob("job", savepoint))
        .hasMessageContaining("may have been diverted");
  }

  @SeededTest(seedCount = 2)
  void refusesASavepointAtTheProgressOfItsPredecessor(long seed) {
    inputScale = 4;
    startJob(seed);
    Runnable restoreBackup = job.sink.createBackup();
    MemoryStore savepoint = runSuccessor();
    restoreBackup.run();

    assertRestoredOnlyByAReset(savepoint, "has gone back");
  }

  @ParameterizedTest
  @CsvSource({"job", "renamed"})
  void continuesAResetInAStagingDestination(String name) throws IOException {
    startJob(0);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");

    assertOutputInStagingDestination(name, savepoint);
  }

  @Test
  void continuesInAStagingDestinationWhoseJobPrecedesTheDisplacedOne() throws IOException {
    inputScale = 4;
    startJob(0);

    assertOutputInStagingDestination("renamed", runSuccessor());
  }

  @Test
  void reportsTheGapOfABackupFromBeforeTheProgressWasDeleted() {
    inputScale = 4;
    startJob(0);
    MemoryStore firstSavepoint = stopWithSavepoint();
    cancelJob("job");
    Runnable restoreBackup = job.sink.createBackup();
    deleteProgress.run();
    parameters = Map.of(RESET_SINKS, "sink");
    restoreJob("job", firstSavepoint);
    runFor(3000);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    restoreBackup.run();
    parameters = Map.of();

    assertRefused(savepoint, "has gone back");
  }

  @Test
  void acceptsACompleteDestinationWhoseSequenceAResetHasLowered() throws IOException {
    inputScale = 4;
    startJob(0);
    // The sink would report the repetition of output that follows the backup.
    updateJob(Map.of(NO_OUTPUT_PARAMETER, "true"));
    runFor(1000);
    Runnable restoreBackup = cluster.store.createBackup();
    updateJob(Map.of());
    runFor(2000);
    MemoryStore savepoint = stopWithSavepoint();
    cluster.acceptsLostCommits = true;
    cluster.expectedErrors.add("reset-sink");
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    restoreBackup.run();
    job.source.clearAcknowledgments();
    runFor(5000);
    repairSink(Repair.Action.RESET_SINK);
    runFor(5000);
    cancelJob("job");
    assertRefused(savepoint, "checkpoint continues after");
    long lineCount = job.sink.lineCount;
    parameters = Map.of(RESET_SINKS, "sink");

    restoreJob("job", savepoint);
    runFor(5000);

    assertThat(job.sink.lineCount)
        .as("errors=%s", cluster.getLastRecord().errors())
        .isGreaterThan(lineCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "1, 0, true", "2, 0, true", "3, 8, false", "4, 8, true"})
  void resetsASinkAfterABackupIsRestored(long seed, int updateCount, boolean publicationFails)
      throws IOException {
    inputScale = 4;
    startJob(seed);
    ExpectedOutput output = job.outputs.getFirst();
    callLeader(leader -> leader.stopJob("job"));
    Runnable restoreBackup = cluster.store.createBackup();
    Runnable expectRepetition = output.createBackup();
    String nextLine =
        job.source.listEntries().stream()
            .map(entry -> CopyJob.formatLine(entry.value()))
            .filter(line -> !output.isPublished(line))
            .findFirst()
            .orElseThrow();
    for (int index = 0; index <= updateCount; index++) {
      updateJob(Map.of());
    }
    runFor(4000);
    cluster.acceptsLostCommits = true;
    cluster.expectedErrors.addAll(List.of("reset-sink"));
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    restoreBackup.run();
    job.source.clearAcknowledgments();
    runFor(5000);
    expectRepetition.run();
    job.sink.pipelineFilter = _ -> false;
    job.sink.refusedLine = publicationFails ? nextLine : null;
    cluster.expectedErrors.add("divert-record");

    callLeader(
        leader ->
            leader.repairJob(
                "job", new Repair(0, Repair.Action.RESET_SINK, "sink", null, null, null)));
    updateJob(Map.of());
    if (publicationFails) {
      waitForError("divert-record");
      runFor(8000);
      job.sink.refusedLine = null;
    }

    assertExactOutput();
  }

  @Test
  void restoresASavepointWhoseOutputWasPublishedAfterAReset() {
    startJob(1);
    MemoryStore savepoint = stopWithUncheckedChunks();
    resetStoppedSink();
    long lineCount = job.sink.lineCount;
    callLeader(leader -> leader.cancelJob("job", false));
    assertThat(job.sink.lineCount).isGreaterThan(lineCount);

    assertThatCode(() -> restoreJob("job", savepoint)).doesNotThrowAnyException();

    assertExactOutput();
  }

  @Test
  void restoresASavepointWithAnIdleUnkeyedSinkAfterAResetAndACancellation() {
    startJob(0);
    job.secondOutput.ignoreOrder();
    parameters = Map.of(SECOND_SINK_PARAMETER, "quiet");
    MemoryStore savepoint = stopWithUncheckedChunks();
    resetStoppedSink();
    callLeader(leader -> leader.cancelJob("job", false));

    assertThatCode(() -> restoreJob("job", savepoint)).doesNotThrowAnyException();
  }

  /** Returns a savepoint whose unpublished chunks were all staged without a claim. */
  private MemoryStore stopWithUncheckedChunks() {
    callLeader(leader -> leader.stopJob("job"));
    job.sink.available = false;
    updateJob(parameters);
    runFor(3000);
    MemoryStore savepoint = stopWithSavepoint();
    runFor(2000);
    job.sink.available = true;
    return savepoint;
  }

  private void resetStoppedSink() {
    var reset = new Repair(0, Repair.Action.RESET_SINK, "sink", null, null, null);
    callLeader(leader -> leader.repairJob("job", reset));
  }

  @Test
  void restoresASavepointThatFollowsAResetWithoutACheckpoint() {
    startJob(0);
    updateJob(Map.of(NO_OUTPUT_PARAMETER, "true"));
    runFor(1000);
    job.sink.encoderFails = true;
    restartWorkers();
    waitForError("injected failure");
    cluster.expectedErrors.add("progress is absent");
    deleteProgress.run();
    repairSink(Repair.Action.RESET_SINK);
    runFor(20_000);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    job.sink.encoderFails = false;
    long lineCount = job.sink.lineCount;

    restoreJob("job", savepoint);

    waitUntil(() -> job.sink.lineCount > lineCount);
  }

  @Test
  void refusesAStaleSavepointAfterAReset() {
    assertStaleSavepointRefused(ProgressFault.NONE);
  }

  @Test
  void refusesAStaleSavepointAfterAResetWithoutProgress() {
    assertStaleSavepointRefused(ProgressFault.DELETED);
  }

  @Test
  void refusesAStaleSavepointAfterTheStoreAndTheDestinationAreRestored() {
    assertStaleSavepointRefused(ProgressFault.RESTORED);
  }

  /**
   * After the backup is restored, the job publishes other chunks under the savepoint's unpublished
   * sequences.
   */
  private void assertStaleSavepointRefused(ProgressFault fault) {
    inputScale = 4;
    startJob(0);
    job.sink.pipelineFilter = _ -> false;
    // The backup's checkpoint then holds no chunk that the reset could repeat.
    updateJob(Map.of(NO_OUTPUT_PARAMETER, "true"));
    runFor(1000);
    callLeader(leader -> leader.stopJob("job"));
    Runnable restoreBackup = cluster.store.createBackup();
    Runnable restoreProgress = job.sink.createBackup();
    Runnable expectRepetition = job.outputs.getFirst().createBackup();
    updateJob(Map.of());
    runFor(1000);
    job.sink.available = false;
    runFor(20_000);
    MemoryStore savepoint = stopWithSavepoint();
    if (fault == ProgressFault.DELETED) {
      deleteProgress.run();
    } else if (fault == ProgressFault.RESTORED) {
      restoreProgress.run();
    }
    cluster.acceptsLostCommits = true;
    cluster.expectedErrors.addAll(List.of("reset-sink"));
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    restoreBackup.run();
    job.source.clearAcknowledgments();
    job.sink.available = true;
    runFor(5000);
    expectRepetition.run();
    var reset = new Repair(0, Repair.Action.RESET_SINK, "sink", null, null, null);
    callLeader(leader -> leader.repairJob("job", reset));
    updateJob(Map.of());
    runFor(4000);
    cancelJob("job");

    assertRefused(savepoint, LATER_OUTPUT);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void divertsARecordAgainAfterABackupIsRestored(boolean backupFollowsClaim) throws IOException {
    startJob(0);
    job.sink.refusedLine = CopyJob.formatLine(400);
    waitForError("divert-record");
    updateJob(Map.of(NO_OUTPUT_PARAMETER, "true"));
    waitForError("divert-record");
    var backups = new ArrayList<>(List.of(cluster.store.createBackup()));
    job.sink.diversionListener = () -> backups.add(cluster.store.createBackup());
    ExpectedOutput output = job.outputs.getFirst();
    Runnable expectRepetition = output.createBackup();
    repairSink(Repair.Action.DIVERT_RECORD);
    runFor(5000);
    int missingCount = output.getMissingCount();
    cluster.acceptsLostCommits = true;
    cluster.nodes.keySet().forEach(id -> cluster.restartNode(id, 100));
    backups.get(backupFollowsClaim ? 1 : 0).run();
    job.source.clearAcknowledgments();
    runFor(5000);

    // The reset repeats the output since the backup, once and in order.
    expectRepetition.run();
    repairSink(Repair.Action.RESET_SINK);
    runFor(5000);
    if (cluster.getLastRecord().isActive()) {
      repairSink(Repair.Action.DIVERT_RECORD);
      runFor(5000);
    }

    assertThat(readDivertedRecords()).contains(job.sink.refusedLine);
    assertThat(output.getMissingCount()).isEqualTo(missingCount);
  }

  @Test
  void restoresASavepointWhoseOutputAnotherClusterHasPublished() throws IOException {
    startJob(0);
    startOutage(job.sink, true);
    MemoryStore savepoint = stopWithSavepoint();
    job.sink.available = true;
    callLeader(leader -> leader.cancelJob("job", false));
    // Another cluster's store has no object of the job.
    deleteObjects("jobs/");

    assertThatCode(() -> restoreJob("job", savepoint)).doesNotThrowAnyException();
    assertExactOutput();
  }

  @SeededTest(seedCount = 6)
  void restoresTheSavepointOfAJobThatHasOnlyPublishedInheritedOutput(long seed) {
    startJob(seed);
    startOutage(job.sink, seed % 2 == 0);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    job.sink.available = true;
    job.sink.encoderFails = true;
    restoreJob("job", savepoint);
    waitForError("injected failure");
    runFor(2000);
    MemoryStore successor = stopWithSavepoint();
    cancelJob("job");
    job.sink.encoderFails = false;

    restoreJob("job", successor);

    assertExactOutput();
  }

  @SeededTest(seedCount = 8)
  void continuesAfterRestoredJobsThatNeverCommitted(long seed) {
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    job.sink.encoderFails = true;
    for (int count = 0; count < 2; count++) {
      runFor(2000);
      restoreJob("job", savepoint);
      waitForError("injected failure");
      runFor(2000);
      MemoryStore successor = stopWithSavepoint();
      assertThat(cluster.getLastRecord().deployment().startsFromSavepoint()).isTrue();
      savepoint = seed % 4 < 2 ? successor : savepoint;
      cancelJob("job");
    }
    job.sink.encoderFails = false;

    restoreJob("job", savepoint);

    assertExactOutput();
  }

  /** The destination is ahead, as after the store was restored from a backup. */
  @SeededTest(seedCount = 6)
  void skipsNoChunkThatWasStagedBeforeTheProgressCheck(long seed) throws IOException {
    startJob(seed);
    callLeader(leader -> leader.stopJob("job"));
    job.sink.available = false;
    updateJob(Map.of());
    runFor(8000);
    restartWorkers();
    runFor(3000);
    JobSpec spec = cluster.getLastRecord().deployment().job();
    var otherHistory = new ConnectorContext("job", spec.id(), spec.sequence(), 1, "sink", 0);
    job.sink.available = true;
    for (int shard = 0; shard < job.sink.getShardCount(); shard++) {
      advanceProgress(otherHistory, shard, 10);
    }

    assertStopped(LATER_OUTPUT, RESET_COMMAND);
    repairSink(Repair.Action.RESET_SINK);
    assertExactOutput();
  }

  @SeededTest(seedCount = 4)
  void refusesASavepointWhoseChunksWereStagedBeforeTheProgressCheck(long seed) throws IOException {
    startJob(seed);
    callLeader(leader -> leader.stopJob("job"));
    job.sink.available = false;
    updateJob(Map.of());
    runFor(3000);
    JobSpec spec = cluster.getLastRecord().deployment().job();
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    var otherHistory = new ConnectorContext("job", spec.id(), spec.sequence(), 1, "sink", 0);
    job.sink.available = true;
    for (int shard = 0; shard < job.sink.getShardCount(); shard++) {
      advanceProgress(otherHistory, shard, 1);
    }
    job.source.clearAcknowledgments();
    job.commits.restartAfter(savepointCheckpointId);

    assertRefused(savepoint, LATER_OUTPUT);

    parameters = Map.of(RESET_SINKS, "sink");
    restoreJob("job", savepoint);
    killWorkerSoon();
    assertExactOutput();
  }

  /**
   * The job has published chunks that it staged without a claim, after its last checkpoint. With an
   * odd seed, the savepoint passes through a job that never commits.
   */
  @SeededTest(seedCount = 8)
  void continuesASavepointWhoseChunksWerePublishedAfterItsCheckpoint(long seed) {
    startJob(seed);
    callLeader(leader -> leader.stopJob("job"));
    job.sink.available = false;
    updateJob(Map.of());
    runFor(3000);
    job.sink.encoderFails = true;
    cluster.expectedErrors.add("injected failure");
    restartWorkers();
    waitForError("injected failure");
    long lineCount = job.sink.lineCount;
    job.sink.available = true;
    job.sink.failsAfterPublication = true;
    MemoryStore savepoint = stopWithSavepoint();
    assertThat(job.sink.lineCount).isGreaterThan(lineCount);
    assertThat(cluster.getLastRecord().deployment().base().unpublished()).isTrue();
    cancelJob("job");
    job.sink.failsAfterPublication = false;
    job.sink.available = true;
    if (seed % 2 == 1) {
      restoreJob("job", savepoint);
      waitForError("injected failure");
      job.sink.available = false;
      savepoint = stopWithSavepoint();
      cancelJob("job");
      // A worker that has not learned of the cancellation would claim the destination.
      runFor(2000);
      job.sink.available = true;
    }
    job.sink.encoderFails = false;

    restoreJob("job", savepoint);

    assertExactOutput();
  }

  @SeededTest(seedCount = 4)
  void resetsTheProgressOfAnAttemptThatTheStoreLacks(long seed) throws IOException {
    startJob(seed);
    JobSpec spec = cluster.getLastRecord().deployment().job();
    callLeader(leader -> leader.stopJob("job"));
    var otherHistory = new ConnectorContext("job", spec.id(), spec.sequence(), 500, "sink", 0);
    for (int shard = 0; shard < job.sink.getShardCount(); shard++) {
      advanceProgress(otherHistory, shard, 3);
    }
    cluster.expectedErrors.add("is from attempt=500");
    updateJob(Map.of());
    assertStopped("is from attempt=500", RESET_COMMAND);

    repairSink(Repair.Action.RESET_SINK);

    assertExactOutput();
  }

  @SeededTest(seedCount = 10)
  void continuesAfterChunksThatItStagedWithoutAClaim(long seed) {
    startJob(seed);
    job.sink.available = false;
    restartWorkers();
    runFor(4000);
    long lineCount = job.sink.lineCount;
    job.sink.available = true;
    waitUntil(() -> job.sink.lineCount > lineCount);

    restartWorkers();

    assertExactOutput();
  }

  @SeededTest(seedCount = 4)
  void repeatsNothingInASecondRestoreToAnUnnamedDestination(long seed) {
    destination = "";
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    restoreJob("job", savepoint);
    runFor(1000);
    cancelJob("job");
    deleteProgress.run();

    assertRefused(savepoint, "progress is absent");
  }

  @SeededTest(seedCount = 4)
  void continuesInANewDestinationOfTheSameNameAfterAReset(long seed) {
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    deleteProgress.run();

    assertRestoredOnlyByAReset(savepoint, "progress is absent");
  }

  @SeededTest(seedCount = 8)
  void continuesAnInterruptedRestoreWithProgressOrAnotherDestination(long seed) {
    startJob(seed);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    if (seed % 3 == 0) {
      deleteProgress.run();
      job.sink.destination = "log=other";
      parameters = Map.of(RESET_SINKS, "sink");
    }
    restoreJob("job", savepoint);
    killWorkerSoon();
    assertExactOutput();
  }

  /** A plan of format version 1 has no operator descriptions, and shards every sink by hash. */
  @SeededTest(seedCount = 4)
  void routesAnUpsertJobOfFormatVersion1ToTheFirstShard(long seed) throws IOException {
    startJob(seed);
    convertToFormatVersion1();
    waitUntil(() -> getSinkRouting() == JobPlan.Routing.FIRST_SHARD);
    assertExactOutput();
  }

  @SeededTest(seedCount = 4)
  void keepsTheFirstShardForUnpublishedOutput(long seed) {
    startJob(seed);
    job.sink.hashConsistent = false;
    updateJob(Map.of());
    job.sink.refusedLine = CopyJob.formatLine(700);
    waitForError("divert-record");
    callLeader(leader -> leader.stopJob("job"));
    job.sink.refusedLine = null;
    job.sink.hashConsistent = true;

    updateJob(Map.of());

    assertThat(getSinkRouting()).isEqualTo(JobPlan.Routing.FIRST_SHARD);
    assertExactOutput();
  }

  @SeededTest(seedCount = 4)
  void updatesAFailingUpsertJobWithinFormatVersion1(long seed) throws IOException {
    startJob(seed);
    job.sink.refusedLine = CopyJob.formatLine(400);
    waitForError("divert-record");
    convertToFormatVersion1();
    runFor(8000);

    CompletableFuture<?> update =
        cluster.callLeader(
            leader ->
                leader.updateJob("job", spec -> spec.withParameters(Map.of("fixed", "true"))));
    waitUntil(update::isDone);

    assertThat(cluster.getLastRecord().deployment().job().parameters()).containsKey("fixed");
    assertThat(cluster.getLastRecord().deployment().plan().isDescribed()).isFalse();
    job.sink.refusedLine = null;
    assertExactOutput();
  }

  /** The permission to drop output is none to reorder it. */
  @SeededTest(seedCount = 9)
  void refusesAnUpdateThatConflictsWithUnpublishedOutput(long seed) {
    // The input must outlast the timeout of the refusal.
    inputScale = 4;
    startJob(seed);
    job.sink.hashDescription = "(meter, phase)";
    job.sink.fields = List.of("meter", "watts");
    updateJob(Map.of());
    job.sink.available = false;
    runFor(500);
    String expected = "consider different keys equal";
    if (seed % 3 == 0) {
      job.sink.hashConsistent = false;
    } else if (seed % 3 == 1 && job.sink.getShardCount() > 1) {
      job.sink.hashDescription = "(phase, meter)";
      expected = "its key changes";
    } else {
      job.sink.fields = List.of("meter", "power_w");
      job.sink.missingFields = List.of("watts");
      expected = "its destination lacks [watts]";
    }
    Map<String, String> parameters = Map.of(RuntimeParameters.ALLOW_DROPPED_OUTPUT, "true");

    assertThatThrownBy(() -> updateJob(parameters)).hasMessageContaining(expected);

    job.sink.available = true;
    updateJob(parameters);
    assertExactOutput();
  }

  private void convertToFormatVersion1() throws IOException {
    List.copyOf(cluster.nodes.keySet()).forEach(id -> cluster.restartNode(id, 100));
    RegionRecord record = cluster.getLastRecord();
    Deployment stored = record.deployment();
    assertThat(getSinkRouting()).isEqualTo(JobPlan.Routing.SHARDED);
    List<JobPlan.Vertex> vertices =
        stored.plan().vertices().stream()
            .map(
                vertex ->
                    vertex.withStates(
                        vertex.states().stream()
                            .filter(state -> !Retention.isEntry(state))
                            .toList()))
            .toList();
    var undescribed =
        new Deployment(
            stored.job(),
            stored.attempt(),
            stored.plan().withOperators(List.of()).withVertices(vertices),
            stored.placement(),
            stored.base());
    new JobStore(cluster.store)
        .putRecord(record.withVersion(record.version() + 1).withDeployment(undescribed));
    job.sink.hashConsistent = false;
  }

  @SeededTest(seedCount = 6)
  void publishesAllLaterRecordsOfASinkThatIsAddedAgain(long seed) {
    startJob(seed);
    updateJob(Map.of(SECOND_SINK_PARAMETER, "true"));
    runFor(1000);
    updateJob(Map.of(RuntimeParameters.ALLOW_DROPPED_STATE, "second"));
    runFor(500);

    updateJob(Map.of(SECOND_SINK_PARAMETER, "true"));

    List<String> laterLines =
        job.source.listEntries().stream()
            .map(entry -> CopyJob.formatLine(entry.value()))
            .filter(line -> !job.outputs.getFirst().isPublished(line))
            .toList();
    killWorkerSoon();
    assertExactOutput();
    assertThat(laterLines).isNotEmpty().allMatch(job.secondOutput::isPublished);
  }

  /** The ids of that many attempts do not fit in the metadata of one claim. */
  @SeededTest(seedCount = 4)
  void publishesTheChunksOfManyAttempts(long seed) {
    inputScale = 4;
    startJob(seed);
    job.sink.available = false;
    for (int count = 0; count < 12; count++) {
      restartWorkers();
      runFor(2500);
    }
    job.sink.available = true;
    job.sink.failsAfterPublication = true;

    for (int count = 0; count < 6; count++) {
      waitUntil(() -> !job.sink.available);
      restartWorkers();
      job.sink.available = true;
    }

    job.sink.failsAfterPublication = false;
    assertExactOutput();
  }

  @SeededTest(seedCount = 6)
  void keepsFewObjectsDuringAnOutage(long seed) throws IOException {
    startJob(seed);
    job.sink.available = false;
    runFor(DURATION_MILLIS);

    List<ObjectInfo> objects = cluster.store.listObjects("jobs/", "");
    assertThat(objects.stream().mapToLong(ObjectInfo::sizeBytes).sum()).isLessThan(1 << 20);

    killWorkerSoon();
    job.sink.available = true;
    assertExactOutput();
  }

  @SeededTest(seedCount = 6)
  void stopsIfProgressIsDeletedBeforeACheckpointHasTheFirstClaim(long seed) {
    createCluster(seed);
    job.sink.available = false;
    callLeader(leader -> leader.submitJob(createSpec("job")));
    runFor(2000);
    job.sink.available = true;
    waitUntil(() -> job.sink.lineCount > 0);

    job.sink.available = false;
    restartWorkers();
    deleteProgress.run();
    runFor(50);
    job.sink.available = true;

    waitForError("the destination's progress is absent");
  }

  @Test
  @ExpectedFailure(value = "output-restored-without-progress", message = "lacks line")
  void completesAnOutputThatReturnsToABackupWithoutItsProgress() {
    startJob(1);
    Runnable restoreOutput = job.outputs.getFirst().createBackup();
    runFor(1000);

    restoreOutput.run();

    assertExactOutput();
  }

  @Test
  void refusesASavepointFromBeforeTheFirstClaimWithoutProgress() {
    createCluster(1);
    job.sink.available = false;
    callLeader(leader -> leader.submitJob(createSpec("job")));
    runFor(2000);
    MemoryStore savepoint = stopWithSavepoint();
    job.sink.available = true;
    updateJob(Map.of());
    waitUntil(() -> job.sink.lineCount > 0);
    cancelJob("job");
    deleteProgress.run();

    assertRefused(savepoint, "progress is absent");
  }

  private void startJob(long seed) {
    createCluster(seed);
    callLeader(leader -> leader.submitJob(createSpec("job")));
    runFor(1000 + queue.random.nextInt(1000));
  }

  private void createCluster(long seed) {
    queue = new EventQueue(seed);
    cluster =
        new SimulatedCluster(
            queue,
            directory,
            (events, commits, faults) -> new CopyJob(events, commits, faults, inputScale));
    job = (CopyJob) cluster.job;
    job.sink.destination = destination;
    deleteProgress = job.sink.createBackup();
    runFor(600);
    restoreInitialStore = cluster.store.createBackup();
  }

  private JobPlan.Routing getSinkRouting() {
    return cluster.getLastRecord().deployment().plan().edges().getFirst().routing();
  }

  private MemoryStore stopWithSavepoint() {
    var savepoint = new MemoryStore(() -> {});
    callLeader(leader -> leader.stopJob("job"));
    callLeader(leader -> leader.createSavepoint("job", savepoint));
    savepointCheckpointId = cluster.getLastRecord().deployment().base().checkpointId();
    return savepoint;
  }

  /**
   * Replaces the job by a savepoint, and restores that to a server whose contents are discarded.
   */
  private MemoryStore runTrial() {
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    Runnable restoreContents = job.sink.createBackup();
    deleteProgress.run();
    // The check for duplicate lines covers all servers, so the trial only claims the shards.
    parameters = Map.of(RESET_SINKS, "sink", NO_OUTPUT_PARAMETER, "true");
    restoreJob("trial", savepoint);
    runFor(3000);
    cancelJob("trial");
    restoreContents.run();
    parameters = Map.of();
    return savepoint;
  }

  /** Replaces the job by a successor, and returns the savepoint at which that is cancelled. */
  private MemoryStore runSuccessor() {
    MemoryStore firstSavepoint = stopWithSavepoint();
    cancelJob("job");
    restoreJob("job", firstSavepoint);
    runFor(3000);
    MemoryStore savepoint = stopWithSavepoint();
    cancelJob("job");
    return savepoint;
  }

  private MemoryStore divertRecordAfterSavepoint(long seed) throws IOException {
    inputScale = 8;
    startJob(seed);
    job.sink.refusedLine = CopyJob.formatLine(400);
    waitForError("divert-record");
    updateJob(Map.of(NO_OUTPUT_PARAMETER, "true"));
    waitForError("divert-record");
    MemoryStore savepoint = stopWithSavepoint();
    var divert = new Repair(0, Repair.Action.DIVERT_RECORD, "sink", null, null, null);
    callLeader(leader -> leader.repairJob("job", divert));
    callLeader(leader -> leader.cancelJob("job", false));
    runFor(5000);
    assertThat(readDivertedRecords()).contains(job.sink.refusedLine);
    return savepoint;
  }

  /** Restores {@code savepoint} to a destination with only an unrelated, earlier job's progress. */
  private void assertOutputInStagingDestination(String name, MemoryStore savepoint)
      throws IOException {
    deleteProgress.run();
    var stagingJob = new ConnectorContext("job", "job-1", 1, 1, "sink", 0);
    for (int shard = 0; shard < job.sink.getShardCount(); shard++) {
      job.sink.claimShard(stagingJob, shard, (_, _) -> 1).close();
    }
    long lineCount = job.sink.lineCount;
    assertRefused(savepoint, "job job-1 has claimed the destination");
    parameters = Map.of(RESET_SINKS, "sink");

    restoreJob(name, savepoint);
    runFor(5000);

    assertThat(job.sink.lineCount).isGreaterThan(lineCount);
  }

  private void deleteObjects(String prefix) throws IOException {
    cluster.store.deleteObjects(
        cluster.store.listObjects(prefix, "").stream().map(ObjectInfo::name).toList());
  }

  private void startOutage(SimulatedSink sink, boolean restartsWorkers) {
    sink.available = false;
    runFor(1000);
    if (restartsWorkers) {
      restartWorkers();
      runFor(4000);
    }
  }

  private void cancelJob(String name) {
    callLeader(leader -> leader.cancelJob(name, true));
    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.CANCELLED);
    runFor(500);
  }

  private void restoreJob(String name, MemoryStore savepoint) {
    job.source.clearAcknowledgments();
    job.commits.restartAfter(savepointCheckpointId);
    callLeader(
        leader -> leader.restoreJob(createSpec(name).withParameters(parameters), savepoint, null));
  }

  private void assertRestoredOnlyByAReset(MemoryStore savepoint, String expectedText) {
    assertRefused(savepoint, expectedText);
    parameters = Map.of(RESET_SINKS, "sink");
    restoreJob(queue.random.nextBoolean() ? "job" : "renamed", savepoint);
    killWorkerSoon();
    assertExactOutput();
  }

  /** Asserts that the submission fails, and that nothing is published. */
  private void assertRefused(MemoryStore savepoint, String... expectedTexts) {
    long lineCount = job.sink.lineCount;
    JobSpec spec =
        createSpec(queue.random.nextBoolean() ? "job" : "renamed").withParameters(parameters);
    assertThatThrownBy(() -> callLeader(leader -> leader.restoreJob(spec, savepoint, null)))
        .hasMessageContainingAll(expectedTexts)
        .hasMessageContainingAll("may repeat or be missing", "--reset-sink sink");
    runFor(5000);
    assertThat(cluster.getLastRecord().state()).isEqualTo(RegionRecord.State.CANCELLED);
    assertThat(job.sink.lineCount).isEqualTo(lineCount);
  }

  /** Records {@code chunkCount} further chunks of the last writer, without any output. */
  private void advanceProgress(ConnectorContext context, int shard, int chunkCount)
      throws IOException {
    SinkProgress current = job.sink.findProgress(context, shard);
    ShardClaim claim =
        new ShardClaim() {
          @Override
          public long resolveSequence(SinkProgress progress, History history) {
            return current.sequence() + chunkCount;
          }

          @Override
          public String createMetadata() {
            return current.metadata();
          }
        };
    job.sink.claimShard(context, shard, claim).close();
  }

  private void restartWorkers() {
    cluster.workerIds.forEach(id -> cluster.restartNode(id, 100));
  }

  private void updateJob(Map<String, String> parameters) {
    callLeader(leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));
  }

  private void repairSink(Repair.Action action) {
    callLeader(leader -> leader.repairJob("job", new Repair(0, action, "sink", null, null, null)));
    killWorkerSoon();
  }

  private String readDivertedRecords() throws IOException {
    var text = new StringBuilder();
    for (ObjectInfo object : cluster.store.listObjects("diverted/", "")) {
      text.append(new String(cluster.store.readObject(object.name()), StandardCharsets.UTF_8));
    }
    return text.toString();
  }

  private void waitForError(String expectedText) {
    cluster.expectedErrors.add(expectedText);
    int attempt = cluster.getLastRecord().deployment().attempt();
    waitUntil(
        () ->
            cluster.getLastRecord().errors().stream()
                .anyMatch(
                    failure ->
                        failure.attempt() >= attempt
                            && failure.error().message().contains(expectedText)));
  }

  private void killWorkerSoon() {
    runFor(queue.random.nextInt(1 << queue.random.nextInt(9)));
    cluster.restartNode(cluster.workerIds.get(queue.random.nextInt(cluster.workerIds.size())), 100);
  }

  /** Asserts that several further attempts fail, and that none publishes. */
  private void assertStopped(String... expectedTexts) {
    cluster.expectedErrors.add(expectedTexts[0]);
    long lineCount = job.sink.lineCount;
    int attempt = cluster.getLastRecord().deployment().attempt();
    waitUntil(() -> cluster.getLastRecord().deployment().attempt() > attempt + 2);
    assertThat(cluster.getLastRecord().errors().getLast().error().message())
        .contains(expectedTexts);
    assertThat(job.sink.lineCount).isEqualTo(lineCount);
  }

  private void assertExactOutput() {
    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    job.checkCompleteness();
  }

  private <T> void callLeader(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = cluster.callLeader(operation);
    waitUntil(result::isDone);
    result.join();
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(queue.runUntil(120_000, condition)).as(cluster::describeProgress).isTrue();
  }

  private void runFor(int durationMillis) {
    queue.runUntil(durationMillis, () -> false);
  }

  private static JobSpec createSpec(String name) {
    return new JobSpec("", 0, name, "", Map.of(), List.of(), 2);
  }
}

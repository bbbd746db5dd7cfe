package io.weir.simulation;

import static io.weir.protocol.job.RuntimeParameters.REPARTITION_SINKS;
import static io.weir.protocol.job.RuntimeParameters.RESET_SINKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Savepoint;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores savepoints to other destinations, and back to their own. */
@Tag("simulation")
final class RestoreDestinationTest {
  private static final String NO_OUTPUT_PARAMETER = "no-output";
  private static final String START_ERROR = "injected failure";
  private static final String REFUSED_LINE = "0/400";

  private final class CopyJob extends CheckedJob {
    private final SimulatedSource<String> source;
    private final SimulatedSink sink;
    private final CommitHistory commits;

    CopyJob(EventQueue events, CommitHistory commits, MemoryStore.FaultInjector faults) {
      this.commits = commits;
      var nextId = new AtomicLong();
      source =
          new SimulatedSource<>(
              events, commits, String.class, 8000, 80_000, _ -> "0/" + nextId.getAndIncrement());
      var expected = new ExpectedOutput(events, "sink");
      for (SimulatedSource.Entry<String> entry : source.listEntries()) {
        expected.addLine(entry.value(), Integer.toString(entry.partition()), entry.offset());
      }
      outputs.add(expected);
      sink = new SimulatedSink(events, commits, expected, faults);
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      boolean hasOutput = !parameters.asMap().containsKey(NO_OUTPUT_PARAMETER);
      graph.readFrom("source0", source).filter(_ -> hasOutput).writeTo("sink", sink);
    }
  }

  @TempDir Path directory;
  private final EventQueue queue = new EventQueue(0);
  private SimulatedCluster cluster;
  private CopyJob job;
  private String originalDestination = "log=output";
  private long savepointCheckpointId;
  private Runnable deleteProgress;
  private Runnable selectStaging;

  @Test
  void usesThePartitionCountOfAnotherServer() {
    restoreToAnotherServer(RESET_SINKS);

    assertThat(getPartitionCount()).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({"log=output, 3", "log=moved, 8"})
  void keepsTheRestoredPartitionCountInAnUpdateBeforeTheFirstCheckpoint(
      String destination, int expectedCount) {
    cluster = new SimulatedCluster(queue, directory, CopyJob::new);
    job = (CopyJob) cluster.job;
    job.sink.destination = "log=output";
    job.sink.partitionCount = 3;
    runFor(600);
    callLeader(leader -> leader.submitJob(createSpec("job", NO_OUTPUT_PARAMETER))).join();
    runFor(2000);
    MemoryStore savepoint = stopWithSavepoint("job");
    cancelJob("job");
    job.sink.destination = destination;
    job.sink.partitionCount = 8;
    cluster.expectedErrors.add(START_ERROR);
    job.sink.encoderFails = true;
    restoreJob("job", savepoint).join();
    waitUntil(() -> hasError(START_ERROR));
    job.sink.encoderFails = false;

    callLeader(
            leader ->
                leader.updateJob(
                    "job", spec -> spec.withParameters(Map.of(NO_OUTPUT_PARAMETER, "updated"))))
        .join();

    assertThat(getPartitionCount()).isEqualTo(expectedCount);
    assertThat(cluster.getLastRecord().deployment().job().parameters())
        .isEqualTo(Map.of(NO_OUTPUT_PARAMETER, "updated"));
  }

  @Test
  void keepsThePartitionCountInAResetOfExistingProgress() {
    startJob();
    MemoryStore savepoint = stopWithSavepoint("job");
    cancelJob("job");
    job.sink.partitionCount = 8;

    restoreJob("job", savepoint, RESET_SINKS).join();

    assertThat(getPartitionCount()).isEqualTo(1);
  }

  @Test
  void usesThePartitionCountOfAnotherServerWithRepartitioning() {
    restoreToAnotherServer(RESET_SINKS, REPARTITION_SINKS);

    assertThat(getPartitionCount()).isEqualTo(8);
  }

  @Test
  void usesThePartitionCountOfAnotherTopicForFormatVersion1() throws IOException {
    startJob();
    MemoryStore store = stopWithSavepoint("job");
    cancelJob("job");
    Savepoint saved = Savepoint.readFrom(store);
    new Savepoint(
            saved.jobName(),
            saved.jobSequence(),
            saved.epochMillis(),
            true,
            saved.checkpointId(),
            saved.plan().withOperators(List.of()),
            saved.workerIndexes())
        .writeTo(store);
    deleteProgress.run();
    job.sink.destination = "log=moved";
    job.sink.partitionCount = 8;

    restoreJob("job", store, RESET_SINKS).join();

    assertThat(getPartitionCount()).isEqualTo(8);
  }

  @Test
  void refusesTheSavepointOfARenamedTrial() {
    assertRefused(runTrial());
  }

  @Test
  void acceptsTheSavepointOfATrialInAThirdDestinationOnlyWithAReset() {
    MemoryStore savepoint = runTrial();
    deleteProgress.run();
    job.sink.destination = "log=third";

    assertRefused(savepoint);
    restoreJob("job", savepoint, NO_OUTPUT_PARAMETER, RESET_SINKS).join();

    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    assertThat(cluster.getLastRecord().errors()).isEmpty();
  }

  /** With {@code outage}, the job commits a checkpoint and restarts before it reaches the sink. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void stopsATrialThatAnUpdateDirectsToTheOriginalDestination(boolean outage) {
    MemoryStore savepoint = runTrial();
    Runnable restoreProgress = job.sink.createBackup();
    selectStaging.run();
    job.sink.destination = "log=staging";
    job.sink.encoderFails = true;
    String error = "has output that the checkpoint lacks";
    cluster.expectedErrors.addAll(List.of("injected failure", error));
    restoreJob("job", savepoint, NO_OUTPUT_PARAMETER).join();
    waitUntil(() -> hasError("injected failure"));
    callLeader(leader -> leader.stopJob("job")).join();
    restoreProgress.run();
    job.sink.destination = "log=output";
    job.sink.encoderFails = false;
    job.sink.available = !outage;

    callLeader(leader -> leader.updateJob("job", spec -> spec)).join();
    if (outage) {
      waitUntil(() -> job.commits.getCommittedId() > savepointCheckpointId);
      cluster.workerIds.forEach(id -> cluster.restartNode(id, 100));
      job.sink.available = true;
    }

    waitUntil(
        () -> hasError(error) || cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    assertThat(hasError(error)).as(error).isTrue();
  }

  @Test
  void refusesTheSavepointOfATrialWhoseOriginalNamesNoDestination() {
    originalDestination = "";
    MemoryStore savepoint = runTrial();
    job.sink.destination = "log=output";

    assertRefused(savepoint);
  }

  @Test
  void continuesInheritedChunksInASecondSavepoint() {
    assertContinued(createSavepointWithInheritedChunks());
  }

  private void restoreToAnotherServer(String... parameterNames) {
    startJob();
    MemoryStore savepoint = stopWithSavepoint("job");
    cancelJob("job");
    deleteProgress.run();
    job.sink.partitionCount = 8;
    restoreJob("job", savepoint, parameterNames).join();
  }

  /** Returns the savepoint of a trial, and selects the destination where the original continued. */
  private MemoryStore runTrial() {
    startJob();
    MemoryStore original = stopWithSavepoint("job");
    callLeader(leader -> leader.updateJob("job", spec -> spec)).join();
    runFor(1000);
    cancelJob("job");
    Runnable restoreProgress = job.sink.createBackup();
    String destination = job.sink.destination;
    deleteProgress.run();
    job.sink.destination = "log=staging";
    restoreJob("trial", original, NO_OUTPUT_PARAMETER, RESET_SINKS).join();
    runFor(2000);
    MemoryStore trial = stopWithSavepoint("trial");
    cancelJob("trial");
    selectStaging = job.sink.createBackup();
    restoreProgress.run();
    job.sink.destination = destination;
    return trial;
  }

  /** The savepoint's job has opened the sink, but has published none of its inherited chunks. */
  private MemoryStore createSavepointWithInheritedChunks() {
    startJob();
    cluster.expectedErrors.add("divert-record");
    job.sink.refusedLine = REFUSED_LINE;
    waitUntil(() -> hasError("divert-record"));
    MemoryStore first = stopWithSavepoint("job");
    cancelJob("job");
    restoreJob("job", first).join();
    waitUntil(() -> hasError("divert-record"));
    MemoryStore second = stopWithSavepoint("job");
    cancelJob("job");
    job.sink.refusedLine = null;
    return second;
  }

  private void assertRefused(MemoryStore savepoint) {
    CompletableFuture<?> result = restoreJob("job", savepoint);
    assertThat(result).isCompletedExceptionally();
    assertThat(result.exceptionNow()).hasMessageContaining("--reset-sink sink");
  }

  private void assertContinued(MemoryStore savepoint) {
    String error = "progress is absent";
    cluster.expectedErrors.add(error);
    restoreJob("job", savepoint).join();
    waitUntil(
        () -> hasError(error) || cluster.getLastRecord().state() == RegionRecord.State.FINISHED);
    assertThat(hasError(error)).as(error).isFalse();
    job.checkCompleteness();
  }

  private boolean hasError(String text) {
    return cluster.getLastRecord().errors().stream()
        .anyMatch(failure -> failure.error().message().contains(text));
  }

  private int getPartitionCount() {
    JobPlan plan = cluster.getLastRecord().deployment().plan();
    return plan.vertices().get(plan.findVertex("sink")).partitionCount();
  }

  private void startJob() {
    cluster = new SimulatedCluster(queue, directory, CopyJob::new);
    job = (CopyJob) cluster.job;
    job.sink.destination = originalDestination;
    deleteProgress = job.sink.createBackup();
    runFor(600);
    callLeader(leader -> leader.submitJob(createSpec("job"))).join();
    waitUntil(() -> job.sink.lineCount >= 100);
  }

  private MemoryStore stopWithSavepoint(String name) {
    var savepoint = new MemoryStore(() -> {});
    callLeader(leader -> leader.stopJob(name)).join();
    callLeader(leader -> leader.createSavepoint(name, savepoint)).join();
    savepointCheckpointId = cluster.getLastRecord().deployment().base().checkpointId();
    return savepoint;
  }

  private void cancelJob(String name) {
    callLeader(leader -> leader.cancelJob(name, true)).join();
    waitUntil(() -> cluster.getLastRecord().state() == RegionRecord.State.CANCELLED);
    runFor(500);
  }

  /**
   * Sets each of {@code parameterNames} to true or to the sink's id, and returns the finished
   * request.
   */
  private CompletableFuture<?> restoreJob(
      String name, MemoryStore savepoint, String... parameterNames) {
    job.source.clearAcknowledgments();
    job.commits.restartAfter(savepointCheckpointId);
    return callLeader(
        leader -> leader.restoreJob(createSpec(name, parameterNames), savepoint, null));
  }

  private <T> CompletableFuture<?> callLeader(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = cluster.callLeader(operation);
    waitUntil(result::isDone);
    return result;
  }

  private void waitUntil(BooleanSupplier condition) {
    if (!queue.runUntil(120_000, condition)) {
      throw new IllegalStateException(cluster.describeProgress());
    }
  }

  private void runFor(int durationMillis) {
    queue.runUntil(durationMillis, () -> false);
  }

  private static JobSpec createSpec(String name, String... parameterNames) {
    Map<String, String> parameters =
        Stream.of(parameterNames)
            .collect(
                Collectors.toMap(key -> key, key -> key.equals(RESET_SINKS) ? "sink" : "true"));
    return new JobSpec("", 0, name, "", parameters, List.of(), 2);
  }
}

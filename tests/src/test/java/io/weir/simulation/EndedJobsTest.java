package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.leader.Leader;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.StoreLayout;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the coordinators keep of jobs that have ended. */
@Tag("simulation")
final class EndedJobsTest {
  /** Five such jobs exceed what the log retains. */
  private static final Map<String, String> LARGE_PARAMETERS = Map.of("table", "x".repeat(900_000));

  private final ScriptedCluster cluster = new ScriptedCluster(2);

  @Test
  void keepsTheSnapshotBelowTheMessageLimit() {
    for (int index = 0; index < 20; index++) {
      cancelJob(submitJob("job-" + index, LARGE_PARAMETERS));
    }
    cluster.advanceClock(6000);

    assertThat(cluster.states.values())
        .allSatisfy(state -> assertThat(state.toBytes().length).isLessThan(5 << 20));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void findsEveryJobAfterFaultsWithABoundedLog(int seed) throws IOException {
    var random = new Random(seed);
    String liveId = cluster.submitJob("live");
    var recordsById = new LinkedHashMap<String, RegionRecord>();
    var latestIdsByName = new HashMap<String, String>();
    for (int index = 0; index < 160; index++) {
      String name = "job.v-" + random.nextInt(120);
      String jobId =
          submitJob(
              name, random.nextBoolean() ? Map.of() : Map.of(ScriptedWorker.REGION_PARAMETER, "1"));
      cancelJob(jobId);
      recordsById.put(jobId, readJob(jobId).record());
      latestIdsByName.put(name, jobId);
      switch (random.nextInt(40)) {
        case 0 -> cluster.changeLeader();
        case 1 -> cluster.discardLogs();
        case 2 -> {
          cluster.store.startErrors(3000, 10);
          cluster.advanceClock(6000);
        }
        default -> {}
      }
    }
    cluster.advanceClock(40_000);

    assertThat(cluster.queryLeader(Leader::listJobs)).hasSize(101);
    assertThat(
            cluster.store.listObjects(StoreLayout.JOB_RECORD_PREFIX, "").stream()
                .map(object -> object.name().replaceFirst("[0-9]+$", ""))
                .distinct())
        .hasSize(101);
    cluster.discardLogs();
    assertThat(cluster.listActiveIds()).containsExactly(liveId);
    recordsById.forEach((jobId, record) -> assertThat(readJob(jobId).record()).isEqualTo(record));
    latestIdsByName.forEach(
        (name, jobId) -> assertThat(readJob(name).record().getRegionId()).isEqualTo(jobId));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void listsTheLastEndedJobsAfterElections(int seed) {
    var random = new Random(seed);
    var runningIds = new ArrayList<String>();
    var endedIds = new ArrayList<String>();
    for (int index = 0; index < 130; index++) {
      runningIds.add(submitJob("job-" + index, Map.of()));
      if (runningIds.size() == 20) {
        endedIds.add(runningIds.remove(random.nextInt(runningIds.size())));
        cancelJob(endedIds.getLast());
        cluster.advanceClock(2500);
      }
      if (index % 10 == 0) {
        cluster.changeLeader();
      }
    }
    // The snapshot keeps the order too.
    cluster.states.values().forEach(state -> state.restoreFrom(state.toBytes()));
    cluster.changeLeader();
    for (String jobId : runningIds.reversed()) {
      cancelJob(jobId);
      endedIds.add(jobId);
    }
    cluster.advanceClock(6000);

    assertThat(cluster.queryLeader(Leader::listJobs))
        .map(job -> job.record().getRegionId())
        .containsExactlyInAnyOrderElementsOf(endedIds.subList(30, 130));
  }

  @Test
  void answersEachOperationAsBeforeTheArchiving() throws IOException {
    String jobId = cluster.submitJob("job");
    cluster.commitCheckpoint(jobId, 7);
    cancelJob(jobId);
    List<String> expected = describeOperations();
    assertThat(expected).contains("7");

    archiveJob(jobId);

    assertThat(describeOperations()).isEqualTo(expected);
    for (String absent : List.of("other", "../job", "job-1", "job-0" + jobId.substring(4))) {
      assertThat(catchThrowable(() -> readJob(absent))).hasMessageEndingWith("no job " + absent);
    }
    assertThat(cluster.submitJob("job")).isEqualTo(readJob("job").record().getRegionId());
  }

  /** A command on the archived job uses its id, and would act on the job with that name. */
  @Test
  void refusesANameThatIsTheIdOfAnArchivedJob() {
    String jobId = cluster.submitJob("job");
    cancelJob(jobId);
    archiveJob(jobId);

    assertThat(catchThrowable(() -> cluster.submitJob(jobId)))
        .hasMessageContaining("is the id of another job");
  }

  @Test
  void ignoresADelayedVersionOfAnArchivedJob() throws IOException {
    String jobId = cluster.submitJob("job");
    ObjectInfo version = cluster.store.listObjects(StoreLayout.JOB_RECORD_PREFIX, "").getFirst();
    byte[] running = cluster.store.readObject(version.name());
    cancelJob(jobId);
    archiveJob(jobId);

    cluster.store.putIfAbsent(version.name(), running);
    cluster.changeLeader();

    assertThat(cluster.listActiveIds()).isEmpty();
    assertThat(readJob("job").record().state()).isEqualTo(RegionRecord.State.CANCELLED);
  }

  /** A lookup by name prefers the table, so the earlier job must not return to it. */
  @Test
  void findsTheLatestJobOfANameAfterADelayedVersion() throws IOException {
    String earlierId = cluster.submitJob("job");
    ObjectInfo version = cluster.store.listObjects(StoreLayout.JOB_RECORD_PREFIX, "").getFirst();
    byte[] running = cluster.store.readObject(version.name());
    cancelJob(earlierId);
    String latestId = cluster.submitJob("job");
    cancelJob(latestId);
    archiveJob(latestId);

    cluster.store.putIfAbsent(version.name(), running);
    cluster.changeLeader();
    cluster.advanceClock(6000);

    assertThat(readJob("job").record().getRegionId()).isEqualTo(latestId);
    assertThat(cluster.store.hasObject(version.name())).isFalse();
  }

  @Test
  void completesTheArchivingOfAnEarlierLeader() throws IOException {
    String jobId = cluster.submitJob("job");
    cancelJob(jobId);
    RegionRecord ended = readJob(jobId).record();
    new JobStore(cluster.store).archiveJob(List.of(ended));

    cluster.changeLeader();

    assertThat(readJob("job").record()).isEqualTo(ended);
    assertThat(cluster.states.get(cluster.raft.getLeaderId()).getRegion(jobId)).isNull();
  }

  @Test
  void stopsAWorkerThatReturnsAfterTheArchiving() throws IOException {
    String jobId = submitJob("job", Map.of(ScriptedWorker.REGION_PARAMETER, "1"));
    cluster.advanceClock(500);
    cluster.workers.forEach(worker -> assertThat(worker.listRegionIds()).isNotEmpty());
    for (String workerId : List.of("worker-0", "worker-1")) {
      cluster.nodes.get(workerId).pausedUntilNanos = cluster.queue.getNanos() + 60_000_000_000L;
    }
    cluster.addWorker();
    cluster.advanceClock(300);
    cancelJob(jobId);
    archiveJob(jobId);
    String lateObject = StoreLayout.getJobPrefix(jobId) + "late";
    cluster.store.putObject(lateObject, ObjectContent.wrapBytes(new byte[0]));

    cluster.advanceClock(70_000);

    cluster.workers.forEach(worker -> assertThat(worker.listRegionIds()).isEmpty());
    assertThat(cluster.store.hasObject(lateObject)).isFalse();
  }

  /** Returns the result or the refusal of each operation on the job named {@code job}. */
  private List<String> describeOperations() {
    var results = new ArrayList<String>();
    for (Function<Leader, CompletableFuture<?>> operation :
        List.<Function<Leader, CompletableFuture<?>>>of(
            leader -> leader.readJob("job").thenApply(JobView::record),
            leader -> leader.readJob("job").thenApply(JobView::committedCheckpointId),
            leader -> leader.cancelJob("job", false),
            leader -> leader.stopJob("job"),
            leader -> leader.updateJob("job", spec -> spec),
            leader -> leader.createSavepoint("job", new MemoryStore(() -> {})))) {
      try {
        results.add(
            cluster.callLeader(leader -> operation.apply(leader).thenApply(String::valueOf)));
      } catch (CompletionException exception) {
        results.add(exception.getCause().toString());
      }
    }
    return results;
  }

  private void archiveJob(String jobId) {
    for (int index = 0; index < 5; index++) {
      cancelJob(submitJob("large-" + index, LARGE_PARAMETERS));
    }
    cluster.advanceClock(6000);
    assertThat(cluster.queryLeader(Leader::listJobs))
        .noneMatch(job -> job.record().getRegionId().equals(jobId));
  }

  private String submitJob(String name, Map<String, String> parameters) {
    return cluster
        .callLeader(leader -> leader.submitJob(ScriptedCluster.createSpec(name, parameters)))
        .jobId();
  }

  private void cancelJob(String jobId) {
    while (!cluster.callLeader(leader -> leader.cancelJob(jobId, true))) {
      cluster.advanceClock(50);
    }
  }

  private JobView readJob(String nameOrId) {
    return cluster.callLeader(leader -> leader.readJob(nameOrId));
  }
}

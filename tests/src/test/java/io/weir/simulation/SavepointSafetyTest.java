package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SavepointClaim;
import io.weir.protocol.job.StoreLayout;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A confirmed savepoint restores its own job. */
@Tag("simulation")
final class SavepointSafetyTest {
  @TempDir Path directory;

  @Test
  void confirmsOneOfTwoConcurrentSavepointsToOneLocation() throws IOException {
    var north = new RescueScenario(1, directory.resolve("north"));
    var south = new RescueScenario(2, directory.resolve("south"));
    var location = new MemoryStore(() -> {});
    north.callLeader(leader -> leader.stopJob("job"));
    // One cluster has found the location empty, and waits for a checkpoint.
    south.cluster.workerIds.forEach(
        id ->
            south.cluster.nodes.get(id).pausedUntilNanos = south.queue.getNanos() + 2_000_000_000L);
    CompletableFuture<?> later =
        south.cluster.callLeader(leader -> leader.createSavepoint("job", location));
    south.advanceClock(1000);
    Savepoint confirmed = north.callLeader(leader -> leader.createSavepoint("job", location));
    List<ObjectInfo> objects = location.listObjects("", "");
    south.waitUntil(later::isDone);

    assertThatThrownBy(later::join).hasMessageContaining("not empty");
    assertThat(Savepoint.readFrom(location)).isEqualTo(confirmed);
    assertThat(location.listObjects("", "")).isEqualTo(objects);
  }

  /** The delays cover the wait for the checkpoint, the write of its pin, and the copy. */
  @SeededTest(seedCount = 3)
  void refusesNoRequestDuringAScheduledSavepoint(long seed) throws IOException {
    var scenario = new RescueScenario(seed, directory);
    int preemptedCount = 0;
    for (int delayMillis = 1; delayMillis < 600; delayMillis += 1 + delayMillis / 2) {
      var location = new MemoryStore(() -> {});
      CompletableFuture<?> scheduled =
          scenario.cluster.callLeader(leader -> leader.createScheduledSavepoint("job", location));
      scenario.advanceClock(delayMillis);
      int parallelism = 2 + delayMillis % 2;
      scenario.callLeader(
          leader ->
              scenario.queue.random.nextBoolean()
                  ? leader.stopJob("job").thenApply(_ -> true)
                  : leader
                      .updateJob("job", spec -> spec.withParallelism(parallelism))
                      .thenApply(_ -> true));
      scenario.waitUntil(scheduled::isDone);
      assertThat(Savepoint.existsIn(location)).isEqualTo(!scheduled.isCompletedExceptionally());
      if (scheduled.isCompletedExceptionally()) {
        assertThatThrownBy(scheduled::join).hasMessageContaining("another request");
        preemptedCount += scheduled.exceptionNow().getMessage().contains("has another") ? 1 : 0;
      }
      scenario.callLeader(leader -> leader.updateJob("job", spec -> spec));
      scenario.advanceClock(500);
    }
    assertThat(preemptedCount).isPositive();
    scenario.finishJob();
  }

  @SeededTest(seedCount = 6)
  void writesOnlyScheduledSavepointsThatRestoreToAnotherDestination(long seed) throws IOException {
    var scenario = new RescueScenario(seed, directory);
    var completeLocations = new ArrayList<ObjectStore>();
    for (int round = 0; round < 2; round++) {
      if (round == 1 && seed % 3 == 1) {
        scenario.startSinkOutage();
      } else if (round == 1 && seed % 3 == 2) {
        scenario.startFailing();
      }
      var location = new MemoryStore(() -> {});
      CompletableFuture<?> scheduled =
          scenario.cluster.callLeader(leader -> leader.createScheduledSavepoint("job", location));
      scenario.waitUntil(scheduled::isDone);
      if (scheduled.isCompletedExceptionally()) {
        assertThat(scheduled.exceptionNow()).hasMessageContaining("not restore in another site");
        assertThat(location.listObjects("", "")).isEmpty();
      } else {
        completeLocations.add(location);
      }
    }
    assertThat(completeLocations).hasSizeGreaterThanOrEqualTo(seed % 3 == 0 ? 2 : 1);

    scenario.sinkAvailable = true;
    scenario.operatorThrows = false;
    scenario.callLeader(leader -> leader.cancelJob("job", true));
    scenario.waitUntil(
        () -> scenario.cluster.getLastRecord().state() != RegionRecord.State.RUNNING);
    scenario.cluster.acceptsLostCommits = true;
    scenario.setDestination("log=second-site");
    JobSpec spec =
        RescueScenario.createSpec(2)
            .withParameters(Map.of(RuntimeParameters.RESET_SINKS, "healthy,unreliable"));
    scenario.callLeader(leader -> leader.restoreJob(spec, completeLocations.getLast(), null));
  }

  /** The second cluster's destination stands for one whose progress was deleted. */
  @Test
  void refusesARestoreWithoutItsProgressInAnotherCluster() throws IOException {
    var first = new RescueScenario(1, directory.resolve("first"));
    ObjectStore location = replaceJobBySavepoint(first);
    List<ObjectInfo> objects = location.listObjects("", "");
    JobSpec spec = RescueScenario.createSpec(3);
    first.callLeader(leader -> leader.restoreJob(spec, location, null));
    assertThat(location.listObjects("", "")).as("objects after a restore").isEqualTo(objects);
    var second = new RescueScenario(2, directory.resolve("second"));
    second.callLeader(leader -> leader.cancelJob("job", false));

    assertThatThrownBy(() -> second.callLeader(leader -> leader.restoreJob(spec, location, null)))
        .hasMessageContaining("--reset-sink healthy");
  }

  @Test
  void keepsTheClaimOfAnotherRequestAfterAFailedConditionalWrite() throws IOException {
    var scenario = new RescueScenario(1, directory);
    var location = new AtomicReference<ObjectStore>();
    location.set(
        createLocation(
            "putIfAbsent",
            () -> {
              location
                  .get()
                  .putObject(SavepointClaim.OBJECT_NAME, ObjectContent.wrapBytes(new byte[] {1}));
              location.get().putObject("claim-other", ObjectContent.wrapBytes(new byte[0]));
              throw new IOException("injected timeout");
            }));

    assertThatThrownBy(
            () -> scenario.callLeader(leader -> leader.createSavepoint("job", location.get())))
        .hasMessageContaining("not empty");

    assertThat(location.get().listObjects("", ""))
        .extracting(ObjectInfo::name)
        .containsExactly(SavepointClaim.OBJECT_NAME, "claim-other");
  }

  private static ObjectStore replaceJobBySavepoint(RescueScenario scenario) {
    var location = new MemoryStore(() -> {});
    scenario.callLeader(leader -> leader.stopJob("job"));
    scenario.callLeader(leader -> leader.createSavepoint("job", location));
    scenario.callLeader(leader -> leader.cancelJob("job", false));
    return location;
  }

  @Test
  void recordsThatAJobContinuedIfItStopsDuringTheSavepoint() {
    var scenario = new RescueScenario(1, directory);
    ObjectStore location =
        createSlowLocation(() -> scenario.callLeader(leader -> leader.stopJob("job")));
    assertThat(scenario.callLeader(leader -> leader.createSavepoint("job", location)).jobStopped())
        .isFalse();
    assertThat(scenario.getView().record().state()).isEqualTo(RegionRecord.State.STOPPED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleteObjects", "putIfAbsent"})
  void writesOneSavepointToALocationThatRefuses(String methodName) throws IOException {
    var scenario = new RescueScenario(1, directory);
    ObjectStore location =
        createLocation(
            methodName,
            () -> {
              throw new IOException("injected denial");
            });
    scenario.callLeader(leader -> leader.checkSavepointLocation(location));
    Savepoint confirmed = scenario.callLeader(leader -> leader.createSavepoint("job", location));

    assertThatThrownBy(() -> scenario.callLeader(leader -> leader.createSavepoint("job", location)))
        .hasMessageContaining("not empty");
    assertThat(Savepoint.readFrom(location)).isEqualTo(confirmed);
  }

  @Test
  void confirmsOneOfTwoConcurrentSavepointsWithoutConditionalWrites() throws IOException {
    var north = new RescueScenario(1, directory.resolve("north"));
    var south = new RescueScenario(2, directory.resolve("south"));
    var actions = new ArrayDeque<Runnable>();
    ObjectStore location =
        createLocation(
            "putIfAbsent",
            () -> {
              Optional.ofNullable(actions.poll()).ifPresent(Runnable::run);
              throw new IOException("injected denial");
            });
    north.callLeader(leader -> leader.stopJob("job"));
    actions.add(() -> north.callLeader(leader -> leader.createSavepoint("job", location)));

    assertThatThrownBy(() -> south.callLeader(leader -> leader.createSavepoint("job", location)))
        .hasMessageContaining("not empty");
    assertThat(Savepoint.readFrom(location).jobStopped()).isTrue();
  }

  @Test
  void releasesItsPinAfterAnOutageOfTheStore() throws IOException {
    var scenario = new RescueScenario(1, directory);
    String prefix = StoreLayout.getPinPrefix(scenario.cluster.getLastRecord().getRegionId());
    var location = new MemoryStore(() -> {});
    CompletableFuture<?> savepoint =
        scenario.cluster.callLeader(leader -> leader.createSavepoint("job", location));
    scenario.cluster.store.listingErrorFilter = listed -> listed.equals(prefix);
    scenario.waitUntil(savepoint::isDone);
    scenario.advanceClock(2000);
    scenario.cluster.store.listingErrorFilter = _ -> false;
    assertThat(scenario.cluster.store.listObjects(prefix, "")).isNotEmpty();

    scenario.advanceClock(10_000);

    assertThat(scenario.cluster.store.listObjects(prefix, "")).isEmpty();
  }

  @Test
  void keepsAPinThatADeposedLeaderListsLate() throws IOException {
    var cluster = new ScriptedCluster(1);
    String jobId = cluster.submitJob("job");
    String prefix = StoreLayout.getPinPrefix(jobId);
    cluster.store.putIfAbsent(StoreLayout.getPinObject(jobId, 1, 1, 1), new byte[0]);
    cluster.store.listingErrorFilter =
        listedPrefix -> {
          if (listedPrefix.equals(prefix)) {
            cluster.raft.loseMajority();
          }
          return false;
        };
    cluster.changeLeader();
    assertThat(cluster.store.listObjects(prefix, "")).hasSize(1);

    cluster.store.listingErrorFilter = _ -> false;
    cluster.changeLeader();
    assertThat(cluster.store.listObjects(prefix, "")).isEmpty();
  }

  /** Returns a location whose first write lasts until {@code action} has returned. */
  static ObjectStore createSlowLocation(Runnable action) {
    var started = new AtomicBoolean();
    return createLocation(
        "putIfAbsent",
        () -> {
          if (!started.getAndSet(true)) {
            action.run();
          }
        });
  }

  @Test
  void refusesASecondRestoreFromAnEarlierCopyOfTheSavepoint() throws IOException {
    var first = new RescueScenario(1, directory.resolve("first"));
    var location = new MemoryStore(() -> {});
    first.callLeader(leader -> leader.stopJob("job"));
    first.callLeader(leader -> leader.createSavepoint("job", location));
    first.callLeader(leader -> leader.cancelJob("job", false));
    var copy = new MemoryStore(() -> {});
    for (ObjectInfo object : location.listObjects("", "")) {
      copy.copyObject(location, object, object.name());
    }
    JobSpec spec = RescueScenario.createSpec(3);
    first.setDestination("log=moved");
    JobSpec reset =
        spec.withParameters(Map.of(RuntimeParameters.RESET_SINKS, "healthy,unreliable"));
    first.callLeader(leader -> leader.restoreJob(reset, location, null));

    // Its sinks have the first cluster's destinations, without that cluster's progress.
    var second = new RescueScenario(2, directory.resolve("second"));
    second.callLeader(leader -> leader.cancelJob("job", false));
    second.cluster.acceptsLostCommits = true;
    second.setDestination("log=moved");
    assertThatThrownBy(() -> second.callLeader(leader -> leader.restoreJob(spec, copy, null)))
        .hasMessageContaining("--reset-sink healthy");
  }

  private static ObjectStore createLocation(String methodName, MemoryStore.FaultInjector fault) {
    return new MemoryStore(
        () -> {
          // The simulator's clock can advance within a call, so only the direct caller counts.
          if (StackWalker.getInstance()
              .walk(frames -> frames.skip(1).findFirst().orElseThrow().getMethodName())
              .equals(methodName)) {
            fault.injectFault();
          }
        });
  }
}

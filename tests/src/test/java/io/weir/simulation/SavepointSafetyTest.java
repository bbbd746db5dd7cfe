package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectInfo;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.Savepoint;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A confirmed savepoint restores its own job. */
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

  @Test
  void refusesARestoreThatAnotherClusterHasMadeToTheSameDestination() {
    var first = new RescueScenario(1, directory.resolve("first"));
    var location = new MemoryStore(() -> {});
    first.callLeader(leader -> leader.stopJob("job"));
    first.callLeader(leader -> leader.createSavepoint("job", location));
    first.callLeader(leader -> leader.cancelJob("job", false));
    JobSpec spec = RescueScenario.createSpec(3);
    String jobId = first.callLeader(leader -> leader.restoreJob(spec, location, null)).jobId();

    var second = new RescueScenario(2, directory.resolve("second"));
    second.callLeader(leader -> leader.cancelJob("job", false));
    assertThatThrownBy(() -> second.callLeader(leader -> leader.restoreJob(spec, location, null)))
        .hasMessageContainingAll("job " + jobId + " of another cluster", "--allow-repeated-output");
    second.cluster.acceptsLostCommits = true;
    JobSpec repeating =
        spec.withParameters(Map.of(RuntimeParameters.ALLOW_REPEATED_OUTPUT, "true"));
    assertThat(second.callLeader(leader -> leader.restoreJob(repeating, location, null)).jobId())
        .isNotEqualTo(jobId);
  }
}

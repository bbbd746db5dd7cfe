package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.job.JobSpec;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the coordinators keep of jobs that have ended. */
@Tag("simulation")
final class EndedJobsTest {
  /** A coordinator with an empty disk gets the snapshot in one message of at most 16 MiB. */
  @Test
  @ExpectedFailure(value = "ended-jobs-are-kept", message = "bytes of the coordinators' snapshot")
  void keepsTheSnapshotBelowTheMessageLimit(@TempDir Path directory) {
    var scenario =
        new UpdateScenario(
            0, directory, (_, graph) -> graph.writeRows(graph.getReadings(), "rows", Item.class));
    var state = new ReplicatedState();
    for (int index = 0; index < 20; index++) {
      var spec =
          new JobSpec(
              "", 0, "job-" + index, "", Map.of("table", "x".repeat(900_000)), List.of(), 1);
      assertThat(scenario.callLeader(leader -> leader.submitJob(spec))).isCompleted();
      assertThat(scenario.callLeader(leader -> leader.cancelJob(spec.name(), true))).isCompleted();
      state.applyEntry(new LogEntry.Put(scenario.cluster.getLastRecord()));
    }

    assertThat(state.toBytes().length)
        .as("bytes of the coordinators' snapshot")
        .isLessThan(16 << 20);
  }
}

package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectContent;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The leader lengthens the checkpoint interval of undeclared regions while many of them commit. */
@Tag("simulation")
final class CommitRateTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedWorker worker = cluster.workers.getFirst();
  private long checkpointId;

  @Test
  void limitsOnlyTheUndeclaredRegionsUntilTheOtherJobsStopCommitting() throws IOException {
    var spec = ScriptedCluster.createSpec("regions", Map.of(ScriptedWorker.REGION_PARAMETER, "1"));
    String jobId = cluster.callLeader(leader -> leader.submitJob(spec)).jobId();
    var otherIds =
        IntStream.range(1, 30).mapToObj(index -> cluster.submitJob("job-" + index)).toList();

    commitCheckpoints();
    assertThat(worker.listRegionIds()).hasSize(31);
    assertThat(worker.intervalLimitsMillis).hasSize(30).containsKey(jobId);
    assertThat(worker.intervalLimitsMillis.values())
        .allMatch(millis -> millis > 90 && millis <= 100);

    otherIds.forEach(id -> worker.stopJob(id, 1));
    commitCheckpoints();
    assertThat(worker.intervalLimitsMillis).containsEntry(jobId, 0L);
  }

  private void commitCheckpoints() throws IOException {
    for (int count = 0; count < 20; count++) {
      checkpointId++;
      for (String regionId : worker.listRegionIds()) {
        cluster.store.putObject(
            StoreLayout.getCheckpointObject(regionId, checkpointId, 0),
            ObjectContent.wrapBytes(new byte[0]));
      }
      worker.proposeCommit(checkpointId);
      cluster.advanceClock(50);
    }
  }
}

package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.http.status.ClusterMonitor;
import io.weir.http.status.JobStatus;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.JobError;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JobStateTest {
  @ParameterizedTest
  @CsvSource({"1, RESTARTING", "2, STARTING"})
  void restartsOnlyUntilALaterAttemptHasCommitted(int committedAttempt, JobStatus.State expected) {
    var job = new SampleJob(1);
    job.attempt = 3;
    job.errors.add(
        new RegionRecord.Failure(1, 0, new JobError("worker-1 is silent", "", "", "", false)));
    JobView running = job.createView(1);
    var starting =
        new JobView(
            running.record(),
            false,
            CheckpointIds.getFirstId(committedAttempt),
            0L,
            null,
            0,
            running.reports());
    assertThat(new ClusterMonitor(() -> 0).createSnapshot(starting).status().state())
        .isEqualTo(expected);
  }
}

package io.weir.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.http.status.ClusterMonitor;
import io.weir.http.status.JobSnapshot;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class PrometheusMetricsTest {
  @Test
  void distinguishesJobsOfOneNameByTheirIds() throws IOException {
    var metrics = new PrometheusMetrics();

    metrics.addJobs(
        List.of(createSnapshot("a", 1), createSnapshot("a", 2), createSnapshot("b", 3)));

    assertThat(new String(metrics.createResponse().body, UTF_8))
        .contains(
            "weir_job_attempt{job_id=\"a-1\",job_name=\"a\"}",
            "weir_job_attempt{job_id=\"a-2\",job_name=\"a\"}",
            "weir_job_attempt{job_name=\"b\"}");
  }

  private static JobSnapshot createSnapshot(String name, long sequence) {
    JobView view = new SampleJob(2).createView(1);
    Deployment sample = view.record().deployment();
    var spec = new JobSpec(name + "-" + sequence, sequence, name, "", Map.of(), List.of(), 0);
    var deployment =
        new Deployment(spec, sample.attempt(), sample.plan(), sample.placement(), null);
    return new ClusterMonitor(() -> 0)
        .createSnapshot(
            new JobView(
                view.record().withDeployment(deployment),
                true,
                view.committedCheckpointId(),
                0L,
                null,
                0,
                view.reports()));
  }
}

package io.weir.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.http.status.ClusterMonitor;
import io.weir.http.status.JobSnapshot;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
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

  @Test
  void keepsCountingAcrossSilenceRestartsAndStops() throws IOException {
    var job = new SampleJob(2);
    var monitor = new ClusterMonitor(() -> 0);
    JobView firstView = job.createView(3);
    monitor.addViews(List.of(firstView));
    job.silent = true;
    assertThat(scrapeJob(monitor, job.createView(4)))
        .contains("weir_vertex_records_total{job_name=\"sample\",vertex=\"input\"} 600.0");

    job.silent = false;
    job.attempt = 2;
    job.errors.add(new RegionRecord.Failure(1, 0, new JobError("lost", "", "", "", false)));
    monitor.addViews(List.of(job.createView(1)));
    monitor.createSnapshot(firstView);
    monitor.addViews(List.of(job.createView(2)));
    job.state = RegionRecord.State.STOPPED;
    assertThat(scrapeJob(monitor, job.createView(2)))
        .contains(
            "weir_vertex_records_total{job_name=\"sample\",vertex=\"input\"} 1000.0",
            "weir_source_rejects_total{job_name=\"sample\",reason=\"late\",vertex=\"input\"} 10.0",
            "weir_region_restarts_total{job_name=\"sample\",job_region=\"main\"} 1.0",
            "weir_job_counter_total{job_name=\"sample\",job_region=\"main\",metric=\"parsed\"} 1000.0",
            "metric=\"size\",le=\"1.0\"} 10\n",
            "weir_job_histogram_sum{job_name=\"sample\",job_region=\"main\",metric=\"size\"} 5.0");
  }

  @Test
  void restartsAHistogramWhoseBucketsAnUpdateChanges() throws IOException {
    var job = new SampleJob(2);
    var monitor = new ClusterMonitor(() -> 0);
    monitor.addViews(List.of(job.createView(3)));
    job.attempt = 2;
    job.bound = 7;
    assertThat(scrapeJob(monitor, job.createView(1)))
        .contains("metric=\"size\",le=\"7.0\"} 2\n")
        .doesNotContain("le=\"1.0\"");
  }

  @Test
  void dropsAMetricThatAnUpdateRemoves() throws IOException {
    var job = new SampleJob(2);
    var monitor = new ClusterMonitor(() -> 0);
    monitor.addViews(List.of(job.createView(3)));
    job.attempt = 2;
    job.counterName = "renamed";
    assertThat(scrapeJob(monitor, job.createView(1)))
        .contains("metric=\"renamed\"} 200.0", "metric=\"size\",le=\"1.0\"} 8\n")
        .doesNotContain("parsed");
  }

  @Test
  void omitsWhatAnotherLeaderHasCounted() throws IOException {
    var job = new SampleJob(2);
    var monitor = new ClusterMonitor(() -> 0);
    monitor.addViews(List.of(job.createView(3)));
    monitor.markInterruption();
    job.attempt = 2;
    job.errors.add(new RegionRecord.Failure(1, 0, new JobError("lost", "", "", "", false)));
    monitor.addViews(List.of(job.createView(3600)));
    assertThat(scrapeJob(monitor, job.createView(3601)))
        .contains(
            "weir_vertex_records_total{job_name=\"sample\",vertex=\"input\"} 800.0",
            "weir_region_restarts_total{job_name=\"sample\",job_region=\"main\"} 0.0");
  }

  @Test
  void escapesAStallCauseInItsLabel() throws IOException {
    var job = new SampleJob(2);
    job.stallCause = "\"} 1\nweir_injected{a=\"\\";
    assertThat(scrapeJob(new ClusterMonitor(() -> 0), job.createView(1)))
        .contains("weir_job_stall_cause{cause=\"\\\"} 1")
        .doesNotContain("\nweir_injected");
  }

  private static String scrapeJob(ClusterMonitor monitor, JobView view) throws IOException {
    var metrics = new PrometheusMetrics();
    metrics.addJobs(List.of(monitor.createSnapshot(view)));
    return new String(metrics.createResponse().body, UTF_8);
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

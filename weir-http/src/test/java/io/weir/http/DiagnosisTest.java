package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.weir.http.SampleJob.Load;
import io.weir.http.status.ClusterMonitor;
import io.weir.http.status.JobSnapshot;
import io.weir.http.status.JobStatus;
import io.weir.protocol.job.AttemptReport.CheckpointReport;
import io.weir.protocol.job.AttemptReport.PartitionReport;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiagnosisTest {
  private final SampleJob job = new SampleJob(4);
  private final AtomicLong clockMillis = new AtomicLong();
  private final ClusterMonitor monitor = new ClusterMonitor(clockMillis::get);

  private JobStatus sampleStatus(long elapsedSeconds) {
    return monitor.createSnapshot(job.createView(elapsedSeconds)).status();
  }

  @Test
  void reportsRatesAndNoFindingForHealthyJob() {
    job.loads.put(List.of(0, 0), new Load(0.1, 0.03, 2));
    sampleStatus(1);
    JobStatus status = sampleStatus(3);
    assertThat(status.recordsPerSecond()).isEqualTo(400);
    assertThat(status.edges().getFirst().bytesPerSecond()).isEqualTo(4000);
    assertThat(status.edges()).noneMatch(JobStatus.Edge::blocked);
    assertThat(status.bottleneck()).isNull();
    assertThat(status.watermarkHolder()).isNull();
  }

  @Test
  void followsBackpressureToTheTaskThatIsNotBlocked() {
    job.loads.put(List.of(0, 0), new Load(0.1, 0.9, 1));
    job.loads.put(List.of(1, 1), new Load(0.03, 0.1, 3));
    job.loads.put(List.of(2, 3), new Load(0.8, 0, -1));
    job.loads.put(List.of(2, 0), new Load(0.95, 0, -1));
    assertThat(sampleStatus(1).bottleneck().description())
        .isEqualTo("task 3 of score on worker-3 causes backpressure: it is busy 80% of the time");
  }

  @Test
  void stopsAtTaskThatIsMoreBusyThanBlocked() {
    job.loads.put(List.of(0, 0), new Load(0.1, 0.9, 1));
    job.loads.put(List.of(1, 1), new Load(0.7, 0.3, 3));
    assertThat(sampleStatus(1).bottleneck().vertex()).isEqualTo("parse");
  }

  @Test
  void namesSaturatedSource() {
    job.loads.put(List.of(0, 2), new Load(1, 0, -1));
    assertThat(sampleStatus(1).bottleneck().description())
        .startsWith("task 2 of input on worker-2 is saturated");
  }

  @Test
  void namesPartitionThatHoldsTheWatermark() {
    job.partitions.put(1, new PartitionReport(1, 0, Long.MAX_VALUE, 0));
    job.partitions.put(2, new PartitionReport(2, 7, 40_000, 60_000));
    assertThat(sampleStatus(1).watermarkHolder().description())
        .contains("partition 2 of input", "60.0 s behind", "not advanced");
    job.partitions.put(3, new PartitionReport(3, 0, Long.MIN_VALUE, 6000));
    assertThat(sampleStatus(2).watermarkHolder().description())
        .contains("partition 3 of input", "no record");
  }

  @Test
  void namesAnUndecidedJump() {
    job.partitions.put(2, new PartitionReport(2, 7, 100_000, 0, 0, 3_600_000, null));
    assertThat(sampleStatus(1).watermarkHolder().description())
        .contains("partition 2 of input", "jump to time=1970-01-01T01:00:00Z is undecided");
    for (int index = 0; index < 4; index++) {
      job.partitions.put(
          index, new PartitionReport(index, 1, Long.MIN_VALUE, 0, 0, 1000 + index, null));
    }
    assertThat(sampleStatus(2).watermarkHolder().description())
        .contains("partition 0 of input", "jump to time=1970-01-01T00:00:01Z is undecided");
  }

  @Test
  void resetsRatesOfSilentWorkers() {
    sampleStatus(1);
    clockMillis.addAndGet(10_000);
    assertThat(sampleStatus(1).recordsPerSecond()).isZero();
  }

  @Test
  void reportsNoOldSourceLag() {
    assertThat(sampleStatus(1).sourceLag()).isEqualTo(4 * SampleJob.SOURCE_LAG);
    clockMillis.addAndGet(10_000);
    assertThat(sampleStatus(1).reporting()).isFalse();
    assertThat(sampleStatus(1).sourceLag()).isNull();
    assertThat(sampleStatus(1).computeEventTimeDelayMillis()).isNull();
  }

  @Test
  void reportsNoWatermarkLagWithoutTimesOrWithoutAWatermark() {
    clockMillis.set(101_000);
    job.watermark = 0;
    assertThat(sampleStatus(1).watermarkLagMillis()).isNull();
    assertThat(sampleStatus(1).computeEventTimeDelayMillis()).isZero();
    job.watermark = 100_000;
    assertThat(sampleStatus(2).watermarkLagMillis()).isEqualTo(1000);
    job.partitions.put(3, new PartitionReport(3, 0, Long.MIN_VALUE, 6000));
    assertThat(sampleStatus(3).watermarkLagMillis()).isNull();
    assertThat(sampleStatus(3).computeEventTimeDelayMillis()).isEqualTo(6000);
  }

  @Test
  void endsTheStalenessSeriesWithThePresentAge() {
    clockMillis.set(100_000);
    monitor.addViews(List.of(job.createView(1)));
    clockMillis.set(105_000);
    job.earlierCheckpoints.add(new CheckpointReport(0, 105_000, 0, 0, 0, 0, 0));
    assertThat(monitor.listStaleness(job.createView(2)).getFirst().samples().getLast().known())
        .isTrue();
  }

  @Test
  void keepsSamplingAfterAnError() {
    var control = new FakeControl(job);
    control.queryListener =
        () -> {
          throw new IllegalStateException("this replica no longer leads");
        };
    var routes = new ApiRoutes(control, null, null, new ClusterMonitor(() -> 0));
    assertThatCode(routes::sampleJobs).doesNotThrowAnyException();
  }

  @Test
  void keepsCheckpointsButNotCountersAcrossAttempts() {
    sampleStatus(50);
    job.attempt = 2;
    JobSnapshot snapshot = monitor.createSnapshot(job.createView(1));
    assertThat(snapshot.checkpoints())
        .extracting(JobSnapshot.Checkpoint::attempt)
        .containsExactly(1, 2);
    assertThat(snapshot.status().recordsPerSecond()).isEqualTo(400);
  }
}

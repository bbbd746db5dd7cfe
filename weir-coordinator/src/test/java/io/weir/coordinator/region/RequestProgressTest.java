package io.weir.coordinator.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.health.TaskReports;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RequestProgressTest {
  private static final JobPlan PLAN =
      new JobPlan(
          List.of(
              new JobPlan.Vertex(
                  "output", JobPlan.VertexKind.SINK, 1, 1, List.of("output"), List.of())),
          List.of(),
          25);
  private static final RegionRecord RECORD =
      new RegionRecord(
          1,
          RegionRecord.State.RUNNING,
          new Deployment(
              new JobSpec("job-1", 1, "job", "", Map.of(), List.of(), 1),
              1,
              PLAN,
              new Placement(List.of(), List.of()),
              null),
          List.of());

  private long clockMillis;

  @Test
  void stopsWaitingForAStalledSinkWhileInputContinues() {
    assertThat(measureWaitMillis("a refused connection", 1)).isBetween(10_000L, 12_000L);
  }

  @Test
  void waitsForAWorkingSinkWhoseBacklogGrows() {
    assertThat(measureWaitMillis(null, 1)).isGreaterThan(HaltRequest.TIMEOUT_MILLIS);
  }

  @Test
  void waitsForARetryingSinkWhoseBacklogShrinks() {
    assertThat(measureWaitMillis("a timeout", -1)).isGreaterThan(HaltRequest.TIMEOUT_MILLIS);
  }

  private long measureWaitMillis(String stallCause, int bytesPerMillisecond) {
    var progress = new RequestProgress(new HaltRequest.Stop(), PLAN, false, () -> clockMillis);
    progress.enterPhase(RequestProgress.Phase.PUBLISHING);
    while (!progress.hasPublicationFailed(
        createObservation(stallCause, 100_000 + clockMillis * bytesPerMillisecond))) {
      clockMillis += 1000;
    }
    return clockMillis;
  }

  private static RegionObservation createObservation(String stallCause, long bufferedBytes) {
    var task =
        new AttemptReport.TaskReport(
            0, 0, 0, 0, 0, 0, 0, 0, 0, bufferedBytes, List.of(), List.of(), stallCause);
    var report = new AttemptReport("job-1", 1, true, 0, 0, List.of(task), List.of(), false);
    return new RegionObservation(
        RECORD, null, null, false, true, true, new TaskReports(PLAN, List.of(report)));
  }
}

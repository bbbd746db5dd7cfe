package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.job.JobView;
import io.weir.http.status.ClusterMonitor;
import io.weir.http.status.WorkerDemand;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of 8 workers runs 3 tasks. */
final class WorkerDemandTest {
  private final SampleJob job = new SampleJob(8);

  @ParameterizedTest
  @CsvSource({"0, 0, 4, 1", "0.25, 0, 4, 3", "0.26, 0, 4, 4", "1, 0, 3, 16", "1, 6, 3, 20"})
  void keepsHalfOfTheThreadsBusy(
      double busyRatio, int missingCores, int threadCount, int expectedCount) {
    for (int index = 0; index < 24; index++) {
      job.loads.put(List.of(index / 8, index % 8), new SampleJob.Load(busyRatio, 0, -1));
    }
    job.missingCores = missingCores;
    assertThat(countNeededWorkers(threadCount)).hasValue(expectedCount);
  }

  @Test
  void keepsTheWorkersOfAJobWhoseLoadIsUnknown() {
    assertThat(countNeededWorkers(4)).hasValue(2);
    job.stallCause = "the store does not answer";
    assertThat(countNeededWorkers(4)).hasValue(8);
    job.stallCause = null;
    job.silent = true;
    assertThat(countNeededWorkers(4)).hasValue(8);
    job.silent = false;
    job.running = false;
    assertThat(countNeededWorkers(4)).hasValue(8);
  }

  @Test
  void isUnknownWithoutWorkers() {
    assertThat(WorkerDemand.countNeededWorkers(List.of(), List.of())).isEmpty();
  }

  private OptionalInt countNeededWorkers(int threadCount) {
    var monitor = new ClusterMonitor(() -> 0);
    monitor.addViews(List.of(job.createView(1)));
    JobView view = job.createView(2);
    List<NodeAddress> workers = view.record().deployment().placement().workers();
    return WorkerDemand.countNeededWorkers(
        monitor.listWorkers(
            workers,
            workers.stream().collect(Collectors.toMap(worker -> worker, _ -> threadCount)),
            Map.of(),
            List.of(view)),
        List.of(monitor.createSnapshot(view).status()));
  }
}

package gridcheck.delay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import gridcheck.job.JobParameters;
import gridcheck.workload.WorkloadContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The load runs in [10000, 13000) with a warmup of 1000 ms, window-ms=1000 and lateness-ms=100. */
class DelayRecorderTest {
  private static final WorkloadContext CONTEXT =
      new WorkloadContext(new JobParameters(1000, 100, 100, 1, 1), 1, 10_000, 3, 1, 1, 1, 1);

  private long nowMs;
  private final DelayRecorder recorder =
      new DelayRecorder(CONTEXT, _ -> false, 1000, () -> nowMs * 1000);

  @Test
  void measuresAlertsFromScheduledTime(@TempDir Path directory) throws Exception {
    nowMs = 12_000;
    recorder.recordAlerts(
        encodeValues(
            "{\"ts\":10999}", "{\"meter\":\"\\\"ts\\\":1\",\"ts\":11000}", "{\"ts\" : 11900}"));
    DelayHistogram.Summary summary = recorder.createReport().alertDelayMs();
    assertEquals(2, summary.count());
    assertEquals(100, summary.p50(), 0.1);
    assertEquals(1000, summary.max(), 1);
    Path file = directory.resolve("timeline.csv");
    recorder.getTimeline().writeCsv(file);
    assertEquals(
        List.of("0,10000,1,1001.0,0.0,0.0", "1,11000,2,1000.0,0.0,0.0", "2,12000,0,0.0,0.0,0.0"),
        Files.readAllLines(file).subList(1, 4));
  }

  @Test
  void measuresWindowsFromLastPartitionAndOnlyDuringLoad(@TempDir Path directory) throws Exception {
    for (long timeMs : new long[] {11_120, 11_100}) {
      recorder.onLogTimeAdvance(11_099, timeMs, timeMs);
      recorder.onLogTimeAdvance(timeMs, 99_000, 15_000);
    }
    nowMs = 11_500;
    recorder.recordWindows(
        encodeValues(
            "{\"start\":10000}", "{\"start\":10000}", "{\"start\":11000}", "{\"start\":12000}"));
    DelayReport report = recorder.createReport();
    assertEquals(1, report.windowCloses());
    assertEquals(2, report.windowDelayMs().count());
    assertEquals(380, report.windowDelayMs().max(), 0.5);
    Path file = directory.resolve("timeline.csv");
    recorder.getTimeline().writeCsv(file);
    assertEquals("1,11000,0,0.0,0.0,380.0", Files.readAllLines(file).get(2));
  }

  @Test
  void omitsAlertsOfDelayedPartition() {
    var filtering = new DelayRecorder(CONTEXT, partition -> partition == 0, 0, () -> 12_000_000);
    filtering.recordAlerts(
        encodeValues("{\"ts\":10000,\"partition\":0}", "{\"ts\":11900,\"partition\":1}"));
    assertEquals(1, filtering.createReport().alertDelayMs().count());
    assertEquals(100, filtering.createReport().alertDelayMs().max(), 0.1);
  }

  private static List<byte[]> encodeValues(String... values) {
    return Stream.of(values).map(value -> value.getBytes(UTF_8)).toList();
  }
}

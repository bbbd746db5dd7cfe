package io.weir.flowcheck.driver;

import io.weir.api.Parameters;
import io.weir.flowcheck.job.RunDirectory;
import io.weir.flowcheck.job.Workload;
import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.http.status.JobStatus;
import io.weir.http.status.TaskStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One submitted job, which is sampled and finally verified. */
final class JobRun {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  final RunDirectory directory;
  private final Cluster cluster;
  private final String name;
  private final Map<String, String> parameters = new TreeMap<>();
  private long peakResidentMib;

  /** Submits the job. {@code arguments} are further arguments of {@code job submit}. */
  JobRun(Cluster cluster, String name, Map<String, ?> workloadParameters, String... arguments)
      throws IOException {
    this.cluster = cluster;
    this.name = name;
    Path path = Files.createDirectories(cluster.directory.resolve("runs").resolve(name));
    directory = new RunDirectory(path);
    workloadParameters.forEach((key, value) -> parameters.put(key, value.toString()));
    parameters.put("directory", path.toString());
    parameters.put("start-ms", Long.toString(System.currentTimeMillis()));
    var command =
        new ArrayList<>(List.of("job", "submit", cluster.jobJar.toString(), "--name", name));
    parameters.forEach((key, value) -> command.add("--param=" + key + "=" + value));
    command.addAll(List.of(arguments));
    cluster.runWeir(command);
  }

  JobStatus fetchStatus() throws IOException {
    return JsonFormat.MAPPER.treeToValue(
        cluster.client.getJson("/api/jobs/" + name), JobStatus.class);
  }

  List<TaskStatus> fetchTasks(String vertexId) throws IOException {
    JobStatus status = fetchStatus();
    int vertexIndex = status.vertices().indexOf(Phase.getVertex(status, vertexId));
    return List.of(
        JsonFormat.MAPPER.treeToValue(
            cluster.client.getJson("/api/jobs/" + name + "/tasks/" + vertexIndex),
            TaskStatus[].class));
  }

  Phase observePhase(int seconds) throws IOException {
    return observeUntil(seconds, "the phase ends", _ -> true);
  }

  /** Samples the job for at least {@code minSeconds}, and then until {@code condition} holds. */
  Phase observeUntil(int minSeconds, String description, Predicate<JobStatus> condition)
      throws IOException {
    long startMillis = System.currentTimeMillis();
    var samples = new ArrayList<Phase.Sample>();
    do {
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      JobStatus status = fetchStatus();
      samples.add(new Phase.Sample(status, cluster.measureResidentMib()));
      peakResidentMib = Math.max(peakResidentMib, samples.getLast().residentMib());
      if (!status.errors().isEmpty()) {
        throw new IOException("job=" + name + " was rolled back: " + status.errors());
      }
      if (samples.size() > minSeconds + TIMEOUT.toSeconds()) {
        throw new IOException("timeout before " + description + ": " + status);
      }
    } while (samples.size() < minSeconds || !condition.test(samples.getLast().status()));
    long[] times =
        LongStream.concat(
                LongStream.of(startMillis, System.currentTimeMillis()),
                Arrays.stream(directory.readCommitTimes()).filter(time -> time > startMillis))
            .sorted()
            .toArray();
    long longestMillis =
        IntStream.range(1, times.length)
            .mapToLong(index -> times[index] - times[index - 1])
            .max()
            .orElseThrow();
    return new Phase(samples, longestMillis, times.length - 2, fetchMedianCheckpointBytes());
  }

  /** Covers the recent checkpoints that the leader has in its history. */
  private long fetchMedianCheckpointBytes() throws IOException {
    long[] sizes =
        cluster
            .client
            .getJson("/api/jobs/" + name + "/checkpoints")
            .valueStream()
            .mapToLong(checkpoint -> checkpoint.path("size_bytes").asLong())
            .sorted()
            .toArray();
    return sizes.length == 0 ? 0 : sizes[sizes.length / 2];
  }

  /**
   * Ends the input and checks the output and the memory. A receiver fails the attempt when a
   * channel exceeds its credit, so the check of the attempt covers that.
   */
  void finishAndVerify(Report report) throws IOException {
    directory.setFlag(RunDirectory.Flag.END_INPUT);
    Polling.waitUntil(
        TIMEOUT,
        "job=" + name + " does not finish",
        () -> fetchStatus().state() == JobStatus.State.FINISHED);
    JobStatus status = fetchStatus();
    report.checkCondition(
        status.attempt() == 1, "job=" + name + " was rolled back: " + status.errors());
    long recordCount = 0;
    for (Workload.Comparison comparison :
        Workload.fromParameters(new Parameters(parameters)).compareOutput()) {
      recordCount += comparison.expected().recordCount();
      report.checkCondition(
          comparison.actual().equals(comparison.expected())
              && comparison.expected().recordCount() > 0,
          "wrong output: " + comparison);
    }
    report.figures().merge("verified_records", recordCount, (a, b) -> (long) a + (long) b);
    report.figures().merge("peak_rss_mib", peakResidentMib, (a, b) -> Math.max((long) a, (long) b));
    report.checkCondition(
        peakResidentMib <= Cluster.WORKER_MEMORY_MIB,
        "peakResidentMib=" + peakResidentMib + " exceeds " + Cluster.WORKER_MEMORY_MIB);
  }
}

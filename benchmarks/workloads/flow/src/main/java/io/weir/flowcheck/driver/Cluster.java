package io.weir.flowcheck.driver;

import io.weir.cli.Main;
import io.weir.cli.cluster.LocalCluster;
import io.weir.flowcheck.job.RunDirectory;
import io.weir.http.ApiClient;
import io.weir.http.JsonFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A cluster of processes with this module's transport and the example transport as plug-ins. */
public final class Cluster implements AutoCloseable {
  static final int WORKER_MEMORY_MIB = 768;

  final Path jobJar;
  final Path directory;
  final ApiClient client;
  private final String classPath;
  private final List<Long> workerPids;

  /** Starts {@code workerCount} workers with 2 threads each, two on each host label. */
  public Cluster(Path projectRoot, Path directory, int basePort, int workerCount)
      throws IOException {
    this.directory = directory;
    jobJar = projectRoot.resolve("benchmarks/workloads/flow/target/flowcheck.jar");
    classPath =
        String.join(
            ":",
            projectRoot.resolve("weir-cli/target/weir-cli.jar").toString(),
            projectRoot.resolve("weir-cli/target/lib") + "/*",
            projectRoot.resolve("examples/transport/target/unix-transport.jar").toString(),
            jobJar.toString());
    String start =
        "cluster start --workers %d --hosts %d --threads 2 --worker-memory %dm --base-port %d"
            .formatted(workerCount, Math.ceilDiv(workerCount, 2), WORKER_MEMORY_MIB, basePort);
    runWeir(List.of(start.split(" ")));
    client = LocalCluster.openCluster(directory).createClient();
    workerPids =
        JsonFormat.MAPPER
            .readTree(runWeir(List.of("cluster", "status", "--json")))
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("role").asText().equals("worker"))
            .map(node -> node.path("pid").asLong())
            .toList();
  }

  /** Returns the directory with the flags of the workers' proxies. */
  RunDirectory getProxyDirectory() {
    return new RunDirectory(directory);
  }

  /** Returns the largest resident set size among the workers. */
  long measureResidentMib() throws IOException {
    long maxKib = 0;
    for (long pid : workerPids) {
      for (String line : Files.readAllLines(Path.of("/proc/" + pid + "/status"))) {
        if (line.startsWith("VmRSS:")) {
          maxKib = Math.max(maxKib, Long.parseLong(line.replaceAll("[^0-9]", "")));
        }
      }
    }
    return maxKib / 1024;
  }

  /** Returns the CPU time that all workers have used. */
  long measureCpuNanos() {
    return workerPids.stream()
        .flatMap(
            pid ->
                ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .stream())
        .mapToLong(Duration::toNanos)
        .sum();
  }

  /** Runs the weir command and returns its output, which is the exception's message if it fails. */
  String runWeir(List<String> arguments) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                Main.class.getName()));
    command.addAll(arguments);
    command.addAll(List.of("--directory", directory.toString()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    var output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(output.strip());
    }
    return output;
  }

  @Override
  public void close() throws IOException {
    runWeir(List.of("cluster", "stop"));
  }
}

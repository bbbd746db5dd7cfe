package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.cli.Main;
import io.weir.cli.cluster.LocalCluster;
import io.weir.http.ApiClient;
import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** P4 for a whole worker: its jobs stage more output than its heap holds while their sinks fail. */
@Tag("process")
final class WorkerMemoryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"12, 6000, true", "1, 60000, false"})
  void finishesAllJobsInTheirFirstAttempt(int jobCount, int rowCount, boolean diskWritable)
      throws IOException {
    List<Long> ids = LongStream.range(0, rowCount).boxed().toList();
    Files.write(
        directory.resolve("input.csv"),
        Stream.concat(Stream.of("id"), ids.stream().map(String::valueOf)).toList());
    try (var cluster = new TestCluster(directory, false)) {
      cluster
          .runWeir(
              "cluster start --coordinators 1 --workers 1 --threads 1 --worker-memory 128m --base-port "
                  + TestPorts.reservePorts())
          .requireSuccess();
      if (!diskWritable) {
        Files.delete(directory.resolve("cluster/nodes/worker-1/state"));
      }
      ApiClient client = LocalCluster.openCluster(directory.resolve("cluster")).createClient();
      Path jar = JobJars.writeJar(SinkOutageJob.class, directory);
      List<String> names = IntStream.range(0, jobCount).mapToObj(index -> "job-" + index).toList();
      for (String name : names) {
        String command =
            "job submit %s --name %s --param output=%s/%2$s --directory %3$s/cluster"
                .formatted(jar, name, directory);
        assertThat(new CommandLine(new Main()).execute(command.split(" ", -1))).isZero();
      }
      for (String name : names) {
        waitForStatus(
            client,
            name,
            status ->
                status
                    .path("vertices")
                    .valueStream()
                    .anyMatch(
                        vertex -> vertex.path("buffered_bytes").asLong() >= 1000L * rowCount));
      }
      Files.createFile(directory.resolve("available"));
      for (String name : names) {
        waitForStatus(client, name, status -> status.path("state").asText().equals("FINISHED"));
        assertThat(readIds(directory.resolve(name))).isEqualTo(ids);
      }
    }
  }

  private static void waitForStatus(ApiClient client, String name, Predicate<JsonNode> condition)
      throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "job " + name + " makes no progress",
        () -> {
          JsonNode status = client.getJson("/api/jobs/" + name);
          assertThat(status.path("errors")).isEmpty();
          assertThat(client.getJson("/api/workers")).as("live workers").isNotEmpty();
          return condition.test(status);
        });
  }

  private static List<Long> readIds(Path outputDirectory) throws IOException {
    var ids = new ArrayList<Long>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(outputDirectory, "*.jsonl")) {
      for (Path file : files) {
        for (String line : Files.readAllLines(file)) {
          ids.add(JsonFormat.MAPPER.readTree(line).path("id").asLong());
        }
      }
    }
    return ids.stream().sorted().toList();
  }
}

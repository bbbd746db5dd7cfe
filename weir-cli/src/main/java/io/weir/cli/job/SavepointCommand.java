package io.weir.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.api.Job;
import io.weir.api.io.ContextClassLoader;
import io.weir.api.store.ObjectStore;
import io.weir.cli.cluster.ClusterTarget;
import io.weir.coordinator.state.RefusalException;
import io.weir.http.ApiClient;
import io.weir.http.JsonFormat;
import io.weir.http.SavepointLocations;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.bootstrap.SavepointBuilder;
import io.weir.runtime.bootstrap.SavepointMerger;
import io.weir.runtime.worker.JarJobLoader;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands on savepoints. */
@Command(name = "savepoint", description = "Save a job's state outside the job.")
public final class SavepointCommand {

  @Command(
      name = "create",
      description =
          "Write a self-contained savepoint of a running or stopped job, for job submit --savepoint.")
  void createSavepoint(
      @Mixin ClusterTarget target,
      @Parameters(paramLabel = "JOB") String job,
      @Option(
              names = "--to",
              paramLabel = "LOCATION",
              description =
                  "An empty directory or store URI. Default: savepoints/ in the cluster's store.")
          @Nullable String location,
      @Option(
              names = "--pin",
              description =
                  "Keep the state files where they are. The savepoint then depends on this cluster's store.")
          boolean pinFiles,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    ApiClient client = target.createClient();
    JsonNode savepoint =
        requestSavepoint(client, JobCommand.resolveJobId(client, job), location, pinFiles);
    System.out.println(json ? savepoint : formatSavepoint(savepoint));
  }

  @Command(
      name = "list",
      description =
          "List the complete savepoints below a location, a job's newest last. It needs no cluster.")
  void listSavepoints(
      @Parameters(paramLabel = "LOCATION", description = "A directory or store URI.")
          String location)
      throws IOException {
    SavepointLocations.listSavepoints(location).forEach(System.out::println);
  }

  @Command(
      name = "build",
      description = "Build a savepoint from existing data, with a job that implements Bootstrap.")
  void buildSavepoint(
      @Parameters(paramLabel = "JAR") Path jar,
      @Option(
              names = "--to",
              required = true,
              paramLabel = "LOCATION",
              description = "An empty directory or store URI.")
          String location,
      @Option(
              names = "--param",
              paramLabel = "NAME=VALUE",
              description = "A job parameter. Repeatable.")
          @Nullable Map<String, String> parameters,
      @Option(
              names = "--parallelism",
              paramLabel = "N",
              defaultValue = "16",
              description = "Any value works; the job's own saves reads. Default: 16.")
          int parallelism,
      @Option(
              names = "--sort-memory-gib",
              paramLabel = "N",
              defaultValue = "1",
              description = "The memory for sorting. More writes fewer files. Default: 1.")
          int sortMemoryGib,
      @Option(
              names = "--part",
              paramLabel = "INDEX",
              description =
                  "Build only this part, from 0. Parts may run at the same time, and savepoint merge joins them.")
          @Nullable Integer partIndex)
      throws IOException {
    var values = new io.weir.api.Parameters(parameters == null ? Map.of() : parameters);
    RuntimeParameters.checkNames(values.asMap().keySet());
    try {
      SavepointLocations.checkUnmanaged(location, null);
    } catch (RefusalException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
    Job job = JarJobLoader.loadJob(jar);
    Optional<Path> targetDirectory = ObjectStores.findDirectory(location);
    if (targetDirectory.isPresent()) {
      Files.createDirectories(targetDirectory.get());
    }
    var settings =
        new SavepointBuilder.Settings(
            parallelism, createTemporaryDirectory(), Math.max(1L, sortMemoryGib) << 30);
    try (ObjectStore store = ObjectStores.openStore(location);
        var _ = new ContextClassLoader(job.getClass())) {
      if (partIndex == null) {
        SavepointBuilder.buildSavepoint(job, values.asMap(), store, settings);
      } else {
        SavepointBuilder.buildPart(job, values.asMap(), store, settings, partIndex);
      }
    }
    RuntimeParameters.listWarnings(values.asMap().keySet(), values.listReadNames())
        .forEach(JobCommand::printWarning);
    System.out.println(
        "built " + (partIndex == null ? "a savepoint" : "part " + partIndex) + " in " + location);
  }

  @Command(name = "merge", description = "Complete a savepoint that was built in parts.")
  void mergeParts(
      @Parameters(paramLabel = "LOCATION") String location,
      @Option(
              names = "--part-count",
              required = true,
              paramLabel = "N",
              description = "The parts from 0 to N - 1 must be finished.")
          int partCount)
      throws IOException {
    try (ObjectStore store = ObjectStores.openStore(location)) {
      SavepointMerger.mergeParts(store, partCount, createTemporaryDirectory());
    }
    System.out.println("built a savepoint in " + location);
  }

  private static Path createTemporaryDirectory() throws IOException {
    Path directory = Files.createTempDirectory("weir-savepoint-");
    directory.toFile().deleteOnExit();
    return directory;
  }

  static JsonNode requestSavepoint(ApiClient client, String job, @Nullable String location)
      throws IOException {
    return requestSavepoint(client, job, location, false);
  }

  private static JsonNode requestSavepoint(
      ApiClient client, String job, @Nullable String location, boolean pinFiles)
      throws IOException {
    JsonNode savepoint =
        client.postBody(
            JobCommand.getPath(job) + "/savepoints",
            JsonFormat.MAPPER.writeValueAsBytes(
                location == null
                    ? Map.of("pin", pinFiles)
                    : Map.of("pin", pinFiles, "location", resolveLocation(location))),
            false);
    JobCommand.printWarnings(savepoint);
    return savepoint;
  }

  static String formatSavepoint(JsonNode savepoint) {
    return "saved checkpoint "
        + savepoint.path("checkpoint").asLong()
        + " to "
        + savepoint.path("location").asText();
  }

  /** The leader opens the location, and has another working directory. */
  static String resolveLocation(String location) {
    return ObjectStores.findDirectory(location)
        .map(path -> path.toAbsolutePath().normalize().toString())
        .orElse(location);
  }
}

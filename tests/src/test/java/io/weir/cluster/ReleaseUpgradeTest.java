package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.testing.server.PostgresServer;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Continues from the cluster directory, savepoint and sinks of each earlier release. The job {@code
 * running} was killed with channel state and unpublished output. See {@link ReleaseFixtureWriter}.
 */
@Tag("process")
final class ReleaseUpgradeTest {
  private static final long VERIFIED_END_TIME = 30_000;
  private static final long INPUT_END_TIME = 35_000;

  private static final long REGIONS_START_TIME = 24_000;
  private static final long REGIONS_END_TIME = 29_000;

  private static final String DECLARATION_ADVICE =
      "add .withoutJumpConfirmation().withTombstonesAsHeartbeats() to the EventTime of source prices";
  private static final String MISSING_IDENTITY = "was stored without an identity of its log";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "0.1.0, false",
    "0.1.0, true",
    "0.2.0, false",
    "0.2.0-regions, true",
    "0.3.0, false",
    "0.3.0-regions, true",
    "0.4.0, false",
    "0.4.0-regions, true"
  })
  void continuesExactly(String release, boolean usesRegions) throws Exception {
    extractArchive(ReleaseWorkload.FIXTURE_DIRECTORY.resolve(release + ".zip"));
    try (var cluster = new TestCluster(directory);
        var postgres = new PostgresServer()) {
      var workload = new ReleaseWorkload(cluster, postgres);
      workload.writeSettings(0);
      postgres.executeSql(Files.readString(directory.resolve("postgres.sql")));
      boolean firstRelease = release.equals("0.1.0");
      if (firstRelease) {
        copyTopics(cluster);
      }
      workload.appendInput(ReleaseFixtureWriter.INPUT_END_TIME, REGIONS_START_TIME);
      Path regionalJar = JobJars.writeJar(RegionalReleaseJob.class, directory, ReleaseJob.class);

      cluster.runWeir("cluster start --base-port " + TestPorts.reservePorts()).requireSuccess();
      Path jar =
          firstRelease
              ? JobJars.writeJar(ReleaseJob.class, directory)
              : directory.resolve("job.jar");
      String rules = firstRelease ? " --param first-release-rules=true" : "";
      assertThat(
              cluster
                  .runWeir("job update stopped --param destination=saved --jar " + jar + rules)
                  .output())
          .contains("destination changed");
      if (firstRelease) {
        continueRefusedJobs(
            cluster, "--allow-partial-results=join:code,sum:code,total:code --jar " + jar + rules);
      } else {
        cluster.runWeir("job resume stopped").requireSuccess();
      }
      String previousCode =
          " --allow-partial-results=join:code,sum:code,total:code --previous-jar %s --previous-param destination=saved --previous-param costs-directory=%s/costs"
              .formatted(
                  release.endsWith(ReleaseFixtureWriter.REGIONS_SUFFIX)
                      ? regionalJar
                      : directory.resolve("job.jar"),
                  directory);
      String restoreOptions =
          " --name saved --savepoint %s/savepoint --parallelism 3 --param destination=saved --param costs-directory=%1$s/costs/saved"
                  .formatted(directory)
              + previousCode;
      String restore = "job submit " + (usesRegions ? regionalJar : jar) + restoreOptions;
      if (firstRelease) {
        assertThat(cluster.runWeir(restore).output()).contains(DECLARATION_ADVICE);
        assertUnidentifiedLog("saved", cluster.runWeir(restore + rules));
        acceptLogs(cluster, "saved");
      } else if (release.endsWith(ReleaseFixtureWriter.REGIONS_SUFFIX)) {
        // Only that sink has a new directory.
        assertThat(cluster.runWeir(restore).output()).containsOnlyOnce("--reset-sink ");
        cluster.runWeir(restore + " --reset-sink costs").requireSuccess();
      } else {
        cluster.runWeir(restore).requireSuccess();
      }

      if (usesRegions) {
        updateJobs(cluster, "--jar " + regionalJar);
      }
      workload.appendInput(REGIONS_START_TIME, REGIONS_END_TIME);
      if (usesRegions) {
        for (String name : ReleaseWorkload.JOB_NAMES) {
          workload.waitForOutput(name, REGIONS_START_TIME);
        }
        updateJobs(cluster, "--allow-dropped-state=costs --jar " + directory.resolve("job.jar"));
      }
      workload.appendInput(REGIONS_END_TIME, INPUT_END_TIME);

      for (String name : ReleaseWorkload.JOB_NAMES) {
        assertThat(cluster.getJobStatus(name).path("errors").findValuesAsText("message"))
            .allMatch(
                message ->
                    message.matches(".*worker-[12].*")
                        || (firstRelease && message.contains(MISSING_IDENTITY)),
                "names a lost worker or a missing log identity");
        workload.waitForOutput(name, VERIFIED_END_TIME);
        cluster.runWeir("job stop " + name).requireSuccess();
        workload.verifyOutput(name, VERIFIED_END_TIME);
      }
      var secondRestore =
          cluster.runWeir(
              "job submit %s --name second --savepoint %s/savepoint --param destination=saved%s%s"
                      .formatted(
                          jar,
                          directory,
                          rules,
                          release.endsWith(ReleaseFixtureWriter.REGIONS_SUFFIX)
                              ? " --allow-dropped-state=costs"
                              : "")
                  + previousCode);
      assertThat(secondRestore.exitCode()).isNotZero();
      assertThat(secondRestore.toString())
          .contains("has output that the checkpoint lacks", "--reset-sink");
      workload.verifyOutput("saved", VERIFIED_END_TIME);
    }
    assertPrivateFiles(directory.resolve("cluster/store"));
    assertPrivateFiles(directory.resolve("cluster/nodes/coordinator-1"));
  }

  /** The fixture of 0.1.0 has the topics' records, and the others have the brokers' directories. */
  private void copyTopics(TestCluster cluster) throws Exception {
    for (TopicDump topic :
        JsonFormat.MAPPER.readValue(directory.resolve("kafka.json").toFile(), TopicDump[].class)) {
      topic.createTopic(cluster.bootstrapServers);
    }
  }

  /** Takes the steps that the jobs of 0.1.0 need, in both possible orders. */
  private static void continueRefusedJobs(TestCluster cluster, String updateOptions)
      throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "job=running has not stopped",
        () -> cluster.getJobStatus("running").path("state").asText().equals("STOPPED"));
    assertThat(cluster.runWeir("job status running").output())
        .contains(DECLARATION_ADVICE, "weir job update running --jar");
    assertUnidentifiedLog("running", cluster.runWeir("job update running " + updateOptions));
    acceptLogs(cluster, "running");

    assertThat(cluster.runWeir("job resume stopped").output()).contains(DECLARATION_ADVICE);
    acceptLogs(cluster, "stopped");
    cluster.runWeir("job update stopped " + updateOptions).requireSuccess();
  }

  private static void assertUnidentifiedLog(String jobName, TestCluster.Result start) {
    assertThat(start.exitCode()).as("%s", start).isEqualTo(1);
    assertThat(start.output()).contains(MISSING_IDENTITY, "weir job repair accept-log " + jobName);
  }

  private static void acceptLogs(TestCluster cluster, String jobName) throws IOException {
    for (String sourceId : List.of("prices", "readings")) {
      cluster
          .runWeir("job repair accept-log %s --operator %s".formatted(jobName, sourceId))
          .requireSuccess();
    }
  }

  private void updateJobs(TestCluster cluster, String arguments) throws IOException {
    for (String name : ReleaseWorkload.JOB_NAMES) {
      cluster
          .runWeir(
              "job update %s %s --allow-partial-results=join:code,sum:code,total:code --param costs-directory=%s/costs/%1$s"
                  .formatted(name, arguments, directory))
          .requireSuccess();
    }
  }

  private void extractArchive(Path file) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      PathUtils.copyDirectory(archive.getPath("/"), directory);
    }
  }

  private static void assertPrivateFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.skip(1).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("%s", path)
            .endsWith("------");
      }
    }
  }
}

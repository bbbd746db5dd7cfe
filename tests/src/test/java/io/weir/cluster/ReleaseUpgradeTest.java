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
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Continues from the cluster directory, savepoint and sinks of each earlier release. The job {@code
 * running} was killed with channel state and unpublished output. See {@link ReleaseFixtureWriter}.
 */
final class ReleaseUpgradeTest {
  private static final long VERIFIED_END_TIME = 30_000;
  private static final long INPUT_END_TIME = 35_000;

  private static final long REGIONS_START_TIME = 24_000;
  private static final long REGIONS_END_TIME = 29_000;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "0.1.0, false",
    "0.1.0, true",
    "0.2.0, false",
    "0.2.0-regions, true",
    "0.3.0, false",
    "0.3.0-regions, true"
  })
  void continuesExactly(String release, boolean usesRegions) throws Exception {
    extractArchive(ReleaseWorkload.FIXTURE_DIRECTORY.resolve(release + ".zip"));
    try (var cluster = new TestCluster(directory);
        var postgres = new PostgresServer()) {
      var workload = new ReleaseWorkload(cluster, postgres);
      workload.writeSettings(0);
      postgres.executeSql(Files.readString(directory.resolve("postgres.sql")));
      for (TopicDump topic :
          JsonFormat.MAPPER.readValue(
              directory.resolve("kafka.json").toFile(), TopicDump[].class)) {
        topic.createTopic(cluster.bootstrapServers);
      }
      workload.appendInput(ReleaseFixtureWriter.INPUT_END_TIME, REGIONS_START_TIME);
      Path regionalJar = JobJars.writeJar(RegionalReleaseJob.class, directory, ReleaseJob.class);

      cluster.runWeir("cluster start --base-port " + TestPorts.reservePorts()).requireSuccess();
      assertThat(cluster.runWeir("job resume stopped --param destination=saved").output())
          .contains("destination changed");
      // The topics are copies, and positions after 0.1.0 name the original's topic id.
      boolean needsRepair = !release.equals("0.1.0");
      if (needsRepair) {
        acceptCopiedTopic(cluster, "running");
        acceptCopiedTopic(cluster, "stopped");
      }
      cluster.runWeir("job resume stopped").requireSuccess();
      String previousCode =
          " --previous-jar %s --previous-param destination=saved --previous-param costs-directory=%s/costs"
              .formatted(
                  release.endsWith(ReleaseFixtureWriter.REGIONS_SUFFIX)
                      ? regionalJar
                      : directory.resolve("job.jar"),
                  directory);
      TestCluster.Result submission =
          cluster.runWeir(
              "job submit %s --name saved --savepoint %s/savepoint --parallelism 3 --param destination=saved --param costs-directory=%2$s/costs/saved"
                      .formatted(
                          usesRegions ? regionalJar : directory.resolve("job.jar"), directory)
                  + previousCode);
      if (needsRepair) {
        assertCopiedTopicIsRefused(cluster, submission);
        acceptCopiedTopic(cluster, "saved");
      } else {
        submission.requireSuccess();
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
                        || (needsRepair && message.contains("belongs to topicId")),
                "names a lost worker or a copied topic");
        workload.waitForOutput(name, VERIFIED_END_TIME);
        cluster.runWeir("job stop " + name).requireSuccess();
        workload.verifyOutput(name, VERIFIED_END_TIME);
      }
      var secondRestore =
          cluster.runWeir(
              "job submit %1$s/job.jar --name second --savepoint %1$s/savepoint --param destination=saved%2$s"
                      .formatted(
                          directory,
                          release.endsWith(ReleaseFixtureWriter.REGIONS_SUFFIX)
                              ? " --allow-dropped-state=costs"
                              : "")
                  + previousCode);
      assertThat(secondRestore.exitCode()).isNotZero();
      assertThat(secondRestore.toString()).contains("would repeat output");
      workload.verifyOutput("saved", VERIFIED_END_TIME);
    }
    assertPrivateFiles(directory.resolve("cluster/store"));
    assertPrivateFiles(directory.resolve("cluster/nodes/coordinator-1"));
  }

  /** The command returns once all tasks run, which can precede the broker's first response. */
  private static void assertCopiedTopicIsRefused(TestCluster cluster, TestCluster.Result submission)
      throws IOException {
    if (submission.exitCode() == 0) {
      assertThat(submission.output()).contains("job saved is RUNNING");
    } else {
      assertThat(submission.exitCode()).as("%s", submission).isEqualTo(1);
      assertThat(submission.output()).contains("keeps restarting", "belongs to topicId");
    }
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the topic id has not failed two attempts of job=saved",
        () ->
            cluster
                    .getJobStatus("saved")
                    .path("errors")
                    .valueStream()
                    .filter(error -> error.path("caused_by_job").asBoolean())
                    .filter(error -> error.path("message").asText().contains("belongs to topicId"))
                    .map(error -> error.path("attempt").asInt())
                    .distinct()
                    .count()
                > 1);
  }

  private static void acceptCopiedTopic(TestCluster cluster, String jobName) throws IOException {
    cluster.runWeir("job repair accept-log " + jobName + " --operator prices").requireSuccess();
  }

  private void updateJobs(TestCluster cluster, String arguments) throws IOException {
    for (String name : ReleaseWorkload.JOB_NAMES) {
      cluster
          .runWeir(
              "job update %s %s --param costs-directory=%s/costs/%1$s"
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

package io.weir.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.http.Polling;
import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations/disaster-recovery.md with a job whose secrets are references. */
@Tag("process")
final class DisasterRecoveryTest {
  private final String fileSecret = ClusterSecret.generateText();
  private final String variableSecret = ClusterSecret.generateText();
  @TempDir Path directory;
  @TempDir Path secretDirectory;
  private TestCluster cluster;

  @Test
  void continuesFromAScheduledSavepointAndStoresNoSecret() throws IOException {
    try (var firstSite = new TestCluster(directory);
        var load = new CounterLoad(firstSite.bootstrapServers, "counts", "recovered")) {
      cluster = firstSite;
      cluster.environment.put("ACCOUNT_SUFFIX", variableSecret);
      cluster.startCluster(1, 1, "--coordinators 1");
      String submission = formatSubmission();
      assertThat(cluster.runWeir(submission).output()).contains("refers to file=");
      Files.writeString(secretDirectory.resolve("account"), fileSecret + "\n");
      assertThat(cluster.runWeir(submission.replace("hash=", "hash=0 --param unused=")).output())
          .contains("unknown account ***/***");
      assertThat(cluster.runWeir(submission + " --param weir.savepoint-location=backup").output())
          .contains("not absolute");
      cluster
          .runWeir(
              "%s --param weir.savepoint-location=%s --param weir.savepoint-interval-seconds=1 --param weir.savepoint-count=2"
                  .formatted(submission, directory.resolve("backup")))
          .requireSuccess();
      Files.createFile(directory.resolve("trigger"));
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "the job does not fail",
          () -> cluster.getJobStatus("counter").toString().contains("locked account ***/***"));
      waitForRetention();
      checkApi();

      cluster.runWeir("cluster stop").requireSuccess();
      Files.move(directory.resolve("cluster"), directory.resolve("lost-site"));
      cluster.startCluster(1, 1, "--coordinators 1");
      cluster
          .runWeir(
              "%s --savepoint %s --reset-sink output --param output-topic=recovered"
                  .formatted(submission, listSavepoints().getLast()))
          .requireSuccess();
      cluster.waitForCommit("counter");
      load.close();
      assertThat(load.verifyOutput("recovered").values()).allMatch(count -> count > 1);
    }
    assertThat(Files.readString(directory.resolve("lost-site/logs/worker-1.log")))
        .contains("using account ***/***");
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (!file.startsWith(directory.resolve("kafka"))) {
          assertNoSecret(file.toString(), Files.readString(file, ISO_8859_1));
        }
      }
    }
  }

  private String formatSubmission() throws IOException {
    return "job submit %s --name counter --param bootstrap-servers=%s --param trigger=%s --param account=${secret:file:%s}/${secret:env:ACCOUNT_SUFFIX} --param account-hash=%d"
        .formatted(
            JobJars.writeJar(LeakingJob.class, directory, CounterJob.class),
            cluster.bootstrapServers,
            directory.resolve("trigger"),
            secretDirectory.resolve("account"),
            (fileSecret + "/" + variableSecret).hashCode());
  }

  /** Returns once all of the savepoints that exist at the call have been replaced. */
  private void waitForRetention() throws IOException {
    List<String> earlier = listSavepoints();
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the schedule does not replace " + earlier,
        () -> {
          List<String> current = listSavepoints();
          return current.size() == 2 && current.stream().noneMatch(earlier::contains);
        });
  }

  private List<String> listSavepoints() throws IOException {
    return cluster
        .runWithoutCluster("savepoint list " + directory.resolve("backup"))
        .requireSuccess()
        .output()
        .lines()
        .toList();
  }

  private void checkApi() throws IOException {
    String token = cluster.runWeir("ui --token --read-only").requireSuccess().output().strip();
    String url = cluster.findLeader().path("http_url").asText();
    var responses = new StringBuilder();
    for (String path :
        List.of(
            "/metrics",
            "/api/jobs",
            "/api/jobs/counter",
            "/api/jobs/counter/tasks/0",
            "/api/savepoint-schedules")) {
      var connection =
          (HttpURLConnection) URI.create(url + path).toURL().openConnection(Proxy.NO_PROXY);
      connection.setRequestProperty("Authorization", "Bearer " + token);
      try (var body = connection.getInputStream()) {
        responses.append(new String(body.readAllBytes(), ISO_8859_1));
      }
    }
    assertThat(responses).contains("weir_job_savepoint_timestamp_seconds", "/scheduled-");
    assertNoSecret("the API", responses.toString());
  }

  private void assertNoSecret(String subject, String content) {
    assertThat(content.contains(fileSecret) || content.contains(variableSecret))
        .as("%s contains a secret", subject)
        .isFalse();
  }
}

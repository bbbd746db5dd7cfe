package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.coordinator.state.RegionRecord;
import io.weir.http.status.ClusterMonitor;
import io.weir.network.ClusterSecret;
import io.weir.network.tls.ClusterKeyStore;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApiServerTest {
  private static final String JAR = "jars/" + "0".repeat(64);

  private final ClusterSecret secret = new ClusterSecret(ClusterSecret.generateText());
  private final String token = secret.createProof(ApiServer.TOKEN_PURPOSE);
  private final SampleJob job = new SampleJob(2);
  private final List<FakeControl> controls = List.of(new FakeControl(job), new FakeControl(job));
  private final List<String> urls = new CopyOnWriteArrayList<>();
  private final List<ApiServer> servers = new ArrayList<>();
  private final AtomicLong clockNanos = new AtomicLong();
  private final HttpClient http =
      HttpClient.newBuilder()
          .proxy(HttpClient.Builder.NO_PROXY)
          .version(HttpClient.Version.HTTP_1_1)
          .build();

  /** All direct requests go to the first coordinator, a follower. */
  @BeforeEach
  void startServers(@TempDir Path directory) throws IOException {
    controls.getFirst().leader = false;
    for (FakeControl control : controls) {
      servers.add(
          new ApiServer(
              control,
              ObjectStores.openStore(directory.toString()),
              secret,
              new ApiClient(urls, secret),
              clockNanos::get,
              new ClusterMonitor(System::currentTimeMillis)));
      urls.add(
          "http://127.0.0.1:"
              + servers
                  .getLast()
                  .startServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
    }
  }

  @AfterEach
  void stopServers() {
    http.close();
    servers.forEach(ApiServer::close);
  }

  private HttpResponse<String> sendRequest(String path, String bearerToken, String body)
      throws Exception {
    var request = HttpRequest.newBuilder(URI.create(urls.getFirst() + path));
    if (bearerToken != null) {
      request.header("Authorization", "Bearer " + bearerToken);
    }
    return http.send(
        (body == null ? request : request.POST(HttpRequest.BodyPublishers.ofString(body))).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/api/jobs",
        "/api/jobs/sample",
        "/api/workers",
        "/metrics",
        "/ui/../ApiServer.class"
      })
  void requiresToken(String path) throws Exception {
    assertThat(sendRequest(path, null, null).statusCode()).isEqualTo(401);
    assertThat(sendRequest(path, "wrong", null).statusCode()).isEqualTo(401);
  }

  @Test
  void isReadyOnlyOnceCaughtUpWithALeader() throws Exception {
    controls.getLast().replicas =
        List.of(new ReplicaStatus("c1", "", Release.CURRENT, false, true, false));
    assertThat(sendRequest("/ready", null, null).body()).contains("id=c1 has not caught up");
    controls.getLast().replicas =
        List.of(new ReplicaStatus("c1", "", Release.CURRENT, false, true, true));
    assertThat(sendRequest("/ready", null, null).statusCode()).isEqualTo(200);
    controls.getLast().leader = false;
    assertThat(sendRequest("/ready", null, null).statusCode()).isEqualTo(503);
    assertThat(sendRequest("/api/jobs", token, null).statusCode()).isEqualTo(503);
    assertThat(sendRequest("/health", null, null).statusCode()).isEqualTo(200);
  }

  @Test
  void servesTheProbesAndMetricsOfAWorker() throws Exception {
    var unreadyCause = new AtomicReference<>(Optional.of("starting"));
    try (var worker = new WorkerServer(secret, unreadyCause::get)) {
      int port =
          worker.startServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
      urls.addFirst("http://127.0.0.1:" + port);
      assertThat(sendRequest("/health", null, null).statusCode()).isEqualTo(200);
      assertThat(sendRequest("/ready", null, null).statusCode()).isEqualTo(503);
      unreadyCause.set(Optional.empty());
      assertThat(sendRequest("/ready", null, null).statusCode()).isEqualTo(200);
      assertThat(sendRequest("/metrics", null, null).statusCode()).isEqualTo(401);
      assertThat(sendRequest("/metrics", token, null).body()).contains("jvm_memory_used_bytes");
      assertThat(sendRequest("/api/jobs", token, null).statusCode()).isEqualTo(404);
    }
  }

  @Test
  void endsTheAutomaticParallelismWithAFixedOne() {
    Map<String, String> automatic = Map.of(RuntimeParameters.AUTO_PARALLELISM, "true");
    var spec = new JobSpec("a-1", 1, "a", JAR, automatic, List.of(), 4);
    assertThat(new JobRequest(null, JAR, null, null, null, null, null, null).applyTo(spec))
        .isEqualTo(spec);
    assertThat(
            new JobRequest(null, null, null, null, 2, null, null, null).applyTo(spec).parameters())
        .isEmpty();
    assertThat(
            new JobRequest(null, null, null, null, 0, null, null, null).applyTo(spec).parameters())
        .isEmpty();
    assertThat(
            new JobRequest(null, null, automatic, null, 0, null, null, null)
                .applyTo(spec)
                .parameters())
        .isEqualTo(automatic);
  }

  /** Opening a FIFO without a writer blocks in the kernel, like a call to a hung mount. */
  @Test
  void answersItsProbeWhileRequestsBlockInTheFileSystem(@TempDir Path directory) throws Exception {
    Path fifo = directory.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    var started = new Semaphore(0);
    controls.getFirst().leader = true;
    controls.getFirst().stopListener =
        () -> {
          started.release();
          assertThatNoException().isThrownBy(() -> FileChannel.open(fifo).close());
        };
    int requestCount = Runtime.getRuntime().availableProcessors();
    HttpRequest stop =
        HttpRequest.newBuilder(URI.create(urls.getFirst() + "/api/jobs/sample/stop"))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    List<CompletableFuture<HttpResponse<Void>>> stops =
        IntStream.range(0, requestCount)
            .mapToObj(_ -> http.sendAsync(stop, HttpResponse.BodyHandlers.discarding()))
            .toList();
    try {
      assertThat(started.tryAcquire(requestCount, 30, TimeUnit.SECONDS)).isTrue();
      HttpRequest probe = HttpRequest.newBuilder(URI.create(urls.getFirst() + "/health")).build();
      assertThat(http.sendAsync(probe, HttpResponse.BodyHandlers.discarding()))
          .succeedsWithin(Duration.ofSeconds(30));
    } finally {
      try (var _ = FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        stops.forEach(CompletableFuture::join);
      }
    }
  }

  @Test
  void allowsTheReadOnlyTokenOnlyToRead() throws Exception {
    String readToken = new ApiClient(urls, secret).getReadOnlyToken();
    for (String path : List.of("/api/jobs/sample", "/api/workers", "/metrics")) {
      assertThat(sendRequest(path, readToken, null).statusCode()).as(path).isEqualTo(200);
    }
    for (String path : List.of("/api/jobs/sample/cancel", "/api/jars", "/api/cluster/finalize")) {
      assertThat(sendRequest(path, readToken, "").statusCode()).as(path).isEqualTo(403);
    }
  }

  @Test
  void forwardsToLeader() throws Exception {
    assertThat(sendRequest("/api/jobs/sample", token, null).body())
        .contains("\"state\":\"RUNNING\"", "\"attempt\":1", "\"committed_checkpoint\":");
    assertThat(sendRequest("/api/jobs/sample/cancel", token, "").body())
        .isEqualTo("{\"done\":true}");
    assertThat(sendRequest("/api/jobs/other", token, null).statusCode()).isEqualTo(404);
  }

  @Test
  void forwardsNoChangeThatMayHaveWaitedDuringAPause() throws Exception {
    var stopCount = new AtomicInteger();
    controls.getLast().stopListener = stopCount::incrementAndGet;
    clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(10));
    assertThat(sendRequest("/api/jobs/sample/stop", token, "").statusCode()).isEqualTo(503);
    assertThat(stopCount).hasValue(0);

    for (int second = 0; second < 5; second++) {
      clockNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
      assertThat(sendRequest("/api/jobs/sample", token, null).statusCode()).isEqualTo(200);
    }
    var _ = sendRequest("/api/jobs/sample/stop", token, "");
    assertThat(stopCount).hasValue(1);
  }

  @Test
  void namesTheHeaderThatKeepsAFollowerFromForwarding() throws Exception {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create(urls.getFirst() + "/api/leader"))
                .header("Authorization", "Bearer " + token)
                .header(ApiServer.LEADER_ONLY_HEADER, "true")
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.body()).contains(ApiServer.LEADER_ONLY_HEADER);
  }

  @Test
  void refusesAnUpdateWithAnotherName() throws Exception {
    HttpResponse<String> response =
        sendRequest("/api/jobs/sample/update", token, "{\"name\":\"other\"}");
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("cannot rename");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "%s/", "%s/.", "/%s", "file:%s"})
  void refusesEachFormOfAnUnmountedSavepointLocation(String format, @TempDir Path mountPoint)
      throws Exception {
    job.parameters.put("weir.savepoint-location", mountPoint.toString());
    String body =
        "{\"parameters\":{\"weir.savepoint-location\":\"%s\"}}"
            .formatted(format.formatted(mountPoint));
    assertThat(sendRequest("/api/jobs/sample/update", token, body).body())
        .contains("lacks object=savepoint-location");
    assertThat(mountPoint).isEmptyDirectory();
  }

  @Test
  void waitsForElection() throws Exception {
    var client = new ApiClient(urls, secret);
    assertThat(client.findLeaderUrl()).contains(urls.getLast());
    controls.getLast().leader = false;
    CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS)
        .execute(() -> controls.getFirst().leader = true);
    assertThat(client.getJson("/api/jobs")).hasSize(1);
  }

  @Test
  void doesNotRepeatChangeWithUnknownOutcome() {
    assertThatThrownBy(
            () -> new ApiClient(urls, secret).postBody("/api/jobs/sample/stop", new byte[0], false))
        .hasMessageContaining("may or may not have taken effect");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stopsWaitingForAChangeOnceAnotherCoordinatorLeads(boolean forwarded) throws Exception {
    var resumption = new Semaphore(0);
    controls.getLast().stopListener =
        () -> {
          controls.getLast().leader = false;
          controls.getFirst().leader = true;
          resumption.acquireUninterruptibly();
        };
    try {
      if (forwarded) {
        assertThat(sendRequest("/api/jobs/sample/stop", token, "").statusCode()).isEqualTo(500);
      } else {
        assertThatThrownBy(
                () ->
                    new ApiClient(urls, secret)
                        .postBody("/api/jobs/sample/stop", new byte[0], false))
            .hasMessageContainingAll("has not answered", "may or may not have taken effect");
      }
    } finally {
      resumption.release();
    }
  }

  @Test
  void reportsAnUnknownOutcomeIfTheRetryOfAChangeFindsNoLeader() {
    controls.getLast().stopListener = () -> controls.getLast().leader = false;
    byte[] body = "{}".getBytes(StandardCharsets.UTF_8);
    assertThatThrownBy(
            () -> new ApiClient(urls, secret).postBody("/api/jobs/sample/stop", body, true))
        .hasMessageContainingAll("no coordinator leads", "may or may not have taken effect");
  }

  @Test
  void reportsUnknownMethodsAndVerticesAsNotFound() throws Exception {
    var deletion =
        HttpRequest.newBuilder(URI.create(urls.getFirst() + "/api/jobs/sample"))
            .header("Authorization", "Bearer " + token)
            .DELETE()
            .build();
    assertThat(http.send(deletion, HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(404);
    assertThat(sendRequest("/api/jobs/sample/tasks/2", token, null).statusCode()).isEqualTo(200);
    assertThat(sendRequest("/api/jobs/sample/tasks/3", token, null).statusCode()).isEqualTo(404);
  }

  @Test
  void masksSecretsInStatusAndRefusals() throws Exception {
    job.errors.add(
        new RegionRecord.Failure(
            1, 0, new JobError(SampleJob.PASSWORD, "at " + SampleJob.PASSWORD, "score", "", true)));
    for (HttpResponse<String> response :
        List.of(
            sendRequest("/api/jobs/sample", token, null),
            sendRequest("/api/jobs/sample/update", token, "{}"),
            sendRequest(
                "/api/jobs",
                token,
                "{\"jar\":\"%s\",\"parameters\":{\"token\":\"%s\"}}"
                    .formatted(JAR, SampleJob.PASSWORD)))) {
      assertThat(response.body()).contains("***").doesNotContain(SampleJob.PASSWORD);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "[]",
        "{",
        "{\"x\":1}",
        "{\"jar\":\"../a\"}",
        "{\"previous_jar\":\"../a\"}",
        "{\"previous_parameters\":{\"a\":\"b\"}}",
        "{\"parallelism\":-1}",
        "{\"transports\":[null]}",
        "{\"parameters\":{\"a\":null}}"
      })
  void refusesMalformedRequest(String body) throws Exception {
    HttpResponse<String> response = sendRequest("/api/jobs/sample/update", token, body);
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).doesNotContain("cannot connect");
    assertThat(sendRequest("/api/jars", token, body).body()).contains("not a JAR");
  }

  @Test
  void refusesOversizedJarBeforeItsBody() throws Exception {
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), URI.create(urls.getFirst()).getPort())) {
      socket.setSoTimeout(30_000);
      socket
          .getOutputStream()
          .write(
              ("POST /api/jars HTTP/1.1\r\nAuthorization: Bearer "
                      + token
                      + "\r\nContent-Length: "
                      + (ApiServer.MAX_JAR_BYTES + 1)
                      + "\r\n\r\n")
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8))
          .isEqualTo("HTTP/1.1 413");
    }
  }

  @Test
  void servesHttpsToClientsThatTrustItsCertificate(@TempDir Path directory) throws Exception {
    var contexts = new ArrayList<SSLContext>();
    for (String name : List.of("cluster.p12", "other.p12")) {
      ClusterKeyStore.createKeyStore(directory.resolve(name), token);
      contexts.add(ClusterKeyStore.loadContext(directory.resolve(name), token));
    }
    servers.add(
        new ApiServer(
            controls.getLast(),
            ObjectStores.openStore(directory.toString()),
            secret,
            new ApiClient(urls, secret)));
    int port =
        servers
            .getLast()
            .startServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), contexts.getFirst());
    List<String> addresses = List.of("127.0.0.1:" + (port - 1));
    assertThat(ApiClient.forAddresses(addresses, secret, contexts.getFirst()).getJson("/api/jobs"))
        .hasSize(1);
    assertThat(ApiClient.forAddresses(addresses, secret, contexts.getLast()).findLeaderUrl())
        .isEmpty();
    assertThat(ApiClient.forAddresses(addresses, secret, null).findLeaderUrl()).isEmpty();
  }

  @Test
  void exportsJobMetricsOnLeaderOnly() throws Exception {
    assertThat(sendRequest("/metrics", token, null).body())
        .contains("weir_coordinator_leader 0")
        .doesNotContain("weir_job");
    controls.getFirst().leader = true;
    assertThat(sendRequest("/metrics", token, null).body())
        .contains(
            "weir_job_commit_age_seconds{job_name=\"sample\"} 0.25",
            "weir_vertex_records_per_second{job_name=\"sample\",vertex=\"score\"} 200");
  }
}

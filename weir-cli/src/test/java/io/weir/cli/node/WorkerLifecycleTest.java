package io.weir.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.weir.http.ApiClient;
import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
final class WorkerLifecycleTest {
  private static final ClusterSecret SECRET = new ClusterSecret("s".repeat(43));

  private final WorkerLifecycle lifecycle = new WorkerLifecycle("w1");
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicBoolean hasTasks = new AtomicBoolean(true);
  private volatile int refusalCount = Integer.MAX_VALUE;
  private HttpServer leader;
  private ApiClient client;

  @BeforeEach
  void startLeader() throws IOException {
    leader = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    leader.createContext("/", this::answerRequest);
    leader.start();
    client = new ApiClient(List.of("http://127.0.0.1:" + leader.getAddress().getPort()), SECRET);
    lifecycle.setProbes(() -> true, hasTasks::get);
  }

  @AfterEach
  void stopLeader() {
    hasTasks.set(false);
    leader.stop(0);
  }

  @Test
  void isReadyFromTheLeadersAnswerUntilItsDrain() {
    lifecycle.setProbes(() -> false, hasTasks::get);
    assertThat(lifecycle.findUnreadyCause()).get().asString().contains("no leader");
    lifecycle.setProbes(() -> true, hasTasks::get);
    assertThat(lifecycle.findUnreadyCause()).isEmpty();
    refusalCount = 0;
    lifecycle.drainWorker(client, Duration.ofHours(1));
    assertThat(lifecycle.findUnreadyCause()).get().asString().contains("stopping");
  }

  @Test
  void waitsUntilAnotherWorkerCanTakeItsTasks() {
    refusalCount = 2;
    lifecycle.drainWorker(client, Duration.ofHours(1));
    assertThat(requestCount).hasValue(3);
  }

  @Test
  void doesNotWaitWithoutTasks() {
    hasTasks.set(false);
    lifecycle.drainWorker(client, Duration.ofHours(1));
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void endsARefusedDrainAtItsTimeout() {
    long startNanos = System.nanoTime();
    lifecycle.drainWorker(client, Duration.ofSeconds(1));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(999));
  }

  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String challenge = exchange.getRequestHeaders().getFirst("Weir-Challenge");
      exchange
          .getResponseHeaders()
          .set("Weir-Proof", SECRET.createProof("plaintext-api:" + challenge));
      boolean refused =
          exchange.getRequestMethod().equals("POST")
              && requestCount.incrementAndGet() <= refusalCount;
      byte[] body =
          (refused ? "{\"error\":\"no other worker\"}" : "{\"done\":true}").getBytes(UTF_8);
      exchange.sendResponseHeaders(refused ? 400 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}

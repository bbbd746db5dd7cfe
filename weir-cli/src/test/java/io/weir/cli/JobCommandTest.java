package io.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

final class JobCommandTest {
  private static final String SECRET = "s".repeat(43);

  private final List<String> changedPaths = new CopyOnWriteArrayList<>();
  private volatile String repairReason = "";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "job cancel counts",
        "job stop counts --savepoint /target",
        "savepoint create counts"
      })
  void sendsTheIdThatItFirstResolved(String command, @TempDir Path directory) throws IOException {
    assertThat(runCommand(command, directory)).isZero();
    assertThat(changedPaths).isNotEmpty().allMatch(path -> path.startsWith("/api/jobs/counts-1/"));
  }

  @Test
  void failsIfOneRegionRefusesARepair(@TempDir Path directory) throws IOException {
    String command = "job repair set-position counts --operator input --offset earliest";
    repairReason = "";
    assertThat(runCommand(command, directory)).isZero();

    repairReason = "except in one region: its state includes the records";
    assertThat(runCommand(command, directory)).isNotZero();
  }

  private int runCommand(String command, Path directory) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answerRequest);
    server.start();
    try {
      var arguments = new ArrayList<>(List.of(command.split(" ")));
      arguments.add("--coordinators=a=127.0.0.1:" + (server.getAddress().getPort() - 1));
      arguments.add("--secret-file=" + Files.writeString(directory.resolve("secret"), SECRET));
      return new CommandLine(new Main()).execute(arguments.toArray(String[]::new));
    } finally {
      server.stop(0);
    }
  }

  /** The name passes to another job at each change, and a cancellation needs two requests. */
  private void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String challenge = exchange.getRequestHeaders().getFirst("Weir-Challenge");
      exchange
          .getResponseHeaders()
          .set("Weir-Proof", new ClusterSecret(SECRET).createProof("plaintext-api:" + challenge));
      if (exchange.getRequestMethod().equals("POST")) {
        changedPaths.add(exchange.getRequestURI().getPath());
      }
      String json =
          exchange.getRequestURI().getPath().endsWith("/repairs")
              ? "{\"id\":2,\"epoch_millis\":0,\"command\":\"\",\"state\":\"APPLIED\",\"reason\":\"%s\"}"
                  .formatted(repairReason)
              : "{\"id\":\"counts-%d\",\"done\":%b}"
                  .formatted(changedPaths.size() + 1, changedPaths.size() > 1);
      byte[] body = json.getBytes(UTF_8);
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}

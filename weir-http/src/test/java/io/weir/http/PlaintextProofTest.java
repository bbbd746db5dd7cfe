package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.weir.network.ClusterSecret;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlaintextProofTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final ClusterSecret secret = new ClusterSecret(ClusterSecret.generateText());

  @ParameterizedTest
  @CsvSource({"Server, is not a coordinator", "Weir-Proof, has another cluster secret"})
  void sendsNoTokenToAnotherServer(String responseHeader, String message) throws IOException {
    var headerNames = new CopyOnWriteArrayList<String>();
    HttpServer server = HttpServer.create(ANY_PORT, 0);
    server.createContext(
        "/",
        exchange -> {
          headerNames.addAll(exchange.getRequestHeaders().keySet());
          exchange.getResponseHeaders().set(responseHeader, "other");
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    try {
      assertThatThrownBy(createClient(server.getAddress().getPort())::findLeaderUrl)
          .hasMessageContaining(message);
      List<String> urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
      assertThatThrownBy(new ApiClient(urls, secret)::findLeaderUrl).hasMessageContaining(message);
      assertThat(headerNames).isNotEmpty().doesNotContain("Authorization");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void reachesPlaintextCoordinator(@TempDir Path directory) throws IOException {
    try (var server =
        new ApiServer(
            new FakeControl(new SampleJob(2)),
            ObjectStores.openStore(directory.toString()),
            secret,
            new ApiClient(List.of(), secret))) {
      assertThat(createClient(server.startServer(ANY_PORT, null)).getJson("/api/jobs").toString())
          .contains("sample");
    }
  }

  private ApiClient createClient(int httpPort) {
    return ApiClient.forAddresses(List.of("127.0.0.1:" + (httpPort - 1)), secret, null);
  }
}

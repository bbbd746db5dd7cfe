package io.weir.testing.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.JsonFormat;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;

/** A Prometheus on loopback that scrapes and evaluates every second. */
public final class PrometheusServer implements AutoCloseable {
  private final String program = ServerProcess.findProgram("prometheus");
  private final ServerProcess process = new ServerProcess("prometheus");
  private final String address = "127.0.0.1:" + TestPorts.reservePorts();
  private final HttpClient client =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  /** {@code targets} are {@code HOST:PORT} addresses, and {@code rules} is a rule file's text. */
  public void startServer(List<String> targets, String token, String rules) throws IOException {
    Files.writeString(process.directory.resolve("rules.yaml"), rules);
    Files.writeString(
        process.directory.resolve("prometheus.yaml"),
        """
        global: {scrape_interval: 1s, evaluation_interval: 1s}
        rule_files: [rules.yaml]
        scrape_configs:
          - job_name: weir
            authorization: {credentials: "%s"}
            static_configs: [{targets: %s}]
        """
            .formatted(token, JsonFormat.MAPPER.writeValueAsString(targets)));
    process.startProcess(
        List.of(program, "--config.file=prometheus.yaml", "--web.listen-address=" + address));
    process.waitUntil(() -> sendRequest("/-/ready").statusCode() == 200);
  }

  /** Returns the series that {@code expression} has had in the last 10 minutes. */
  public JsonNode queryRange(String expression) throws IOException {
    long endSeconds = System.currentTimeMillis() / 1000;
    return fetchData(
            "query_range?step=1&start=%d&end=%d&query=%s"
                .formatted(endSeconds - 600, endSeconds, URLEncoder.encode(expression, UTF_8)))
        .path("result");
  }

  /** Calls an endpoint below {@code /api/v1}, and requires success. */
  public JsonNode fetchData(String path) throws IOException {
    HttpResponse<String> response = sendRequest("/api/v1/" + path);
    assertThat(response.statusCode()).as("%s: %s", path, response.body()).isEqualTo(200);
    return JsonFormat.MAPPER.readTree(response.body()).path("data");
  }

  @Override
  public void close() {
    client.shutdownNow();
    process.close();
  }

  private HttpResponse<String> sendRequest(String path) {
    return client
        .sendAsync(
            HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
            HttpResponse.BodyHandlers.ofString())
        .join();
  }
}

package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.testing.server.PrometheusServer;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real Prometheus scrapes a cluster, and evaluates the dashboard and the manual's rules. */
@Tag("process")
final class PrometheusTest {
  private static final Pattern RULES = Pattern.compile("(?s)```yaml\n(groups:.*?)```");
  private static final Pattern LABEL_VALUES = Pattern.compile("label_values\\((\\w+), (\\w+)\\)");

  @TempDir Path directory;
  private PrometheusServer prometheus;

  @Test
  void answersEveryQueryOfTheDashboard() throws IOException {
    try (var server = new PrometheusServer();
        var cluster = new TestCluster(directory, false)) {
      prometheus = server;
      cluster.startCluster(2, 2, "--coordinators 1 --zones 2");
      String manual = Files.readString(TestCluster.ROOT.resolve("docs/operations/monitoring.md"));
      prometheus.startServer(
          List.of(URI.create(cluster.findLeader().path("http_url").asText()).getAuthority()),
          cluster.runWeir("ui --token --read-only").requireSuccess().output().strip(),
          RULES.matcher(manual).results().findFirst().orElseThrow().group(1));
      appendInput("cents\n");
      cluster
          .runWeir(
              "job submit %s --name metered --param directory=%s"
                  .formatted(JobJars.writeJar(MeteredJob.class, directory), directory))
          .requireSuccess();
      waitForSeries("weir_job_counter_total{metric='orders'} == 0");

      appendInput("5\n50\n500\nfree\n");
      waitForSeries("weir_job_counter_total{metric='orders'} == 3");
      waitForSeries("weir_job_histogram_bucket{metric='cents', le=~'100(.0)?'} == 2");
      waitForSeries("weir_job_histogram_sum{metric='cents'} == 555");
      waitForSeries("weir_source_rejects_total{vertex='orders', reason='malformed'} == 1");
      waitForSeries("weir_vertex_records_total{vertex='copy'} == 3");

      appendInput("-1\n");
      waitForSeries("weir_region_restarts_total >= 2");
      waitForSeries("ALERTS{alertname='WeirOutputIsStale'}");
      assertThat(prometheus.queryRange("resets(weir_vertex_records_total[10m]) > 0")).isEmpty();
      assertThat(prometheus.fetchData("rules").findValuesAsText("health")).containsOnly("ok");
      checkDashboard();
    }
  }

  private void checkDashboard() throws IOException {
    JsonNode dashboard =
        JsonFormat.MAPPER.readTree(
            TestCluster.ROOT.resolve("packaging/grafana/weir.json").toFile());
    List<JsonNode> targets = dashboard.findParents("expr");
    assertThat(targets).hasSizeGreaterThan(20);
    for (JsonNode target : targets) {
      String expression =
          replaceVariables(dashboard, target.path("expr").asText())
              .replace("$__rate_interval", "1m");
      JsonNode series = prometheus.queryRange(expression);
      assertThat(series.findValues("values").stream().flatMap(JsonNode::valueStream))
          .as(expression)
          .anyMatch(sample -> !sample.path(1).asText().equals("NaN"));
      // Only the checkpoints of a declared region have that label.
      Pattern.compile("\\{\\{(\\w+)}}")
          .matcher(target.path("legendFormat").asText())
          .results()
          .map(label -> label.group(1))
          .filter(label -> !(label.equals("job_region") && expression.contains("_checkpoint_")))
          .forEach(label -> assertThat(series.findValue(label)).as(expression).isNotNull());
    }
  }

  /** Selects all values of each variable, as Grafana does. */
  private String replaceVariables(JsonNode dashboard, String expression) throws IOException {
    String result = expression;
    for (JsonNode variable : dashboard.at("/templating/list")) {
      var query = LABEL_VALUES.matcher(variable.path("query").asText());
      if (query.matches()) {
        List<String> values =
            prometheus.queryRange(query.group(1)).findValuesAsText(query.group(2));
        result = result.replace("$" + variable.path("name").asText(), String.join("|", values));
      }
    }
    return result;
  }

  private void waitForSeries(String expression) throws IOException {
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "no series satisfies " + expression,
        () -> !prometheus.queryRange(expression).isEmpty());
  }

  private void appendInput(String rows) throws IOException {
    Files.writeString(
        directory.resolve("orders.csv"),
        rows,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}

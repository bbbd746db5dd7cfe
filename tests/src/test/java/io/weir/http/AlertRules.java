package io.weir.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.http.status.JobSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Evaluates the alert rules of the manual on the metrics of one job, as Prometheus does. */
public final class AlertRules {
  private static final Pattern RULE =
      Pattern.compile("- alert: (\\w+)\\s+expr: (.*)(?:\\s+for: ([0-9]+)([sm]))?");
  private static final Pattern EXPRESSION =
      Pattern.compile("(absent\\(|max by \\(job_name\\) \\()?(weir_\\w+)\\)? (>|==) ([0-9]+)\\)?");

  private final String manual;
  private final Map<String, Long> pendingSinceMillis = new HashMap<>();
  private final Set<String> firedNames = new TreeSet<>();
  private String lastScrape = "";

  public AlertRules() throws IOException {
    manual = Files.readString(Path.of("..", "docs", "operations", "monitoring.md"));
  }

  public Set<String> getFiredNames() {
    return firedNames;
  }

  public String getLastScrape() {
    return lastScrape;
  }

  public void evaluateRules(boolean hasLeader, List<JobSnapshot> jobs, long nowMillis) {
    var metrics = new PrometheusMetrics();
    metrics.addCoordinator(hasLeader);
    metrics.addJobs(jobs);
    try {
      lastScrape = new String(metrics.createResponse().body, UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    for (Matcher rule = RULE.matcher(manual); rule.find(); ) {
      String name = rule.group(1);
      long durationSeconds =
          rule.group(3) == null
              ? 0
              : Long.parseLong(rule.group(3)) * (rule.group(4).equals("m") ? 60 : 1);
      if (Pattern.compile(" or ")
          .splitAsStream(rule.group(2))
          .noneMatch(this::evaluateExpression)) {
        pendingSinceMillis.remove(name);
      } else if (nowMillis - pendingSinceMillis.computeIfAbsent(name, _ -> nowMillis)
          >= durationSeconds * 1000) {
        firedNames.add(name);
      }
    }
  }

  private boolean evaluateExpression(String text) {
    Matcher expression = EXPRESSION.matcher(text);
    if (!expression.matches()) {
      throw new IllegalArgumentException("cannot evaluate expression=" + text);
    }
    double threshold = Double.parseDouble(expression.group(4));
    boolean matched =
        lastScrape
            .lines()
            .filter(line -> line.matches(expression.group(2) + "[{ ].*"))
            .map(line -> line.substring(line.lastIndexOf(' ') + 1).replace("Inf", "Infinity"))
            .mapToDouble(Double::parseDouble)
            .anyMatch(
                value -> expression.group(3).equals(">") ? value > threshold : value == threshold);
    return matched != text.startsWith("absent(");
  }
}

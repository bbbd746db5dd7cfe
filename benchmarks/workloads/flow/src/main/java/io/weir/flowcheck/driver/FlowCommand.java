package io.weir.flowcheck.driver;

import io.weir.http.JsonFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code benchmarks/workloads/flow/run}. */
@Command(
    name = "benchmarks/workloads/flow/run",
    description = {
      "Runs flow control scenarios, each on a new cluster, and prints one line of JSON for each.",
      "Exits with 1 if a condition or a target is not met."
    })
@SuppressWarnings("NullAway.Init")
public final class FlowCommand implements Callable<Integer> {
  private static final int WARMUP_SECONDS = 20;
  private static final int ROUND_COUNT = 3;

  @Parameters(paramLabel = "SCENARIO", description = "${COMPLETION-CANDIDATES}. Default: all.")
  @Nullable List<Scenario> scenarios;

  @Option(names = "--rate", description = "Records/s of a paced source. Default: 100000.")
  long rate = 100_000;

  @Option(names = "--duration", description = "Seconds of the fault. Default: up to 600.")
  @Nullable Integer faultSeconds;

  @Option(names = "--project-root", required = true, hidden = true)
  Path projectRoot;

  @Option(names = "--directory", required = true, hidden = true)
  Path directory;

  @Option(names = "--base-port", required = true, hidden = true)
  int basePort;

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FlowCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    boolean passed = true;
    for (Scenario scenario : Objects.requireNonNullElse(scenarios, List.of(Scenario.values()))) {
      var load =
          new Load(
              rate,
              WARMUP_SECONDS,
              Objects.requireNonNullElse(faultSeconds, scenario.faultSeconds),
              ROUND_COUNT);
      try (var cluster = new Cluster(projectRoot, directory, basePort, scenario.workerCount)) {
        Report report = scenario.runScenario(cluster, load);
        System.out.println(JsonFormat.MAPPER.writeValueAsString(report));
        passed &= report.failures().isEmpty() && report.missedTargets().isEmpty();
      }
    }
    return passed ? 0 : 1;
  }
}

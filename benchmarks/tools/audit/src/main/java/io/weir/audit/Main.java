package io.weir.audit;

import static java.util.Objects.requireNonNullElse;

import io.weir.http.ApiClient;
import io.weir.http.Polling;
import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The audit's command line. The exit code is 1 after a violation. */
@Command(
    name = "audit",
    description = "Check P1 to P6 under load and faults.",
    subcommands = CommandLine.HelpCommand.class)
public final class Main {
  public static void main(String[] arguments) {
    Logger.getLogger("").setLevel(Level.SEVERE);
    System.exit(new CommandLine(new Main()).execute(arguments));
  }

  @Command(
      name = "local",
      description =
          "Start three brokers and a cluster on this machine, inject random faults, and check the trace.")
  int auditLocally(
      @Option(
              names = "--directory",
              required = true,
              description = "A new directory for the processes and the trace.")
          Path directory,
      @Option(
              names = "--faults",
              defaultValue = "200",
              description = "The number of faults and operations. Default: 200.")
          int faultCount,
      @Option(
              names = "--max-minutes",
              defaultValue = "1440",
              description = "End the faults earlier, after this time. Default: 1440.")
          int maxMinutes,
      @Option(names = "--seed", defaultValue = "1", description = "Default: 1.") long seed,
      @Option(
              names = "--rate",
              defaultValue = "10000",
              description = "Input records per second. Default: 10000.")
          int rate,
      @Option(
              names = "--backlog-seconds",
              defaultValue = "0",
              description = "Stop all workers for this long before the faults. Default: 0.")
          int backlogSeconds,
      @Option(names = "--param", paramLabel = "NAME=VALUE", description = "A job parameter.")
          @Nullable List<String> jobParameters,
      @Option(
              names = "--base-port",
              defaultValue = "27000",
              description = "The first of 32 free ports. Default: 27000.")
          int basePort,
      @Option(
              names = "--rolling-upgrade",
              description =
                  "Upgrade to the build of tests/build-next-release, back and again, between the faults.")
          boolean rollingUpgrade)
      throws IOException {
    var settings =
        new LocalProcesses.Settings(
            Path.of(System.getProperty("weir.root")),
            Files.createDirectory(directory).toRealPath(),
            basePort,
            "",
            true);
    List<RollingUpgrade.Step> upgradeSteps =
        rollingUpgrade ? RollingUpgrade.buildSteps(settings) : List.of();
    try (var audit = new LocalAudit(settings, rate, listParameters(jobParameters, true))) {
      if (backlogSeconds > 0) {
        audit.killNodes(settings.listWorkerIds());
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(backlogSeconds));
        audit.repairFaults();
      }
      new RandomFaults(audit, seed)
          .injectFaults(faultCount, Duration.ofMinutes(maxMinutes), upgradeSteps);
      return printReport(audit.finishAudit());
    }
  }

  @Command(
      name = "partitions",
      description =
          "Start each broker and node in its own network namespace, cut random links, and check the trace.")
  int auditPartitions(
      @Option(
              names = "--directory",
              required = true,
              description = "A new directory for the processes and the trace.")
          Path directory,
      @Option(names = "--faults", defaultValue = "20", description = "Default: 20.") int faultCount,
      @Option(names = "--seed", defaultValue = "1", description = "Default: 1.") long seed,
      @Option(
              names = "--rate",
              defaultValue = "1000",
              description = "Input records per second. Default: 1000.")
          int rate,
      @Option(
              names = "--kinds",
              split = ",",
              description = "Some of ${COMPLETION-CANDIDATES}. Default: all.")
          @Nullable List<RandomPartitions.Kind> kinds,
      @Option(names = "--param", paramLabel = "NAME=VALUE", description = "A job parameter.")
          @Nullable List<String> jobParameters,
      @Option(
              names = "--extended",
              description = "Use the zones and the whole job of the command local.")
          boolean extended)
      throws IOException {
    var settings =
        new LocalProcesses.Settings(
            Path.of(System.getProperty("weir.root")),
            Files.createDirectory(directory).toRealPath(),
            27000,
            "",
            extended);
    try (var network = new NetworkNamespaces(settings.listProcessIds());
        var audit =
            new LocalAudit(settings, rate, listParameters(jobParameters, extended), network)) {
      new RandomPartitions(audit, network, seed)
          .injectFaults(
              requireNonNullElse(kinds, List.of(RandomPartitions.Kind.values())), faultCount);
      return printReport(audit.finishAudit());
    }
  }

  @Command(
      name = "record",
      description =
          "Create the topics, write load and trace a cluster until the file DIRECTORY/stop appears.")
  void recordCluster(
      @Option(
              names = "--directory",
              required = true,
              description = "A new directory for the trace.")
          Path directory,
      @Option(names = "--bootstrap-servers", required = true) String bootstrapServers,
      @Option(names = "--coordinators", required = true, split = ",", paramLabel = "ID=HOST:PORT")
          Map<String, String> coordinators,
      @Option(names = "--secret-file", required = true) Path secretFile,
      @Option(
              names = "--rate",
              defaultValue = "10000",
              description = "Input records per second. Default: 10000.")
          int rate,
      @Option(names = "--extended", description = "The job has the parameter extended=true.")
          boolean extended)
      throws IOException {
    try (var trace = new Trace(Files.createDirectory(directory));
        var recorder =
            new Recorder(
                bootstrapServers,
                ApiClient.getHttpUrls(coordinators.values()),
                new ClusterSecret(Files.readString(secretFile)),
                trace,
                rate,
                extended)) {
      Polling.waitUntil(
          Duration.ofDays(1), "no file named stop", () -> Files.exists(directory.resolve("stop")));
      recorder.finishLoad(Duration.ofMinutes(4));
    }
  }

  @Command(name = "check", description = "Check a trace.")
  int checkTrace(
      @Option(names = "--directory", required = true, description = "The trace.") Path directory,
      @Option(
              names = "--clock-error-ms",
              defaultValue = "0",
              description = "The largest difference between the machines' clocks.")
          long clockErrorMillis,
      @Option(
              names = "--outage",
              arity = "2",
              paramLabel = "MILLIS",
              description =
                  "The start and end of a time without a coordinator majority and without other faults.")
          long @Nullable [] outageMillis)
      throws IOException {
    var trace = new Trace(directory.toRealPath());
    try (trace) {
      for (int index = 0; outageMillis != null && index < outageMillis.length; index += 2) {
        trace.appendRow(new Rows.Outage(outageMillis[index], outageMillis[index + 1], 1));
      }
    }
    return printReport(TraceChecker.checkTrace(trace, clockErrorMillis));
  }

  private static List<String> listParameters(@Nullable List<String> options, boolean extended) {
    var parameters = new ArrayList<>(requireNonNullElse(options, List.of()));
    parameters.add(AuditJob.EXTENDED_PARAMETER + "=" + extended);
    return parameters;
  }

  private static int printReport(Report report) {
    System.out.print(report);
    return report.listViolatedRules().isEmpty() ? 0 : 1;
  }
}

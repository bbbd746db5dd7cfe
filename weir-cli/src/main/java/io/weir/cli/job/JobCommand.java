package io.weir.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.api.connector.StartPosition;
import io.weir.cli.cluster.ClusterTarget;
import io.weir.http.ApiClient;
import io.weir.http.JobRequest;
import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.http.RepairRequest;
import io.weir.http.RewindRequest;
import io.weir.http.status.JobStatus;
import io.weir.protocol.job.RuntimeParameters;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Commands on jobs. Each returns once its change has taken effect. */
@Command(name = "job", description = "Submit, inspect, change, repair and cancel jobs.")
public final class JobCommand {
  private static final Duration TRANSITION_TIMEOUT = Duration.ofMinutes(5);
  private static final byte[] NO_BODY = new byte[0];

  /** What a submission and an update both take. */
  static final class SpecOptions {
    @Option(
        names = "--param",
        paramLabel = "NAME=VALUE",
        description = "A job parameter. Repeatable.")
    Map<String, String> parameters = new TreeMap<>();

    @Option(
        names = "--transport",
        paramLabel = "EDGE_PATTERN=NAME",
        description = "Use a transport on the matching edges; * matches any text. Repeatable.")
    @Nullable List<String> transports;

    @Option(
        names = "--parallelism",
        paramLabel = "N|auto",
        description =
            "Tasks per operator; 0 derives it from the cluster once, and auto whenever its workers change. Default: 0 for a new job, otherwise unchanged.")
    void setParallelism(String text) {
      if (text.equals("auto")) {
        followsWorkers = true;
        parallelism = 0;
      } else if (text.matches("-?[0-9]{1,9}")) {
        parallelism = Integer.valueOf(text);
      } else {
        // In quotes, a value from an argument file is masked.
        throw new ParameterException(
            command.commandLine(),
            "Invalid value for option '--parallelism': '"
                + text
                + "' is neither a number nor auto");
      }
    }

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    private @Nullable Integer parallelism;
    private boolean followsWorkers;

    @Option(
        names = "--class",
        paramLabel = "NAME",
        description = "The job's class in the JAR. Default: its manifest's Weir-Job.")
    @Nullable String jobClass;

    @Option(
        names = "--allow-dropped-state",
        paramLabel = "ID[:CHECK]",
        split = ",",
        description =
            "Accept one loss of an operator's stored state. The refusal prints the values.")
    List<String> droppedStateOverrides = new ArrayList<>();

    @Option(
        names = "--allow-dropped-output",
        description = "Discard the unpublished output of sinks that the graph no longer has.")
    boolean allowDroppedOutput;

    @Option(
        names = "--allow-partial-results",
        paramLabel = "ID[:CHECK]",
        split = ",",
        description =
            "Accept one cause of incomplete results of an operator. The refusal prints the values.")
    List<String> partialResultsOverrides = new ArrayList<>();

    @Option(
        names = "--allow-unequal-offsets",
        description =
            "Change a job whose regions cannot reach equal offsets. Each applies the change from its own.")
    boolean allowUnequalOffsets;

    @Option(
        names = "--previous-jar",
        paramLabel = "JAR",
        description =
            "The JAR with which an earlier release wrote the state, to check the graph against.")
    @Nullable Path previousJar;

    @Option(
        names = "--previous-param",
        paramLabel = "NAME=VALUE",
        description = "A parameter of the job that --previous-jar ran. Repeatable.")
    Map<String, String> previousParameters = new TreeMap<>();

    byte[] createRequest(
        ApiClient client, @Nullable String name, @Nullable Path jar, @Nullable String savepoint)
        throws IOException {
      if (!droppedStateOverrides.isEmpty()) {
        parameters.put(
            RuntimeParameters.ALLOW_DROPPED_STATE, String.join(",", droppedStateOverrides));
      }
      if (jobClass != null && jar == null) {
        throw new IllegalArgumentException("--class needs --jar");
      }
      if (followsWorkers) {
        parameters.put(RuntimeParameters.AUTO_PARALLELISM, "true");
      }
      if (allowUnequalOffsets) {
        parameters.put(RuntimeParameters.ALLOW_UNEQUAL_OFFSETS, "true");
      }
      if (!partialResultsOverrides.isEmpty()) {
        parameters.put(
            RuntimeParameters.ALLOW_PARTIAL_RESULTS, String.join(",", partialResultsOverrides));
      }
      if (allowDroppedOutput) {
        parameters.put(RuntimeParameters.ALLOW_DROPPED_OUTPUT, "true");
      }
      return JsonFormat.MAPPER.writeValueAsBytes(
          new JobRequest(
              name,
              jar == null ? null : JarUpload.uploadJar(client, jar, jobClass),
              parameters,
              transports,
              parallelism,
              savepoint == null ? null : SavepointCommand.resolveLocation(savepoint),
              previousJar == null ? null : JarUpload.uploadJar(client, previousJar, null),
              previousParameters));
    }
  }

  @Command(name = "submit", description = "Start a job, and return when it runs.")
  void submitJob(
      @Mixin ClusterTarget target,
      @Mixin SpecOptions options,
      @Parameters(paramLabel = "JAR") Path jar,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "The job's name.")
          String name,
      @Option(
              names = "--savepoint",
              paramLabel = "LOCATION",
              description = "Start with the state of this savepoint.")
          @Nullable String savepoint,
      @Option(
              names = "--reset-sink",
              paramLabel = "SINK",
              description =
                  "Continue this sink although its destination does not match the savepoint, as when it is new or has later output. Output may repeat or be missing. Repeatable.")
          @Nullable List<String> resetSinkIds,
      @Option(
              names = "--link-savepoint",
              description =
                  "Read the savepoint's state files instead of copying them. It must be in the cluster's store, and stay there while the job exists.")
          boolean linkSavepoint)
      throws IOException {
    if (linkSavepoint) {
      options.parameters.put(RuntimeParameters.LINK_SAVEPOINT, "true");
    }
    if (resetSinkIds != null) {
      options.parameters.put(RuntimeParameters.RESET_SINKS, String.join(",", resetSinkIds));
    }
    ApiClient client = target.createClient();
    JsonNode response =
        client.postBody("/api/jobs", options.createRequest(client, name, jar, savepoint), false);
    printWarnings(response);
    waitUntilRunning(client, response.path("id").asText());
  }

  @Command(
      name = "update",
      aliases = {"resume", "rescale", "upgrade"},
      description =
          "Continue a running or stopped job from its state, with another JAR, parameters, transports or parallelism.")
  void updateJob(
      @Mixin ClusterTarget target,
      @Mixin SpecOptions options,
      @Parameters(paramLabel = "JOB") String job,
      @Option(names = "--jar", paramLabel = "JAR", description = "The new JAR.") @Nullable Path jar)
      throws IOException {
    ApiClient client = target.createClient();
    String jobId = resolveJobId(client, job);
    printWarnings(
        client.postBody(
            getPath(jobId) + "/update", options.createRequest(client, null, jar, null), false));
    waitUntilRunning(client, jobId);
  }

  /** The position of a rewind. */
  static final class RewindTarget {
    @Option(
        names = "--to-time",
        paramLabel = "INSTANT",
        description =
            "Each partition's first record from this time on, such as 2027-01-31T12:00:00Z.")
    @Nullable String time;

    @Option(
        names = "--to",
        paramLabel = "POSITION",
        description = "earliest, latest, group:NAME or offsets:PARTITION=OFFSET,...")
    @Nullable String position;

    String formatPosition() {
      if (time != null && !(StartPosition.parseText(time) instanceof StartPosition.Time)) {
        throw new IllegalArgumentException("--to-time=" + time + " is not a time: use --to");
      }
      return time != null ? time : Objects.requireNonNull(position);
    }
  }

  @Command(
      name = "rewind",
      description =
          "Read all sources again from an earlier position. It first prints what will repeat.")
  void rewindJob(
      @Mixin ClusterTarget target,
      @Parameters(paramLabel = "JOB") String job,
      @ArgGroup(multiplicity = "1") RewindTarget rewindTarget,
      @Option(
              names = "--param",
              paramLabel = "NAME=VALUE",
              description = "A job parameter that changes with the rewind. Repeatable.")
          @Nullable Map<String, String> changedParameters,
      @Option(
              names = "--allow-dropped-state",
              paramLabel = "ID",
              split = ",",
              description = "Drop the state of this operator. The refusal prints the values.")
          @Nullable List<String> droppedIds,
      @Option(
              names = "--allow-partial-results",
              paramLabel = "ID:CHECK",
              split = ",",
              description =
                  "Accept one cause of incomplete results. The refusal prints the values.")
          @Nullable List<String> partialResultsOverrides,
      @Option(names = "--dry-run", description = "Only print what would repeat, and any refusal.")
          boolean dryRun)
      throws IOException {
    var parameters = new TreeMap<String, String>();
    if (changedParameters != null) {
      parameters.putAll(changedParameters);
    }
    if (droppedIds != null) {
      parameters.put(RuntimeParameters.ALLOW_DROPPED_STATE, String.join(",", droppedIds));
    }
    if (partialResultsOverrides != null) {
      parameters.put(
          RuntimeParameters.ALLOW_PARTIAL_RESULTS, String.join(",", partialResultsOverrides));
    }
    String position = rewindTarget.formatPosition();
    ApiClient client = target.createClient();
    String jobId = resolveJobId(client, job);
    JsonNode preview = requestRewind(client, jobId, new RewindRequest(position, parameters, true));
    printWarnings(preview);
    // The preview can have older offsets than the rewind, which therefore decides for itself.
    if (dryRun && !preview.path("refusals").isEmpty()) {
      throw new IllegalArgumentException(preview.path("refusals").get(0).asText());
    }
    if (!dryRun) {
      var _ = requestRewind(client, jobId, new RewindRequest(position, parameters, false));
      waitUntilRunning(client, jobId);
    }
  }

  private static JsonNode requestRewind(ApiClient client, String jobId, RewindRequest request)
      throws IOException {
    return client.postBody(
        getPath(jobId) + "/rewind", JsonFormat.MAPPER.writeValueAsBytes(request), false);
  }

  @Command(
      name = "stop",
      description = "Stop a job, also a failing one, and keep its state for job resume.")
  void stopJob(
      @Mixin ClusterTarget target,
      @Parameters(paramLabel = "JOB") String job,
      @Option(
              names = "--savepoint",
              paramLabel = "LOCATION",
              description = "Also write the final state to this empty directory or store URI.")
          @Nullable String savepoint)
      throws IOException {
    ApiClient client = target.createClient();
    String jobId = resolveJobId(client, job);
    byte[] request =
        savepoint == null
            ? NO_BODY
            : JsonFormat.MAPPER.writeValueAsBytes(
                Map.of("checked_location", SavepointCommand.resolveLocation(savepoint)));
    printWarnings(client.postBody(getPath(jobId) + "/stop", request, false));
    System.out.println("job " + job + " has stopped");
    if (savepoint != null) {
      System.out.println(
          SavepointCommand.formatSavepoint(
              SavepointCommand.requestSavepoint(client, jobId, savepoint)));
    }
  }

  @Command(
      name = "repair",
      description = "Change the stored position, time or progress of a source or sink, once.")
  void repairJob(
      @Mixin ClusterTarget target,
      @Parameters(
              index = "0",
              paramLabel = "ACTION",
              description =
                  "For a source: set-position, accept-log, skip-record or reset-time. For a sink: take-over-sink, reset-sink or divert-record.")
          String action,
      @Parameters(index = "1", paramLabel = "JOB") String job,
      @Option(
              names = "--operator",
              required = true,
              paramLabel = "ID",
              description = "The source or sink. For set-position, REGION/ID selects one copy.")
          String operator,
      @Option(
              names = "--partition",
              paramLabel = "N",
              description = "A partition of the source. Default: all.")
          @Nullable Integer partition,
      @Option(
              names = "--offset",
              paramLabel = "N|earliest|latest|skip-removed",
              description =
                  "For set-position: the next offset to read. For skip-record: the record to drop. For reset-time: the only record to move.")
          @Nullable String offset,
      @Option(
              names = "--time",
              paramLabel = "INSTANT",
              description = "For reset-time: the new time, such as 2027-01-31T12:00:00Z.")
          @Nullable String time)
      throws IOException {
    byte[] request =
        JsonFormat.MAPPER.writeValueAsBytes(
            new RepairRequest(action, operator, partition, offset, time));
    ApiClient client = target.createClient();
    JsonNode repair =
        client.postBody(getPath(resolveJobId(client, job)) + "/repairs", request, false);
    JobStatus.Repair result = JsonFormat.MAPPER.treeToValue(repair, JobStatus.Repair.class);
    if (!result.reason().isEmpty()) {
      throw new IllegalArgumentException(
          "a region has refused the repair, and the others have taken it: "
              + StatusText.formatRepair(result));
    }
    System.out.println(StatusText.formatRepair(result));
  }

  @Command(
      name = "cancel",
      description = "Publish a job's committed output, end the job and delete its state.")
  void cancelJob(
      @Mixin ClusterTarget target,
      @Parameters(paramLabel = "JOB") String job,
      @Option(
              names = "--allow-dropped-output",
              description = "End the job at once, and discard the output that is not published.")
          boolean allowDroppedOutput)
      throws IOException {
    ApiClient client = target.createClient();
    String jobId = resolveJobId(client, job);
    byte[] request =
        JsonFormat.MAPPER.writeValueAsBytes(Map.of("allow_dropped_output", allowDroppedOutput));
    Polling.waitUntil(
        TRANSITION_TIMEOUT,
        "job " + job + " has not ended",
        () -> client.postBody(getPath(jobId) + "/cancel", request, true).path("done").asBoolean());
    System.out.println("job " + job + " has ended");
  }

  @Command(name = "status", description = "Show a job, by name or id.")
  void printStatus(
      @Mixin ClusterTarget target,
      @Parameters(paramLabel = "JOB") String job,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    JsonNode status = target.createClient().getJson(getPath(job));
    System.out.print(json ? status + "\n" : StatusText.formatStatus(parseStatus(status)));
  }

  @Command(name = "list", description = "List all jobs.")
  void listJobs(
      @Mixin ClusterTarget target,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    JsonNode jobs = target.createClient().getJson("/api/jobs");
    System.out.print(
        json
            ? jobs + "\n"
            : StatusText.formatJobs(
                List.of(JsonFormat.MAPPER.treeToValue(jobs, JobStatus[].class))));
  }

  @Command(name = "graph", description = "Print a job's graph in the DOT language.")
  void printGraph(@Mixin ClusterTarget target, @Parameters(paramLabel = "JOB") String job)
      throws IOException {
    System.out.print(DotFormat.formatGraph(fetchStatus(target.createClient(), job)));
  }

  static void printWarning(String warning) {
    System.err.println("weir: warning: " + warning);
  }

  static void printWarnings(JsonNode response) {
    response.path("warnings").forEach(warning -> printWarning(warning.asText()));
    response.path("notices").forEach(notice -> System.out.println(notice.asText()));
  }

  private static void waitUntilRunning(ApiClient client, String job) throws IOException {
    var check = new StartCheck(fetchStatus(client, job).attempt());
    JobStatus started =
        Polling.waitUntilPresent(
            TRANSITION_TIMEOUT,
            "job " + job + " does not run yet",
            () -> Optional.of(fetchStatus(client, job)).filter(check::hasStarted));
    System.out.println(
        "job " + started.name() + " is " + started.state() + " with id " + started.id());
  }

  /** A name can pass to another job between two requests of one command. */
  static String resolveJobId(ApiClient client, String job) throws IOException {
    return client.getJson(getPath(job)).path("id").asText();
  }

  private static JobStatus fetchStatus(ApiClient client, String job) throws IOException {
    return parseStatus(client.getJson(getPath(job)));
  }

  private static JobStatus parseStatus(JsonNode status) throws IOException {
    return JsonFormat.MAPPER.treeToValue(status, JobStatus.class);
  }

  static String getPath(String job) {
    return "/api/jobs/" + URLEncoder.encode(job, StandardCharsets.UTF_8).replace("+", "%20");
  }
}

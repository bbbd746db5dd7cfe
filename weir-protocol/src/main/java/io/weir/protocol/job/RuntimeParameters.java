package io.weir.protocol.job;

import io.weir.api.ParameterNames;
import io.weir.api.Parameters;
import io.weir.api.connector.ServerIdProvider;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The job parameters that Weir itself reads, and the checks of the names that a user gives. */
public final class RuntimeParameters {
  /** The overrides with which one request loses stored state. See {@code UpdateCheck}. */
  public static final String ALLOW_DROPPED_STATE = "weir.allow-dropped-state";

  /** Lets one submission or update discard the unpublished output of a sink that it removes. */
  public static final String ALLOW_DROPPED_OUTPUT = "weir.allow-dropped-output";

  /**
   * The ids of the sinks, with commas between them, that a job from a savepoint continues whatever
   * their progress is.
   */
  public static final String RESET_SINKS = "weir.reset-sinks";

  /** The overrides with which one request accepts incomplete results. See {@code UpdateCheck}. */
  public static final String ALLOW_PARTIAL_RESULTS = "weir.allow-partial-results";

  /** The lateness under which release 0.1.0 wrote the state, as {@code SOURCE_ID:MILLISECONDS}. */
  public static final String PREVIOUS_LATENESS = "weir.previous-lateness-ms";

  /**
   * How far a source's timestamps can be ahead of those of its log, as {@code
   * SOURCE_ID:MILLISECONDS}. A start then bounds the skipped records' times without reading them.
   */
  public static final String MAX_SKEW = "weir.max-skew-ms";

  /** Lets one change of a job's code take effect at other offsets in each of its regions. */
  public static final String ALLOW_UNEQUAL_OFFSETS = "weir.allow-unequal-offsets";

  /** With {@code true}, the leader rescales the job to the threads of the available workers. */
  public static final String AUTO_PARALLELISM = "weir.auto-parallelism";

  /**
   * The log to which declared regions append their checkpoints. It replaces a PUT on the output's
   * path with a replicated append, and saves most PUTs. It is off since the last second of state
   * then depends on a second system, which the coordinators must reach. Turn it on if the store's
   * PUT is slower than an append. See journal/checkpoint-log.md.
   */
  public static final String CHECKPOINT_LOG = "weir.checkpoint-log";

  /** With a checkpoint log, the number of checkpoints of which one also goes to the store. */
  public static final String CONSOLIDATION_INTERVAL = "weir.consolidation-interval";

  /** Lets a new job read its savepoint's state files instead of copying them. */
  public static final String LINK_SAVEPOINT = "weir.link-savepoint";

  /**
   * Lets one submission or update move keys to the partitions that a sink's destination has gained.
   */
  public static final String REPARTITION_SINKS = "weir.repartition-sinks";

  /** The longest time for which wall-clock timers wait for producers after a source's outage. */
  public static final String MAX_RECONNECT = "weir.max-reconnect-ms";

  /** The limit of the records that wait in one task for log time or for earlier records. */
  public static final String MAX_WAITING_BYTES = "weir.max-waiting-bytes";

  public static final String NARROW_PARALLELISM = "weir.narrow-parallelism";

  /** The number of workers from which a vertex counts as wide. */
  public static final String RELAY_MIN_WORKERS = "weir.relay-min-workers";

  /** The directory or store URI below which the leader writes savepoints on a schedule. */
  public static final String SAVEPOINT_LOCATION = "weir.savepoint-location";

  public static final String SAVEPOINT_INTERVAL = "weir.savepoint-interval-seconds";

  /** How many of the scheduled savepoints are kept. */
  public static final String SAVEPOINT_COUNT = "weir.savepoint-count";

  /** The least worker count of each small region, for an input that one machine cannot receive. */
  public static final String SMALL_REGION_MIN_WORKERS = "weir.small-region-min-workers";

  /** With {@code false}, small regions have no standby, and keep the longer failure timeout. */
  public static final String STANDBY = "weir.standby";

  public static final String STORE_READ_MEGABYTES = "weir.store-read-megabytes-per-second";
  public static final String STORE_READ_REQUESTS = "weir.store-read-requests-per-second";

  /** The number of workers from which they form write groups. */
  public static final String WRITE_GROUP_MIN_WORKERS = "weir.write-group-min-workers";

  /**
   * Only the leader sets it, to plan an update that keeps the connection settings. An unchanged
   * sink whose destination does not answer then keeps its plan.
   */
  public static final String UNCHANGED_SINKS = "weir.unchanged-sinks";

  /**
   * Only the leader sets it, to plan a restore. With a sink id appended, it names that sink's
   * destination in the savepoint.
   */
  public static final String SAVED_DESTINATION_PREFIX = "weir.saved-destination.";

  /** Only the leader sets it, to plan a rewind: the position at which all sources start. */
  public static final String REWIND_POSITION = "weir.rewind-position";

  /** The former parameters of {@link InputRules}, which an update removes from a stored job. */
  private static final List<String> REMOVED_NAMES =
      List.of("weir.confirm-time-jumps", "weir.detect-tombstones");

  private static final List<String> REQUEST_SCOPED_NAMES =
      List.of(
          ALLOW_DROPPED_OUTPUT,
          ALLOW_DROPPED_STATE,
          ALLOW_PARTIAL_RESULTS,
          ALLOW_UNEQUAL_OFFSETS,
          REPARTITION_SINKS);

  private static final List<String> NAMES =
      List.of(
          ALLOW_DROPPED_OUTPUT,
          ALLOW_DROPPED_STATE,
          ALLOW_PARTIAL_RESULTS,
          ALLOW_UNEQUAL_OFFSETS,
          AUTO_PARALLELISM,
          CHECKPOINT_LOG,
          CONSOLIDATION_INTERVAL,
          LINK_SAVEPOINT,
          MAX_RECONNECT,
          MAX_SKEW,
          MAX_WAITING_BYTES,
          NARROW_PARALLELISM,
          PREVIOUS_LATENESS,
          RELAY_MIN_WORKERS,
          REPARTITION_SINKS,
          RESET_SINKS,
          SAVEPOINT_COUNT,
          SAVEPOINT_INTERVAL,
          SAVEPOINT_LOCATION,
          SMALL_REGION_MIN_WORKERS,
          STANDBY,
          STORE_READ_MEGABYTES,
          STORE_READ_REQUESTS,
          WRITE_GROUP_MIN_WORKERS);
  private static final int MAX_WARNING_COUNT = 100;
  private static final Pattern SOURCE_MILLIS_PATTERN = Pattern.compile("([^:]+):(\\d{1,18})");

  private RuntimeParameters() {}

  /** Throws IllegalArgumentException for an invalid value. */
  public static int readMaxReconnectMillis(Map<String, String> parameters) {
    return new Parameters(parameters).getInt(MAX_RECONNECT, 30_000, 0);
  }

  /** Throws IllegalArgumentException for an unknown name with the prefix {@code weir.}. */
  public static void checkNames(Collection<String> givenNames) {
    for (String name : givenNames) {
      if (REMOVED_NAMES.contains(name)) {
        throw new IllegalArgumentException(
            "parameter %s no longer exists: declare withoutJumpConfirmation() or withTombstonesAsHeartbeats() in each source's EventTime"
                .formatted(name));
      }
      if (name.startsWith("weir.") && !NAMES.contains(name) && !isServerId(name)) {
        throw new IllegalArgumentException(
            "parameter " + name + " is unknown" + suggestName(name, NAMES));
      }
    }
  }

  /**
   * Returns a warning for each given name that neither Weir nor the job has read. It is no error,
   * since the job may read it later.
   */
  public static List<String> listWarnings(Collection<String> givenNames, List<String> readNames) {
    var knownNames = new LinkedHashSet<>(readNames);
    knownNames.addAll(NAMES);
    return givenNames.stream()
        .filter(name -> !knownNames.contains(name) && !isServerId(name))
        .sorted()
        .limit(MAX_WARNING_COUNT)
        .map(
            name ->
                "the job built its graph without reading parameter "
                    + name
                    + suggestName(name, knownNames))
        .toList();
  }

  /** Returns a mutable copy of the parameters that a job's next update inherits. */
  public static Map<String, String> selectPersistent(Map<String, String> jobParameters) {
    var persistent = new TreeMap<>(jobParameters);
    REMOVED_NAMES.forEach(persistent::remove);
    REQUEST_SCOPED_NAMES.forEach(persistent::remove);
    return persistent;
  }

  public static boolean readAutoParallelism(Map<String, String> jobParameters) {
    return new Parameters(jobParameters)
        .getChoice(AUTO_PARALLELISM, "false", "true")
        .equals("true");
  }

  public static List<String> listResetSinkIds(Map<String, String> jobParameters) {
    String sinkIds = jobParameters.get(RESET_SINKS);
    return sinkIds == null ? List.of() : List.of(sinkIds.split(",", -1));
  }

  /** Parses the parameter {@code name}, a list of {@code SOURCE_ID:MILLISECONDS}. */
  public static Map<String, Long> readMillisBySource(
      Map<String, String> jobParameters, String name) {
    var millisById = new HashMap<String, Long>();
    String text = jobParameters.getOrDefault(name, "");
    for (String entry : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      Matcher matcher = SOURCE_MILLIS_PATTERN.matcher(entry.strip());
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "parameter %s=%s is not a list of SOURCE_ID:MILLISECONDS, separated by commas"
                .formatted(name, text));
      }
      millisById.put(matcher.group(1), Long.parseLong(matcher.group(2)));
    }
    return millisById;
  }

  public static long readMaxWaitingBytes(Map<String, String> jobParameters) {
    return new Parameters(jobParameters).getLong(MAX_WAITING_BYTES, 4L << 30, 1024);
  }

  public static int readSmallRegionMinWorkers(Map<String, String> jobParameters) {
    return new Parameters(jobParameters).getInt(SMALL_REGION_MIN_WORKERS, 1, 1);
  }

  public static boolean readStandby(Map<String, String> jobParameters) {
    return new Parameters(jobParameters).getChoice(STANDBY, "true", "false").equals("true");
  }

  static boolean affectsResults(String name) {
    return !name.startsWith("weir.");
  }

  /** The status shows these among a job's parameters, so a request may repeat them. */
  private static boolean isServerId(String name) {
    return name.startsWith(ServerIdProvider.PARAMETER_PREFIX);
  }

  private static String suggestName(String name, Collection<String> knownNames) {
    return "; the nearest known name is "
        + ParameterNames.findNearest(name, knownNames).orElseThrow();
  }
}

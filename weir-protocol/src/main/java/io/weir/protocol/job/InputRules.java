package io.weir.protocol.job;

import io.weir.api.Parameters;
import java.util.Map;

/**
 * How a job interprets its input logs, where a source does not specify it. Updates and savepoints
 * keep the rules.
 *
 * @param confirmsTimeJumps false if any timestamp advances the log time at once
 * @param detectsTombstones false if a keyed record with a null value is a heartbeat
 */
public record InputRules(boolean confirmsTimeJumps, boolean detectsTombstones) {
  public static final String CONFIRM_TIME_JUMPS = "weir.confirm-time-jumps";
  public static final String DETECT_TOMBSTONES = "weir.detect-tombstones";

  /** The rules of a new job. */
  public static final InputRules DEFAULT = new InputRules(true, true);

  /** Returns these rules, except those that the job's {@code parameters} set. */
  public InputRules applyParameters(Map<String, String> parameters) {
    var reader = new Parameters(parameters);
    return new InputRules(
        parseBoolean(reader, CONFIRM_TIME_JUMPS, confirmsTimeJumps),
        parseBoolean(reader, DETECT_TOMBSTONES, detectsTombstones));
  }

  private static boolean parseBoolean(Parameters parameters, String name, boolean defaultValue) {
    return Boolean.parseBoolean(
        parameters.getChoice(name, String.valueOf(defaultValue), String.valueOf(!defaultValue)));
  }
}

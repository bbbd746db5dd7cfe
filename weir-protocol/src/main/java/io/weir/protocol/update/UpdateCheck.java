package io.weir.protocol.update;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_DROPPED_STATE;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_PARTIAL_RESULTS;

import java.util.Arrays;
import java.util.Map;

/**
 * A check of an update that the user can disable for one operator. The job parameter of each holds
 * a list of overrides, separated by commas. An override is an operator id with the check's suffix,
 * so it disables no other check, and none of another operator.
 */
public enum UpdateCheck {
  /** The graph lacks the operator, or one of its states. */
  DROPPED_STATE(ALLOW_DROPPED_STATE, ""),
  /** A stored type of the operator has lost a component. */
  DROPPED_COMPONENTS(ALLOW_DROPPED_STATE, ":components"),
  /** The consumer moves across an operator that retains records. */
  MOVED_INPUT(ALLOW_DROPPED_STATE, ":input"),
  /** A new window or interval join lacks the records that its sources have read. */
  EARLIER_RECORDS(ALLOW_PARTIAL_RESULTS, ""),
  /** A stored type of the operator has gained a component without a default. */
  ADDED_COMPONENTS(ALLOW_PARTIAL_RESULTS, ":components"),
  /** A default that the operator's stored values depend on has changed. */
  CHANGED_DEFAULTS(ALLOW_PARTIAL_RESULTS, ":defaults"),
  /** The bounded source has gained partitions. */
  ADDED_PARTITIONS(ALLOW_PARTIAL_RESULTS, ":partitions"),
  /** The source has a finished partition, and may have become unbounded. */
  FINISHED_PARTITIONS(ALLOW_PARTIAL_RESULTS, ":finished"),
  /** Records wait in the join without the order that a new consumer needs. */
  UNKNOWN_ORDER(ALLOW_PARTIAL_RESULTS, ":order"),
  /** The code changes while records wait in the operator that have also passed around it. */
  CHANGED_CODE(ALLOW_PARTIAL_RESULTS, ":code");

  private final String parameterName;
  private final String suffix;

  UpdateCheck(String parameterName, String suffix) {
    this.parameterName = parameterName;
    this.suffix = suffix;
  }

  public boolean isDisabled(Map<String, String> jobParameters, String operatorId) {
    return Arrays.stream(jobParameters.getOrDefault(parameterName, "").split(","))
        .anyMatch(override -> override.strip().equals(formatOverride(operatorId)));
  }

  /** Returns the command line option that disables this check for {@code operatorId}. */
  public String formatOption(String operatorId) {
    return getOptionName() + "=" + formatOverride(operatorId);
  }

  String getOptionName() {
    return parameterName.replace("weir.", "--");
  }

  String formatOverride(String operatorId) {
    return operatorId + suffix;
  }
}

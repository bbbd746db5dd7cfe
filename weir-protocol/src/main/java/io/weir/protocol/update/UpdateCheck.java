package io.weir.protocol.update;

import static io.weir.protocol.job.RuntimeParameters.ALLOW_DROPPED_STATE;
import static io.weir.protocol.job.RuntimeParameters.ALLOW_PARTIAL_RESULTS;

import io.weir.protocol.job.JobPlan;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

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
  /** The operator's key function gives a record another key than the stored state has. */
  CHANGED_KEY(ALLOW_PARTIAL_RESULTS, ":key"),
  /** The bounded source has gained partitions. */
  ADDED_PARTITIONS(ALLOW_PARTIAL_RESULTS, ":partitions"),
  /** The source has a finished partition, and may have become unbounded. */
  FINISHED_PARTITIONS(ALLOW_PARTIAL_RESULTS, ":finished"),
  /** Records wait in the join without the order that a new consumer needs. */
  UNKNOWN_ORDER(ALLOW_PARTIAL_RESULTS, ":order"),
  /** Windows lack the records before the source's start, and are published all the same. */
  SKIPPED_RECORDS(ALLOW_PARTIAL_RESULTS, ":start"),

  /** The temporal join may lack versions that its lookups need. */
  MISSING_VERSIONS(ALLOW_PARTIAL_RESULTS, ":versions"),

  /** A rewind moves the source past records that it has not read. */
  UNREAD_RECORDS(ALLOW_PARTIAL_RESULTS, ":forward"),

  /** A rewind drops records in channels that may precede the source's new position. */
  RECORDS_IN_FLIGHT(ALLOW_PARTIAL_RESULTS, ":in-flight"),

  /** The code changes while records wait in the operator that have also passed around it. */
  CHANGED_CODE(ALLOW_PARTIAL_RESULTS, ":code");

  private final String parameterName;
  private final String suffix;

  UpdateCheck(String parameterName, String suffix) {
    this.parameterName = parameterName;
    this.suffix = suffix;
  }

  /**
   * Throws an IllegalArgumentException for an override that names no check of an operator.
   *
   * @param presentParameters those of the job's last request, whose overrides can be repeated
   * @param plans those before and after the request
   */
  public static void checkOverrides(
      Map<String, String> jobParameters,
      Map<String, String> presentParameters,
      Collection<JobPlan> plans) {
    var operatorIds = new TreeSet<String>();
    plans.forEach(plan -> operatorIds.addAll(plan.listOperatorIds()));
    for (UpdateCheck option : List.of(DROPPED_STATE, EARLIER_RECORDS)) {
      List<String> suffixes =
          Arrays.stream(values())
              .filter(check -> check.parameterName.equals(option.parameterName))
              .map(check -> check.suffix)
              .toList();
      var known = new HashSet<>(option.listOverrides(presentParameters));
      operatorIds.forEach(id -> suffixes.forEach(suffix -> known.add(id + suffix)));
      for (String override : option.listOverrides(jobParameters)) {
        if (!known.contains(override)) {
          throw new IllegalArgumentException(
              "%s=%s is none of the operator ids %s, alone or with one of the suffixes %s: remove it. A refusal prints the values that the request needs"
                  .formatted(
                      option.getOptionName(),
                      override,
                      operatorIds,
                      suffixes.stream().filter(suffix -> !suffix.isEmpty()).toList()));
        }
      }
    }
  }

  public boolean isDisabled(Map<String, String> jobParameters, String operatorId) {
    return listOverrides(jobParameters).contains(formatOverride(operatorId));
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

  private List<String> listOverrides(Map<String, String> jobParameters) {
    return Arrays.stream(jobParameters.getOrDefault(parameterName, "").split(","))
        .map(String::strip)
        .filter(override -> !override.isEmpty())
        .toList();
  }
}

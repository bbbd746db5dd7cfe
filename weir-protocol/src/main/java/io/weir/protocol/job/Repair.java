package io.weir.protocol.job;

import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An explicit change to the state of one source or sink. Its tasks apply it to the state that they
 * restore, so their first snapshots contain it. See {@link Deployment#repairs}.
 *
 * @param id increases with each repair of a job, also after a savepoint
 * @param operatorId for {@code set-position}, {@code REGION/ID} selects one copy of a shared source
 * @param partition null for all partitions
 * @param offset the next offset to read, one of the constants, or the offset of the record to skip
 *     or to reset
 */
public record Repair(
    int id,
    Action action,
    String operatorId,
    @Nullable Integer partition,
    @Nullable Long offset,
    @Nullable Long timeMillis) {
  public static final long EARLIEST_OFFSET = -1;
  public static final long LATEST_OFFSET = -2;

  /** Moves a position to the start of the log only if it lies before it. */
  public static final long SKIP_REMOVED_OFFSET = -3;

  /** What a repair does, to which kind of operator, and with which arguments. */
  public enum Action {
    SET_POSITION,
    ACCEPT_LOG,
    SKIP_RECORD,
    RESET_TIME,
    TAKE_OVER_SINK,
    RESET_SINK,
    DIVERT_RECORD;

    /** Throws an IllegalArgumentException for an unknown {@code name}. */
    public static Action parseName(String name) {
      return Arrays.stream(values())
          .filter(action -> action.getName().equals(name))
          .findFirst()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "action=\"%s\" is none of %s"
                          .formatted(name, Arrays.stream(values()).map(Action::getName).toList())));
    }

    /** Returns the name in commands, such as {@code set-position}. */
    public String getName() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns the command line, without the action's own arguments. */
    public String formatCommand(String jobName, String operatorId) {
      return "weir job repair %s %s --operator %s".formatted(getName(), jobName, operatorId);
    }

    private JobPlan.VertexKind getVertexKind() {
      return switch (this) {
        case SET_POSITION, ACCEPT_LOG, SKIP_RECORD, RESET_TIME -> JobPlan.VertexKind.SOURCE;
        case TAKE_OVER_SINK, RESET_SINK, DIVERT_RECORD -> JobPlan.VertexKind.SINK;
      };
    }

    private Set<String> getArgumentNames() {
      return switch (this) {
        case SET_POSITION, SKIP_RECORD -> Set.of("partition", "offset");
        case ACCEPT_LOG -> Set.of("partition");
        case RESET_TIME -> Set.of("partition", "offset", "time");
        case TAKE_OVER_SINK, RESET_SINK, DIVERT_RECORD -> Set.of();
      };
    }
  }

  public Repair withId(int assignedId) {
    return new Repair(assignedId, action, operatorId, partition, offset, timeMillis);
  }

  /** Gives a {@code reset-time} without a time or an offset the time {@code epochMillis}. */
  public Repair withDefaultTime(long epochMillis) {
    return action == Action.RESET_TIME && timeMillis == null && offset == null
        ? new Repair(id, action, operatorId, partition, offset, epochMillis)
        : this;
  }

  /** Returns true for a {@code reset-time} of one record, which keeps its partition's log time. */
  public boolean resetsRecordTime() {
    return action == Action.RESET_TIME && offset != null;
  }

  /** Returns true for a {@code reset-time} that lowers the log times of whole partitions. */
  public boolean resetsPartitionTime() {
    return action == Action.RESET_TIME && offset == null;
  }

  /** Returns {@code operatorId} without its region. */
  public String getVertexId() {
    return operatorId.substring(operatorId.indexOf('/') + 1);
  }

  public boolean coversRegion(RegionRole region) {
    return !operatorId.contains("/") || operatorId.equals(formatCopyId(region, getVertexId()));
  }

  /** Returns the {@code operatorId} that selects only {@code region}'s copy of a source. */
  public static String formatCopyId(RegionRole region, String vertexId) {
    return region.name() + "/" + vertexId;
  }

  /** Returns true if the copies that this repair does not select raise their offset bases. */
  public boolean advancesOtherCopies() {
    return action == Action.SET_POSITION
        && operatorId.indexOf('/') > 0
        && !Objects.equals(offset, SKIP_REMOVED_OFFSET);
  }

  /**
   * Returns a repair that only raises the offset bases of the same partitions: it selects no copy,
   * and its offset is above all skipped ones.
   */
  public Repair createBaseAdvance() {
    return new Repair(id, action, "/" + getVertexId(), partition, Long.MAX_VALUE, null);
  }

  /** Returns true for a result of {@link #createBaseAdvance}. */
  public boolean isBaseAdvance() {
    return operatorId.startsWith("/");
  }

  public boolean coversPartition(int partitionIndex) {
    return partition == null || partition == partitionIndex;
  }

  /** Returns the command line that requests this repair. */
  public String formatCommand(String jobName) {
    return action.formatCommand(jobName, operatorId)
        + (partition == null ? "" : " --partition " + partition)
        + (offset == null ? "" : " --offset " + formatOffset(offset))
        + (timeMillis == null ? "" : " --time " + Instant.ofEpochMilli(timeMillis));
  }

  /** Throws an IllegalArgumentException unless the arguments suit the action and {@code plan}. */
  public void checkArguments(JobPlan plan) {
    var operatorIds =
        plan.vertices().stream()
            .filter(vertex -> vertex.kind() == action.getVertexKind())
            .map(JobPlan.Vertex::id)
            .toList();
    if (!operatorIds.contains(action == Action.SET_POSITION ? getVertexId() : operatorId)) {
      throw new IllegalArgumentException(
          "operator=\"%s\" is none of the job's %ss %s"
              .formatted(
                  operatorId, action.getVertexKind().name().toLowerCase(Locale.ROOT), operatorIds));
    }
    checkAccepted("partition", partition);
    checkAccepted("offset", offset);
    checkAccepted("time", timeMillis);
    if (partition != null && partition < 0) {
      throw new IllegalArgumentException("partition=" + partition + " is negative");
    }
    if (action == Action.SET_POSITION && offset == null) {
      throw new IllegalArgumentException("set-position needs an offset");
    }
    if (action == Action.SKIP_RECORD && (offset == null || offset < 0)) {
      throw new IllegalArgumentException("skip-record needs a number as its offset");
    }
    if (action == Action.RESET_TIME && offset != null && (offset < 0 || timeMillis != null)) {
      throw new IllegalArgumentException(
          "reset-time takes either a time or a number as its offset");
    }
    if (offset != null && offset >= 0 && partition == null) {
      throw new IllegalArgumentException("offset=" + offset + " needs a partition");
    }
  }

  private void checkAccepted(String argumentName, @Nullable Object value) {
    if (value != null && !action.getArgumentNames().contains(argumentName)) {
      throw new IllegalArgumentException(action.getName() + " takes no " + argumentName);
    }
  }

  private static String formatOffset(long offset) {
    if (offset >= 0) {
      return Long.toString(offset);
    }
    if (offset == SKIP_REMOVED_OFFSET) {
      return "skip-removed";
    }
    return offset == EARLIEST_OFFSET ? "earliest" : "latest";
  }
}

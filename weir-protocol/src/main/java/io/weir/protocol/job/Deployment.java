package io.weir.protocol.job;

import io.weir.codec.DefaultFor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a job.
 *
 * @param attempt starts at 1, or above the attempt that wrote the job's savepoint
 * @param base the committed checkpoint to restore, or null for empty state; in an ended job, the
 *     last one
 * @param repairs those that {@code base} lacks, oldest first. Every checkpoint of the attempt
 *     contains them, so only attempts from the same base apply them again.
 */
public record Deployment(
    JobSpec job,
    int attempt,
    JobPlan plan,
    Placement placement,
    @Nullable Base base,
    List<Repair> repairs,
    Mode mode) {
  @DefaultFor("mode")
  static final Mode DEFAULT_MODE = Mode.PROCESS;

  /** What an attempt does. */
  public enum Mode {
    PROCESS,
    /**
     * Only the sinks start, and no checkpoint does. A worker reports the attempt as running once
     * its sinks have published the output of the base.
     */
    PUBLISH,
    /** The tasks restore their state, which tests the repairs, and stop. No checkpoint starts. */
    TRIAL,
    /** Like {@link #PUBLISH}, for a stopped job. No attempt that processes records follows it. */
    PUBLISH_STOPPED;

    public boolean isPublishing() {
      return this == PUBLISH || this == PUBLISH_STOPPED;
    }
  }

  /**
   * The job that staged the output in a savepoint.
   *
   * @param attempt that of the job when the savepoint was taken
   * @param published true if that job is known to have published it
   * @param destinationBySinkId the names of the destinations that the job wrote to, where known
   */
  public record Origin(
      String jobName,
      long jobSequence,
      int attempt,
      boolean published,
      Map<String, String> destinationBySinkId) {
    public Origin(String jobName, long jobSequence, int attempt, boolean published) {
      this(jobName, jobSequence, attempt, published, Map.of());
    }

    public String getJobId() {
      return jobName + "-" + jobSequence;
    }

    public Origin addDestinations(Map<String, String> added) {
      var merged = new TreeMap<>(destinationBySinkId);
      merged.putAll(added);
      return new Origin(jobName, jobSequence, attempt, published, merged);
    }
  }

  /**
   * A checkpoint with the plan and placement that wrote it.
   *
   * @param savepoint true if another job wrote it
   * @param origin that job; null if the savepoint does not name it, and then its output is
   *     published.
   * @param unaligned true if it may have channel state, which needs a plan that {@link
   *     JobPlan#keepsChannelsOf} {@code plan}
   * @param unpublished true if the destinations may lack some of its output
   * @param unequalOffsets true if another region's base may be at other offsets of a shared source
   */
  public record Base(
      long checkpointId,
      JobPlan plan,
      Placement placement,
      boolean savepoint,
      @Nullable Origin origin,
      boolean unaligned,
      boolean unpublished,
      boolean unequalOffsets) {
    /** Creates a base with empty channels and published output. */
    public Base(long checkpointId, JobPlan plan, Placement placement, boolean savepoint) {
      this(checkpointId, plan, placement, savepoint, null, false, false, false);
    }

    /**
     * Returns true if {@code successor} was planned without the settings of this state of 0.1.0.
     */
    public boolean lacksSettingsFor(JobPlan successor) {
      return successor.isDescribed() && !plan.isDescribed() && plan.needsPreviousCode();
    }

    /** Returns the indexes of the checkpoint objects that have a task of a selected vertex. */
    public Set<Integer> listObjectIndexes(Predicate<JobPlan.Vertex> filter) {
      var objectIndexes = new TreeSet<Integer>();
      for (int vertexIndex = 0; vertexIndex < plan.vertices().size(); vertexIndex++) {
        JobPlan.Vertex vertex = plan.vertices().get(vertexIndex);
        int taskCount = filter.test(vertex) ? vertex.parallelism() : 0;
        for (int index = 0; index < taskCount; index++) {
          objectIndexes.add(
              placement.objectIndexes().get(placement.getWorkerIndex(vertexIndex, index)));
        }
      }
      return objectIndexes;
    }

    public Base withPlan(JobPlan replacement) {
      return new Base(
          checkpointId,
          replacement,
          placement,
          savepoint,
          origin,
          unaligned,
          unpublished,
          unequalOffsets);
    }

    /** Returns the base of a rewind, from which only the sinks' own state is restored. */
    public Base discardState() {
      return withPlan(RewoundPlans.discardState(plan))
          .withUnaligned(false)
          .withUnequalOffsets(false);
    }

    public Base withUnaligned(boolean value) {
      return new Base(
          checkpointId, plan, placement, savepoint, origin, value, unpublished, unequalOffsets);
    }

    public Base withUnpublished(boolean value) {
      return new Base(
          checkpointId, plan, placement, savepoint, origin, unaligned, value, unequalOffsets);
    }

    public Base withUnequalOffsets(boolean value) {
      return new Base(
          checkpointId, plan, placement, savepoint, origin, unaligned, unpublished, value);
    }
  }

  /** Creates an attempt that processes records, without repairs. */
  public Deployment(
      JobSpec job, int attempt, JobPlan plan, Placement placement, @Nullable Base base) {
    this(job, attempt, plan, placement, base, List.of(), Mode.PROCESS);
  }

  public Deployment withBase(@Nullable Base replacement) {
    return new Deployment(job, attempt, plan, placement, replacement, repairs, mode);
  }

  public Deployment withRepairs(List<Repair> replacement) {
    return new Deployment(job, attempt, plan, placement, base, replacement, mode);
  }

  public Deployment withMode(Mode replacement) {
    return new Deployment(job, attempt, plan, placement, base, repairs, replacement);
  }

  /** Returns true if there is a base whose tasks and channels are those of this attempt. */
  public boolean keepsTasksOfBase() {
    return base != null && base.plan().hasSameTasks(plan);
  }

  /**
   * Returns true if an update has changed a function that used no event time. Such an update may
   * add records behind the function's stored time, so that time is not restored.
   */
  public boolean discardsStoredTime(JobPlan.Vertex vertex) {
    return base != null
        && base.plan().findOperator(vertex.id()) instanceof OperatorDescription.Keyed stored
        && !stored.usesEventTime()
        && !stored.equals(plan.findOperator(vertex.id()));
  }

  /** Returns true if there is a base whose channels all exist in this attempt. */
  public boolean keepsChannelsOfBase() {
    return base != null && plan.keepsChannelsOf(base.plan());
  }

  /**
   * Returns the index that the base's plan has for this attempt's edge {@code edgeIndex}, or -1.
   */
  public int findBaseEdge(int edgeIndex) {
    return base == null
        ? -1
        : base.plan().edges().stream()
            .map(JobPlan.Edge::name)
            .toList()
            .indexOf(plan.edges().get(edgeIndex).name());
  }

  /** Returns a checkpoint of this attempt as a base. */
  public Base createBase(long checkpointId) {
    return new Base(
        checkpointId,
        plan,
        placement,
        false,
        null,
        true,
        true,
        !job.region().sharedSourceIds().isEmpty());
  }

  public boolean startsFromSavepoint() {
    return base != null && base.savepoint();
  }
}

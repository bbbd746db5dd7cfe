package io.weir.coordinator.state;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.Repair;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The desired state and the latest attempt of one region of a job. Every version reaches the store
 * before anyone acts on it.
 *
 * @param errors the most recent failures, newest last
 * @param repairs the most recent ones, newest last
 */
public record RegionRecord(
    long version,
    State state,
    Deployment deployment,
    List<Failure> errors,
    List<RepairEntry> repairs) {
  /** Creates the record of a region without repairs. */
  public RegionRecord(long version, State state, Deployment deployment, List<Failure> errors) {
    this(version, state, deployment, errors, List.of());
  }

  /** What should become of the region. */
  public enum State {
    RUNNING,
    STOPPED,
    FINISHED,
    CANCELLED
  }

  /** Why an attempt ended. */
  public record Failure(int attempt, long epochMillis, JobError error) {}

  /** A repair is pending until a checkpoint contains it or a task refuses it. */
  public enum RepairState {
    PENDING,
    APPLIED,
    REFUSED
  }

  /** The result of a repair in one or several regions. */
  public record RepairResult(RepairState state, String reason) {
    /**
     * Combines the results of two regions: refused if both refuse, and pending if one is. It keeps
     * the reason of a single refusal.
     */
    public RepairResult mergeWith(RepairResult other) {
      RepairResult merged =
          state == RepairState.REFUSED || other.state == RepairState.PENDING ? other : this;
      RepairResult omitted = merged.equals(this) ? other : this;
      if (!merged.reason.isEmpty() || omitted.reason.isEmpty()) {
        return merged;
      }
      String prefix = omitted.state == RepairState.REFUSED ? "except in one region: " : "";
      return new RepairResult(merged.state, prefix + omitted.reason);
    }
  }

  /** A requested repair. {@code reason} is that of a refusal, or empty. */
  public record RepairEntry(Repair repair, long epochMillis, RepairState state, String reason) {
    /** Combines the entries of two regions. */
    public RepairEntry mergeWith(RepairEntry other) {
      RepairResult merged =
          new RepairResult(state, reason).mergeWith(new RepairResult(other.state, other.reason));
      return new RepairEntry(repair, epochMillis, merged.state(), merged.reason());
    }
  }

  /** Returns the version of the stored record that consists of {@code regions}, or 0 for none. */
  public static long findMaxVersion(Collection<RegionRecord> regions) {
    return regions.stream().mapToLong(RegionRecord::version).max().orElse(0);
  }

  /** Returns the records of each job's regions, in the order of the jobs' sequences. */
  public static Collection<List<RegionRecord>> groupByJob(List<RegionRecord> records) {
    return records.stream()
        .sorted(
            Comparator.comparingLong((RegionRecord record) -> record.deployment.job().sequence())
                .thenComparing(RegionRecord::getRegionId))
        .collect(
            Collectors.groupingBy(
                record -> record.deployment.job().getSubmissionId(),
                LinkedHashMap::new,
                Collectors.toList()))
        .values();
  }

  public RegionRecord withVersion(long replacement) {
    return new RegionRecord(replacement, state, deployment, errors, repairs);
  }

  public RegionRecord withDeployment(Deployment replacement) {
    return new RegionRecord(version, state, replacement, errors, repairs);
  }

  public boolean isRemovedRegion() {
    return deployment.job().region().isDeclared() && deployment.plan().vertices().isEmpty();
  }

  public String getRegionId() {
    return deployment.job().id();
  }

  /** Returns the state without the attempt that only publishes a stopped job's output. */
  public State getTargetState() {
    return state == State.RUNNING && deployment.mode() == Deployment.Mode.PUBLISH_STOPPED
        ? State.STOPPED
        : state;
  }

  /** Returns true if the job owns its name and its state. */
  public boolean isActive() {
    return state == State.RUNNING || state == State.STOPPED;
  }
}

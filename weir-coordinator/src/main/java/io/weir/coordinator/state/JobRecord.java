package io.weir.coordinator.state;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.Repair;
import java.util.List;

/**
 * A job's desired state and its latest attempt. Every version reaches the store before anyone acts
 * on it.
 *
 * @param errors the most recent failures, newest last
 * @param repairs the most recent ones, newest last
 */
public record JobRecord(
    long version,
    State state,
    Deployment deployment,
    List<Failure> errors,
    List<RepairEntry> repairs) {
  /** Creates the record of a job without repairs. */
  public JobRecord(long version, State state, Deployment deployment, List<Failure> errors) {
    this(version, state, deployment, errors, List.of());
  }

  /** What should become of the job. */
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

  /** A requested repair. {@code reason} is that of a refusal, or empty. */
  public record RepairEntry(Repair repair, long epochMillis, RepairState state, String reason) {}

  public String getJobId() {
    return deployment.job().id();
  }

  /** Returns true if the job owns its name and its state. */
  public boolean isActive() {
    return state == State.RUNNING || state == State.STOPPED;
  }
}

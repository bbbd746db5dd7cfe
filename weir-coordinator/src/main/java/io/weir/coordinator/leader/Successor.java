package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Repair;
import org.jspecify.annotations.Nullable;

/**
 * What follows a fenced attempt.
 *
 * @param repair a new repair, or null
 * @param outcome true if it is the result of a request, which all regions adopt together
 * @param listener runs once the next record is in effect
 */
record Successor(
    JobRecord.State state,
    JobChange change,
    Deployment.Mode mode,
    @Nullable Repair repair,
    boolean outcome,
    Runnable listener) {
  /** Returns an attempt that processes records. */
  static Successor runJob(JobChange change, Runnable listener) {
    return new Successor(
        JobRecord.State.RUNNING, change, Deployment.Mode.PROCESS, null, false, listener);
  }

  /** Returns a successor with the state, spec and plan of {@code record}. */
  static Successor keepJob(JobRecord record, Runnable listener) {
    return runJob(JobChange.keepDeployment(record.deployment()), listener)
        .withState(record.state());
  }

  Successor withState(JobRecord.State replacement) {
    return new Successor(replacement, change, mode, repair, outcome, listener);
  }

  Successor withMode(Deployment.Mode replacement) {
    return new Successor(state, change, replacement, repair, outcome, listener);
  }

  Successor withRepair(Repair replacement) {
    return new Successor(state, change, mode, replacement, outcome, listener);
  }

  Successor asOutcome() {
    return new Successor(state, change, mode, repair, true, listener);
  }
}

package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Repair;
import java.util.List;

/**
 * What follows a fenced attempt.
 *
 * @param repairs the new ones
 * @param outcome true if it is the result of a request, which all regions adopt together
 * @param listener runs once the next record is in effect
 */
record Successor(
    JobRecord.State state,
    JobChange change,
    Deployment.Mode mode,
    List<Repair> repairs,
    boolean outcome,
    Runnable listener) {
  /** Returns an attempt that processes records. */
  static Successor runJob(JobChange change, Runnable listener) {
    return new Successor(
        JobRecord.State.RUNNING, change, Deployment.Mode.PROCESS, List.of(), false, listener);
  }

  /** Returns a successor with the target state, spec and plan of {@code record}. */
  static Successor keepJob(JobRecord record, Runnable listener) {
    return runJob(JobChange.keepDeployment(record.deployment()), listener)
        .withState(record.getTargetState());
  }

  Successor withState(JobRecord.State replacement) {
    return new Successor(replacement, change, mode, repairs, outcome, listener);
  }

  Successor withMode(Deployment.Mode replacement) {
    return new Successor(state, change, replacement, repairs, outcome, listener);
  }

  Successor withRepairs(List<Repair> replacement) {
    return new Successor(state, change, mode, replacement, outcome, listener);
  }

  Successor asOutcome() {
    return new Successor(state, change, mode, repairs, true, listener);
  }
}

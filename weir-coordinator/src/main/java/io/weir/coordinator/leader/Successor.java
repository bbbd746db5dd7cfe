package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Repair;
import org.jspecify.annotations.Nullable;

/**
 * What follows a fenced attempt.
 *
 * @param repair a new repair, or null
 * @param listener runs once the next record is in effect
 */
record Successor(
    JobRecord.State state,
    JobChange change,
    Deployment.Mode mode,
    @Nullable Repair repair,
    Runnable listener) {
  /** Returns an attempt that processes records. */
  static Successor runJob(JobChange change, Runnable listener) {
    return new Successor(JobRecord.State.RUNNING, change, Deployment.Mode.PROCESS, null, listener);
  }

  /** Returns a successor with the state, spec and plan of {@code record}. */
  static Successor keepJob(JobRecord record, Runnable listener) {
    return runJob(JobChange.keepDeployment(record.deployment()), listener)
        .withState(record.state());
  }

  Successor withState(JobRecord.State replacement) {
    return new Successor(replacement, change, mode, repair, listener);
  }

  Successor withMode(Deployment.Mode replacement) {
    return new Successor(state, change, replacement, repair, listener);
  }

  Successor withRepair(Repair replacement) {
    return new Successor(state, change, mode, replacement, listener);
  }
}

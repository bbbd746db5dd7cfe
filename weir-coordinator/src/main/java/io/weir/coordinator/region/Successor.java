package io.weir.coordinator.region;

import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.state.RegionRecord;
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
    RegionRecord.State state,
    RegionChange change,
    Deployment.Mode mode,
    List<Repair> repairs,
    boolean outcome,
    Runnable listener) {
  /** Returns an attempt that processes records. */
  static Successor runRegion(RegionChange change, Runnable listener) {
    return new Successor(
        RegionRecord.State.RUNNING, change, Deployment.Mode.PROCESS, List.of(), false, listener);
  }

  /** Returns a successor with the target state, spec and plan of {@code record}. */
  static Successor keepRegion(RegionRecord record, Runnable listener) {
    return runRegion(RegionChange.keepDeployment(record.deployment()), listener)
        .withState(record.getTargetState());
  }

  Successor withState(RegionRecord.State replacement) {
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

package io.weir.coordinator.leader;

import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An operation that waits for a checkpoint with empty channels and published output. It outlives
 * failed attempts.
 *
 * @param result completes with that checkpoint, or with null for a change
 */
record HaltRequest(
    Purpose purpose, long deadlineMillis, CompletableFuture<Deployment.@Nullable Base> result) {
  /** What happens at the checkpoint. */
  sealed interface Purpose {}

  /** Pins the checkpoint, after which the attempt continues. */
  record Pin(long pinId) implements Purpose {}

  /**
   * Ends the attempt. The next one has this state, spec and plan.
   *
   * @param statePlan the plan whose state {@code plan} can restore, or null for no state
   */
  record Change(JobRecord.State state, JobSpec spec, JobPlan plan, @Nullable JobPlan statePlan)
      implements Purpose {
    /** Returns the change to {@code state} with the spec and plan of {@code deployment}. */
    static Change keepDeployment(JobRecord.State state, Deployment deployment) {
      return new Change(state, deployment.job(), deployment.plan(), deployment.plan());
    }

    boolean canRestore(Deployment.@Nullable Base base) {
      return base == null || base.plan().adoptDescriptions(statePlan).equals(statePlan);
    }

    /**
     * Returns the form of this change that can start from {@code base}, which the failing attempt
     * {@code old} has left, or null. Such an attempt may never reach a checkpoint with empty
     * channels, and the change may be its fix.
     */
    @Nullable Change adaptForRepair(Deployment old, Deployment.@Nullable Base base) {
      if (state != JobRecord.State.RUNNING) {
        return null;
      }
      if (base == null) {
        return this;
      }
      boolean channelsEmpty = base.savepoint() || !old.plan().keepsChannelsOf(base.plan());
      if (channelsEmpty && canRestore(base)) {
        return this;
      }
      JobPlan required = channelsEmpty ? old.plan() : base.plan();
      JobPlan repaired = plan.keepPartitionCounts(required);
      return repaired.keepsChannelsOf(required) && keepsOperatorsOf(required, base)
          ? new Change(state, spec, repaired, statePlan)
          : null;
    }

    /**
     * Records in channels depend on the settings that they were sent under. If {@code base} is not
     * what the plan was checked against, so may all state.
     */
    private boolean keepsOperatorsOf(JobPlan required, Deployment.Base base) {
      return required.adoptDescriptions(statePlan).operators().stream()
          .allMatch(
              old ->
                  canRestore(base)
                      ? old.hasSameChannels(plan.findOperator(old.id()))
                      : old.equals(plan.findOperator(old.id())));
    }
  }
}

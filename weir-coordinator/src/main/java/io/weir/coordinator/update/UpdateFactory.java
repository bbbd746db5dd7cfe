package io.weir.coordinator.update;

import io.weir.api.connector.StartPosition;
import io.weir.coordinator.job.JobSupervisor;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.coordinator.region.RecordBuilder;
import io.weir.coordinator.state.JobStore;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.update.PreviousCode;
import org.jspecify.annotations.Nullable;

/** Creates updates, for users and for the leader's own policies. */
public final class UpdateFactory {
  private final LeadershipPeriod period;
  private final JobStore store;
  private final RecordBuilder builder;
  private final JobPlanning planning;

  public UpdateFactory(
      LeadershipPeriod period, JobStore store, RecordBuilder builder, JobPlanning planning) {
    this.period = period;
    this.store = store;
    this.builder = builder;
    this.planning = planning;
  }

  /** The update is refused if another request changes {@code job} after this call. */
  public JobUpdate createUpdate(
      JobSupervisor job, JobSpec spec, @Nullable PreviousCode previousCode) {
    return new JobUpdate(period, store, builder, planning, job, spec, previousCode);
  }

  public JobRewind createRewind(JobSupervisor job, JobSpec spec, StartPosition position) {
    return new JobRewind(period, store, builder, planning, job, spec, position);
  }
}

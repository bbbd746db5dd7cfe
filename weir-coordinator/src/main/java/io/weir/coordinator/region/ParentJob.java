package io.weir.coordinator.region;

import io.weir.coordinator.commit.CommitGroup;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobError;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a region needs from its job, which alone knows the other regions. */
public interface ParentJob extends CommitGroup {
  /** Returns a number above those of all attempts of all regions. */
  int getNextAttempt();

  /** Returns why the running regions must stop, or null. */
  @Nullable JobError findStopError();

  /**
   * Returns true if an update has moved operators, and no region has committed a checkpoint since.
   * Only then can a rollback move them back without a new cut.
   */
  boolean isAtTransfer();

  /** Returns true if a failing region keeps all others from committing. */
  boolean isBlockedAtTransfer();

  /** Returns false while a region's halt must wait for the other regions. */
  boolean allowsTransition();

  /** Lets the pending request, if any, react to a change in a region. */
  void advanceRequest();

  /** Passes a region's result to the pending request, which saves or discards it. */
  void addOutcome(Outcome outcome);

  /** Called after each answer to a proposal of {@code region}. */
  void handleCommit(RegionSupervisor region);

  /**
   * Stores {@code changed} atomically, under the job's next version, puts them into effect, and
   * then runs {@code listener}.
   */
  void saveRecords(List<RegionRecord> changed, Runnable listener);
}

package io.weir.coordinator.leader;

import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Repair;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What one {@link HaltRequest} waits for, and for how long. */
final class RequestProgress {
  static final long REQUEST_TIMEOUT_MILLIS = 60_000;

  /** After this time, a request may accept channel state. */
  private static final long ALIGNMENT_TIMEOUT_MILLIS = 20_000;

  /** How long sinks may publish nothing while a request needs their output published. */
  private static final long PUBLICATION_TIMEOUT_MILLIS = 10_000;

  /**
   * How long checkpoints halt for a publication that the request can do without, unless a sink
   * reports an error. It covers a window close, since a savepoint with unpublished output is bound
   * to its destinations.
   */
  private static final long OPTIONAL_PUBLICATION_MILLIS = 5000;

  /** What the request waits for. */
  enum Phase {
    /** Sinks that report no error. Checkpoints continue. */
    AWAITING_SINKS,
    /** A committed checkpoint with empty channels, after which the root halts. */
    ALIGNING,
    /** The output of that checkpoint, or an attempt in {@link Deployment.Mode#PUBLISH}. */
    PUBLISHING,
    /** The store's confirmation of a pin. */
    PINNING,
    /** The end of the current attempt. */
    RESTARTING,
    /** An attempt in {@link Deployment.Mode#TRIAL}. */
    TESTING,
    /** The first commit with a repair. */
    REPAIRING
  }

  final HaltRequest request;
  final CompletableFuture<Deployment.@Nullable Base> result = new CompletableFuture<>();
  private final LongSupplier clockMillis;
  private final long requestMillis;

  /** True if the job had stopped committing before the request. */
  private final boolean stalled;

  private Phase phase;
  private CommitProposal.@Nullable Aligned aligned;
  private long phaseMillis;
  private long publicationMillis;
  private long unpublishedBytes;

  RequestProgress(HaltRequest request, JobPlan plan, boolean stalled, LongSupplier clockMillis) {
    this.stalled = stalled;
    this.request = request;
    this.clockMillis = clockMillis;
    requestMillis = clockMillis.getAsLong();
    phaseMillis = requestMillis;
    phase =
        switch (request) {
          case HaltRequest.Pin _, HaltRequest.Stop _ -> Phase.ALIGNING;
          case HaltRequest.Update _ ->
              needsPublication(plan) ? Phase.AWAITING_SINKS : Phase.ALIGNING;
          case HaltRequest.Cancel _ -> Phase.AWAITING_SINKS;
          // Frames in the channels would carry the time from before a reset.
          case HaltRequest.ApplyRepair(Repair repair, _) ->
              repair.action() == Repair.Action.RESET_TIME ? Phase.ALIGNING : Phase.RESTARTING;
        };
  }

  Phase getPhase() {
    return phase;
  }

  /** Discards the root's report of the previous phase. */
  void enterPhase(Phase next) {
    phase = next;
    aligned = null;
    phaseMillis = clockMillis.getAsLong();
    publicationMillis = phaseMillis;
  }

  void handleAligned(CommitProposal.Aligned report) {
    if (phase == Phase.ALIGNING) {
      enterPhase(Phase.PUBLISHING);
    }
    if (phase == Phase.PUBLISHING) {
      aligned = report;
    }
  }

  /** Returns true if the root took {@code checkpoint} for this request. */
  boolean isAlignedAt(Deployment.@Nullable Base checkpoint) {
    return aligned != null
        && checkpoint != null
        && aligned.checkpointId() == checkpoint.checkpointId();
  }

  boolean isAlignedOutputPublished() {
    return aligned != null && aligned.published();
  }

  /** Returns true if the request takes the job's last checkpoint now. */
  boolean isReady(RegionObservation job) {
    if (request instanceof HaltRequest.Update && !job.hasWorkers()) {
      return false;
    }
    return switch (phase) {
      case ALIGNING ->
          job.isStoppedOrFailing()
              || (request instanceof HaltRequest.Cancel && job.checkpoint() == null)
              || acceptsChannelState(job);
      case PUBLISHING ->
          isAlignedOutputPublished() || job.hasPublishedBase() || hasPublicationFailed(job);
      case RESTARTING -> job.hasWorkers() || job.isStopped();
      case TESTING -> job.hasWorkers() && (job.started() || job.isStoppedOrFailing());
      case AWAITING_SINKS, PINNING, REPAIRING -> false;
    };
  }

  /**
   * Returns true if the request has stopped waiting for empty channels. An update does so only for
   * a job that hangs, as in a function that never returns, and only if it can restore the channels.
   */
  boolean acceptsChannelState(RegionObservation job) {
    return phase == Phase.ALIGNING
        && hasElapsed(requestMillis, ALIGNMENT_TIMEOUT_MILLIS)
        && (!(request instanceof HaltRequest.Update(RegionChange change))
            || (stalled
                && change.adaptToBase(job.checkpoint(), job.record().deployment().plan()) != null));
  }

  /** Returns true if the request has stopped waiting for the sinks. */
  boolean hasPublicationFailed(RegionObservation job) {
    if (phase != Phase.PUBLISHING) {
      return phase == Phase.AWAITING_SINKS && hasElapsed(phaseMillis, PUBLICATION_TIMEOUT_MILLIS);
    }
    if (job.isStoppedOrFailing() || isExpired()) {
      return true;
    }
    if (!needsPublication(job.reports().plan())) {
      return job.reports().findPublicationStall() != null
          || hasElapsed(phaseMillis, OPTIONAL_PUBLICATION_MILLIS);
    }
    long byteCount = job.reports().sumUnpublishedBytes();
    // Further input raises the count, also that of a sink that publishes nothing.
    if (byteCount < unpublishedBytes
        || (byteCount > unpublishedBytes && job.reports().findPublicationStall() == null)) {
      publicationMillis = clockMillis.getAsLong();
    }
    unpublishedBytes = byteCount;
    return hasElapsed(publicationMillis, PUBLICATION_TIMEOUT_MILLIS);
  }

  boolean isExpired() {
    return hasElapsed(requestMillis, REQUEST_TIMEOUT_MILLIS);
  }

  private boolean needsPublication(JobPlan plan) {
    return request instanceof HaltRequest.Update(RegionChange change)
        ? !change.listSinksToPublish(plan).isEmpty()
        : request instanceof HaltRequest.Stop || request instanceof HaltRequest.Cancel;
  }

  private boolean hasElapsed(long startMillis, long durationMillis) {
    return clockMillis.getAsLong() - startMillis > durationMillis;
  }
}

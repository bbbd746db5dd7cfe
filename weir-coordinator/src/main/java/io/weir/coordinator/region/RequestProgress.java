package io.weir.coordinator.region;

import io.weir.coordinator.planning.RegionChange;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Repair;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What one {@link HaltRequest} waits for, and for how long. */
final class RequestProgress {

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

  /** True if the region had stopped committing before the request. */
  private final boolean stalled;

  private Phase phase;
  private CommitProposal.@Nullable Aligned aligned;
  private long phaseMillis;
  private long publicationMillis;

  /** The count at {@code publicationMillis}. */
  private long unpublishedBytes = Long.MAX_VALUE;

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

  /** Returns true if the request takes the region's last checkpoint now. */
  boolean isReady(RegionObservation region) {
    if (request instanceof HaltRequest.Update && !region.hasWorkers()) {
      return false;
    }
    return switch (phase) {
      case ALIGNING ->
          region.isStoppedOrFailing()
              || (request instanceof HaltRequest.Cancel && region.checkpoint() == null)
              || acceptsChannelState(region);
      case PUBLISHING ->
          isAlignedOutputPublished() || region.hasPublishedBase() || hasPublicationFailed(region);
      case RESTARTING -> region.hasWorkers() || region.isStopped();
      case TESTING -> region.hasWorkers() && (region.started() || region.isStoppedOrFailing());
      case AWAITING_SINKS, PINNING, REPAIRING -> false;
    };
  }

  /**
   * Returns true if the request has stopped waiting for empty channels. An update does so only for
   * a region that hangs, as in a function that never returns, and only if it can restore the
   * channels.
   */
  boolean acceptsChannelState(RegionObservation region) {
    return phase == Phase.ALIGNING
        && hasElapsed(requestMillis, ALIGNMENT_TIMEOUT_MILLIS)
        && (!(request instanceof HaltRequest.Update(RegionChange change))
            || (stalled
                && change.adaptToBase(region.checkpoint(), region.record().deployment().plan())
                    != null));
  }

  /** Returns true if the request has stopped waiting for the sinks. */
  boolean hasPublicationFailed(RegionObservation region) {
    if (phase != Phase.PUBLISHING) {
      return phase == Phase.AWAITING_SINKS && hasElapsed(phaseMillis, PUBLICATION_TIMEOUT_MILLIS);
    }
    if (region.isStoppedOrFailing() || isExpired()) {
      return true;
    }
    if (!needsPublication(region.reports().plan())) {
      return region.reports().findPublicationStall() != null
          || hasElapsed(phaseMillis, OPTIONAL_PUBLICATION_MILLIS);
    }
    long byteCount = region.reports().sumUnpublishedBytes();
    // Further input raises the count of a stalled sink, and its packing lowers it again.
    if (byteCount < unpublishedBytes
        || (byteCount > unpublishedBytes && region.reports().findPublicationStall() == null)) {
      publicationMillis = clockMillis.getAsLong();
      unpublishedBytes = byteCount;
    }
    return hasElapsed(publicationMillis, PUBLICATION_TIMEOUT_MILLIS);
  }

  boolean isExpired() {
    return hasElapsed(requestMillis, HaltRequest.TIMEOUT_MILLIS);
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

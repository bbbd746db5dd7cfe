package io.weir.runtime.operator.sink;

import io.weir.api.connector.FencedException;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.snapshot.RestoredState.Section;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last chunk that the job may have published, until a writer of this attempt has passed its
 * {@link ProgressCheck}. If the store is from a backup, the destination holds other output under
 * the sequences of the chunks that are staged meanwhile. So checkpoints store the limit, and it
 * applies to later attempts too, until a writer has recorded its removal in the store. Thread-safe.
 */
final class PublicationLimit {
  private static final String SECTION = "publication-limit";

  /** The stored form. {@code attempt} is the one that set the limit. */
  record Stored(long sequence, int attempt) {}

  private final OperatorContext context;

  /** The limit if none from an earlier attempt applies. */
  private final Stored attemptLimit;

  /** The chunks that this attempt only publishes, if their savepoints have a limit. */
  private final @Nullable CheckedChunks originChunks;

  private Stored limit;

  /** True if a checkpoint may hold {@link #limit}. */
  private boolean stored;

  private boolean removed;

  PublicationLimit(OperatorContext context, ShardState restored) {
    this.context = context;
    Deployment.Origin origin = context.deployment().findWriterOrigin();
    originChunks =
        origin == null || context.restored().readSections(SECTION, Stored.class).isEmpty()
            ? null
            : new CheckedChunks(context, origin.getJobId(), restored.packs());
    long restoredSequence =
        origin != null && context.deployment().startsFromSavepoint()
            ? applySavepointLimit(context, origin.getJobId(), restored)
            : restored.getLastSequence();
    attemptLimit = new Stored(restoredSequence, context.deployment().attempt());
    limit =
        context.restored().readSections(SECTION, Stored.class).stream()
            .filter(_ -> !context.deployment().startsFromSavepoint())
            .map(Section::value)
            .findFirst()
            .orElse(attemptLimit);
    stored = !limit.equals(attemptLimit);
  }

  /**
   * Returns the last chunk of {@code state} that the savepoint's job {@code originId} may have
   * published. Blocks if the savepoint has a limit.
   */
  static long applySavepointLimit(OperatorContext context, String originId, ShardState state) {
    long lastSequence = state.getLastSequence();
    List<Section<Stored>> sections = context.restored().readSections(SECTION, Stored.class);
    if (sections.isEmpty()) {
      return lastSequence;
    }
    Stored saved = sections.getFirst().value();
    try {
      return context
                  .storage()
                  .readLimitRemovals(context.deployment().job().getSubmissionId())
                  .markerNames()
                  .contains(getMarkerName(context, originId, saved))
              || new CheckedChunks(context, originId, state.packs()).isRecorded()
          ? lastSequence
          : Math.min(lastSequence, saved.sequence());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the digest that {@link #removeLimit} records, or "" if it records none. Blocks. */
  String computeCheckedDigest() {
    return originChunks == null ? "" : originChunks.computeDigest().toString();
  }

  synchronized long applyLimit(long sequence) {
    return removed ? sequence : Math.min(sequence, limit.sequence());
  }

  /** Stores the limit if the snapshot's {@code lastSequence} exceeds it. */
  synchronized void writeTo(SnapshotWriter snapshot, long lastSequence) {
    if (applyLimit(lastSequence) < lastSequence) {
      stored = true;
      snapshot.putSection(SECTION, Stored.class, limit);
    }
  }

  /** Returns true if it has found that an earlier attempt removed the limit. Blocks. */
  boolean refreshLimit() throws IOException {
    Stored inherited;
    synchronized (this) {
      if (removed || limit.equals(attemptLimit)) {
        return false;
      }
      inherited = limit;
    }
    if (!context.storage().hasMarker(getMarkerName(inherited))) {
      return false;
    }
    synchronized (this) {
      limit = attemptLimit;
      stored = false;
    }
    return true;
  }

  /** Must follow a passed check, and precede the first publication. Blocks. */
  void removeLimit() throws IOException {
    if (originChunks != null && !isRemoved()) {
      originChunks.recordCheck();
    }
    Stored current;
    synchronized (this) {
      removed |= !stored;
      if (removed) {
        return;
      }
      current = limit;
    }
    context.storage().putMarker(getMarkerName(current));
    checkUnfenced();
    synchronized (this) {
      removed = true;
    }
  }

  /**
   * A savepoint writes its fence and then lists the markers. So it has this attempt's marker, or
   * this attempt publishes nothing.
   */
  private void checkUnfenced() throws IOException {
    Deployment deployment = context.deployment();
    String prefix = StoreLayout.getLimitFencePrefix(deployment.job().getSubmissionId());
    for (String fence : context.storage().listMarkers(prefix)) {
      if (StoreLayout.parseLastNumber(fence) > deployment.attempt()) {
        throw new FencedException(
            "attempt=%d precedes the savepoint of object=%s"
                .formatted(deployment.attempt(), fence));
      }
    }
  }

  private synchronized boolean isRemoved() {
    return removed;
  }

  private String getMarkerName(Stored subject) {
    return getMarkerName(context, context.deployment().job().getSubmissionId(), subject);
  }

  private static String getMarkerName(OperatorContext context, String jobId, Stored subject) {
    return StoreLayout.getClaimObject(
        jobId, context.vertex().id(), context.getTaskIndex(), subject.attempt());
  }
}

package io.weir.runtime.operator.sink;

import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.snapshot.RestoredState.Section;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.io.IOException;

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

  private Stored limit;

  /** True if a checkpoint may hold {@link #limit}. */
  private boolean stored;

  private boolean removed;

  PublicationLimit(OperatorContext context, long restoredSequence) {
    this.context = context;
    attemptLimit = new Stored(restoredSequence, context.deployment().attempt());
    limit =
        context.restored().readSections(SECTION, Stored.class).stream()
            .filter(_ -> !context.deployment().startsFromSavepoint())
            .map(Section::value)
            .findFirst()
            .orElse(attemptLimit);
    stored = !limit.equals(attemptLimit);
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
    Stored current;
    synchronized (this) {
      removed |= !stored;
      if (removed) {
        return;
      }
      current = limit;
    }
    context.storage().putMarker(getMarkerName(current));
    synchronized (this) {
      removed = true;
    }
  }

  private String getMarkerName(Stored subject) {
    return StoreLayout.getClaimObject(
        context.deployment().job().getSubmissionId(),
        context.vertex().id(),
        context.getTaskIndex(),
        subject.attempt());
  }
}

package io.weir.runtime.operator.sink;

import io.weir.api.connector.SinkProgress;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.sink.ProgressMetadata.Diversion;
import io.weir.runtime.operator.sink.ShardOwnership.Predecessor;
import io.weir.runtime.operator.sink.ShardOwnership.Status;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One claim of a shard, which also checks and updates its {@link ProgressMetadata}.
 *
 * <p>A claim that permits diversions first writes a marker to the store, and one such claim lies
 * between each diversion and its chunk's publication. A store with the job's record and without
 * that marker is from an earlier backup, so it may lack diverted records.
 */
final class MetadataClaim extends DelegatingClaim {
  private final JobStorage storage;
  private final String jobId;
  private final long divertSequence;
  private final String checkedDigest;

  /** The last chunk of the checkpoint that the attempt has restored. */
  private final long baseSequence;

  private ProgressMetadata metadata = ProgressMetadata.EMPTY;

  /** The result of the first {@link #resolveSequence}, or -1. */
  private long publishedSequence = -1;

  private int storedResetCount;
  private long displacedJobSequence = ShardOwnership.UNKNOWN_JOB_SEQUENCE;

  MetadataClaim(
      ProgressCheck check,
      JobStorage storage,
      String jobId,
      long divertSequence,
      String checkedDigest,
      long baseSequence) {
    super(check);
    this.storage = storage;
    this.jobId = jobId;
    this.divertSequence = divertSequence;
    this.checkedDigest = checkedDigest;
    this.baseSequence = baseSequence;
  }

  @Override
  public long resolveSequence(@Nullable SinkProgress current, History history) throws IOException {
    long sequence = check.resolveSequence(current, history);
    SinkProgress progress = check.selectProgress(current, history);
    if (progress != null) {
      sequence = excludeLostDiversions(progress, sequence);
      // Further calls are for parts of the destination that are ahead of the first progress.
      if (publishedSequence < 0 && check.isOwn(progress)) {
        metadata = ProgressMetadata.decodeText(progress.metadata());
        if (sequence < progress.sequence()) {
          metadata = metadata.addReset(progress.sequence());
        }
      }
    }
    if (publishedSequence < 0) {
      publishedSequence = sequence;
      if (check.isReset()
          && (progress == null || (check.isOwn(progress) && sequence > progress.sequence()))) {
        metadata = metadata.addResetAfterLoss(check.ownership().resetCount(), baseSequence);
      }
      if (!check.isReset()
          && check.minSequence() == 0
          && (current == null || !check.isOwn(current))) {
        displacedJobSequence = current == null ? 0 : current.jobSequence();
      }
    }
    return sequence;
  }

  @Override
  public String createMetadata() throws IOException {
    long jobSequence = check.shard().jobSequence();
    if (divertSequence > publishedSequence
        || lacksMarker(jobId, jobSequence, metadata.diversion())) {
      // With a new revision, the marker does not validate the stored progress if this claim fails.
      metadata =
          metadata.withDiversion(
              metadata.diversion().createRevision(publishedSequence, divertSequence));
      storage.putMarker(getMarkerName(jobSequence, metadata.diversion()));
    }
    storedResetCount = metadata.resetCount();
    return metadata.withCheckedDigest(checkedDigest).encodeText();
  }

  /** Returns the reset count after a successful claim, or 0 if the sink stores no metadata. */
  int getResetCount() {
    return storedResetCount;
  }

  /** Returns {@link ShardOwnership#displacedJobSequence}, which only a first claim knows. */
  long getDisplacedJobSequence() {
    return displacedJobSequence;
  }

  /** Lowers {@code sequence} if it releases a chunk whose diverted records the store may lack. */
  private long excludeLostDiversions(SinkProgress progress, long sequence) throws IOException {
    long knownSequence = Math.max(check.minSequence(), check.confirmedSequence());
    long offset = check.findPredecessor(progress).map(Predecessor::sequenceOffset).orElse(0L);
    Diversion stored = ProgressMetadata.decodeText(progress.metadata()).diversion();
    long completeSequence = stored.findLastCompleteChunk(knownSequence + offset) - offset;
    String writerJobId = check.findPredecessor(progress).map(Predecessor::jobId).orElse(jobId);
    if (check.ownership().status() == Status.ADDED
        || sequence <= completeSequence
        || !lacksMarker(writerJobId, progress.jobSequence(), stored)) {
      return sequence;
    }
    if (!check.allowsRepetition()) {
      throw check
          .shard()
          .createResetError(
              ("records up to sequence=%d may have been diverted after this store's backup."
                      + " Restore the later store")
                  .formatted(stored.lastSequence()));
    }
    return completeSequence;
  }

  /**
   * Returns false for another cluster's job, whose diverted records are in that cluster's store.
   */
  private boolean lacksMarker(String writerJobId, long jobSequence, Diversion subject)
      throws IOException {
    return subject.revision() > 0
        && !storage.hasMarker(getMarkerName(jobSequence, subject))
        && !storage.listMarkers(StoreLayout.JOB_RECORD_PREFIX + writerJobId + "/").isEmpty();
  }

  private String getMarkerName(long jobSequence, Diversion subject) {
    return StoreLayout.getDiversionObject(
        jobSequence,
        check.shard().sinkId(),
        check.shard().index(),
        subject.lastSequence(),
        subject.revision());
  }
}

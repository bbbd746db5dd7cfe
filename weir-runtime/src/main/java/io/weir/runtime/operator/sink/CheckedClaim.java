package io.weir.runtime.operator.sink;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.sink.ProgressCheck.Continuation;
import io.weir.runtime.operator.sink.ProgressCheck.Refusal;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One claim of a shard. It answers the sink's queries from a {@link ProgressCheck} and the store's
 * markers, and refuses with an IllegalStateException. Blocking.
 */
class CheckedClaim implements ShardClaim {
  private final OperatorContext context;
  private final ProgressCheck check;
  private final ShardIdentity shard;

  /** The last chunk whose publication the destination has confirmed. */
  private final long confirmedSequence;

  private final long divertSequence;
  private Diversion diversion = Diversion.NONE;

  /** The result of the first {@link #resolveSequence}, or -1. */
  private long publishedSequence = -1;

  private boolean followsOwnClaim;
  private long displacedJobSequence = ProgressMetadata.NO_JOB;

  CheckedClaim(OperatorContext context, ProgressCheck check, long divertSequence) {
    this.context = context;
    this.check = check;
    confirmedSequence = Math.max(check.confirmedSequence(), check.releasedSequence());
    this.divertSequence = divertSequence;
    shard = check.shard();
  }

  final SinkWriter claimShard(Sink<?> sink) throws IOException {
    if (isReset() && shard.phase() != ShardIdentity.Phase.SUBMISSION) {
      context.storage().putMarker(getResetMarkerName(shard.attempt()));
    }
    var writerContext =
        new ConnectorContext(
            check.ownership().progressName(),
            context.deployment().job().getSubmissionId(),
            shard.jobSequence(),
            shard.attempt(),
            shard.sinkId(),
            context.memoryBytes(),
            context.deployment().job().region().getDeclaredName());
    return sink.claimShard(writerContext, shard.index(), this);
  }

  /** Returns true if the claim has replaced the progress of its own attempt. */
  boolean followsOwnClaim() {
    return followsOwnClaim;
  }

  @Override
  public void checkAttempt(SinkProgress current) throws IOException {
    if (isFencedBy(current)) {
      throw new IllegalStateException(
          shard.formatResetMessage(
              "the destination's progress is from attempt=%d, which does not precede attempt=%d"
                  .formatted(current.attempt(), shard.attempt())));
    }
  }

  @Override
  public long resolveSequence(@Nullable SinkProgress current, History history) throws IOException {
    if (current != null) {
      checkAttempt(current);
    }
    long sequence =
        switch (check.compareProgress(current, history)) {
          case Refusal(String message) -> throw new IllegalStateException(message);
          case Continuation(long continued, SinkProgress progress) ->
              progress == null ? continued : excludeLostDiversions(progress, continued);
        };
    // Further calls are for parts of the destination that are ahead of the first progress.
    if (publishedSequence < 0) {
      publishedSequence = sequence;
      followsOwnClaim =
          current != null && check.isOwn(current) && current.attempt() == shard.attempt();
      if (current != null) {
        displacedJobSequence = check.findDisplacedJob(current);
      }
    }
    return sequence;
  }

  @Override
  public String createMetadata() throws IOException {
    if (divertSequence > publishedSequence
        || (diversion.lastSequence() > publishedSequence && lacksMarker(diversion))) {
      // With a new revision, the marker does not validate the stored progress if this claim fails.
      diversion = diversion.createRevision(shard.jobSequence(), publishedSequence, divertSequence);
      context.storage().putMarker(diversion.getMarkerName(shard));
    }
    ChunkIds chunkIds = check.chunkIds();
    long lastSequence = chunkIds.findLastClaimedSequence(publishedSequence);
    return new ProgressMetadata(
            diversion, displacedJobSequence, chunkIds.selectRanges(publishedSequence, lastSequence))
        .encodeText();
  }

  @Override
  public boolean inheritsChunksOf(SinkProgress progress) {
    return !isReset()
        && !check.isOwn(progress)
        && check.locateChunk(progress).orElse(Long.MAX_VALUE)
            < check.ownership().inheritance().lastSequence();
  }

  /** Returns true for an unknown chunk that may not be discarded, so that the check refuses it. */
  @Override
  public boolean mayHoldChunk(SinkProgress progress) {
    OptionalLong sequence = check.locateChunk(progress);
    return sequence.isPresent()
        ? sequence.getAsLong() > check.releasedSequence()
        : !check.mayDiscard(progress);
  }

  @Override
  public boolean isPublicationUnconfirmed(SinkProgress progress) {
    long sequence = check.locateChunk(progress).orElse(-1);
    return sequence > confirmedSequence
        && sequence <= check.lastSequence()
        && !new ShutdownMarker(context).coversProgress(progress);
  }

  @Override
  public boolean isPublicationConfirmed(SinkProgress progress) {
    return check.locateChunk(progress).orElse(Long.MAX_VALUE) <= confirmedSequence;
  }

  @Override
  public boolean isReset() {
    return check.isReset();
  }

  @Override
  public String formatResetCommand() {
    return shard.formatResetCommand();
  }

  /**
   * A reset displaces a later attempt that the store has forgotten, as after a restored backup. It
   * must not displace a real successor, so each attempt records its reset in the store first.
   */
  private boolean isFencedBy(SinkProgress current) throws IOException {
    if (!check.isOwn(current)) {
      return false;
    }
    if (current.attempt() == shard.attempt()) {
      // A copy of the cluster uses the same attempt numbers, with other ids.
      long id = ProgressMetadata.decodeProgress(current).chunkIds().ranges().getLast().id();
      return !isReset() && check.chunkIds().ranges().stream().noneMatch(range -> range.id() == id);
    }
    for (int attempt = shard.attempt() + 1; attempt <= current.attempt(); attempt++) {
      if (!isReset() || context.storage().hasMarker(getResetMarkerName(attempt))) {
        return true;
      }
    }
    return false;
  }

  /** Lowers {@code sequence} if it releases a chunk whose diverted records the store may lack. */
  private long excludeLostDiversions(SinkProgress progress, long sequence) throws IOException {
    Diversion stored = ProgressMetadata.decodeProgress(progress).diversion();
    long offset = progress.sequence() - check.locateChunk(progress).orElse(progress.sequence());
    if (publishedSequence < 0 && offset == 0) {
      diversion = stored;
    }
    long completeSequence = stored.findLastCompleteChunk(confirmedSequence + offset);
    if (sequence + offset <= completeSequence || !lacksMarker(stored)) {
      return sequence;
    }
    if (!isReset()) {
      throw new IllegalStateException(
          shard.formatResetMessage(
              ("records up to sequence=%d may have been diverted to another store, or after this one's backup."
                      + " Copy the objects under diverted/ and then %s from the store of the job with jobSequence=%d")
                  .formatted(
                      stored.lastSequence(), stored.getMarkerName(shard), stored.jobSequence())));
    }
    return completeSequence - offset;
  }

  private boolean lacksMarker(Diversion subject) throws IOException {
    return !context.storage().hasMarker(subject.getMarkerName(shard));
  }

  private String getResetMarkerName(int attempt) {
    return StoreLayout.getResetObject(
        context.deployment().job().getSubmissionId(), shard.sinkId(), shard.index(), attempt);
  }
}

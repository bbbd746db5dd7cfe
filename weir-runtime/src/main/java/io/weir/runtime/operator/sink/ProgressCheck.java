package io.weir.runtime.operator.sink;

import io.weir.api.connector.ShardClaim.History;
import io.weir.api.connector.SinkProgress;
import io.weir.runtime.operator.sink.ShardIdentity.Phase;
import io.weir.runtime.operator.sink.ShardOwnership.Alias;
import io.weir.runtime.operator.sink.ShardOwnership.Permission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Raft's log matching for one shard: it continues only if the sequence and id of the destination's
 * last chunk are those of its own last released chunk, or of one of its unpublished chunks.
 *
 * @param releasedSequence the last chunk that is known to be published
 * @param confirmedSequence the last chunk of the base if the destination has confirmed it, or 0
 * @param lastSequence the last chunk that may have been published
 */
record ProgressCheck(
    ShardIdentity shard,
    ShardOwnership ownership,
    ChunkIds chunkIds,
    long releasedSequence,
    long confirmedSequence,
    long lastSequence) {
  sealed interface Result {}

  /** The writer continues after {@code sequence}, for which {@code progress} is the evidence. */
  record Continuation(long sequence, @Nullable SinkProgress progress) implements Result {}

  record Refusal(String message) implements Result {}

  /** Takes the arguments of {@link io.weir.api.connector.ShardClaim#resolveSequence}. */
  Result compareProgress(@Nullable SinkProgress current, History history) throws IOException {
    if (current != null && !matchesChunk(current) && isReplaceable(current)) {
      return new Continuation(releasedSequence, null);
    }
    boolean foreign = current != null && !belongsToLog(current);
    SinkProgress progress =
        current == null || foreign ? findFormerProgress(current, history) : current;
    Result result = compareChunks(progress);
    if (current == null || (!foreign && current.jobSequence() <= shard.jobSequence())) {
      return result;
    }
    // The other job may continue a savepoint of a stopped job, which can be newer than the repair.
    boolean stopped = shard.phase() == Phase.CANCELLATION;
    if (result instanceof Continuation && ownership.permission() != Permission.NONE && !stopped) {
      return result;
    }
    String cause =
        "job %s-%d has claimed the destination"
            .formatted(ownership.progressName(), current.jobSequence());
    String message =
        result instanceof Continuation && shard.phase() != Phase.SUBMISSION
            ? shard.formatTakeOverMessage(cause)
            : shard.formatResetMessage(cause + ": " + describePositions(current));
    return new Refusal(message + (stopped ? " and resume this job" : ""));
  }

  /** Returns the shard's sequence for the last chunk of {@code progress}, if it knows that pair. */
  OptionalLong locateChunk(SinkProgress progress) {
    long sequence = progress.sequence();
    OptionalLong id = readChunkIds(progress).findId(sequence);
    if (hasPair(sequence, id) || hasPair(sequence, ShardMigration.findLimitedChunkId(progress))) {
      return OptionalLong.of(sequence);
    }
    return ownership.inheritance().aliases().stream()
        .filter(alias -> id.equals(OptionalLong.of(alias.id())) && sequence <= alias.lastSequence())
        .mapToLong(Alias::sequenceOffset)
        .map(offset -> sequence - offset)
        .findFirst();
  }

  /** Returns true if the shard may continue although {@code progress} is none of its chunks. */
  boolean mayDiscard(SinkProgress progress) {
    return isReset() || isReplaceable(progress);
  }

  /**
   * Returns {@link ProgressMetadata#displacedJobSequence} for a claim that replaces {@code
   * current}.
   */
  long findDisplacedJob(SinkProgress current) {
    return belongsToLog(current) ? readDisplacedJob(current) : current.jobSequence();
  }

  boolean isReset() {
    return ownership.permission() == Permission.RESET;
  }

  boolean isOwn(SinkProgress progress) {
    return progress.jobSequence() == shard.jobSequence();
  }

  private Result compareChunks(@Nullable SinkProgress progress) {
    if (progress == null) {
      return isFresh() || isReset()
          ? new Continuation(releasedSequence, null)
          : createRefusal(
              "the destination's progress is absent, since it was deleted or the destination is new",
              null);
    }
    if (matchesChunk(progress)) {
      return new Continuation(locateChunk(progress).orElseThrow(), progress);
    }
    if (isReset()) {
      return new Continuation(findLastCommonChunk(progress), progress);
    }
    return createRefusal(
        locateChunk(progress).orElse(progress.sequence()) < releasedSequence
            ? "the destination's progress has gone back, as after a failover or a restored backup"
            : "the destination has output that the checkpoint lacks, as after the restore of an earlier savepoint or of the store's backup",
        progress);
  }

  private boolean matchesChunk(SinkProgress progress) {
    return locateChunk(progress).orElse(-1) >= releasedSequence;
  }

  private boolean hasPair(long sequence, OptionalLong id) {
    return id.isPresent() && chunkIds.hasPair(sequence, id.getAsLong());
  }

  /** Returns false for the progress of an unrelated job, whatever chunks that has published. */
  private boolean belongsToLog(SinkProgress progress) {
    return isOwn(progress)
        || readChunkIds(progress).logId() == chunkIds.logId()
        || ownership.inheritance().jobSequences().contains(progress.jobSequence());
  }

  private boolean isFresh() {
    return ownership.fresh() && releasedSequence == 0;
  }

  /** A fresh shard replaces the progress of an earlier job, or of a removed sink with its id. */
  private boolean isReplaceable(SinkProgress progress) {
    if (!isFresh()) {
      return false;
    }
    if (isOwn(progress) && ownership.inheritance().jobSequences().isEmpty()) {
      return readChunkIds(progress).logId() != chunkIds.logId();
    }
    return progress.jobSequence() < shard.jobSequence()
        && ownership.inheritance().jobSequences().stream()
            .allMatch(jobSequence -> progress.jobSequence() < jobSequence);
  }

  /**
   * Returns the retained progress of the log's last owner before the unrelated {@code current}.
   * That owner may be a job from this job's savepoint.
   */
  private @Nullable SinkProgress findFormerProgress(@Nullable SinkProgress current, History history)
      throws IOException {
    var visitedJobs = new HashSet<Long>();
    SinkProgress progress = current;
    while (progress != null && readDisplacedJob(progress) != ProgressMetadata.NO_JOB) {
      long jobSequence = readDisplacedJob(progress);
      progress = visitedJobs.add(jobSequence) ? history.findProgress(jobSequence) : null;
      if (progress == null || belongsToLog(progress)) {
        return progress;
      }
    }
    return findOwnProgress(history);
  }

  /** Returns the retained progress of this job, or else of the latest job that it continues. */
  private @Nullable SinkProgress findOwnProgress(History history) throws IOException {
    var jobSequences = new ArrayList<>(ownership.inheritance().jobSequences());
    jobSequences.add(shard.jobSequence());
    for (long jobSequence : jobSequences.reversed()) {
      SinkProgress progress = history.findProgress(jobSequence);
      if (progress != null) {
        return progress;
      }
    }
    return null;
  }

  /** Returns the last chunk that {@code progress} or a confirmation shows as published. */
  private long findLastCommonChunk(SinkProgress progress) {
    ChunkIds storedIds = readChunkIds(progress);
    long sequence = Math.min(lastSequence, progress.sequence());
    while (sequence > Math.max(releasedSequence, confirmedSequence)
        && !hasPair(sequence, storedIds.findId(sequence))) {
      sequence--;
    }
    return Math.max(sequence, releasedSequence);
  }

  private Refusal createRefusal(String cause, @Nullable SinkProgress progress) {
    return new Refusal(shard.formatResetMessage(cause + ": " + describePositions(progress)));
  }

  private String describePositions(@Nullable SinkProgress progress) {
    return "the destination ends at %s, and the checkpoint continues after %s%s"
        .formatted(
            progress == null ? "no chunk" : readChunkIds(progress).formatPair(progress.sequence()),
            chunkIds.formatPair(releasedSequence),
            lastSequence > releasedSequence
                ? " with the chunks up to " + chunkIds.formatPair(lastSequence)
                : "");
  }

  private static long readDisplacedJob(SinkProgress progress) {
    return ProgressMetadata.decodeProgress(progress).displacedJobSequence();
  }

  private static ChunkIds readChunkIds(SinkProgress progress) {
    return ProgressMetadata.decodeProgress(progress).chunkIds();
  }
}

package io.weir.runtime.operator.sink;

import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.protocol.job.Repair;
import io.weir.runtime.operator.sink.ShardOwnership.Permission;
import io.weir.runtime.operator.sink.ShardOwnership.Predecessor;
import io.weir.runtime.operator.sink.ShardOwnership.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares a destination's progress with what a shard knows, at one opening of its writer.
 *
 * @param minSequence the last chunk that is known to be published
 * @param maxSequence the last chunk that may have been published
 * @param confirmedSequence the last chunk whose publication the destination has confirmed. It
 *     exceeds {@code minSequence} if that followed the job's last checkpoint, as at a stop.
 * @param shutdownTest see {@link ShutdownMarker#coversProgress}
 */
record ProgressCheck(
    ShardIdentity shard,
    ShardOwnership ownership,
    long minSequence,
    long maxSequence,
    long confirmedSequence,
    Predicate<SinkProgress> shutdownTest)
    implements ShardClaim {
  ProgressCheck(
      ShardIdentity shard,
      ShardOwnership ownership,
      long minSequence,
      long maxSequence,
      long confirmedSequence) {
    this(shard, ownership, minSequence, maxSequence, confirmedSequence, _ -> false);
  }

  @Override
  public long resolveSequence(@Nullable SinkProgress current, History history) throws IOException {
    if (current != null && isOwn(current) && current.attempt() > shard.attempt()) {
      throw new ProgressConflictException(
          "the destination's progress is from attempt=%d, after attempt=%d"
              .formatted(current.attempt(), shard.attempt()),
          current.attempt());
    }
    SinkProgress progress = selectProgress(current, history);
    if (progress != null) {
      return ownership.status() == Status.ADDED ? progress.sequence() : checkSequence(progress);
    }
    if (isRecorded() && !allowsRepetition()) {
      throw shard.createResetError(
          "the destination's progress is absent, and the job has published up to sequence="
              + toRecordedSequence(minSequence)
              + ": the progress was deleted, or the destination replaced. Restore it"
              + (ownership.listContinuedPredecessors().isEmpty()
                  ? ""
                  : ", or for a new destination submit the savepoint with --allow-repeated-output"));
    }
    if (ownership.listContinuedPredecessors().size() < ownership.predecessors().size()) {
      checkSavepointOutput(current, history);
    }
    return minSequence;
  }

  @Override
  public boolean inheritsChunksOf(SinkProgress progress) {
    return !allowsRepetition()
        && findPredecessor(progress)
            .filter(predecessor -> progress.sequence() < predecessor.lastSequence())
            .isPresent();
  }

  @Override
  public boolean mayHoldChunk(SinkProgress progress) {
    if (isOwn(progress)) {
      return ownership.status() != Status.ADDED && progress.sequence() > minSequence;
    }
    return findPredecessor(progress)
        .filter(predecessor -> progress.sequence() > minSequence + predecessor.sequenceOffset())
        .isPresent();
  }

  @Override
  public boolean isPublicationUnconfirmed(SinkProgress progress) {
    return mayHoldChunk(progress)
        && !isPublicationConfirmed(progress)
        && progress.sequence()
            <= findPredecessor(progress).map(Predecessor::lastSequence).orElse(maxSequence)
        && !shutdownTest.test(progress);
  }

  @Override
  public boolean isPublicationConfirmed(SinkProgress progress) {
    long sequence = Math.max(minSequence, confirmedSequence);
    if (isOwn(progress)) {
      return ownership.status() != Status.ADDED && progress.sequence() <= sequence;
    }
    return findPredecessor(progress)
        .filter(
            job ->
                progress.sequence()
                    <= Math.min(job.lastSequence(), sequence + job.sequenceOffset()))
        .isPresent();
  }

  @Override
  public boolean isReset() {
    return ownership.permission() == Permission.RESET;
  }

  @Override
  public String formatResetCommand() {
    return shard.formatCommand(Repair.Action.RESET_SINK);
  }

  /** Returns this check, which also accepts the job's progress up to {@code attempt}. */
  ProgressCheck acceptAttempt(int attempt) {
    return new ProgressCheck(
        new ShardIdentity(
            shard.jobName(),
            shard.jobSequence(),
            attempt,
            shard.sinkId(),
            shard.index(),
            shard.keyed(),
            shard.stopped()),
        ownership,
        minSequence,
        maxSequence,
        confirmedSequence,
        shutdownTest);
  }

  /** Returns a check that only reads the progress under {@code name}. */
  ProgressCheck selectProgressName(String name) {
    return new ProgressCheck(shard, ownership.selectProgressName(name), 0, 0, 0);
  }

  static ProgressConflictException createRepetitionError(String evidence) {
    return new ProgressConflictException(
        evidence
            + ", so this job would repeat output. Use a later savepoint, or"
            + " --allow-repeated-output");
  }

  /** Returns the progress that the shard continues, or null. */
  @Nullable SinkProgress selectProgress(@Nullable SinkProgress current, History history)
      throws IOException {
    return current != null && (isOwn(current) || findPredecessor(current).isPresent())
        ? current
        : findFormerProgress(current, history);
  }

  /** Searches the history if the shard may be taken from its {@code owner}. */
  private @Nullable SinkProgress findFormerProgress(@Nullable SinkProgress owner, History history)
      throws IOException {
    boolean repairing = ownership.permission() == Permission.TAKE_OVER || isReset();
    // The owner may continue a stopped job's savepoint, which can be newer than the repair.
    if (owner != null && (!repairing || shard.stopped())) {
      checkDisplacement(owner);
    }
    var jobSequences = new ArrayList<Long>();
    if (repairing) {
      jobSequences.add(shard.jobSequence());
    }
    if (owner == null || ownership.permission() != Permission.NONE) {
      ownership
          .listContinuedPredecessors()
          .reversed()
          .forEach(job -> jobSequences.add(job.jobSequence()));
    }
    for (long jobSequence : jobSequences) {
      SinkProgress progress = history.findProgress(jobSequence);
      if (progress != null) {
        return progress;
      }
    }
    return null;
  }

  /** Only a job's first claim displaces another job, and only an earlier one. */
  private void checkDisplacement(SinkProgress owner) {
    String evidence =
        "job %s-%d has claimed the destination"
            .formatted(ownership.progressName(), owner.jobSequence());
    boolean repeating = ownership.permission() == Permission.REPEAT_OUTPUT;
    if (!repeating
        && !ownership.listContinuedPredecessors().isEmpty()
        && owner.jobSequence() > ownership.listContinuedPredecessors().getFirst().jobSequence()) {
      throw createRepetitionError(evidence + " since the savepoint");
    }
    if (owner.jobSequence() > shard.jobSequence() || (isRecorded() && !repeating)) {
      throw shard.createTakeOverError(evidence);
    }
  }

  private long checkSequence(SinkProgress stored) {
    Optional<Predecessor> predecessor = findPredecessor(stored);
    if (!allowsRepetition()
        && predecessor.isPresent()
        && ProgressMetadata.decodeText(stored.metadata())
            .hasDiverged(predecessor.get().resetCount(), stored.sequence())) {
      throw createRepetitionError("the savepoint's job has continued after a later reset-sink");
    }
    SinkProgress progress = predecessor.map(job -> job.excludeLaterResets(stored)).orElse(stored);
    long offset = predecessor.map(Predecessor::sequenceOffset).orElse(0L);
    long lowest = minSequence + offset;
    long highest = predecessor.map(Predecessor::lastSequence).orElse(maxSequence);
    checkLowestSequence(progress, lowest);
    if (!isReset() && predecessor.isEmpty() && progress.sequence() > highest) {
      throw new ProgressConflictException(
          "the destination holds sequence=%d, beyond the job's committedSequence=%d"
              .formatted(progress.sequence(), highest));
    }
    if (!allowsRepetition()) {
      predecessor.ifPresent(job -> checkStopped(job, progress));
    }
    return Math.max(lowest, Math.min(highest, progress.sequence())) - offset;
  }

  /** The permission to repeat output does not cover the loss of output before the savepoint. */
  void checkSavepointOutput(@Nullable SinkProgress owner, History history) throws IOException {
    for (Predecessor job : ownership.predecessors().reversed()) {
      SinkProgress progress =
          owner != null && owner.jobSequence() == job.jobSequence()
              ? owner
              : history.findProgress(job.jobSequence());
      if (progress != null) {
        checkLowestSequence(job.excludeLaterResets(progress), job.sequenceOffset());
        return;
      }
    }
    // Unlike a new destination, a backup from before a job's first claim has an earlier owner.
    // One that follows the displaced job has never owned the savepoint's destination.
    for (Predecessor job : ownership.listCheckOnlyPredecessors()) {
      if (owner != null
          && owner.jobSequence() < job.jobSequence()
          && owner.jobSequence() <= job.displacedJobSequence()
          && ownership.sharesProgressName(job)) {
        checkLowestSequence(
            new SinkProgress(job.jobSequence(), job.attempt(), 0), job.sequenceOffset());
      }
    }
  }

  private void checkLowestSequence(SinkProgress progress, long lowest) {
    if (!isReset() && progress.sequence() < lowest) {
      throw shard.createResetError(
          ("the destination's progress has gone back from sequence=%d to sequence=%d, as after a"
                  + " failover or a restored backup, so it lacks published output. Restore that")
              .formatted(lowest, progress.sequence()));
    }
  }

  /** An unkeyed sink may have published this shard's next records through any other shard. */
  private void checkStopped(Predecessor predecessor, SinkProgress progress) {
    if (progress.sequence() > predecessor.lastSequence()
        || (!shard.keyed()
            && predecessor.sequenceOffset() == predecessor.lastSequence()
            && progress.attempt() > predecessor.attempt())) {
      throw createRepetitionError(
          "the savepoint's job has continued after its sequence=%d, with attempt=%d and sequence=%d"
              .formatted(predecessor.lastSequence(), progress.attempt(), progress.sequence()));
    }
  }

  boolean allowsRepetition() {
    return isReset() || ownership.permission() == Permission.REPEAT_OUTPUT;
  }

  private boolean isRecorded() {
    return ownership.status() == Status.RECORDED || minSequence > 0;
  }

  boolean isOwn(SinkProgress progress) {
    return progress.jobSequence() == shard.jobSequence();
  }

  Optional<Predecessor> findPredecessor(SinkProgress progress) {
    return ownership.listContinuedPredecessors().stream()
        .filter(predecessor -> predecessor.jobSequence() == progress.jobSequence())
        .findFirst();
  }

  private long toRecordedSequence(long sequence) {
    return ownership.listContinuedPredecessors().isEmpty()
        ? sequence
        : sequence + ownership.listContinuedPredecessors().getLast().sequenceOffset();
  }
}

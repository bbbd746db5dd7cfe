package io.weir.runtime.operator.sink;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shard needs for its next claim, besides its {@link ChunkIds}. Part of the stored format.
 *
 * @param progressName the job name under which the destination keeps the progress. A job that
 *     starts from a savepoint keeps it, whatever its own name.
 * @param fresh true if the shard has started without state, and is not known to have claimed
 * @param inheritance {@link Inheritance#NONE} once the job has claimed the shard
 * @param barrierName the {@link ClaimBarrier} of a restore or a take-over, until the shard has
 *     passed it
 */
record ShardOwnership(
    String progressName,
    boolean fresh,
    Permission permission,
    Inheritance inheritance,
    @Nullable String barrierName) {
  /** What an operator has allowed for the next claim. */
  enum Permission {
    NONE,
    /** To displace any job, if this job's last progress matches. */
    TAKE_OVER,
    /** To continue whatever the progress is. */
    RESET
  }

  /**
   * The earlier jobs whose output the shard continues.
   *
   * @param jobSequences oldest first
   * @param lastSequence the last chunk that one of them has staged
   */
  record Inheritance(List<Long> jobSequences, long lastSequence, List<Alias> aliases) {
    static final Inheritance NONE = new Inheritance(List.of(), 0, List.of());

    Inheritance addJob(long jobSequence, long stagedSequence) {
      var jobs = new ArrayList<>(jobSequences);
      jobs.add(jobSequence);
      return new Inheritance(jobs, stagedSequence, aliases);
    }
  }

  /**
   * The destination's chunk {@code sequenceOffset + n} with {@code id} is the shard's chunk n, up
   * to the destination's {@code lastSequence}. Only {@link ShardMigration} creates one.
   */
  record Alias(long id, long sequenceOffset, long lastSequence) {}

  static ShardOwnership createFresh(String progressName) {
    return new ShardOwnership(progressName, true, Permission.NONE, Inheritance.NONE, null);
  }

  boolean awaitsShards() {
    return barrierName != null;
  }

  ShardOwnership withTakeOver(int repairId) {
    return new ShardOwnership(
        progressName, fresh, Permission.TAKE_OVER, inheritance, "repair-" + repairId);
  }

  ShardOwnership withReset() {
    return new ShardOwnership(progressName, fresh, Permission.RESET, inheritance, barrierName);
  }

  /** Returns the ownership of a shard that an earlier attempt has claimed after the checkpoint. */
  ShardOwnership withEarlierClaim() {
    return new ShardOwnership(progressName, false, permission, inheritance, barrierName);
  }

  /** Returns the ownership after a claim, which has {@code passedBarrier} or still waits there. */
  ShardOwnership withClaim(boolean passedBarrier) {
    return new ShardOwnership(
        progressName, false, Permission.NONE, Inheritance.NONE, passedBarrier ? null : barrierName);
  }
}

package io.weir.runtime.operator.sink;

import io.weir.api.connector.SinkProgress;
import java.util.ArrayList;
import java.util.List;

/**
 * What a shard knows about its progress in the destination. Part of the stored format.
 *
 * @param progressName the job name under which the destination keeps the progress. A job that
 *     continues a savepoint's output keeps it, whatever its own name.
 * @param predecessors the jobs whose savepoints this shard continues, oldest first, until the
 *     destination has recorded this job's progress. Check-only entries precede the others.
 * @param conflict the message of a {@link ProgressConflictException}, or empty
 * @param resetCount that of the {@link ProgressMetadata} at the shard's last claim
 * @param displacedJobSequence that of the owner before this job's first claim, 0 if there was none,
 *     or {@link #UNKNOWN_JOB_SEQUENCE}
 */
record ShardOwnership(
    String progressName,
    Status status,
    List<Predecessor> predecessors,
    Permission permission,
    String conflict,
    int resetCount,
    long displacedJobSequence) {
  static final long UNKNOWN_JOB_SEQUENCE = Long.MAX_VALUE;

  /** What the destination must hold. */
  enum Status {
    /** Possibly no progress yet. */
    UNRECORDED,
    /**
     * Possibly the progress of a sink with the same id that an update has removed. The shard has no
     * chunks until it knows that sequence.
     */
    ADDED,
    /** The progress of this job or of a predecessor. */
    RECORDED
  }

  /** What an operator has allowed, until the progress is recorded. */
  enum Permission {
    NONE,
    /** To publish again what another job has published since the savepoint. */
    REPEAT_OUTPUT,
    /** To displace any job, and continue exactly after this job's retained progress. */
    TAKE_OVER,
    /** To continue whatever the progress is. */
    RESET
  }

  /**
   * A job whose chunk {@code sequenceOffset + n} is this job's chunk n, up to its {@code
   * lastSequence}.
   *
   * @param attempt its last one at the time of the savepoint
   * @param progressName the job name under which the destination keeps its progress
   * @param resetCount the number of resets that precede the numbering of its chunks
   * @param displacedJobSequence that of its {@link ShardOwnership}
   */
  record Predecessor(
      String jobId,
      long jobSequence,
      int attempt,
      long sequenceOffset,
      long lastSequence,
      String progressName,
      int resetCount,
      long displacedJobSequence) {
    /** The {@code lastSequence} of an entry that is checked for lost output, and not continued. */
    private static final long CHECK_ONLY = -1;

    boolean isCheckOnly() {
      return lastSequence == CHECK_ONLY;
    }

    /** Returns true if this job started with chunks that {@code earlier} may have published. */
    boolean inheritsChunksOf(Predecessor earlier) {
      return earlier.sequenceOffset - sequenceOffset < earlier.lastSequence;
    }

    Predecessor toCheckOnly() {
      return new Predecessor(
          jobId,
          jobSequence,
          attempt,
          sequenceOffset,
          CHECK_ONLY,
          progressName,
          resetCount,
          displacedJobSequence);
    }

    Predecessor skipChunks(long count) {
      return new Predecessor(
          jobId,
          jobSequence,
          attempt,
          sequenceOffset + count,
          lastSequence,
          progressName,
          resetCount,
          displacedJobSequence);
    }

    /** Returns this job's {@code progress} in the numbering of the savepoint's chunks. */
    SinkProgress excludeLaterResets(SinkProgress progress) {
      long sequence =
          ProgressMetadata.decodeText(progress.metadata())
              .findSequence(resetCount, progress.sequence());
      return new SinkProgress(jobSequence, progress.attempt(), sequence, progress.metadata());
    }
  }

  static ShardOwnership of(String progressName, Status status) {
    return new ShardOwnership(
        progressName, status, List.of(), Permission.NONE, "", 0, UNKNOWN_JOB_SEQUENCE);
  }

  ShardOwnership withRecordedProgress() {
    return of(progressName, Status.RECORDED)
        .withResetCount(resetCount)
        .withDisplacedJob(displacedJobSequence);
  }

  ShardOwnership withResetCount(int count) {
    return new ShardOwnership(
        progressName, status, predecessors, permission, conflict, count, displacedJobSequence);
  }

  /** Keeps a known {@link #displacedJobSequence}. */
  ShardOwnership withDisplacedJob(long jobSequence) {
    return displacedJobSequence == UNKNOWN_JOB_SEQUENCE
        ? new ShardOwnership(
            progressName, status, predecessors, permission, conflict, resetCount, jobSequence)
        : this;
  }

  boolean hasPredecessor(long jobSequence) {
    return predecessors.stream().anyMatch(job -> job.jobSequence() == jobSequence);
  }

  boolean sharesProgressName(Predecessor job) {
    return job.progressName().equals(progressName);
  }

  /** Returns the ownership under the progress name {@code name}, with its check-only entries. */
  ShardOwnership selectProgressName(String name) {
    List<Predecessor> selected =
        listCheckOnlyPredecessors().stream()
            .filter(job -> job.progressName().equals(name))
            .toList();
    return new ShardOwnership(
        name, status, selected, permission, conflict, resetCount, displacedJobSequence);
  }

  ShardOwnership withConflict(String message) {
    return new ShardOwnership(
        progressName, status, predecessors, permission, message, resetCount, displacedJobSequence);
  }

  ShardOwnership withPermission(Permission granted) {
    var retained = new ArrayList<>(listCheckOnlyPredecessors());
    retained.addAll(listContinuedPredecessors());
    return new ShardOwnership(
        progressName, status, retained, granted, conflict, resetCount, displacedJobSequence);
  }

  /** Returns the jobs that wrote to this destination, for the gap check. */
  List<Predecessor> listCheckOnlyPredecessors() {
    return predecessors.stream().filter(Predecessor::isCheckOnly).toList();
  }

  /**
   * Returns the predecessors whose progress the shard continues. One that may repeat output and
   * inherits no chunk continues none, and only records the restore.
   */
  List<Predecessor> listContinuedPredecessors() {
    return permission == Permission.REPEAT_OUTPUT
            && !predecessors.isEmpty()
            && predecessors.getLast().sequenceOffset() == predecessors.getLast().lastSequence()
        ? List.of()
        : predecessors.stream().filter(job -> !job.isCheckOnly()).toList();
  }
}

package io.weir.runtime.operator.sink;

import io.weir.api.connector.ClaimableSink;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.FencedException;
import io.weir.api.connector.PipelinedWriter;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.sink.ShardOwnership.Permission;
import io.weir.runtime.operator.sink.ShardOwnership.Predecessor;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Opens the writers of one shard and attempt, each after a {@link ProgressCheck}. */
final class ShardClaimer {
  /** An open writer, the sequence after which it continues, and the progress's reset count. */
  record Claim(SinkWriter writer, long sequence, int resetCount, long displacedJobSequence) {
    /** Returns false if only the next publication records the progress. */
    boolean isRecorded() {
      return sequence == writer.getPublishedSequence();
    }
  }

  private final Sink<?> sink;
  private final ConnectorContext context;
  private final JobStorage storage;
  private final String submissionId;
  private final long baseSequence;
  private final FormerDestinations formerDestinations;

  /** False as long as this job has certainly opened no writer. */
  private boolean opened;

  private @Nullable SinkProgress predecessorProgress;

  /** The owner's progress at the last {@link #checkShard}. */
  private @Nullable SinkProgress checkedProgress;

  private boolean shardChecked;
  private boolean savepointOutputChecked;

  ShardClaimer(OperatorContext operator, Sink<?> sink, ShardState state) {
    formerDestinations = state.formerDestinations();
    baseSequence = state.getLastSequence();
    storage = operator.storage();
    Deployment deployment = operator.deployment();
    submissionId = deployment.job().getSubmissionId();
    Deployment.Base base = deployment.base();
    this.sink = sink.withDefaultShardCount(operator.vertex().parallelism());
    Deployment.Origin origin = deployment.findWriterOrigin();
    var shard = ShardIdentity.of(operator, sink.isKeyed());
    context =
        new ConnectorContext(
            state.ownership().progressName(),
            origin == null ? submissionId : origin.getJobId(),
            shard.jobSequence(),
            shard.attempt(),
            operator.vertex().id(),
            operator.memoryBytes());
    opened =
        base == null
            || !base.savepoint()
            || deployment.attempt() > CheckpointIds.getAttempt(base.checkpointId()) + 1;
  }

  /** Refuses what {@link #claimShard} would refuse now, and changes no progress. */
  void checkShard(ProgressCheck check) throws IOException {
    if (check.ownership().listContinuedPredecessors().isEmpty()) {
      return;
    }
    var _ = checkFirstRestore(check);
    if (sink instanceof ClaimableSink<?> claimable) {
      readProgress(
          claimable,
          check,
          (current, history) -> {
            checkedProgress = current;
            var _ = check.resolveSequence(current, history);
          });
      if (startsInNewDestination(check)) {
        checkNewDestination(claimable, check);
      }
    } else {
      if (startsInNewDestination(check)) {
        checkFormerDestinations(check);
      }
      var _ = checkPredecessor(check);
    }
    shardChecked = true;
  }

  /** Returns true if the shard must continue its savepoint exactly, in another destination. */
  private boolean startsInNewDestination(ProgressCheck check) {
    return check.ownership().permission() == Permission.NONE
        && !check.ownership().predecessors().isEmpty()
        && formerDestinations.isNewDestination(sink.getDestination());
  }

  /**
   * Refuses the progress of a job that is no predecessor, under the shard's progress name or a
   * former one. That job's output may end before or after the savepoint.
   */
  private void checkNewDestination(ClaimableSink<?> claimable, ProgressCheck check)
      throws IOException {
    ShardOwnership ownership = check.ownership();
    if (checkedProgress != null) {
      checkOwner(check, ownership.progressName(), checkedProgress);
      return;
    }
    for (FormerDestinations.Entry entry : formerDestinations.entries()) {
      String name = entry.progressName();
      if (!name.equals(ownership.progressName())
          && (entry.destination().isEmpty() || entry.destination().equals(sink.getDestination()))) {
        readProgress(
            claimable,
            check.selectProgressName(name),
            (owner, _) -> checkOwner(check, name, owner));
      }
    }
  }

  private void checkOwner(ProgressCheck check, String progressName, @Nullable SinkProgress owner) {
    if (owner != null
        && !check.isOwn(owner)
        && !check.ownership().hasPredecessor(owner.jobSequence())) {
      throw createDestinationError("has the progress", progressName, owner.jobSequence());
    }
  }

  /**
   * A sink that is not claimable would displace a job by the opening that looks for its progress.
   */
  private void checkFormerDestinations(ProgressCheck check) {
    for (FormerDestinations.Entry entry : formerDestinations.entries()) {
      if (!entry.destination().isEmpty()
          && entry.destination().equals(sink.getDestination())
          && !check.ownership().hasPredecessor(entry.jobSequence())) {
        throw createDestinationError(
            "was the destination", entry.progressName(), entry.jobSequence());
      }
    }
  }

  private ProgressConflictException createDestinationError(
      String relation, String progressName, long jobSequence) {
    return new ProgressConflictException(
        ("%s %s of job %s-%d, which the savepoint does not continue, so this job may repeat or omit output there."
                + " Use that job's savepoint, or --allow-repeated-output")
            .formatted(sink.getDestination(), relation, progressName, jobSequence));
  }

  /**
   * Copies the record of {@link CheckedChunks} from the progress that {@link #checkShard} has read
   * to the store. Returns false if that progress has none of {@code job}.
   */
  boolean importCheckedChunks(Predecessor job) throws IOException {
    if (checkedProgress == null || checkedProgress.jobSequence() != job.jobSequence()) {
      return false;
    }
    String digest = ProgressMetadata.decodeText(checkedProgress.metadata()).checkedDigest();
    if (digest.isEmpty()) {
      return false;
    }
    storage.putMarker(StoreLayout.getCheckedChunksObject(job.jobId(), UUID.fromString(digest)));
    return true;
  }

  /** Stores {@code divertSequence} and {@code checkedDigest} in the {@link ProgressMetadata}. */
  Claim claimShard(ProgressCheck check, long divertSequence, String checkedDigest)
      throws IOException {
    RestoreRecords records = checkFirstRestore(check);
    if (!savepointOutputChecked && !check.isReset()) {
      if (!shardChecked && startsInNewDestination(check)) {
        checkShard(check);
      }
      checkSavepointOutput(check);
      savepointOutputChecked = true;
    }
    Claim claim =
        openWriter(
            check,
            each ->
                new MetadataClaim(
                    each, storage, context.jobId(), divertSequence, checkedDigest, baseSequence));
    try {
      if (records != null) {
        records.recordRestore(context.jobId());
      }
    } catch (IOException | RuntimeException exception) {
      claim.writer().close();
      throw exception;
    }
    return claim;
  }

  /**
   * The store also records a savepoint's restore, since the destination's progress can be deleted
   * or have another name. Returns null if there is to be no record.
   */
  private @Nullable RestoreRecords checkFirstRestore(ProgressCheck check) throws IOException {
    if (check.ownership().predecessors().isEmpty() || sink.getDestination().isEmpty()) {
      return null;
    }
    Predecessor job = check.ownership().predecessors().getLast();
    String restoreKey =
        "%s/%s/%s/%s/%s/%s"
            .formatted(
                job.jobId(),
                job.attempt(),
                job.lastSequence(),
                context.operatorId(),
                check.shard().index(),
                sink.getDestination());
    var records = new RestoreRecords(storage, restoreKey, sink.fetchDestinationIdentity());
    Optional<String> recordedId = records.findFirstJob();
    opened |= recordedId.equals(Optional.of(context.jobId()));
    String restoredId = recordedId.orElse(context.jobId());
    if (!restoredId.equals(context.jobId()) && check.ownership().permission() == Permission.NONE) {
      throw ProgressCheck.createRepetitionError(
          "job " + restoredId + " has restored the savepoint to " + sink.getDestination());
    }
    return records;
  }

  /** Runs the gap check on the predecessors' progress that this job's own claim does not read. */
  private void checkSavepointOutput(ProgressCheck check) throws IOException {
    ShardOwnership ownership = check.ownership();
    List<Predecessor> jobs = ownership.listCheckOnlyPredecessors();
    if (!(sink instanceof ClaimableSink<?> claimable)) {
      // Only the last job that has published can still have progress.
      for (Predecessor job : jobs.reversed()) {
        if (job.sequenceOffset() > 0) {
          checkPublishedSequence(check, job);
          break;
        }
      }
      return;
    }
    List<String> otherNames =
        jobs.stream()
            .filter(job -> !ownership.sharesProgressName(job) && job.sequenceOffset() > 0)
            .map(Predecessor::progressName)
            .distinct()
            .toList();
    for (String name : otherNames) {
      ProgressCheck formerCheck = check.selectProgressName(name);
      readProgress(claimable, formerCheck, formerCheck::checkSavepointOutput);
    }
  }

  /**
   * A sequence of 0 is also that of a new destination. One with an earlier job's progress differs
   * in that it fences a writer that precedes all jobs, and none that directly precedes {@code job}.
   */
  private void checkPublishedSequence(ProgressCheck check, Predecessor job) throws IOException {
    if (isWriterFenced(check, job, 0) && !isWriterFenced(check, job, job.jobSequence())) {
      check.checkSavepointOutput(new SinkProgress(job.jobSequence(), job.attempt(), 0), _ -> null);
    }
    ConnectorContext formerContext =
        createContext(job.progressName(), job.jobId(), job.jobSequence(), job.attempt());
    try (SinkWriter writer = sink.openWriter(formerContext, check.shard().index())) {
      long sequence = writer.getPublishedSequence();
      if (sequence > 0) {
        check.checkSavepointOutput(
            new SinkProgress(job.jobSequence(), job.attempt(), sequence), _ -> null);
      }
    } catch (FencedException _) {
      // The destination has the progress of a job or attempt that followed the savepoint.
    }
  }

  /**
   * Opens a writer with the id of {@code job} and attempt 0, which precedes all of its attempts.
   */
  private boolean isWriterFenced(ProgressCheck check, Predecessor job, long jobSequence)
      throws IOException {
    ConnectorContext probeContext = createContext(job.progressName(), job.jobId(), jobSequence, 0);
    try {
      sink.openWriter(probeContext, check.shard().index()).close();
      return false;
    } catch (FencedException _) {
      return true;
    }
  }

  /** Reads the progress under the progress name of {@code check}, and leaves it unchanged. */
  private void readProgress(
      ClaimableSink<?> claimable, ProgressCheck check, TrialClaim.ProgressReader reader)
      throws IOException {
    ConnectorContext readerContext =
        createContext(
            check.ownership().progressName(),
            context.jobId(),
            context.jobSequence(),
            context.attempt());
    try {
      claimable
          .claimShard(readerContext, check.shard().index(), new TrialClaim(check, reader))
          .close();
    } catch (TrialClaim.PassedException _) {
      // The exception has withdrawn the claim.
    }
  }

  private ConnectorContext createContext(String name, String jobId, long jobSequence, int attempt) {
    return new ConnectorContext(
        name, jobId, jobSequence, attempt, context.operatorId(), context.memoryBytes());
  }

  private Claim executeClaim(ClaimableSink<?> claimable, MetadataClaim claim) throws IOException {
    SinkWriter writer = claimable.claimShard(context, claim.check.shard().index(), claim);
    return new Claim(
        writer,
        writer.getPublishedSequence(),
        claim.getResetCount(),
        claim.getDisplacedJobSequence());
  }

  private Claim openWriter(ProgressCheck check, Function<ProgressCheck, MetadataClaim> claimFactory)
      throws IOException {
    int shard = check.shard().index();
    if (sink instanceof ClaimableSink<?> claimable) {
      return check.isReset()
          ? resetShard(claimable, check, claimFactory)
          : executeClaim(claimable, claimFactory.apply(check));
    }
    boolean inherited = !check.ownership().listContinuedPredecessors().isEmpty();
    // A refusal must precede the opening, which displaces the predecessor.
    SinkProgress former = inherited ? checkPredecessor(check) : null;
    if (former != null && check.minSequence() == 0) {
      Predecessor job = check.ownership().predecessors().getLast();
      if (job.sequenceOffset() < job.lastSequence()) {
        locateDisplacedProgress(check, context.jobId()).writeProgress(former);
      }
    }
    opened = true;
    SinkWriter writer = sink.openWriter(context, shard);
    try {
      var own =
          new SinkProgress(context.jobSequence(), context.attempt(), writer.getPublishedSequence());
      SinkProgress current = inherited && own.sequence() == 0 ? former : own;
      long sequence =
          check.isReset() && own.sequence() > check.minSequence()
              ? resolveResetSequence(check, own)
              : check.resolveSequence(current, _ -> null);
      if (writer instanceof PipelinedWriter && sequence < own.sequence()) {
        // Such a writer skips the chunks up to its own sequence.
        throw new IllegalStateException(
            ("%s: a reset cannot lower sequence=%d to sequence=%d for a PipelinedWriter of a sink that is not claimable."
                    + " Delete the shard's progress in the destination, and the reset continues")
                .formatted(check.shard(), own.sequence(), sequence));
      }
      return new Claim(writer, sequence, 0, ShardOwnership.UNKNOWN_JOB_SEQUENCE);
    } catch (IOException | RuntimeException exception) {
      writer.close();
      throw exception;
    }
  }

  /**
   * A sink that is not claimable keeps a discarded {@code progress} until the next publication. The
   * chunks that are staged meanwhile must not count as published, so the store has its replacement.
   */
  private long resolveResetSequence(ProgressCheck check, SinkProgress progress) throws IOException {
    DisplacedProgress replacement =
        locateDisplacedProgress(check, context.jobId()).selectReset(progress.sequence());
    SinkProgress stored = replacement.readProgress(submissionId);
    long sequence = check.resolveSequence(stored == null ? progress : stored, _ -> null);
    if (stored == null && sequence < progress.sequence()) {
      replacement.writeProgress(
          new SinkProgress(context.jobSequence(), context.attempt(), sequence));
    }
    return sequence;
  }

  /**
   * A reset also displaces an attempt that the store has forgotten, as after a restored backup. It
   * must not displace a real successor, so each attempt records its reset in the store first.
   */
  private Claim resetShard(
      ClaimableSink<?> claimable,
      ProgressCheck check,
      Function<ProgressCheck, MetadataClaim> claimFactory)
      throws IOException {
    int shard = check.shard().index();
    IntFunction<String> getMarkerName =
        attempt ->
            StoreLayout.getResetObject(context.jobId(), context.operatorId(), shard, attempt);
    storage.putMarker(getMarkerName.apply(context.attempt()));
    try {
      return executeClaim(claimable, claimFactory.apply(check));
    } catch (ProgressConflictException conflict) {
      if (conflict.laterAttempt == 0) {
        throw conflict;
      }
      for (int attempt = context.attempt() + 1; attempt <= conflict.laterAttempt; attempt++) {
        if (storage.hasMarker(getMarkerName.apply(attempt))) {
          throw conflict;
        }
      }
      return executeClaim(
          claimable, claimFactory.apply(check.acceptAttempt(conflict.laterAttempt)));
    }
  }

  /** Reads the progress of a sink that is not claimable, by opening it as the savepoint's job. */
  private @Nullable SinkProgress checkPredecessor(ProgressCheck check) throws IOException {
    Predecessor job = check.ownership().predecessors().getLast();
    if (check.minSequence() > 0) {
      long sequence = Math.min(job.lastSequence(), job.sequenceOffset() + check.minSequence());
      return new SinkProgress(job.jobSequence(), job.attempt(), sequence);
    }
    boolean permitted = check.ownership().permission() != Permission.NONE;
    try {
      SinkProgress progress =
          readPredecessorProgress(check, check.ownership().listContinuedPredecessors());
      if (progress != null) {
        predecessorProgress = progress;
      }
      var _ = check.resolveSequence(predecessorProgress, _ -> null);
    } catch (FencedException _) {
      if (!permitted && !opened) {
        throw ProgressCheck.createRepetitionError(
            "a later job or attempt has claimed the destination since the savepoint");
      }
      if (job.sequenceOffset() == job.lastSequence()) {
        // This job has replaced the progress after checking it, and inherits no chunk.
        return new SinkProgress(job.jobSequence(), job.attempt(), job.lastSequence());
      }
      if (predecessorProgress == null) {
        predecessorProgress =
            locateDisplacedProgress(check, context.jobId()).readProgress(submissionId);
      }
    }
    return predecessorProgress;
  }

  /**
   * Opens the sink as the last of {@code jobs}. Until that job has published, only the progress of
   * the earlier ones shows which of its inherited chunks the destination holds.
   */
  private @Nullable SinkProgress readPredecessorProgress(
      ProgressCheck check, List<Predecessor> jobs) throws IOException {
    Predecessor job = jobs.getLast();
    List<Predecessor> earlierJobs = jobs.subList(0, jobs.size() - 1);
    SinkProgress inherited =
        job.sequenceOffset() == 0 ? new SinkProgress(job.jobSequence(), job.attempt(), 0) : null;
    if (!earlierJobs.isEmpty() && job.inheritsChunksOf(earlierJobs.getLast())) {
      DisplacedProgress displaced = locateDisplacedProgress(check, job.jobId());
      try {
        inherited = readPredecessorProgress(check, earlierJobs);
        if (inherited != null) {
          displaced.writeProgress(inherited);
        }
      } catch (FencedException _) {
        inherited = displaced.readProgress(submissionId);
      }
    }
    boolean permitted = check.ownership().permission() != Permission.NONE;
    ConnectorContext formerContext =
        createContext(
            context.jobName(),
            job.jobId(),
            job.jobSequence(),
            permitted ? Integer.MAX_VALUE : job.attempt());
    try (SinkWriter writer = sink.openWriter(formerContext, check.shard().index())) {
      long sequence = writer.getPublishedSequence();
      return sequence > 0
          ? new SinkProgress(job.jobSequence(), job.attempt(), sequence)
          : inherited;
    }
  }

  private DisplacedProgress locateDisplacedProgress(ProgressCheck check, String jobId)
      throws IOException {
    String shardKey =
        "%s/%s/%s/%s"
            .formatted(
                context.operatorId(),
                check.shard().index(),
                sink.getDestination(),
                sink.fetchDestinationIdentity().serverId());
    return new DisplacedProgress(storage.getObjectStore(), jobId, shardKey);
  }
}

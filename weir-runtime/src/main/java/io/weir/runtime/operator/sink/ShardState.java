package io.weir.runtime.operator.sink;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.sink.ShardOwnership.Permission;
import io.weir.runtime.operator.sink.ShardOwnership.Predecessor;
import io.weir.runtime.operator.sink.ShardOwnership.Status;
import io.weir.runtime.snapshot.RestoredState.Section;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a checkpoint holds for one shard.
 *
 * @param releasedSequence the last chunk that is known to be published
 * @param packs hold the chunks after it
 * @param divertSequence the last chunk whose refused records may be diverted
 */
record ShardState(
    long releasedSequence,
    List<ChunkPack> packs,
    ShardOwnership ownership,
    long divertSequence,
    FormerDestinations formerDestinations) {
  private static final String SECTION = "shard-3";
  private static final String VERSION_1_SECTION = "sink";

  /** The stored form. */
  record Stored(
      long releasedSequence,
      List<StoredPack> packs,
      ShardOwnership ownership,
      long divertSequence) {}

  record StoredPack(long lastSequence, int chunkCount, int blobIndex) {}

  /** The stored form of version 1. The chunks are consecutive and end at {@code lastSequence}. */
  record StoredVersion1(long lastSequence, List<Integer> chunkBlobs) {}

  /**
   * Returns the state with which the attempt starts. It holds no references to its blobs. May
   * block.
   */
  static ShardState restoreState(OperatorContext context) {
    Deployment deployment = context.deployment();
    String jobName = deployment.job().name();
    ShardState state =
        Stream.of(
                context.restored().readSections(SECTION, Stored.class).stream()
                    .map(ShardState::decodeSection),
                context
                    .restored()
                    .readSections(StoredShardVersion2.SECTION, StoredShardVersion2.class)
                    .stream()
                    .map(
                        section ->
                            new Section<>(section.value().toCurrentVersion(), section.blobs()))
                    .map(ShardState::decodeSection),
                context.restored().readSections(VERSION_1_SECTION, StoredVersion1.class).stream()
                    .map(section -> migrateSection(section, deployment)))
            .flatMap(Function.identity())
            .findFirst()
            .map(stored -> stored.withFormerDestinations(FormerDestinations.readFrom(context)))
            .map(
                stored ->
                    deployment.startsFromSavepoint() && deployment.findWriterOrigin() == null
                        ? stored.passTo(context)
                        : stored)
            .orElseGet(
                () ->
                    createEmpty(
                        jobName,
                        deployment.base() == null || deployment.startsFromSavepoint()
                            ? Status.UNRECORDED
                            : Status.ADDED));
    for (Repair repair : context.listRepairs()) {
      state = state.applyRepair(repair.action());
    }
    return state;
  }

  long getLastSequence() {
    return packs.isEmpty() ? releasedSequence : packs.getLast().lastSequence();
  }

  void writeTo(SnapshotWriter snapshot) {
    var storedPacks = new ArrayList<StoredPack>();
    for (ChunkPack pack : packs) {
      storedPacks.add(
          new StoredPack(pack.lastSequence(), pack.chunkCount(), snapshot.addBlob(pack.blob())));
    }
    snapshot.putSection(
        SECTION,
        Stored.class,
        new Stored(releasedSequence, storedPacks, ownership, divertSequence));
    formerDestinations.writeTo(snapshot);
  }

  private ShardState applyRepair(Repair.Action action) {
    return switch (action) {
      case TAKE_OVER_SINK -> withOwnership(ownership.withPermission(Permission.TAKE_OVER));
      case RESET_SINK -> withOwnership(ownership.withConflict("").withPermission(Permission.RESET));
      case DIVERT_RECORD ->
          new ShardState(releasedSequence, packs, ownership, getLastSequence(), formerDestinations);
      default -> this;
    };
  }

  private ShardState withOwnership(ShardOwnership replacement) {
    return new ShardState(releasedSequence, packs, replacement, divertSequence, formerDestinations);
  }

  private ShardState withFormerDestinations(FormerDestinations replacement) {
    return new ShardState(releasedSequence, packs, ownership, divertSequence, replacement);
  }

  /** Returns a savepoint's state for a new job, whose first chunks are the unpublished ones. */
  private ShardState passTo(OperatorContext context) {
    Deployment deployment = context.deployment();
    JobSpec job = deployment.job();
    Deployment.Origin origin = requireNonNull(deployment.base()).origin();
    long offset = origin == null || origin.published() ? getLastSequence() : releasedSequence;
    boolean unpublished = offset < getLastSequence();
    boolean repeating =
        "true".equals(job.parameters().get(RuntimeParameters.ALLOW_REPEATED_OUTPUT));
    if (origin == null) {
      return createEmpty(job.name(), Status.UNRECORDED);
    }
    var predecessors = new ArrayList<>(ownership.listContinuedPredecessors());
    String originId = origin.getJobId();
    predecessors.add(
        new Predecessor(
            originId,
            origin.jobSequence(),
            origin.attempt(),
            0,
            unpublished ? PublicationLimit.applySavepointLimit(context, originId, this) : offset,
            ownership.progressName(),
            // A pending reset may have been applied since the checkpoint.
            ownership.permission() == Permission.RESET ? Integer.MAX_VALUE : ownership.resetCount(),
            ownership.displacedJobSequence()));
    predecessors.replaceAll(predecessor -> predecessor.skipChunks(offset));
    String progressName = repeating ? job.name() : ownership.progressName();
    String sinkId = context.vertex().id();
    FormerDestinations destinations =
        formerDestinations.addEntry(
            origin.destinationBySinkId().getOrDefault(sinkId, ""),
            ownership.progressName(),
            origin.jobSequence());
    // Only another name tells a new destination from one whose progress was deleted.
    boolean newDestination =
        deployment.plan().findOperator(sinkId) instanceof OperatorDescription.Sink sink
            && destinations.isNewDestination(sink.destination());
    if (!newDestination) {
      // These entries outlast repairs and further savepoints, until a claim has passed the check.
      if (repeating) {
        predecessors.addAll(0, predecessors.stream().map(Predecessor::toCheckOnly).toList());
      }
      predecessors.addAll(0, ownership.listCheckOnlyPredecessors());
    }
    boolean recorded =
        (unpublished || (!repeating && !newDestination))
            && (offset > 0 || ownership.status() == Status.RECORDED);
    return new ShardState(
        0,
        packs.stream()
            .filter(pack -> pack.lastSequence() > offset)
            .map(
                pack -> new ChunkPack(pack.lastSequence() - offset, pack.chunkCount(), pack.blob()))
            .toList(),
        new ShardOwnership(
            progressName,
            recorded ? Status.RECORDED : Status.UNRECORDED,
            predecessors,
            repeating ? Permission.REPEAT_OUTPUT : Permission.NONE,
            repeating ? "" : ownership.conflict(),
            0,
            ShardOwnership.UNKNOWN_JOB_SEQUENCE),
        0,
        destinations);
  }

  private static ShardState createEmpty(String jobName, Status status) {
    return new ShardState(
        0, List.of(), ShardOwnership.of(jobName, status), 0, FormerDestinations.EMPTY);
  }

  private static ShardState decodeSection(Section<Stored> section) {
    Stored stored = section.value();
    List<ChunkPack> packs =
        stored.packs().stream()
            .map(
                pack ->
                    new ChunkPack(
                        pack.lastSequence(),
                        pack.chunkCount(),
                        section.blobs().get(pack.blobIndex())))
            .toList();
    return new ShardState(
        stored.releasedSequence(),
        packs,
        stored.ownership(),
        stored.divertSequence(),
        FormerDestinations.EMPTY);
  }

  private static ShardState migrateSection(Section<StoredVersion1> section, Deployment deployment) {
    Deployment.Origin origin =
        deployment.startsFromSavepoint() ? requireNonNull(deployment.base()).origin() : null;
    String jobName = origin == null ? deployment.job().name() : origin.jobName();
    long releasedSequence = section.value().lastSequence() - section.value().chunkBlobs().size();
    var packs = new ArrayList<ChunkPack>();
    for (int blobIndex : section.value().chunkBlobs()) {
      packs.add(
          new ChunkPack(releasedSequence + packs.size() + 1, 1, section.blobs().get(blobIndex)));
    }
    return new ShardState(
        releasedSequence,
        packs,
        ShardOwnership.of(jobName, Status.UNRECORDED),
        0,
        FormerDestinations.EMPTY);
  }
}

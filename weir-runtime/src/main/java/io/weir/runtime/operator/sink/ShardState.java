package io.weir.runtime.operator.sink;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.sink.ShardOwnership.Permission;
import io.weir.runtime.snapshot.RestoredState.Section;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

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
    ChunkIds chunkIds,
    ShardOwnership ownership,
    long divertSequence) {
  private static final String SECTION = "shard-4";

  /** A store from a backup repeats every counter. No result depends on the values. */
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  /** The stored form. */
  record Stored(
      long releasedSequence,
      List<StoredPack> packs,
      ChunkIds chunkIds,
      ShardOwnership ownership,
      long divertSequence) {}

  record StoredPack(long lastSequence, int chunkCount, int blobIndex) {
    ChunkPack toPack(List<Blob> blobs) {
      return new ChunkPack(lastSequence, chunkCount, blobs.get(blobIndex));
    }
  }

  /**
   * Returns the state with which the attempt starts, with a new id for the chunks that it stages.
   * The state holds no references to its blobs. May block.
   */
  static ShardState restoreState(OperatorContext context) {
    ShardState state = readState(context);
    for (Repair repair : context.listRepairs()) {
      state = state.applyRepair(repair);
    }
    return new ShardState(
        state.releasedSequence,
        state.packs,
        state.chunkIds.startRange(state.getLastSequence() + 1, RANDOM.nextLong()),
        state.ownership,
        state.divertSequence);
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
    ChunkIds storedIds = chunkIds.selectRanges(releasedSequence, getLastSequence());
    snapshot.putSection(
        SECTION,
        Stored.class,
        new Stored(releasedSequence, storedPacks, storedIds, ownership, divertSequence));
  }

  private static ShardState readState(OperatorContext context) {
    Deployment deployment = context.deployment();
    Deployment.Base base = deployment.base();
    if (base != null && base.savepoint() && base.origin() == null) {
      // A built savepoint continues no job's output.
      return createFresh(deployment);
    }
    return context.restored().readSections(SECTION, Stored.class).stream()
        .findFirst()
        .map(ShardState::decodeSection)
        .or(() -> ShardMigration.migrateState(context))
        .map(state -> deployment.startsFromSavepoint() ? state.passTo(context) : state)
        .orElseGet(() -> createFresh(deployment));
  }

  /** All attempts from one base get the same log id, and a sink that is added again another one. */
  private static ShardState createFresh(Deployment deployment) {
    Deployment.Base base = deployment.base();
    long logId =
        deployment.job().sequence() + (base == null ? 0 : base.checkpointId() * GOLDEN_RATIO);
    return new ShardState(
        0,
        List.of(),
        ChunkIds.of(logId, logId),
        ShardOwnership.createFresh(deployment.job().name()),
        0);
  }

  private static ShardState decodeSection(Section<Stored> section) {
    Stored stored = section.value();
    return new ShardState(
        stored.releasedSequence(),
        stored.packs().stream().map(pack -> pack.toPack(section.blobs())).toList(),
        stored.chunkIds(),
        stored.ownership(),
        stored.divertSequence());
  }

  /** Returns a savepoint's state for a new job, which inherits no permission. */
  private ShardState passTo(OperatorContext context) {
    Deployment deployment = context.deployment();
    Deployment.Origin origin = requireNonNull(requireNonNull(deployment.base()).origin());
    boolean reset =
        RuntimeParameters.listResetSinkIds(deployment.job().parameters())
            .contains(context.vertex().id());
    return new ShardState(
        origin.published() ? getLastSequence() : releasedSequence,
        origin.published() ? List.of() : packs,
        chunkIds,
        new ShardOwnership(
            ownership.progressName(),
            ownership.fresh() && ShardMigration.hasVersion1State(context),
            reset ? Permission.RESET : Permission.NONE,
            ownership.inheritance().addJob(origin.jobSequence(), getLastSequence()),
            "restore"),
        0);
  }

  private ShardState applyRepair(Repair repair) {
    return switch (repair.action()) {
      case TAKE_OVER_SINK -> withOwnership(ownership.withTakeOver(repair.id()));
      case RESET_SINK -> withOwnership(ownership.withReset());
      case DIVERT_RECORD ->
          new ShardState(releasedSequence, packs, chunkIds, ownership, getLastSequence());
      default -> this;
    };
  }

  private ShardState withOwnership(ShardOwnership replacement) {
    return new ShardState(releasedSequence, packs, chunkIds, replacement, divertSequence);
  }
}

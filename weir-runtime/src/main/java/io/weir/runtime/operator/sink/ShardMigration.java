package io.weir.runtime.operator.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.weir.api.connector.SinkProgress;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.sink.ShardOwnership.Alias;
import io.weir.runtime.operator.sink.ShardOwnership.Inheritance;
import io.weir.runtime.operator.sink.ShardState.StoredPack;
import io.weir.runtime.snapshot.RestoredState.Section;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * Reads the shard states and progress metadata of releases 0.1.0 to 0.3.0, which have no chunk ids.
 * There, each job numbered its chunks from 1, so a chunk's id is derived from its job. The layouts
 * of the records must not change.
 */
final class ShardMigration {
  private static final String VERSION_1_SECTION = "sink";
  private static final int CHECKED_DIGEST_INDEX = 5;

  /** The chunks are consecutive and end at {@code lastSequence}. */
  record Version1(long lastSequence, List<Integer> chunkBlobs) {}

  record Version2(
      long releasedSequence, List<StoredPack> packs, Ownership2 ownership, long divertSequence) {}

  record Version3(
      long releasedSequence, List<StoredPack> packs, Ownership3 ownership, long divertSequence) {}

  record Ownership2(
      String progressName,
      Status status,
      List<Predecessor2> predecessors,
      Permission permission,
      String conflict) {}

  /** {@code conflict} is not empty if the destination had other output under staged sequences. */
  record Ownership3(
      String progressName,
      Status status,
      List<Predecessor3> predecessors,
      Permission permission,
      String conflict,
      int resetCount,
      long displacedJobSequence) {}

  record Predecessor2(
      String jobId, long jobSequence, int attempt, long sequenceOffset, long lastSequence) {}

  /** Becomes an {@link Alias}, unless {@code lastSequence} is negative. */
  record Predecessor3(
      String jobId,
      long jobSequence,
      int attempt,
      long sequenceOffset,
      long lastSequence,
      String progressName,
      int resetCount,
      long displacedJobSequence) {}

  /** The chunks after {@code sequence} are unpublished, unless the limit's removal is recorded. */
  record PublicationLimit(long sequence, int attempt) {}

  enum Status {
    UNRECORDED,
    ADDED,
    RECORDED
  }

  enum Permission {
    NONE,
    REPEAT_OUTPUT,
    TAKE_OVER,
    RESET
  }

  private final OperatorContext context;

  /** The job that has written the state. */
  private final Deployment.Origin job;

  private ShardMigration(OperatorContext context) {
    this.context = context;
    Deployment deployment = context.deployment();
    job =
        deployment.startsFromSavepoint()
            ? requireNonNull(requireNonNull(deployment.base()).origin())
            : new Deployment.Origin(deployment.job().name(), deployment.job().sequence(), 0, false);
  }

  /**
   * Returns nothing if there is no earlier state, or if the job continues a shard that it has just
   * added. In a savepoint such a shard keeps its state, since the others wait for it at the {@link
   * ClaimBarrier}. Blocks.
   */
  static Optional<ShardState> migrateState(OperatorContext context) {
    var migration = new ShardMigration(context);
    return migration
        .readSection("shard-3", Version3.class)
        .or(() -> migration.readSection("shard", Version2.class).map(migration::convertVersion2))
        .or(
            () ->
                migration
                    .readSection(VERSION_1_SECTION, Version1.class)
                    .map(migration::convertVersion1))
        .filter(
            section ->
                section.value().ownership().status() != Status.ADDED
                    || context.deployment().startsFromSavepoint())
        .map(migration::convertVersion3);
  }

  /** Release 0.1.0 wrote no progress before a shard's first publication. */
  static boolean hasVersion1State(OperatorContext context) {
    return !context.restored().readSections(VERSION_1_SECTION, Version1.class).isEmpty();
  }

  /** Takes the {@code fields} of empty metadata, or of its versions 1 and 2. */
  static ProgressMetadata migrateMetadata(long jobSequence, String[] fields) {
    return switch (fields[0]) {
      case "" -> new ProgressMetadata(Diversion.NONE, ChunkIds.of(jobSequence, jobSequence));
      case "1", "2" ->
          new ProgressMetadata(
              new Diversion(
                  jobSequence,
                  Long.parseLong(fields[1]),
                  Long.parseLong(fields[2]),
                  Long.parseLong(fields[3]),
                  Long.parseLong(fields[4])),
              ChunkIds.of(jobSequence, deriveId(jobSequence, Integer.parseInt(fields[6]))));
      default ->
          throw new IllegalStateException(
              "the progress metadata has formatVersion=" + fields[0] + ", and not 1 to 3");
    };
  }

  /** Returns the id of the chunks that a cancellation has published above a publication limit. */
  static OptionalLong findLimitedChunkId(SinkProgress progress) {
    String[] fields = progress.metadata().split(",", -1);
    return List.of("1", "2").contains(fields[0]) && !fields[CHECKED_DIGEST_INDEX].isEmpty()
        ? OptionalLong.of(UUID.fromString(fields[CHECKED_DIGEST_INDEX]).getLeastSignificantBits())
        : OptionalLong.empty();
  }

  /** A reset replaced the chunks under a job's sequences. A job sequence has fewer than 48 bits. */
  private static long deriveId(long jobSequence, int resetCount) {
    return jobSequence + ((long) resetCount << 48);
  }

  private <S extends Record> Optional<Section<S>> readSection(String name, Class<S> type) {
    return context.restored().readSections(name, type).stream().findFirst();
  }

  private Section<Version3> convertVersion1(Section<Version1> section) {
    long releasedSequence = section.value().lastSequence() - section.value().chunkBlobs().size();
    var packs = new ArrayList<StoredPack>();
    for (int blobIndex : section.value().chunkBlobs()) {
      packs.add(new StoredPack(releasedSequence + packs.size() + 1, 1, blobIndex));
    }
    var ownership =
        new Ownership3(job.jobName(), Status.UNRECORDED, List.of(), Permission.NONE, "", 0, 0);
    return new Section<>(new Version3(releasedSequence, packs, ownership, 0), section.blobs());
  }

  private Section<Version3> convertVersion2(Section<Version2> section) {
    Version2 stored = section.value();
    Ownership2 old = stored.ownership();
    List<Predecessor3> predecessors =
        old.predecessors().stream()
            .map(
                each ->
                    new Predecessor3(
                        "", each.jobSequence, 0, each.sequenceOffset, each.lastSequence, "", 0, 0))
            .toList();
    var ownership =
        new Ownership3(
            old.progressName, old.status, predecessors, old.permission, old.conflict, 0, 0);
    return new Section<>(
        new Version3(stored.releasedSequence, stored.packs, ownership, stored.divertSequence),
        section.blobs());
  }

  private ShardState convertVersion3(Section<Version3> section) {
    Version3 stored = section.value();
    Ownership3 old = stored.ownership();
    List<ChunkPack> packs =
        stored.packs.stream().map(pack -> pack.toPack(section.blobs())).toList();
    long lastSequence = packs.isEmpty() ? stored.releasedSequence : packs.getLast().lastSequence();
    long id = deriveId(job.jobSequence(), old.resetCount);
    List<Predecessor3> predecessors =
        old.predecessors.stream().filter(each -> each.lastSequence >= 0).toList();
    var aliases = new ArrayList<Alias>();
    for (Predecessor3 each : predecessors) {
      aliases.add(
          new Alias(
              deriveId(each.jobSequence, each.resetCount), each.sequenceOffset, each.lastSequence));
    }
    if (context.deployment().startsFromSavepoint()) {
      // An earlier release may have started this job, with the first unpublished chunk as chunk 1.
      long offset = job.published() ? lastSequence : stored.releasedSequence;
      aliases.add(new Alias(context.deployment().job().sequence(), -offset, lastSequence - offset));
    }
    ChunkIds chunkIds = ChunkIds.of(job.jobSequence(), id);
    Optional<Section<PublicationLimit>> limit =
        readSection("publication-limit", PublicationLimit.class);
    if (!old.conflict.isEmpty()) {
      chunkIds = ChunkIds.of(job.jobSequence(), ~id);
      aliases.clear();
    } else if (limit.isPresent()) {
      chunkIds = chunkIds.startRange(limit.get().value().sequence + 1, computeDigest(packs));
      if (job.published() || isLimitRemoved(limit.get().value())) {
        aliases.add(new Alias(id, 0, lastSequence));
      }
    }
    var inheritance =
        new Inheritance(
            predecessors.stream().map(Predecessor3::jobSequence).toList(),
            predecessors.isEmpty()
                ? 0
                : predecessors.getLast().lastSequence - predecessors.getLast().sequenceOffset,
            aliases);
    ShardOwnership.Permission permission =
        switch (old.permission) {
          case NONE, REPEAT_OUTPUT -> ShardOwnership.Permission.NONE;
          case TAKE_OVER -> ShardOwnership.Permission.TAKE_OVER;
          case RESET -> ShardOwnership.Permission.RESET;
        };
    boolean fresh = old.status == Status.UNRECORDED && old.conflict.isEmpty();
    return new ShardState(
        stored.releasedSequence,
        packs,
        chunkIds,
        new ShardOwnership(old.progressName, fresh, permission, inheritance, null),
        stored.divertSequence);
  }

  private boolean isLimitRemoved(PublicationLimit limit) {
    String markerName =
        StoreLayout.getClaimObject(
            job.getJobId(), context.vertex().id(), context.getTaskIndex(), limit.attempt);
    try {
      return ConfirmedOutput.hasBaseMarker(context, markerName);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Equals {@link #findLimitedChunkId} for the same chunks. */
  private long computeDigest(List<ChunkPack> packs) {
    var key = new StringBuilder(context.vertex().id() + "/" + context.getTaskIndex());
    for (ChunkPack pack : packs) {
      key.append("/" + pack.lastSequence() + "/" + UUID.nameUUIDFromBytes(pack.blob().readBytes()));
    }
    return UUID.nameUUIDFromBytes(key.toString().getBytes(UTF_8)).getLeastSignificantBits();
  }
}

package io.weir.coordinator.state;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.api.transport.CheckpointLog;
import io.weir.api.transport.LogTransportProvider;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.PinnedCheckpoints;
import io.weir.state.checkpoint.ReferenceVerifier;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's use of the store, which is its witness against replicas that have lost log
 * entries. Blocking.
 */
public final class JobStore {
  public static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private static final Logger LOGGER = LoggerFactory.getLogger(JobStore.class);
  private static final Pattern CHECKPOINT_NAME =
      Pattern.compile("jobs/[^/]+/checkpoints/[0-9]{19}-[0-9]{1,9}");

  /** The store answers, and has no complete checkpoint from the last committed one on. */
  public static final class MissingCheckpointException extends IOException {
    private static final long serialVersionUID = 1;

    /** False if the store has no earlier checkpoint of the job either. */
    public final boolean hasEarlierState;

    /**
     * False if the checkpoint's attempt is later than the job record, so that its plan is unknown.
     */
    public final boolean hasPlan;

    MissingCheckpointException(String message, boolean hasEarlierState) {
      this(message, hasEarlierState, true);
    }

    MissingCheckpointException(String message, boolean hasEarlierState, boolean hasPlan) {
      super(message);
      this.hasPlan = hasPlan;
      this.hasEarlierState = hasEarlierState;
    }
  }

  /** Another leader has written the same version of a job's record, or a later one. */
  public static final class VersionConflictException extends IOException {
    private static final long serialVersionUID = 1;

    VersionConflictException(String objectName) {
      super("another leader has written " + objectName);
    }
  }

  private final ObjectStore store;
  private final JobArchive archive;
  private final RecordStore records;
  private final Semaphore largeLogReads = new Semaphore(1, true);
  private final List<LogTransportProvider> logProviders = new ArrayList<>();

  /** Uses the checkpoint logs on the class path. */
  public JobStore(ObjectStore store) {
    this(store, ServiceLoader.load(LogTransportProvider.class));
  }

  public JobStore(ObjectStore store, Iterable<LogTransportProvider> logProviders) {
    this.store = store;
    archive = new JobArchive(store);
    records = new RecordStore(store, archive);
    logProviders.forEach(this.logProviders::add);
  }

  public CheckpointLog openLog(JobSpec job) {
    return CheckpointLogs.openLog(logProviders, job);
  }

  public LogReadPermit createLogReadPermit() {
    return new LogReadPermit(largeLogReads);
  }

  /**
   * Stores the next version of a job's record, with all of its {@code regions}, and fails if
   * another leader has stored that version.
   *
   * @return the objects of the earlier versions, for {@link #deleteVersions}
   */
  public List<String> putRecord(RegionRecord... regions) throws IOException {
    return records.putRecord(List.of(regions));
  }

  /** Makes every later {@link #readRecords} either return the job or prevent its first version. */
  public void putReservation(String jobId) throws IOException {
    records.putReservation(jobId);
  }

  /** Requires that the job's first version is in the log. */
  public void deleteReservation(String jobId) throws IOException {
    records.deleteReservation(jobId);
  }

  public JobArchive getArchive() {
    return archive;
  }

  /** Deletes an ended job's state, and replaces its versions by a record in the archive. */
  public void archiveJob(List<RegionRecord> regions) throws IOException {
    String jobId = regions.getFirst().deployment().job().getSubmissionId();
    deleteState(jobId);
    archive.putJob(regions);
    store.deleteObjects(records.listVersions(jobId + "/"));
  }

  /** Deletes what delayed writes have added since {@link #archiveJob}. */
  public void deleteArchivedJobObjects(String jobId) throws IOException {
    deleteState(jobId);
    store.deleteObjects(records.listVersions(jobId + "/"));
  }

  /** Only logs a failure, since the deletion after the next version includes these objects. */
  public void deleteVersions(List<String> names) {
    try {
      store.deleteObjects(names);
    } catch (IOException exception) {
      LOGGER.warn("cannot delete earlier versions of a job record: {}", exception.toString());
    }
  }

  /**
   * Aborts the reserved submissions that have no record, and returns the latest version of every
   * job's record. It reads only those that {@code known} lacks.
   */
  public StoredJobs readRecords(List<RegionRecord> known) throws IOException {
    return records.readRecords(known);
  }

  /**
   * Returns the newest checkpoint up to {@code maxCheckpointId} that all workers of a fenced
   * attempt have written, or else the attempt's own base.
   *
   * @param attemptListener receives the attempt of each listed object. A backup that is not atomic
   *     can have those of later attempts than its job record.
   */
  public Deployment.@Nullable Base findBase(
      Deployment deployment,
      long committedCheckpointId,
      long maxCheckpointId,
      IntConsumer attemptListener)
      throws IOException {
    long durableId =
        listDurableIds(deployment, "", committedCheckpointId, attemptListener).stream()
            .filter(id -> id <= maxCheckpointId)
            .reduce(0L, Math::max);
    Deployment.Base base = durableId == 0 ? deployment.base() : deployment.createBase(durableId);
    // The base is collected once the attempt has a checkpoint, which can precede the committed one.
    if (durableId == 0
        && base != null
        && !hasObjects(deployment.job().id(), base)
        && listDurableIds(deployment, "", 0, _ -> {}).stream()
            .noneMatch(id -> id < committedCheckpointId)) {
      throw new MissingCheckpointException(
          "the store lacks checkpoint=%d, from which job %s has started"
              .formatted(base.checkpointId(), deployment.job().name()),
          false);
    }
    // With a reset of its sinks, an attempt continues after the loss of a checkpoint log.
    boolean lossAccepted =
        CheckpointIds.getAttempt(committedCheckpointId) < deployment.attempt()
            && deployment.repairs().stream()
                .anyMatch(repair -> repair.action() == Repair.Action.RESET_SINK);
    if ((base == null ? 0 : base.checkpointId()) < committedCheckpointId && !lossAccepted) {
      String message =
          "the store lacks the committed checkpoint=%d of job %s"
              .formatted(committedCheckpointId, deployment.job().name());
      throw CheckpointLogs.isUsed(deployment)
          ? new LogTail.LostException("it was truncated, and " + message)
          : new MissingCheckpointException(
              message,
              true,
              CheckpointIds.getAttempt(committedCheckpointId) <= deployment.attempt());
    }
    return base;
  }

  /**
   * Checks that the store has what the checkpoint log's {@code objects} refer to. The log is no
   * part of a backup, so its records can be later than the store.
   */
  public void checkReferences(Deployment deployment, Map<String, byte[]> objects)
      throws IOException {
    if (objects.isEmpty()) {
      return;
    }
    long storedId = findDurableCheckpoint(deployment, 0);
    Deployment.Base base = deployment.base();
    for (Map.Entry<String, byte[]> object : objects.entrySet()) {
      long checkpointId = StoreLayout.parseCheckpointId(object.getKey());
      int objectIndex = StoreLayout.parseLastNumber(object.getKey());
      var verifier =
          new ReferenceVerifier(
              store,
              deployment.job().id(),
              Math.max(storedId, base == null ? 0 : base.checkpointId()),
              storedId == 0 ? List.of() : List.of(objectIndex));
      try {
        verifier.verifyParts(checkpointId, objectIndex, List.of(object.getValue()));
      } catch (ReferenceVerifier.MissingObjectException exception) {
        throw createMissingReference(exception.objectName, checkpointId);
      } catch (NoSuchFileException exception) {
        throw createMissingReference(exception.getFile(), checkpointId);
      }
    }
  }

  /**
   * Returns the id of the newest checkpoint from {@code firstCheckpointId} on that all workers of
   * the attempt have written, or 0.
   */
  public long findDurableCheckpoint(Deployment deployment, long firstCheckpointId)
      throws IOException {
    List<Long> ids = listDurableIds(deployment, "", firstCheckpointId, _ -> {});
    return ids.isEmpty() ? 0 : ids.getLast();
  }

  /** Returns true if all workers of the attempt have written each checkpoint of a closed range. */
  public boolean hasCheckpoints(Deployment deployment, long firstId, long lastId)
      throws IOException {
    if (firstId == lastId && deployment.placement().countObjects() == 1) {
      return store.hasObject(StoreLayout.getCheckpointObject(deployment.job().id(), lastId, 0));
    }
    String first = StoreLayout.formatId(firstId);
    int mismatchIndex =
        Arrays.mismatch(first.toCharArray(), StoreLayout.formatId(lastId).toCharArray());
    String idPrefix = mismatchIndex < 0 ? first : first.substring(0, mismatchIndex);
    return listDurableIds(deployment, idPrefix, firstId, _ -> {}).stream()
            .filter(id -> id <= lastId)
            .count()
        == lastId - firstId + 1;
  }

  /**
   * Reads and encodes what a recovery of {@code record} would, and discards it. Returns false if
   * its checkpoint log has no record yet.
   */
  public boolean rehearseRecovery(RegionRecord record) throws IOException {
    Deployment deployment = record.deployment();
    var _ = RecordStore.encodeRegions(List.of(record));
    var _ = findBase(deployment, 0, Long.MAX_VALUE, _ -> {});
    if (!CheckpointLogs.isUsed(deployment)) {
      return true;
    }
    LogReadPermit permit = createLogReadPermit();
    try (CheckpointLog log = openLog(deployment.job())) {
      Map<String, byte[]> objects =
          LogTail.readNewest(store, log, deployment, Long.MAX_VALUE, permit);
      checkReferences(deployment, objects);
      return !objects.isEmpty();
    } finally {
      permit.releasePermit();
    }
  }

  public ObjectStore getObjectStore() {
    return store;
  }

  public void putPin(String regionId, Deployment.Base checkpoint, long pinId) throws IOException {
    store.putObject(getPinName(regionId, checkpoint, pinId), ObjectContent.wrapBytes(new byte[0]));
  }

  public void deletePin(String regionId, long pinId) throws IOException {
    store.deleteObjects(
        store.listObjects(StoreLayout.getPinPrefix(regionId), "").stream()
            .map(ObjectInfo::name)
            .filter(name -> name.matches(".*-" + pinId + "-[0-9]+"))
            .toList());
  }

  public void deletePins(String regionId) throws IOException {
    deletePrefix(StoreLayout.getPinPrefix(regionId));
  }

  /**
   * Includes the job's declared regions, for which an interrupted update may have copied state.
   * Spares the files that a savepoint has pinned.
   */
  public void deleteState(String jobId) throws IOException {
    String regionsPrefix = StoreLayout.getJobPrefix(jobId).replaceFirst("/$", ".");
    var regionIds = new LinkedHashSet<>(List.of(jobId));
    store.scanObjects(
        regionsPrefix,
        object -> {
          String suffix = object.name().substring(regionsPrefix.length());
          if (suffix.matches("[^./]+\\.[0-9]+/.*")) {
            regionIds.add(jobId + "." + suffix.substring(0, suffix.indexOf('/')));
          }
        });
    for (String regionId : regionIds) {
      deletePins(regionId);
      PinnedCheckpoints.deleteUnpinned(store, StoreLayout.getJobPrefix(regionId));
    }
    PinnedCheckpoints.collectGarbage(store);
  }

  private static MissingCheckpointException createMissingReference(
      String objectName, long checkpointId) {
    return new MissingCheckpointException(
        "the store lacks object=%s of the checkpoint log's checkpoint=%d"
            .formatted(objectName, checkpointId),
        true);
  }

  private boolean hasObjects(String regionId, Deployment.Base base) throws IOException {
    String prefix =
        StoreLayout.getCheckpointPrefix(regionId) + StoreLayout.formatId(base.checkpointId());
    return base.placement().countObjects() == 0 || !store.listObjects(prefix, "").isEmpty();
  }

  private List<Long> listDurableIds(
      Deployment deployment, String idPrefix, long firstId, IntConsumer attemptListener)
      throws IOException {
    int requiredCount = deployment.placement().countObjects();
    String prefix = StoreLayout.getCheckpointPrefix(deployment.job().id());
    var objectCounts = new TreeMap<Long, Integer>();
    for (ObjectInfo object :
        store.listObjects(prefix + idPrefix, prefix + StoreLayout.formatId(firstId))) {
      if (CHECKPOINT_NAME.matcher(object.name()).matches()) {
        long checkpointId = StoreLayout.parseCheckpointId(object.name());
        attemptListener.accept(CheckpointIds.getAttempt(checkpointId));
        if (StoreLayout.parseLastNumber(object.name()) < requiredCount) {
          objectCounts.merge(checkpointId, 1, Integer::sum);
        }
      }
    }
    return objectCounts.entrySet().stream()
        .filter(
            count ->
                CheckpointIds.getAttempt(count.getKey()) == deployment.attempt()
                    && !CheckpointIds.isAssembled(count.getKey())
                    && count.getValue() == requiredCount)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void deletePrefix(String prefix) throws IOException {
    store.deleteObjects(store.listObjects(prefix, "").stream().map(ObjectInfo::name).toList());
  }

  private static String getPinName(String regionId, Deployment.Base checkpoint, long pinId) {
    return StoreLayout.getPinObject(
        regionId, checkpoint.checkpointId(), checkpoint.placement().countObjects(), pinId);
  }
}

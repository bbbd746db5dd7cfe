package io.weir.protocol.job;

import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Object names in the store. A checkpoint is durable once its objects with indexes below {@link
 * Placement#countObjects} exist. An object with a higher index is a stripe of the blobs of one
 * worker.
 */
public final class StoreLayout {
  /** Precedes the job id and the version in the name of the coordinator's record of a job. */
  public static final String JOB_RECORD_PREFIX = "coordinator/jobs/";

  /** Follows the job's prefix in the name of a state file. */
  static final String STATE_FILE_PREFIX = "files/";

  private static final String JOBS_PREFIX = "jobs/";
  private static final String CHECKPOINT_PREFIX = "checkpoints/";
  private static final String PIN_PREFIX = "pins/";

  private static final int ID_DIGIT_COUNT = 19;
  private static final Pattern NAME_WITH_ID =
      Pattern.compile(".*/(checkpoints|files)/[0-9]{19}-[^/]*");

  private StoreLayout() {}

  /** Returns the prefix of all objects that the job's workers write. */
  public static String getJobPrefix(String jobId) {
    return JOBS_PREFIX + jobId + "/";
  }

  /** Returns the prefix of the records that the job's sinks have diverted. Nothing deletes them. */
  public static String getDivertedPrefix(String jobId) {
    return "diverted/" + jobId + "/";
  }

  public static String getCheckpointPrefix(String jobId) {
    return getJobPrefix(jobId) + CHECKPOINT_PREFIX;
  }

  /** Returns a name that sorts by {@code checkpointId}. */
  public static String getCheckpointObject(String jobId, long checkpointId, int objectIndex) {
    return getCheckpointPrefix(jobId) + formatId(checkpointId) + "-" + objectIndex;
  }

  /**
   * Returns the start of the name, after the job's prefix, of the state files that a checkpoint
   * begins to write.
   */
  public static String getStateFilePrefix(long checkpointId) {
    return STATE_FILE_PREFIX + formatId(checkpointId) + "-";
  }

  public static String getClaimPrefix(String jobId) {
    return getJobPrefix(jobId) + "claims/";
  }

  /** Starts the names of a shard's markers. In release 0.3.0, it also ended a publication limit. */
  public static String getClaimObject(String jobId, String sinkId, int shard, int attempt) {
    return "%s%s-%s-%s"
        .formatted(
            getClaimPrefix(jobId),
            UUID.nameUUIDFromBytes(sinkId.getBytes(StandardCharsets.UTF_8)),
            shard,
            attempt);
  }

  /** Returns the empty object that {@code attempt} writes before it resets a shard's progress. */
  public static String getResetObject(String jobId, String sinkId, int shard, int attempt) {
    return getClaimObject(jobId, sinkId, shard, attempt) + "-reset";
  }

  /** Returns the empty object that confirms all of a shard's publications in {@code attempt}. */
  public static String getShutdownObject(String jobId, String sinkId, int shard, int attempt) {
    return getClaimObject(jobId, sinkId, shard, attempt) + "-shutdown";
  }

  /** Returns the empty object that confirms a checkpoint's output, up to {@code lastSequence}. */
  public static String getConfirmationObject(
      String jobId, String sinkId, int shard, long checkpointId, long lastSequence) {
    return "%s-confirmed-%s-%s"
        .formatted(
            getClaimObject(jobId, sinkId, shard, CheckpointIds.getAttempt(checkpointId)),
            checkpointId,
            lastSequence);
  }

  /** Precedes the shard index in the name of the empty object that follows a shard's claim. */
  public static String getClaimBarrierPrefix(String jobId, String sinkId, String barrierName) {
    return "%sclaim-barriers/%s@%s@".formatted(getJobPrefix(jobId), sinkId, barrierName);
  }

  /** Returns the empty object that precedes the first publication of the log {@code logId}. */
  public static String getFirstClaimObject(String jobId, String sinkId, int shard, long logId) {
    return "%sfirst-claims/%s@%s@%s"
        .formatted(getJobPrefix(jobId), sinkId, shard, Long.toHexString(logId));
  }

  /** Returns the empty object that precedes a shard's diversions. It outlasts the job. */
  public static String getDiversionObject(
      long jobSequence, String sinkId, int shard, long divertSequence, long revision) {
    return "restores/diversions/%s/%s-%s-%s-%s"
        .formatted(jobSequence, sinkId, shard, divertSequence, revision);
  }

  static String getSavepointMarkersObject(String jobId) {
    return getJobPrefix(jobId) + "limit-removals";
  }

  static String getSavepointLinkObject(String jobId) {
    return getJobPrefix(jobId) + "savepoint-link";
  }

  /** Returns the prefix of the empty objects that keep the collector from deleting a checkpoint. */
  public static String getPinPrefix(String jobId) {
    return getJobPrefix(jobId) + PIN_PREFIX;
  }

  /** Returns the name of a pin. {@code pinId} distinguishes the pins of one checkpoint. */
  public static String getPinObject(String jobId, long checkpointId, int objectCount, long pinId) {
    return getPinPrefix(jobId) + formatId(checkpointId) + "-" + pinId + "-" + objectCount;
  }

  /**
   * Returns the empty object that disables the collector of release 0.1.0 for a job. That collector
   * parses each name under the pin prefix before it deletes anything, and fails at this one.
   */
  public static String getCollectorFenceObject(String jobId) {
    return getPinPrefix(jobId) + "adopted-by-a-later-release";
  }

  /** Returns the names of the job's pins. */
  public static List<String> listPins(ObjectStore store, String jobId) throws IOException {
    return store.listObjects(getPinPrefix(jobId), "").stream()
        .map(ObjectInfo::name)
        .filter(name -> !name.equals(getCollectorFenceObject(jobId)))
        .toList();
  }

  /** Returns the object count of a pin, or the index of a checkpoint object. */
  public static int parseLastNumber(String name) {
    return Integer.parseInt(name.substring(name.lastIndexOf('-') + 1));
  }

  /** Returns digits that sort like {@code id}. */
  public static String formatId(long id) {
    String digits = Long.toString(id);
    return "0".repeat(ID_DIGIT_COUNT - digits.length()) + digits;
  }

  /** Returns true for the name of a checkpoint object or a state file. */
  public static boolean hasCheckpointId(String objectName) {
    return NAME_WITH_ID.matcher(objectName).matches();
  }

  /** Returns the checkpoint id in the name of a checkpoint object, a state file or a pin. */
  public static long parseCheckpointId(String objectName) {
    int start = objectName.lastIndexOf('/') + 1;
    return Long.parseLong(objectName, start, start + ID_DIGIT_COUNT, 10);
  }
}

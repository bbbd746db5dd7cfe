package io.weir.coordinator.state;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The final records of the ended jobs that the replicated log no longer has. No election lists
 * them. An archived record overrides every version that a delayed write or an old log still has.
 * Each result has the records of one job's regions, or none. Blocking.
 */
public final class JobArchive {
  /** The first format version in which all leaders know the archive. */
  public static final int FORMAT_VERSION = 5;

  private static final String PREFIX = "coordinator/ended-jobs/";
  private static final Pattern JOB_ID =
      Pattern.compile("(" + JobStore.NAME_PATTERN + ")-([0-9]{1,18})");

  private final ObjectStore store;

  JobArchive(ObjectStore store) {
    this.store = store;
  }

  /** Returns the size of a job's record in the store, and about that in the log. */
  public static int measureBytes(List<RegionRecord> regions) {
    return RecordStore.encodeRegions(regions).length;
  }

  /** Returns false if no job can have {@code text} as its id. */
  public static boolean isJobId(String text) {
    return JOB_ID.matcher(text).matches();
  }

  /** Returns the job with this id, or else the latest one with this name. */
  public List<RegionRecord> findJob(String nameOrId) throws IOException {
    List<RegionRecord> identified = readJob(nameOrId);
    if (!identified.isEmpty() || !JobStore.NAME_PATTERN.matcher(nameOrId).matches()) {
      return identified;
    }
    List<ObjectInfo> objects = store.listObjects(PREFIX + nameOrId + "/", "");
    return objects.isEmpty() ? List.of() : readRegions(objects.getLast().name());
  }

  public List<RegionRecord> readJob(String jobId) throws IOException {
    Matcher id = JOB_ID.matcher(jobId);
    if (!id.matches()) {
      return List.of();
    }
    return readRegions(getObjectName(id.group(1), Long.parseLong(id.group(2)))).stream()
        .filter(record -> record.deployment().job().getSubmissionId().equals(jobId))
        .toList();
  }

  void putJob(List<RegionRecord> regions) throws IOException {
    JobSpec job = regions.getFirst().deployment().job();
    store.putObject(
        getObjectName(job.name(), job.sequence()),
        ObjectContent.wrapBytes(RecordStore.encodeRegions(regions)));
  }

  private List<RegionRecord> readRegions(String name) throws IOException {
    try {
      return StoredFormat.decodeValue(RecordStore.StoredJob.class, store.readObject(name))
          .regions();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private static String getObjectName(String jobName, long sequence) {
    return PREFIX + jobName + "/" + StoreLayout.formatId(sequence);
  }
}

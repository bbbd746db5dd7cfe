package io.weir.coordinator.state;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The versions of the jobs' records in the store. A leader fences its predecessors by writing each
 * job's next version. A job without a record has a <i>reservation</i>, so that it can be fenced
 * too. Blocking.
 */
final class RecordStore {
  static final String RECORD_PREFIX = StoreLayout.JOB_RECORD_PREFIX;
  private static final String RESERVATION_PREFIX = "coordinator/submissions/";
  private static final String JOB_ID_REGEX = "[^/]+-[0-9]{1,18}";
  static final Pattern RECORD_NAME = Pattern.compile(RECORD_PREFIX + JOB_ID_REGEX + "/[0-9]{19}");

  /**
   * The stored form of a job. It has no regions if its submission was aborted. Format version 1 has
   * a single {@link RegionRecord} instead.
   */
  record StoredJob(List<RegionRecord> regions) {}

  /** A cluster of release 0.1.0 has written the record, and may still run the job. */
  private static final class ForeignRecordException extends IOException {
    private static final long serialVersionUID = 1;

    ForeignRecordException(String objectName) {
      super(
          "cannot use object=%s, which a cluster of release 0.1.0 has written after the store's adoption: stop the nodes of both clusters, and adopt the store again"
              .formatted(objectName));
    }
  }

  private final ObjectStore store;
  private final JobArchive archive;

  RecordStore(ObjectStore store, JobArchive archive) {
    this.store = store;
    this.archive = archive;
  }

  void putReservation(String jobId) throws IOException {
    store.putObject(RESERVATION_PREFIX + jobId, ObjectContent.wrapBytes(new byte[0]));
  }

  void deleteReservation(String jobId) throws IOException {
    store.deleteObjects(List.of(RESERVATION_PREFIX + jobId));
  }

  List<String> putRecord(List<RegionRecord> regions) throws IOException {
    String name = getRecordName(regions);
    byte[] bytes = encodeRegions(regions);
    if (!store.putIfAbsent(name, bytes) && !Arrays.equals(store.readObject(name), bytes)) {
      throw new JobStore.VersionConflictException(name);
    }
    List<String> names = listVersions(parseJobId(name) + "/");
    if (!names.getLast().equals(name)) {
      throw new JobStore.VersionConflictException(names.getLast());
    }
    return names.subList(0, names.size() - 1);
  }

  StoredJobs readRecords(List<RegionRecord> known) throws IOException {
    Map<String, List<RegionRecord>> knownByName =
        RegionRecord.groupByJob(known).stream()
            .collect(Collectors.toMap(RecordStore::getRecordName, regions -> regions));
    Set<String> knownIds =
        knownByName.keySet().stream().map(RecordStore::parseJobId).collect(Collectors.toSet());
    List<String> reservedIds = abortSubmissions(knownIds);
    var latestNames = new TreeMap<String, String>();
    listVersions("").forEach(name -> latestNames.put(parseJobId(name), name));
    var listedNames = new HashSet<>(latestNames.values());
    for (String name : knownByName.keySet()) {
      // A listing is not atomic, so it can miss both a deleted version and its successor.
      if (latestNames.getOrDefault(parseJobId(name), "").compareTo(name) < 0) {
        listVersions(parseJobId(name) + "/")
            .forEach(version -> latestNames.put(parseJobId(version), version));
      }
      // A store from a backup lacks the later jobs.
      latestNames.putIfAbsent(parseJobId(name), name);
    }
    var jobs =
        new StoredJobs(
            new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), reservedIds, new TreeMap<>());
    for (String name : latestNames.values()) {
      try {
        boolean current = knownByName.containsKey(name) && listedNames.contains(name);
        if (!current && !archive.readJob(parseJobId(name)).isEmpty()) {
          jobs.archivedIds().add(parseJobId(name));
          continue;
        }
        List<RegionRecord> regions =
            knownByName.containsKey(name) ? knownByName.get(name) : readRegions(name);
        jobs.records().addAll(regions);
        if (regions.isEmpty()) {
          jobs.abortedIds().add(parseJobId(name));
        }
      } catch (ForeignRecordException exception) {
        jobs.errorsById().put(parseJobId(name), String.valueOf(exception.getMessage()));
      } catch (IllegalStateException exception) {
        jobs.errorsById()
            .put(
                parseJobId(name),
                "cannot use object=%s: %s. Restore that object, or delete its directory to abandon the job, and restart the leader"
                    .formatted(name, exception.getMessage()));
      }
    }
    return jobs;
  }

  /**
   * Takes the first version of each reserved job, and returns their ids. It has no effect on a job
   * that has any version.
   */
  private List<String> abortSubmissions(Set<String> knownIds) throws IOException {
    List<String> reservedIds =
        store.listObjects(RESERVATION_PREFIX, "").stream()
            .map(reservation -> reservation.name().substring(RESERVATION_PREFIX.length()))
            .filter(jobId -> jobId.matches(JOB_ID_REGEX))
            .toList();
    for (String jobId : reservedIds) {
      if (!knownIds.contains(jobId)) {
        var _ = store.putIfAbsent(getRecordName(jobId, 1), encodeRegions(List.of()));
      }
    }
    return reservedIds;
  }

  /** Ignores other objects, such as those of a savepoint. */
  List<String> listVersions(String jobIdPrefix) throws IOException {
    return store.listObjects(RECORD_PREFIX + jobIdPrefix, "").stream()
        .map(ObjectInfo::name)
        .filter(RECORD_NAME.asMatchPredicate())
        .toList();
  }

  private List<RegionRecord> readRegions(String name) throws IOException {
    byte[] bytes = store.readObject(name);
    if (bytes.length > ReplicatedLog.MAX_RECORD_BYTES) {
      throw new IllegalStateException(
          "sizeBytes=%d exceeds the limit of %d"
              .formatted(bytes.length, ReplicatedLog.MAX_RECORD_BYTES));
    }
    if (StoredFormat.isVersion1(bytes) && AdoptedRecords.followsAdoption(store, name)) {
      throw new ForeignRecordException(name);
    }
    return StoredFormat.isVersion1(bytes)
        ? List.of(StoredFormat.decodeValue(RegionRecord.class, bytes))
        : StoredFormat.decodeValue(StoredJob.class, bytes).regions();
  }

  static byte[] encodeRegions(List<RegionRecord> regions) {
    return StoredFormat.encodeValue(StoredJob.class, new StoredJob(regions));
  }

  static String parseJobId(String recordName) {
    return recordName.substring(RECORD_PREFIX.length(), recordName.lastIndexOf('/'));
  }

  private static String getRecordName(List<RegionRecord> regions) {
    return getRecordName(
        regions.getFirst().deployment().job().getSubmissionId(),
        RegionRecord.findMaxVersion(regions));
  }

  private static String getRecordName(String jobId, long version) {
    return RECORD_PREFIX + jobId + "/" + StoreLayout.formatId(version);
  }
}

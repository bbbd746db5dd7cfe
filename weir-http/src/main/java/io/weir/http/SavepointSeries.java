package io.weir.http;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SavepointClaim;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The scheduled savepoints of one job below a location, each in {@code JOB_ID/scheduled-TIME/}. The
 * location is their only record. Other objects there are never touched. Blocking.
 *
 * <p>A deposed leader's description can arrive after its successor has deleted the files. So a
 * savepoint is complete only with its marker, which is written first and deleted first.
 */
record SavepointSeries(ObjectStore store, String jobId) {
  private static final String NAME_PREFIX = "scheduled-";
  private static final List<String> REQUIRED_NAMES =
      List.of(SavepointClaim.SCHEDULE_MARKER_NAME, Savepoint.JOB_ID);
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'").withZone(ZoneOffset.UTC);
  private static final Pattern OBJECT_NAME =
      Pattern.compile("(.*)/" + NAME_PREFIX + "([0-9]{8}T[0-9]{6}\\.[0-9]{3}Z)/(.*)");

  /**
   * Returns true if a schedule may delete the savepoint at {@code path}, which ends with a slash.
   */
  static boolean isScheduled(String path) {
    return OBJECT_NAME.matcher(path).matches();
  }

  String formatPath(long epochMillis) {
    return jobId + "/" + NAME_PREFIX + TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis));
  }

  /** Returns true if {@code name} is the description or the marker of a savepoint. */
  static boolean isRequiredObject(String name) {
    return REQUIRED_NAMES.contains(name.substring(name.lastIndexOf('/') + 1));
  }

  /** Returns true if {@code names} complete a scheduled savepoint with this {@code prefix}. */
  static boolean isComplete(String prefix, Set<String> names) {
    return REQUIRED_NAMES.stream().allMatch(name -> names.contains(prefix + name));
  }

  void writeMarker(long epochMillis) throws IOException {
    store.putObject(
        formatPath(epochMillis) + "/" + SavepointClaim.SCHEDULE_MARKER_NAME,
        ObjectContent.wrapBytes(new byte[0]));
  }

  /** Returns, by its time in epoch milliseconds, whether each savepoint is complete. */
  NavigableMap<Long, Boolean> listSavepoints() throws IOException {
    var completeByTime = new TreeMap<Long, Boolean>();
    var requiredNames = new HashSet<String>();
    store.scanObjects(
        jobId + "/",
        object -> {
          Matcher matcher = OBJECT_NAME.matcher(object.name());
          if (matcher.matches() && matcher.group(1).equals(jobId)) {
            completeByTime.put(
                TIME_FORMAT.parse(matcher.group(2), Instant::from).toEpochMilli(), false);
            if (isRequiredObject(object.name())) {
              requiredNames.add(object.name());
            }
          }
        });
    completeByTime.replaceAll((millis, _) -> isComplete(formatPath(millis) + "/", requiredNames));
    return completeByTime;
  }

  /**
   * Deletes the incomplete savepoints before the caller's try at {@code startMillis}, and the
   * complete ones except for the newest {@code retainedCount}.
   *
   * @param savepoints a result of {@link #listSavepoints}
   */
  void deleteEarlier(NavigableMap<Long, Boolean> savepoints, long startMillis, int retainedCount)
      throws IOException {
    int completeCount = 0;
    for (var entry : savepoints.headMap(startMillis, false).descendingMap().entrySet()) {
      if (!entry.getValue() || ++completeCount > retainedCount) {
        deleteSavepoint(entry.getKey());
      }
    }
  }

  /** An interruption leaves nothing that looks complete. */
  void deleteSavepoint(long epochMillis) throws IOException {
    String prefix = formatPath(epochMillis) + "/";
    store.deleteObjects(REQUIRED_NAMES.stream().map(name -> prefix + name).toList());
    store.deleteObjects(store.listObjects(prefix, "").stream().map(ObjectInfo::name).toList());
  }
}

package io.weir.http;

import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.Savepoint;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The scheduled savepoints of one job below a location, each in {@code JOB_ID/scheduled-TIME/}. The
 * location is their only record. Other objects there are never touched. Blocking.
 */
record SavepointSeries(ObjectStore store, String jobId) {
  private static final String NAME_PREFIX = "scheduled-";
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

  /** Returns, by its time in epoch milliseconds, whether each savepoint is complete. */
  NavigableMap<Long, Boolean> listSavepoints() throws IOException {
    var completeByTime = new TreeMap<Long, Boolean>();
    store.scanObjects(
        jobId + "/",
        object -> {
          Matcher matcher = OBJECT_NAME.matcher(object.name());
          if (matcher.matches() && matcher.group(1).equals(jobId)) {
            completeByTime.merge(
                TIME_FORMAT.parse(matcher.group(2), Instant::from).toEpochMilli(),
                matcher.group(3).equals(Savepoint.JOB_ID),
                Boolean::logicalOr);
          }
        });
    return completeByTime;
  }

  /**
   * Deletes the incomplete savepoints before the caller's try at {@code startMillis}, and the
   * complete ones except for the newest {@code retainedCount}.
   */
  void deleteEarlier(long startMillis, int retainedCount) throws IOException {
    int completeCount = 0;
    for (var entry : listSavepoints().headMap(startMillis, false).descendingMap().entrySet()) {
      if (!entry.getValue() || ++completeCount > retainedCount) {
        deleteSavepoint(formatPath(entry.getKey()) + "/");
      }
    }
  }

  /** The description goes first, so that an interruption leaves nothing that looks complete. */
  private void deleteSavepoint(String prefix) throws IOException {
    store.deleteObjects(List.of(prefix + Savepoint.JOB_ID));
    store.deleteObjects(store.listObjects(prefix, "").stream().map(ObjectInfo::name).toList());
  }
}

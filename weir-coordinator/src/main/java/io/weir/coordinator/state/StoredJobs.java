package io.weir.coordinator.state;

import java.util.List;
import java.util.Map;

/**
 * The jobs that a new leader finds in the store.
 *
 * @param records the latest version of each region
 * @param archivedIds the archived jobs that the log or a version still has
 * @param abortedIds the submissions that can no longer start
 * @param reservedIds the adopted and aborted submissions whose reservations remain
 * @param errorsById why the records of the other jobs are unusable
 */
public record StoredJobs(
    List<RegionRecord> records,
    List<String> archivedIds,
    List<String> abortedIds,
    List<String> reservedIds,
    Map<String, String> errorsById) {}

package io.weir.http.status;

import io.weir.protocol.control.Exclusion;

/**
 * One worker and its tasks in all running jobs.
 *
 * @param available false for a worker that is silent, quarantined or excluded
 * @param busyThreads the sum of its tasks' busy ratios
 * @param rolledBackTaskCount tasks that started their attempt from memory instead of the store
 * @param storeReadBytes what the tasks of the current attempts have read from the store
 */
public record WorkerStatus(
    String id,
    String hostLabel,
    boolean available,
    Exclusion exclusion,
    int taskCount,
    double busyThreads,
    long stateBytes,
    int rolledBackTaskCount,
    long storeReadBytes) {}

package io.weir.http.status;

import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.Release;

/**
 * One worker and its tasks in all running jobs.
 *
 * @param zone empty if it declares none
 * @param available false for a worker that is silent, quarantined or excluded
 * @param threadCount its event-loop threads, or 0 if it is not available
 * @param busyThreads the sum of its tasks' busy ratios
 * @param rolledBackTaskCount tasks that started their attempt from memory instead of the store
 * @param storeReadBytes what the tasks of the current attempts have read from the store
 */
public record WorkerStatus(
    String id,
    String hostLabel,
    String zone,
    Release release,
    boolean available,
    Exclusion exclusion,
    int taskCount,
    int threadCount,
    double busyThreads,
    long stateBytes,
    int rolledBackTaskCount,
    long storeReadBytes) {}

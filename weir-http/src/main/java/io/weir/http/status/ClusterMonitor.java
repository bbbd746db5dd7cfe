package io.weir.http.status;

import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Derives rates, diagnoses and checkpoint histories from the leader's views of its jobs.
 * Thread-safe.
 */
public final class ClusterMonitor {
  private final LongSupplier epochMillisClock;
  private final Map<String, JobMonitor> jobs = new HashMap<>();

  public ClusterMonitor(LongSupplier epochMillisClock) {
    this.epochMillisClock = epochMillisClock;
  }

  /** Samples all jobs, and forgets the others. Call it about once per second. */
  public synchronized void addViews(List<JobView> views) {
    List<JobView> regions = views.stream().flatMap(view -> view.listRegions().stream()).toList();
    jobs.keySet()
        .retainAll(
            regions.stream().map(view -> view.record().getRegionId()).collect(Collectors.toSet()));
    regions.forEach(view -> addView(view).sampleStaleness(view, epochMillisClock.getAsLong()));
  }

  /** Notes that another coordinator may count the jobs' work until their next views. */
  public synchronized void markInterruption() {
    jobs.values().forEach(JobMonitor::markInterruption);
  }

  /** Returns a series for each region of the job. */
  public synchronized List<StalenessHistory.Series> listStaleness(JobView view) {
    return view.listRegions().stream()
        .map(region -> addView(region).createStalenessSeries(region, epochMillisClock.getAsLong()))
        .toList();
  }

  public synchronized JobSnapshot createSnapshot(JobView view) {
    return view.listRegions().stream()
        .map(region -> addView(region).createSnapshot(region, epochMillisClock.getAsLong()))
        .reduce(RegionMerger::addRegion)
        .orElseThrow();
  }

  /**
   * Returns the responsive workers, the missing ones and all others that have tasks, by id.
   *
   * @param available the thread count of each available worker
   */
  public synchronized List<WorkerStatus> listWorkers(
      List<NodeAddress> known,
      Map<NodeAddress, Integer> available,
      Map<NodeAddress, Exclusion> exclusions,
      List<JobView> views) {
    var addresses = new TreeMap<String, NodeAddress>();
    known.forEach(address -> addresses.put(address.id(), address));
    List<JobView> running =
        views.stream()
            .flatMap(view -> view.listRegions().stream())
            .filter(view -> view.record().state() == RegionRecord.State.RUNNING)
            .toList();
    running.forEach(
        view ->
            view.record()
                .deployment()
                .placement()
                .workers()
                .forEach(address -> addresses.put(address.id(), address)));
    exclusions.keySet().forEach(address -> addresses.put(address.id(), address));
    available.keySet().forEach(address -> addresses.put(address.id(), address));
    Map<String, List<TaskStatus>> tasksByWorker =
        running.stream()
            .flatMap(view -> createSnapshot(view).tasks().stream())
            .flatMap(List::stream)
            .collect(Collectors.groupingBy(TaskStatus::worker));
    return addresses.values().stream()
        .map(
            address -> {
              List<TaskStatus> tasks = tasksByWorker.getOrDefault(address.id(), List.of());
              List<AttemptReport> reports = listReports(address, running);
              return new WorkerStatus(
                  address.id(),
                  address.hostLabel(),
                  address.zone(),
                  address.release(),
                  available.containsKey(address),
                  exclusions.getOrDefault(address, Exclusion.NONE),
                  tasks.size(),
                  available.getOrDefault(address, 0),
                  Math.rint(tasks.stream().mapToDouble(TaskStatus::busyRatio).sum() * 100) / 100,
                  tasks.stream().mapToLong(TaskStatus::stateBytes).sum(),
                  reports.stream().mapToInt(AttemptReport::rolledBackTaskCount).sum(),
                  reports.stream().mapToLong(AttemptReport::storeReadBytes).sum());
            })
        .toList();
  }

  private static List<AttemptReport> listReports(NodeAddress worker, List<JobView> views) {
    var reports = new ArrayList<AttemptReport>();
    for (JobView view : views) {
      int index = view.record().deployment().placement().workers().indexOf(worker);
      AttemptReport report = index < 0 ? null : view.reports().get(index);
      if (report != null) {
        reports.add(report);
      }
    }
    return reports;
  }

  private JobMonitor addView(JobView view) {
    JobMonitor monitor = jobs.computeIfAbsent(view.record().getRegionId(), _ -> new JobMonitor());
    monitor.addView(view, epochMillisClock.getAsLong());
    return monitor;
  }
}

package io.weir.coordinator.health;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.Exclusion;
import io.weir.protocol.format.Release;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the workers have reported to a replica, and which of them can take tasks. */
public final class WorkerTable {
  /** Well above a pause that must not cause a rollback. */
  static final long SILENCE_MILLIS = 3000;

  /** Every worker sends a heartbeat each second, so a longer gap is a pause or a network fault. */
  static final long MAX_REGULAR_GAP_MILLIS = 1200;

  static final int MAX_MISSED_PROBE_COUNT = 6;

  /** Longer than the intervals at which a silent or refused link is reported. */
  private static final long UNREACHABLE_REPORT_MILLIS = 2000;

  /**
   * A heartbeat that arrives this long after a refused connection is not an ended process's last.
   */
  private static final long MAX_HEARTBEAT_DELAY_MILLIS = 1000;

  /**
   * How long refused connections to a worker that has outlived one count only as network faults.
   */
  private static final long FALSE_REFUSAL_MILLIS = 120_000;

  /** A worker that was not drained stays known for this long after its last heartbeat. */
  private static final long MISSING_WORKER_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** One worker process. */
  public static final class Worker {
    public final NodeAddress address;

    /** When the current sequence of heartbeats without a silence began. */
    long responsiveSinceMillis;

    long lastSeenMillis;

    /** True from {@link #expireOverdueWorkers} until its next heartbeat. It is no silence. */
    boolean overdue;

    /** Fixed at its last heartbeat, so that a later shortage revives no silent worker. */
    long silenceTimeoutMillis = SILENCE_MILLIS;

    /** When the current sequence of heartbeats without an irregular gap began. */
    long regularSinceMillis;

    long exclusionChangeMillis;
    long announcedTerm;
    long nextAnnouncementMillis;
    int missedProbeCount;
    long quarantineEndMillis = Long.MIN_VALUE;
    long falseRefusalEndMillis = Long.MIN_VALUE;

    /** A size that another worker can write to the store and this one cannot, or 0. */
    long unwritableBytes;

    /** The period in which this replica's messages have not reached it. */
    long unreachableSinceMillis;

    long unreachableUntilMillis = Long.MIN_VALUE;

    /** Until then, it counts as drained although no heartbeat has confirmed that. */
    long drainRequestEndMillis = Long.MIN_VALUE;

    /** Until then, it gets tasks only if no other worker can. */
    long starvationEndMillis = Long.MIN_VALUE;

    public final WorkerLoad load = new WorkerLoad();
    ControlMessage.Heartbeat heartbeat;
    List<AttemptReport> reports = List.of();

    Worker(NodeAddress address, long nowMillis, ControlMessage.Heartbeat heartbeat) {
      this.address = address;
      this.responsiveSinceMillis = nowMillis;
      this.lastSeenMillis = nowMillis;
      this.regularSinceMillis = nowMillis;
      this.exclusionChangeMillis = nowMillis;
      this.heartbeat = heartbeat;
    }

    public ControlMessage.Heartbeat getHeartbeat() {
      return heartbeat;
    }

    public long getExclusionChangeMillis() {
      return exclusionChangeMillis;
    }

    public ControlMessage.@Nullable AttemptStatus getStatus(Deployment deployment) {
      return heartbeat.attempts().stream()
          .filter(
              status ->
                  status.jobId().equals(deployment.job().id())
                      && status.attempt() == deployment.attempt())
          .findFirst()
          .orElse(null);
    }
  }

  private final CrashHistory crashes = new CrashHistory(this);

  private final KeepaliveTable keepalives = new KeepaliveTable(this);
  private final AbsenceHistory absences = new AbsenceHistory();
  private final TimeoutFactor timeoutFactor = new TimeoutFactor();
  private final Scheduler scheduler;
  private final Release localRelease;
  private final Map<NodeAddress, Worker> workers = new LinkedHashMap<>();
  private final WorkerQuarantine quarantine =
      new WorkerQuarantine(this, workers.values(), absences);

  /** The process of each id that has sent the last heartbeat, also if it has ended. */
  private final Map<String, Worker> latestById = new HashMap<>();

  private final Set<NodeAddress> ended = new HashSet<>();
  private final Map<NodeAddress, Long> firstRefusalMillis = new HashMap<>();
  private final long startMillis;

  /** The consecutive rounds of the {@link StoreProber} in which no worker has reached the store. */
  int unansweredRoundCount;

  public WorkerTable(Scheduler scheduler, Release localRelease) {
    this.localRelease = localRelease;
    this.scheduler = scheduler;
    this.startMillis = getMillis();
  }

  /** Returns true if the heartbeat shows that some process has ended. */
  public boolean recordHeartbeat(NodeAddress sender, ControlMessage.Heartbeat heartbeat) {
    if (!workers.containsKey(sender)) {
      removeMissingWorkers();
    }
    Worker worker =
        workers.computeIfAbsent(sender, _ -> new Worker(sender, getMillis(), heartbeat));
    if (latestById.get(sender.id()) instanceof Worker latest
        && (!latest.address.equals(sender) || !isResponsive(latest))) {
      absences.recordAbsence(sender.id(), getMillis());
    }
    if (!isResponsive(worker)) {
      worker.responsiveSinceMillis = getMillis();
    }
    if (worker.heartbeat.exclusion() != heartbeat.exclusion()) {
      worker.exclusionChangeMillis = getMillis();
    }
    if (getMillis() - worker.lastSeenMillis > MAX_REGULAR_GAP_MILLIS) {
      worker.regularSinceMillis = getMillis();
    }
    worker.lastSeenMillis = getMillis();
    worker.overdue = false;
    latestById.put(sender.id(), worker);
    worker.heartbeat = heartbeat;
    worker.load.recordHeartbeat(heartbeat, getMillis());
    worker.silenceTimeoutMillis = scaleTimeout(SILENCE_MILLIS);
    quarantine.recordHeartbeat(worker);
    worker.reports = heartbeat.reports().isEmpty() ? worker.reports : heartbeat.reports();
    ended.remove(sender);
    if (getMillis() - firstRefusalMillis.getOrDefault(sender, getMillis())
        > MAX_HEARTBEAT_DELAY_MILLIS) {
      firstRefusalMillis.remove(sender);
      worker.falseRefusalEndMillis = getMillis() + FALSE_REFUSAL_MILLIS;
    }
    boolean anyEnded = false;
    for (ControlMessage.Suspicion suspicion : heartbeat.suspicions()) {
      anyEnded |= suspicion.processEnded() && markEnded(suspicion.peer());
      quarantine.extendQuarantine(worker, workers.get(suspicion.peer()));
    }
    return anyEnded;
  }

  /** Takes the report of a refused connection, and returns true if a process has newly ended. */
  public boolean markEnded(NodeAddress address) {
    Worker worker = workers.get(address);
    if (worker != null && worker.falseRefusalEndMillis > getMillis()) {
      worker.falseRefusalEndMillis = getMillis() + FALSE_REFUSAL_MILLIS;
      return false;
    }
    workers.remove(address);
    firstRefusalMillis.putIfAbsent(address, getMillis());
    return ended.add(address);
  }

  /** Takes this replica's report of a silent or refused link. */
  public void recordUnreachable(NodeAddress address, long silenceMillis) {
    Worker worker = workers.get(address);
    if (worker != null) {
      long sinceMillis = getMillis() - silenceMillis;
      worker.unreachableSinceMillis =
          worker.unreachableUntilMillis > getMillis()
              ? Math.min(worker.unreachableSinceMillis, sinceMillis)
              : sinceMillis;
      worker.unreachableUntilMillis = getMillis() + UNREACHABLE_REPORT_MILLIS;
    }
  }

  /** Returns how long this replica has received a worker's heartbeats without reaching it, or 0. */
  long getUnreachableMillis(NodeAddress address) {
    Worker worker = workers.get(address);
    return worker == null || worker.unreachableUntilMillis <= getMillis()
        ? 0
        : Math.max(
            0,
            worker.unreachableUntilMillis
                - UNREACHABLE_REPORT_MILLIS
                - Math.max(worker.unreachableSinceMillis, worker.responsiveSinceMillis));
  }

  /** Returns true if a worker's heartbeats arrive, and no link to it is silent or refused. */
  public boolean isConnected(NodeAddress address) {
    return workers.get(address) instanceof Worker worker
        && isResponsive(worker)
        && worker.unreachableUntilMillis <= getMillis();
  }

  /** Counts the workers with which this replica can exchange messages. */
  public int countReachable() {
    return (int)
        workers.values().stream().filter(this::isResponsive).filter(this::isReachable).count();
  }

  /** Returns the workers that can take tasks, by host label and id. All have one release. */
  public List<Worker> listAvailable() {
    return ReleaseSelector.selectWorkers(listHealthy(), localRelease);
  }

  /** Returns the workers that could join {@code deployment}, also if its release is being left. */
  public List<NodeAddress> listCompatible(Deployment deployment) {
    Release release = deployment.placement().workers().getFirst().release();
    return ReleaseSelector.filterByRelease(listHealthy(), release).stream()
        .map(worker -> worker.address)
        .toList();
  }

  /** Returns the release of the available workers, or this replica's if there is none. */
  public Release findAvailableRelease() {
    List<Worker> available = listAvailable();
    return available.isEmpty() ? localRelease : available.getFirst().address.release();
  }

  /** Like {@link #listAvailable}, with the workers of all releases. */
  List<Worker> listHealthy() {
    List<Worker> reachable =
        listResponsive().stream()
            .filter(
                worker ->
                    isReachable(worker)
                        && worker.quarantineEndMillis < getMillis()
                        && worker.missedProbeCount <= MAX_MISSED_PROBE_COUNT)
            .toList();
    List<Worker> preferred =
        filterByExclusion(reachable, Exclusion.NONE).stream()
            .filter(worker -> worker.starvationEndMillis < getMillis())
            .filter(worker -> worker.unwritableBytes == 0)
            .toList();
    return preferred.isEmpty()
        ? reachable.stream()
            .filter(worker -> worker.heartbeat.exclusion() != Exclusion.DRAINED)
            .toList()
        : preferred;
  }

  /**
   * Returns the available workers that have been responsive for more than {@code durationMillis}.
   */
  public List<Worker> listStable(long durationMillis) {
    return listAvailable().stream()
        .filter(worker -> getMillis() - worker.responsiveSinceMillis > durationMillis)
        .toList();
  }

  /**
   * Like {@link #listStable}, with a duration that doubles for each further absence of a worker.
   */
  public List<Worker> listTrusted(long durationMillis) {
    return listAvailable().stream()
        .filter(
            worker ->
                getMillis() - worker.responsiveSinceMillis
                    > absences.scaleDelay(worker.address.id(), durationMillis))
        .toList();
  }

  public List<NodeAddress> listAvailableAddresses() {
    return listAvailable().stream().map(worker -> worker.address).toList();
  }

  public KeepaliveTable getKeepalives() {
    return keepalives;
  }

  public WorkerQuarantine getQuarantine() {
    return quarantine;
  }

  public CrashHistory getCrashes() {
    return crashes;
  }

  /** Returns true if the root of {@code deployment} reports that it has nothing to commit. */
  public boolean isRootUpToDate(Deployment deployment) {
    Worker root = workers.get(deployment.placement().workers().getFirst());
    return root != null
        && root.reports.stream()
            .anyMatch(
                report ->
                    report.upToDate()
                        && report.jobId().equals(deployment.job().id())
                        && report.attempt() == deployment.attempt());
  }

  public long countResponsive() {
    return workers.values().stream().filter(this::isResponsive).count();
  }

  /** Returns the responsive workers, excluded or not, by host label and id. */
  public List<Worker> listResponsive() {
    return workers.values().stream()
        .filter(this::isResponsive)
        .sorted(
            Comparator.comparing((Worker worker) -> worker.address.hostLabel())
                .thenComparing(worker -> worker.address.id()))
        .toList();
  }

  public static List<Worker> filterByExclusion(List<Worker> candidates, Exclusion exclusion) {
    return candidates.stream().filter(worker -> worker.heartbeat.exclusion() == exclusion).toList();
  }

  public int getThreadCount(NodeAddress address) {
    Worker worker = workers.get(address);
    return worker == null ? 1 : worker.heartbeat.threadCount();
  }

  /** Returns {@link Long#MAX_VALUE} for an unknown worker. */
  public long getHeapBytes(NodeAddress address) {
    Worker worker = workers.get(address);
    return worker == null ? Long.MAX_VALUE : worker.heartbeat.heapBytes();
  }

  public boolean isStarved(NodeAddress address) {
    Worker worker = workers.get(address);
    return worker != null && (worker.load.isStarved() || keepalives.starvesAlone(address));
  }

  public @Nullable Worker getWorker(NodeAddress address) {
    return workers.get(address);
  }

  /** Returns the process with this id that has sent the last heartbeat, or null. */
  @Nullable Worker findLatest(String workerId) {
    return latestById.get(workerId);
  }

  /** Returns the workers of the last hour, running or not, except the drained ones. */
  public List<NodeAddress> listKnown() {
    removeMissingWorkers();
    return latestById.values().stream()
        .filter(worker -> worker.heartbeat.exclusion() != Exclusion.DRAINED)
        .map(worker -> worker.address)
        .toList();
  }

  /** Bounds the table where each process has a new id. */
  private void removeMissingWorkers() {
    long limitMillis = getMillis() - MISSING_WORKER_MILLIS;
    workers.values().removeIf(worker -> worker.lastSeenMillis < limitMillis);
    latestById.values().removeIf(worker -> worker.lastSeenMillis < limitMillis);
    firstRefusalMillis.values().removeIf(refusalMillis -> refusalMillis < limitMillis);
    ended.retainAll(firstRefusalMillis.keySet());
  }

  /** Returns the latest reports of an attempt by worker index, with null where none has arrived. */
  public List<@Nullable AttemptReport> listReports(Deployment deployment) {
    return listReports(deployment, _ -> true);
  }

  /** Omits the last report of a silent worker, whose age a reader could not tell. */
  public List<@Nullable AttemptReport> listCurrentReports(Deployment deployment) {
    return listReports(deployment, this::isResponsive);
  }

  private List<@Nullable AttemptReport> listReports(
      Deployment deployment, Predicate<Worker> filter) {
    var reports = new ArrayList<@Nullable AttemptReport>();
    for (NodeAddress address : deployment.placement().workers()) {
      Worker worker = workers.get(address);
      reports.add(
          worker == null || !filter.test(worker)
              ? null
              : worker.reports.stream()
                  .filter(
                      report ->
                          report.jobId().equals(deployment.job().id())
                              && report.attempt() == deployment.attempt())
                  .findFirst()
                  .orElse(null));
    }
    return reports;
  }

  /** Returns true if no worker has written its last two probes. Only a stall causes probes. */
  public boolean isStoreDown() {
    return unansweredRoundCount >= 2;
  }

  void clearMissedProbes() {
    unansweredRoundCount = 0;
    workers.values().forEach(worker -> worker.missedProbeCount = 0);
    workers.values().forEach(worker -> worker.unwritableBytes = 0);
  }

  public long getMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime());
  }

  public boolean hasEnded(NodeAddress address) {
    return ended.contains(address);
  }

  /** Returns the time since the worker's last heartbeat, or else since this table's creation. */
  long getSilenceMillis(NodeAddress address) {
    Worker worker = workers.get(address);
    return getMillis() - (worker == null ? startMillis : worker.lastSeenMillis);
  }

  /** See {@link TimeoutFactor}. */
  long scaleTimeout(long timeoutMillis) {
    return timeoutMillis * timeoutFactor.computeFactor(workers.values(), getMillis());
  }

  /**
   * Workers that failed at one instant sent their last heartbeats up to a period apart. This keeps
   * the next attempt off those whose timeout has yet to pass, until their next heartbeat.
   */
  public void expireOverdueWorkers() {
    long overdueMillis = scaleTimeout(SILENCE_MILLIS / 2);
    for (Worker worker : workers.values()) {
      worker.overdue |=
          getMillis() - worker.lastSeenMillis > overdueMillis
              || keepalives.isOverdue(worker.address);
    }
  }

  /** Returns true if the only evidence against a worker is this replica's link to it. */
  public boolean hasOnlyLinkFault(NodeAddress address) {
    Worker worker = workers.get(address);
    return worker == null
        || !isResponsive(worker)
        || (!isReachable(worker) && worker.starvationEndMillis < getMillis());
  }

  boolean isReachable(Worker worker) {
    return getUnreachableMillis(worker.address) < worker.silenceTimeoutMillis;
  }

  boolean isResponsive(@Nullable Worker worker) {
    return worker != null
        && !worker.overdue
        && getMillis() - worker.lastSeenMillis < worker.silenceTimeoutMillis;
  }
}

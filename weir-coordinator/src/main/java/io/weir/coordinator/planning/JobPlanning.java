package io.weir.coordinator.planning;

import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.placement.HeapEstimate;
import io.weir.coordinator.placement.Placer;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.Retention;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.update.PreviousCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has workers build and plan job graphs, so that no user code runs in a coordinator. Results
 * complete in the mailbox.
 */
public final class JobPlanning {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobPlanning.class);
  private static final long PLAN_TIMEOUT_SECONDS = 60;
  private static final long RESTORE_CHECK_TIMEOUT_SECONDS = 180;
  private static final long CONNECTION_CHECK_TIMEOUT_SECONDS = 60;
  private static final long WARM_UP_TIMEOUT_SECONDS = 10;

  private static final long PREPARATION_TIMEOUT_SECONDS = 30;
  private static final long KEY_COMPARISON_TIMEOUT_SECONDS = 5;
  private static final long SLOW_PLAN_MILLIS = 2000;

  /** A request that silences its workers must not pass through all of them. */
  private static final int MAX_WORKER_COUNT = 3;

  /** {@code movable} is true if another worker may answer instead. */
  private record Request(
      NodeAddress worker,
      boolean movable,
      long startMillis,
      CompletableFuture<PlannedJob> result) {}

  /** The worker of a request has become unavailable. */
  private static final class WorkerLostException extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** The worker of a request has answered with an error. */
  private static final class WorkerErrorException extends Exception {
    private static final long serialVersionUID = 1;

    WorkerErrorException(String message) {
      super(message);
    }
  }

  /** The worker has answered a {@link ControlMessage.RefusalRequest} with a refusal. */
  private static final class RefusedCodeException extends Exception {
    private static final long serialVersionUID = 1;

    RefusedCodeException(String message) {
      super(message);
    }
  }

  private final LeadershipPeriod period;
  private final WorkerTable workerTable;
  private final WorkerLinks links;
  private final Map<Long, Request> requests = new LinkedHashMap<>();

  /** By JAR, for the workers that have been asked to load it. */
  private final Map<String, Map<NodeAddress, CompletableFuture<Boolean>>> warmUps = new HashMap<>();

  private long lastRequestId;

  public JobPlanning(LeadershipPeriod period, WorkerTable workerTable, WorkerLinks links) {
    this.period = period;
    this.workerTable = workerTable;
    this.links = links;
    // Differs from the ids of earlier periods, whose responses may still arrive.
    lastRequestId = period.getNanoTime();
  }

  /** Records the derived parallelism, so that a later upgrade does not also rescale the job. */
  public JobSpec resolveParallelism(JobSpec spec) {
    return spec.parallelism() > 0 ? spec : spec.withParallelism(countThreads());
  }

  /**
   * Like the other form, with the code of {@code origin} if that is what {@code plan} was made for.
   */
  public CompletableFuture<JobPlan> describePlan(JobPlan plan, Deployment origin) {
    // A worker of release 0.4.0 would add the other entries again.
    if (FormatVersion.isActive(5)
        && !plan.needsPreviousCode()
        && Retention.lacksFunctionEntries(plan)
        && plan.equals(origin.plan())) {
      // An update must still be able to replace a JAR that is lost or no longer loads.
      return describePlan(plan, origin.job()).exceptionally(_ -> plan);
    }
    return describePlan(
        plan, plan.needsPreviousCode() && plan.equals(origin.plan()) ? origin.job() : null);
  }

  /**
   * Completes a plan of an earlier release with the descriptions of the job {@code writer}, or
   * refuses it without one.
   */
  public CompletableFuture<JobPlan> describePlan(JobPlan plan, @Nullable JobSpec writer) {
    if (writer == null) {
      return plan.needsPreviousCode()
          ? CompletableFuture.failedFuture(new RefusalException(PreviousCode.MISSING_MESSAGE))
          : CompletableFuture.completedFuture(plan);
    }
    return callAnyWorker(
            writer,
            requestId -> new ControlMessage.DescribeRequest(requestId, writer, plan),
            PLAN_TIMEOUT_SECONDS,
            MAX_WORKER_COUNT)
        .thenApply(PlannedJob::plan);
  }

  /** The result is why this release refuses the code of an earlier one's deployment, or "". */
  public CompletableFuture<String> findRefusal(Deployment stored) {
    return callAnyWorker(
            stored.job(),
            requestId -> new ControlMessage.RefusalRequest(requestId, stored.job(), stored.plan()),
            PLAN_TIMEOUT_SECONDS,
            MAX_WORKER_COUNT)
        .thenApply(_ -> "")
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof RefusedCodeException refused
                    ? CompletableFuture.completedFuture(refused.getMessage())
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Refuses {@code change} if its key functions differ from those of {@code previousJob} on records
   * of its sources. An update must not depend on that JAR or on those records, so any other failure
   * accepts it.
   */
  public CompletableFuture<?> compareKeys(
      RegionChange change, JobSpec previousJob, JobPlan previousPlan) {
    if (!FormatVersion.isActive(5)
        || previousPlan.operators().stream()
            .noneMatch(OperatorDescription.Keyed.class::isInstance)) {
      return CompletableFuture.completedFuture(null);
    }
    return callAnyWorker(
            change.spec(),
            requestId ->
                new ControlMessage.KeyComparisonRequest(
                    requestId, change.spec(), change.plan(), previousJob, previousPlan),
            KEY_COMPARISON_TIMEOUT_SECONDS,
            1)
        .handle(
            (_, failure) -> {
              if (failure != null && failure.getCause() instanceof RefusedCodeException refused) {
                throw new RefusalException(String.valueOf(refused.getMessage()));
              }
              if (failure != null) {
                // The message may contain secret parameters.
                LOGGER.warn(
                    "job={} is updated without a comparison of its key functions on its input",
                    change.spec().name());
              }
              return true;
            });
  }

  public CompletableFuture<PlannedJob> planJob(JobSpec spec, @Nullable JobPlan previousPlan) {
    long totalHeapBytes =
        workerTable.listAvailableAddresses().stream().mapToLong(workerTable::getHeapBytes).sum();
    return callAnyWorker(
            spec,
            requestId ->
                new ControlMessage.PlanRequest(requestId, spec, countThreads(), previousPlan),
            PLAN_TIMEOUT_SECONDS,
            MAX_WORKER_COUNT)
        .thenApply(
            planned -> {
              Placer.checkTransports(planned.plan(), workerTable.listAvailableAddresses());
              HeapEstimate.checkPlan(planned, previousPlan, totalHeapBytes);
              return planned;
            });
  }

  /**
   * Has the available workers load what {@code spec} needs, so that no record waits for that. It
   * skips those that run the same JAR in {@code current}, and asks each only once. One worker is
   * first: the others follow only if it answers, and the result fails only if it crashes.
   */
  public CompletableFuture<?> warmUpWorkers(JobSpec spec, JobPlan plan, Deployment current) {
    NodeAddress first =
        listOtherWorkers(spec, current).stream()
            .filter(worker -> !getWarmUps(spec).containsKey(worker))
            .findFirst()
            .orElse(null);
    if (first == null) {
      return warmUpAll(spec, plan, current);
    }
    return getWarmUps(spec)
        .computeIfAbsent(first, _ -> warmUpWorker(first, spec, plan))
        .thenCompose(
            answered -> {
              if (!answered && workerTable.getCrashes().hasCrashed(first)) {
                throw new RefusalException(
                    "job %s continues unchanged: while it created the tasks of the update, %s"
                        .formatted(spec.name(), workerTable.getCrashes().describeEnd(first)));
              }
              return CompletableFuture.allOf(
                  answered
                      ? warmUpAll(spec, plan, current)
                      : CompletableFuture.completedFuture(null));
            });
  }

  /**
   * Has {@code worker} load its part of {@code next}, which has a base. The result is false if it
   * fails, becomes unavailable or takes too long.
   */
  public CompletableFuture<Boolean> prepareAttempt(NodeAddress worker, Deployment next) {
    return callWorker(
            worker,
            requestId -> new ControlMessage.WarmUpRequest(requestId, next),
            PREPARATION_TIMEOUT_SECONDS,
            true)
        .handle((_, failure) -> failure == null);
  }

  /** See {@link io.weir.protocol.job.JobHost#checkRestore}. */
  public CompletableFuture<RegionChange> checkRestore(RegionChange region, Deployment.Base base) {
    List<NodeAddress> workers = workerTable.listAvailableAddresses();
    if (workers.isEmpty()) {
      return CompletableFuture.failedFuture(new RefusalException("no worker is available"));
    }
    var deployment =
        new Deployment(
            region.spec(),
            CheckpointIds.getAttempt(base.checkpointId()) + 1,
            region.plan(),
            Placer.placeTasks(region.plan(), workers.subList(0, 1), null),
            base);
    return callAnyWorker(
            region.spec(),
            requestId -> new ControlMessage.RestoreCheckRequest(requestId, deployment),
            RESTORE_CHECK_TIMEOUT_SECONDS,
            MAX_WORKER_COUNT)
        .thenApply(checked -> new RegionChange(region.spec(), checked.plan(), region.statePlan()));
  }

  /**
   * The result is true if {@code worker} has connected to all servers of the region {@code spec}.
   */
  public CompletableFuture<Boolean> checkConnections(NodeAddress worker, JobSpec spec) {
    return callWorker(
            worker,
            requestId -> new ControlMessage.ConnectionCheckRequest(requestId, spec),
            CONNECTION_CHECK_TIMEOUT_SECONDS,
            true)
        .handle((_, failure) -> failure == null);
  }

  public void handleResponse(ControlMessage.PlanResponse response) {
    Request request = requests.remove(response.requestId());
    if (request == null) {
      return;
    }
    if (response.job() == null) {
      request.result().completeExceptionally(new WorkerErrorException(response.error()));
    } else if (!response.refusal().isEmpty()) {
      request.result().completeExceptionally(new RefusedCodeException(response.refusal()));
    } else {
      request.result().complete(response.job());
    }
  }

  /** Returns true if a worker may be waiting for the store. */
  public boolean hasSlowRequest() {
    return requests.values().stream()
        .anyMatch(
            request ->
                request.movable() && period.getMillis() - request.startMillis() > SLOW_PLAN_MILLIS);
  }

  /** Moves the requests of unavailable workers, and refuses those that may have ended a process. */
  public void reconcileRequests() {
    for (long requestId : List.copyOf(requests.keySet())) {
      Request request = requests.get(requestId);
      if (request == null || !request.movable()) {
        continue;
      }
      if (workerTable.hasEnded(request.worker())) {
        refuseRequest(
            requestId,
            "the process of " + request.worker().id() + " ended while it planned the job");
      } else {
        List<NodeAddress> available = workerTable.listAvailableAddresses();
        if (!available.isEmpty() && !available.contains(request.worker())) {
          requests.remove(requestId);
          request.result().completeExceptionally(new WorkerLostException());
        }
      }
    }
  }

  /** Returns the event-loop threads of all available workers. */
  private int countThreads() {
    return workerTable.listAvailable().stream()
        .mapToInt(worker -> worker.getHeartbeat().threadCount())
        .sum();
  }

  private CompletableFuture<?> warmUpAll(JobSpec spec, JobPlan plan, Deployment current) {
    return CompletableFuture.allOf(
        listOtherWorkers(spec, current).stream()
            .map(
                worker ->
                    getWarmUps(spec).computeIfAbsent(worker, _ -> warmUpWorker(worker, spec, plan)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private Map<NodeAddress, CompletableFuture<Boolean>> getWarmUps(JobSpec spec) {
    return warmUps.computeIfAbsent(spec.jarObject(), _ -> new HashMap<>());
  }

  /** Returns the available workers that do not run the JAR of {@code spec} in {@code current}. */
  private List<NodeAddress> listOtherWorkers(JobSpec spec, Deployment current) {
    Set<NodeAddress> warm =
        spec.jarObject().equals(current.job().jarObject())
            ? new HashSet<>(current.placement().workers())
            : Set.of();
    return workerTable.listAvailableAddresses().stream()
        .filter(worker -> !warm.contains(worker))
        .toList();
  }

  /** The result is true if the worker has answered in time. */
  private CompletableFuture<Boolean> warmUpWorker(NodeAddress worker, JobSpec spec, JobPlan plan) {
    var deployment =
        new Deployment(spec, 0, plan, Placer.placeTasks(plan, List.of(worker), null), null);
    return callWorker(
            worker,
            requestId -> new ControlMessage.WarmUpRequest(requestId, deployment),
            WARM_UP_TIMEOUT_SECONDS,
            false)
        .handle((_, failure) -> failure == null);
  }

  private void refuseRequest(long requestId, String message) {
    Request request = requests.remove(requestId);
    if (request != null) {
      request.result().completeExceptionally(new RefusalException(message));
    }
  }

  private CompletableFuture<PlannedJob> callAnyWorker(
      JobSpec spec,
      LongFunction<ControlMessage> createRequest,
      long timeoutSeconds,
      int remainingCount) {
    List<NodeAddress> workers = workerTable.listAvailableAddresses();
    if (workers.isEmpty()) {
      return CompletableFuture.failedFuture(new RefusalException("no worker is available"));
    }
    return callWithFailover(
        workers.getFirst(), spec, createRequest, timeoutSeconds, remainingCount);
  }

  private CompletableFuture<PlannedJob> callWithFailover(
      NodeAddress worker,
      JobSpec spec,
      LongFunction<ControlMessage> createRequest,
      long timeoutSeconds,
      int remainingCount) {
    return callWorker(worker, createRequest, timeoutSeconds, remainingCount > 1)
        .exceptionallyCompose(
            failure -> {
              if (failure instanceof WorkerLostException) {
                return callAnyWorker(spec, createRequest, timeoutSeconds, remainingCount - 1);
              }
              if (!(failure instanceof WorkerErrorException)) {
                return CompletableFuture.failedFuture(failure);
              }
              return findConnectedWorker(worker, spec, remainingCount - 1)
                  .thenCompose(
                      other ->
                          callWithFailover(
                              other.orElseThrow(
                                  () -> new RefusalException(String.valueOf(failure.getMessage()))),
                              spec,
                              createRequest,
                              timeoutSeconds,
                              remainingCount - 1));
            });
  }

  /**
   * The result is empty unless {@code failed} lacks a server of {@code spec}, and one of the last
   * {@code maxCount} workers, which are the likeliest to be on another host, has them all.
   */
  private CompletableFuture<Optional<NodeAddress>> findConnectedWorker(
      NodeAddress failed, JobSpec spec, int maxCount) {
    List<NodeAddress> others =
        workerTable.listAvailableAddresses().reversed().stream()
            .filter(worker -> !worker.equals(failed))
            .limit(maxCount)
            .toList();
    if (others.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return checkConnections(failed, spec)
        .thenCompose(connected -> findFirstConnected(connected ? List.of() : others, spec));
  }

  private CompletableFuture<Optional<NodeAddress>> findFirstConnected(
      List<NodeAddress> workers, JobSpec spec) {
    var result = new CompletableFuture<Optional<NodeAddress>>();
    CompletableFuture<?>[] checks =
        workers.stream()
            .map(
                worker ->
                    checkConnections(worker, spec)
                        .thenApply(connected -> connected && result.complete(Optional.of(worker))))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(checks).thenRun(() -> result.complete(Optional.empty()));
    return result;
  }

  private CompletableFuture<PlannedJob> callWorker(
      NodeAddress worker,
      LongFunction<ControlMessage> createRequest,
      long timeoutSeconds,
      boolean movable) {
    long requestId = ++lastRequestId;
    var result = new CompletableFuture<PlannedJob>();
    requests.put(requestId, new Request(worker, movable, period.getMillis(), result));
    links.sendMessage(worker, createRequest.apply(requestId).encodeMessage());
    String timeout = "timeout while " + worker.id() + " planned the job";
    period.scheduleAction(
        TimeUnit.SECONDS.toNanos(timeoutSeconds), () -> refuseRequest(requestId, timeout));
    return result;
  }
}

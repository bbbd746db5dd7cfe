package io.weir.runtime.worker;

import io.weir.api.Parameters;
import io.weir.api.graph.RegionDeclaration;
import io.weir.api.transport.LogEdge;
import io.weir.api.transport.LogTransportProvider;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.CoordinatorClient;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobHost;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.RelayTable;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SourceDirective;
import io.weir.protocol.job.WriteGroups;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.PeerListener;
import io.weir.protocol.net.TransportScope;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.checkpoint.CheckpointRoot;
import io.weir.runtime.plan.ConnectionCheck;
import io.weir.runtime.plan.FrontierMemory;
import io.weir.runtime.plan.GraphChecks;
import io.weir.runtime.plan.KeyComparison;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.Planner;
import io.weir.runtime.plan.StoredPlans;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the tasks of all jobs on one worker. */
public final class WorkerRuntime implements JobHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerRuntime.class);

  /**
   * A leader normally replaces an attempt as soon as a peer's process has ended. It cannot if none
   * hears the report in time, or if a firewall refused the connection, and the link has lost
   * frames.
   */
  private static final long ENDED_PEER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private interface JobCall<T> {
    T callJob(WorkerServices scoped) throws IOException;
  }

  private final WorkerServices services;
  private final Map<Long, JobRuntime> jobsBySequence = new ConcurrentHashMap<>();
  private final Map<String, JobRuntime> jobsById = new ConcurrentHashMap<>();

  /**
   * Creates a runtime with the log transports on the class path.
   *
   * @param bufferMemoryBytes the heap for all jobs' channels, connectors and operator buffers
   */
  public WorkerRuntime(
      Scheduler scheduler,
      Network network,
      CoordinatorClient coordinator,
      StateBackend stateBackend,
      JobLoader jobLoader,
      long bufferMemoryBytes) {
    this(
        scheduler,
        network,
        coordinator,
        stateBackend,
        jobLoader,
        bufferMemoryBytes,
        ServiceLoader.load(LogTransportProvider.class));
  }

  /** Creates a runtime with the given log transports. */
  public WorkerRuntime(
      Scheduler scheduler,
      Network network,
      CoordinatorClient coordinator,
      StateBackend stateBackend,
      JobLoader jobLoader,
      long bufferMemoryBytes,
      Iterable<LogTransportProvider> logTransports) {
    var providers = new HashMap<String, LogTransportProvider>();
    logTransports.forEach(provider -> providers.put(provider.getName(), provider));
    services =
        new WorkerServices(
            scheduler,
            network,
            coordinator,
            stateBackend,
            jobLoader,
            providers,
            new BufferBudget(bufferMemoryBytes));
    network.setReceiver(
        Network.JOB_PROTOCOL, (_, frame) -> getJob(Frames.getJobSequence(frame)).routeFrame(frame));
    network.addPeerListener(
        new PeerListener() {
          @Override
          public void handlePeerSilence(Link link, long silenceMillis) {}

          @Override
          public void handleLinkFailure(Link link, boolean processEnded) {
            Runnable failure =
                () -> listAttempts().forEach(attempt -> attempt.handleLinkFailure(link));
            if (processEnded) {
              scheduler.scheduleAction(ENDED_PEER_DELAY_NANOS, failure);
            } else {
              failure.run();
            }
          }
        });
  }

  @Override
  public CompletableFuture<PlannedJob> planJob(
      JobSpec job, int threadCount, @Nullable JobPlan previousPlan) {
    return submitBlockingCall(
        job,
        scoped -> {
          // Refuses an invalid value before a deployment reads it.
          RelayTable.readMinWorkerCount(job.parameters());
          WriteGroups.readMinWorkerCount(job.parameters());
          RuntimeParameters.readSmallRegionMinWorkers(job.parameters());
          RuntimeParameters.readStandby(job.parameters());
          if (CheckpointLogs.isSelected(job)) {
            CheckpointLogs.openLog(services.logTransports().values(), job).close();
          }
          var parameters = new Parameters(job.parameters());
          JobSpec observed = job.withParameters(parameters.asMap());
          PhysicalGraph graph = scoped.buildGraph(job, observed.parameters());
          JobPlan plan =
              new Planner(graph, job, previousPlan)
                  .createPlan(
                      threadCount,
                      (edgeName, transport) -> prepareTransport(observed, edgeName, transport));
          List<String> regionNames =
              graph.listRegionGraphs().stream()
                  .flatMap(region -> region.getLogicalGraph().regions().stream())
                  .map(RegionDeclaration::name)
                  .toList();
          return new PlannedJob(
                  job.id(),
                  plan,
                  parameters.listReadNames(),
                  regionNames,
                  ConnectionCheck.fetchServerIds(graph, job, services.logTransports()))
              .withFrontierBytes(FrontierMemory.estimateBytes(graph, plan));
        });
  }

  @Override
  public CompletableFuture<JobPlan> describePlan(JobSpec job, JobPlan plan) {
    return submitBlockingCall(
        job,
        scoped -> {
          try {
            return StoredPlans.describePlan(plan, scoped.buildGraph(job));
          } catch (IOException exception) {
            throw new UncheckedIOException(exception.getMessage(), exception);
          } catch (OutOfMemoryError error) {
            throw error;
          } catch (Throwable failure) {
            throw new IllegalArgumentException(
                "the previous JAR and parameters do not build the graph that wrote the state: %s. Pass those that do, or that JAR rebuilt for this release, with --previous-jar and --previous-param"
                    .formatted(
                        failure instanceof IllegalArgumentException
                            ? failure.getMessage()
                            : failure));
          }
        });
  }

  @Override
  public CompletableFuture<String> findRefusal(JobSpec job, JobPlan plan) {
    return submitBlockingCall(
        job,
        scoped -> {
          try {
            return GraphChecks.findRefusal(scoped.buildGraph(job), plan).orElse("");
          } catch (IOException exception) {
            throw new UncheckedIOException(exception.getMessage(), exception);
          }
        });
  }

  @Override
  public CompletableFuture<String> compareKeys(
      JobSpec job, JobPlan plan, JobSpec previousJob, JobPlan previousPlan) {
    return submitBlockingCall(
            job, scoped -> new KeyComparison(scoped.buildGraph(job), job, plan, previousPlan))
        .thenCompose(
            comparison ->
                comparison.hasSamples()
                    ? submitBlockingCall(
                        previousJob,
                        scoped -> comparison.findRefusal(scoped.buildGraph(previousJob)))
                    : CompletableFuture.completedFuture(""));
  }

  @Override
  public CompletableFuture<JobPlan> checkRestore(Deployment deployment) {
    return services.callInScope(
        deployment.job(), scoped -> new SavepointSinks(scoped, deployment).checkShards());
  }

  @Override
  public CompletableFuture<?> checkConnections(JobSpec job) {
    return submitBlockingCall(
        job,
        scoped -> {
          ConnectionCheck.checkRegion(scoped.buildGraph(job), job, services.logTransports());
          return true;
        });
  }

  @Override
  public CompletableFuture<?> warmUpJob(Deployment deployment) {
    if (deployment.base() != null) {
      return getJob(deployment.job().getFrameKey()).prepareAttempt(deployment);
    }
    return submitBlockingCall(
        deployment.job(),
        scoped -> {
          WarmUp.loadJob(scoped, deployment);
          return true;
        });
  }

  @Override
  public void deployAttempt(Deployment deployment) {
    JobRuntime job = getJob(deployment.job().getFrameKey());
    jobsById.put(deployment.job().id(), job);
    job.deployAttempt(deployment);
  }

  @Override
  public void stopJob(String jobId, int attempt) {
    withJob(jobId, job -> job.stopJob(attempt));
  }

  @Override
  public void notifyCommit(String jobId, long checkpointId) {
    withJob(
        jobId,
        job ->
            job.withRoot(
                CheckpointIds.getAttempt(checkpointId), root -> root.handleCommit(checkpointId)));
  }

  @Override
  public void notifyVerification(String jobId, int attempt, List<String> objectNames) {
    withJob(jobId, job -> job.withRoot(attempt, root -> root.handleVerification(objectNames)));
  }

  @Override
  public void limitInterval(String jobId, int attempt, long minIntervalMillis) {
    withJob(jobId, job -> job.withRoot(attempt, root -> root.limitInterval(minIntervalMillis)));
  }

  @Override
  public void directSources(String jobId, int attempt, List<SourceDirective> directives) {
    withJob(jobId, job -> job.withRoot(attempt, root -> root.directSources(directives)));
  }

  @Override
  public void requestAlignedCheckpoint(String jobId, int attempt, long requestId) {
    withJob(jobId, job -> job.withRoot(attempt, root -> root.requestAlignedCheckpoint(requestId)));
  }

  @Override
  public void releaseAlignedCheckpoint(String jobId, int attempt, long requestId) {
    withJob(jobId, job -> job.withRoot(attempt, root -> root.releaseAlignedCheckpoint(requestId)));
  }

  @Override
  public void suspendCheckpoints(String jobId, int attempt) {
    withJob(jobId, job -> job.withRoot(attempt, CheckpointRoot::suspendCheckpoints));
  }

  @Override
  public void throttleTasks(String jobId, int attempt, double taskShare) {
    withJob(
        jobId,
        job -> {
          if (job.getCurrentAttempt() instanceof Attempt running
              && running.deployment.attempt() == attempt) {
            running.throttleTasks(taskShare);
          }
        });
  }

  @Override
  public List<AttemptReport> getReports() {
    return listAttempts().stream().map(Attempt::createReport).toList();
  }

  /**
   * Ends the sinks' publications and records their confirmation, before the process exits. The
   * result may never complete if a task or a destination fails.
   */
  public CompletableFuture<Void> prepareShutdown() {
    return CompletableFuture.allOf(
        listAttempts().stream()
            .flatMap(attempt -> attempt.prepareShutdown().stream())
            .toArray(CompletableFuture<?>[]::new));
  }

  private TransportScope prepareTransport(JobSpec job, String edgeName, String transport) {
    LogTransportProvider provider = services.logTransports().get(transport);
    try {
      if (provider == null) {
        return services.network().getScope(transport);
      }
      provider.prepareEdge(
          new LogEdge(job.region().qualifyName(job.name()), edgeName, job.parameters()));
      return TransportScope.CLUSTER;
    } catch (IOException | IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "edge " + edgeName + " cannot use transport=" + transport + ": " + exception.getMessage(),
          exception);
    }
  }

  /** An {@link OutOfMemoryError} reaches the scheduler instead of the returned future. */
  private <T> CompletableFuture<T> submitBlockingCall(JobSpec job, JobCall<T> call) {
    var result = new CompletableFuture<T>();
    return services.callInScope(
        job,
        scoped -> {
          scoped
              .scheduler()
              .executeBlocking(
                  () -> {
                    try {
                      result.complete(call.callJob(scoped));
                    } catch (OutOfMemoryError error) {
                      throw error;
                    } catch (Throwable failure) {
                      result.completeExceptionally(failure);
                    }
                  });
          return result;
        });
  }

  private JobRuntime getJob(long sequence) {
    JobRuntime job = jobsBySequence.get(sequence);
    return job != null
        ? job
        : jobsBySequence.computeIfAbsent(sequence, _ -> new JobRuntime(services));
  }

  private void withJob(String jobId, Consumer<JobRuntime> action) {
    JobRuntime job = jobsById.get(jobId);
    if (job != null) {
      action.accept(job);
    }
  }

  private List<Attempt> listAttempts() {
    return jobsBySequence.values().stream()
        .map(JobRuntime::getCurrentAttempt)
        .filter(Objects::nonNull)
        .toList();
  }
}

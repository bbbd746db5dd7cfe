package io.weir.runtime.worker;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.RegionRole;
import io.weir.runtime.plan.Planner;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a job's classes, codecs and connector clients on a worker that is about to get tasks. It
 * plans the job, and creates and closes one empty task of each vertex. No task runs, so nothing is
 * read, sent or published.
 */
final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final long TASK_MEMORY_BYTES = 64 * 1024;

  /** Queues a task's slices, and discards its timers and its blocking calls, such as a sink's. */
  private record DetachedScheduler(Queue<Runnable> actions) implements Scheduler {
    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public long getEpochMillis() {
      return 0;
    }

    @Override
    public void executeAction(Runnable action) {
      actions.add(action);
    }

    @Override
    public void executeBlocking(Runnable action) {}

    @Override
    public void scheduleAction(long delayNanos, Runnable action) {}
  }

  private WarmUp() {}

  /**
   * Covers all regions of the job that {@code running} belongs to, since the leader asks once for
   * each JAR. Blocks. A failure only leaves the work to the first attempt.
   */
  static void loadJob(WorkerServices services, Deployment running) {
    JobSpec job = running.job();
    try {
      var regionNames = new ArrayList<>(List.of(RegionRole.MAIN.name()));
      services.buildGraph(job).listRegionGraphs().stream()
          .flatMap(graph -> graph.getLogicalGraph().regions().stream())
          .forEach(region -> regionNames.add(region.name()));
      createTasks(services, job, running.plan());
      for (String name : regionNames) {
        var role = new RegionRole(name, List.of());
        JobSpec region =
            job.withRegion(
                role.isDeclared() ? job.createRegionId(name, 0) : job.getSubmissionId(), role);
        // As a previous plan, that of one region would make the other regions' operators seem new.
        JobPlan plan = new Planner(services.buildGraph(region), region, null).createWarmUpPlan();
        if (!name.equals(job.region().name())) {
          createTasks(services, region, plan);
        }
      }
    } catch (IOException | RuntimeException | LinkageError failure) {
      // The message may contain secret parameters.
      LOGGER.warn("the warm-up of job={} failed with {}", job.name(), failure.getClass());
    }
  }

  private static void createTasks(WorkerServices services, JobSpec job, JobPlan plan) {
    var placement =
        new Placement(
            List.of(services.network().getLocalAddress()),
            plan.vertices().stream()
                .map(vertex -> Collections.nCopies(vertex.parallelism(), 0))
                .toList());
    var scheduler = new DetachedScheduler(new ArrayDeque<>());
    var deployment = new Deployment(job, 0, plan, placement, null);
    JobStorage storage = services.stateBackend().openJob(job.id());
    var context =
        new TaskSlot.Context(
            services.withResources(scheduler, new BufferBudget(TASK_MEMORY_BYTES)),
            new DetachedHost(job, services.network().getLocalAddress(), _ -> {}),
            deployment,
            storage,
            new BaseCheckpoint(deployment, storage),
            new StoreLoaders(storage, scheduler),
            scheduler::executeBlocking,
            _ -> {});
    for (int vertexIndex = 0; vertexIndex < plan.vertices().size(); vertexIndex++) {
      var slot = new TaskSlot(context, new TaskId(vertexIndex, 0), () -> TASK_MEMORY_BYTES / 2);
      slot.startTask(new LocalTaskState(), 0, () -> {});
      var _ = slot.stopTask().thenAccept(LocalTaskState::discardState);
      while (!scheduler.actions().isEmpty()) {
        scheduler.actions().remove().run();
      }
    }
  }
}

package io.weir.coordinator.region;

import io.weir.coordinator.commit.BaseSearch;
import io.weir.coordinator.commit.CommitGroup;
import io.weir.coordinator.commit.CommitLog;
import io.weir.coordinator.commit.CommitVerifier;
import io.weir.coordinator.commit.HaltState;
import io.weir.coordinator.commit.PinWriter;
import io.weir.coordinator.commit.RecoveryProbe;
import io.weir.coordinator.commit.RootSession;
import io.weir.coordinator.health.CommitProgress;
import io.weir.coordinator.health.WorkerDraining;
import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.placement.MigrationPolicy;
import io.weir.coordinator.placement.RegionPlacer;
import io.weir.coordinator.placement.StandbySelector;
import io.weir.coordinator.planning.JobPlanning;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import org.jspecify.annotations.Nullable;

/** Creates the components of a region's supervisor, each with only the collaborators it uses. */
public final class ComponentFactory {
  private final LeadershipPeriod period;
  private final JobStore store;
  private final CommitLog commitLog;
  private final WorkerTable workers;
  private final WorkerLinks links;
  private final WorkerDraining draining;
  private final RegionPlacer placer;
  private final JobPlanning planning;

  public ComponentFactory(
      LeadershipPeriod period,
      JobStore store,
      CommitLog commitLog,
      WorkerTable workers,
      WorkerLinks links,
      WorkerDraining draining,
      RegionPlacer placer,
      JobPlanning planning) {
    this.period = period;
    this.store = store;
    this.commitLog = commitLog;
    this.workers = workers;
    this.links = links;
    this.draining = draining;
    this.placer = placer;
    this.planning = planning;
  }

  HaltController createHaltController(String jobName, Runnable changeListener) {
    return new HaltController(period, new PinWriter(period, store), jobName, changeListener);
  }

  ConnectionProber createConnectionProber() {
    return new ConnectionProber(period, workers, placer, planning);
  }

  Attempt createAttempt(
      RegionRecord record, CommitGroup group, HaltState halts, CommitProgress progress) {
    Deployment deployment = record.deployment();
    var verifier = CommitVerifier.createVerifier(period, store, deployment);
    var preparer = new Preparer(period, store, commitLog, planning, deployment);
    var selector = new StandbySelector(workers, placer, deployment);
    var standbys = new Standbys(workers, links, selector, preparer, deployment);
    return new Attempt(
        workers,
        placer,
        planning,
        deployment,
        new MigrationPolicy(workers, links, placer, draining, deployment),
        new MoveController(workers, placer, preparer, standbys, deployment),
        new Deployer(workers, links, deployment),
        new RootSession(commitLog, links, verifier, group, halts, progress, record),
        new RecoveryProbe(period, store, deployment));
  }

  BaseSearch createBaseSearch(Deployment deployment, @Nullable JobSpec update) {
    return new BaseSearch(period, store, deployment, update);
  }
}

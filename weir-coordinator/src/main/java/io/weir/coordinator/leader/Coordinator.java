package io.weir.coordinator.leader;

import io.weir.coordinator.handover.LeaderHandover;
import io.weir.coordinator.handover.LogProber;
import io.weir.coordinator.health.CrashHistory;
import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedLog;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.PeerListener;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One replica. It always tracks the workers, and runs a {@link Leader} while it leads the log. */
public final class Coordinator {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int TICKS_PER_RECONCILIATION = 4;

  /** A replica's clock, network, log and store. */
  public record Services(
      Scheduler scheduler,
      Network network,
      ReplicatedLog log,
      ReplicatedState state,
      JobStore store) {}

  private final Services services;
  private final Mailbox mailbox;
  private final WorkerTable workers;
  private final WorkerLinks links;
  private final LeaderHandover handover;
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
  private @Nullable LeadershipPeriod period;
  private @Nullable Leader leader;
  private int tickCount;

  public Coordinator(Services services) {
    this.services = services;
    mailbox = new Mailbox(services.scheduler()::executeAction);
    workers = new WorkerTable(services.scheduler(), services.network().getLocalAddress().release());
    links = new WorkerLinks(services.network());
    var logProber =
        new LogProber(
            services.scheduler(),
            services.state(),
            services.store(),
            mailbox,
            regionId -> leader != null && leader.awaitsCheckpointLog(regionId));
    handover =
        new LeaderHandover(
            services.scheduler(),
            services.network(),
            services.log(),
            services.state(),
            services.store(),
            logProber,
            workers,
            mailbox);
    services
        .network()
        .setReceiver(
            Network.COORDINATOR_PROTOCOL,
            (sender, message) ->
                mailbox.execute(
                    () -> handleMessage(sender, ControlMessage.decodeMessage(message))));
    services
        .network()
        .addPeerListener(
            new PeerListener() {
              @Override
              public void handlePeerSilence(Link link, long silenceMillis) {
                mailbox.execute(() -> workers.recordUnreachable(link.getPeer(), silenceMillis));
              }

              @Override
              public void handleLinkFailure(Link link, boolean processEnded) {
                mailbox.execute(
                    () -> {
                      if (processEnded && workers.markEnded(link.getPeer())) {
                        withLeader(Leader::reconcileJobs);
                      } else if (processEnded) {
                        workers.recordUnreachable(link.getPeer(), 0);
                      }
                    });
              }
            });
    mailbox.execute(this::handleTick);
  }

  /**
   * Runs an operation. The result is empty unless a majority confirms that this replica leads, and
   * fails if it stops leading meanwhile. Thread-safe.
   */
  public <T> CompletableFuture<Optional<T>> callLeader(
      Function<Leader, CompletableFuture<T>> operation) {
    long term = services.log().getLeaderTerm();
    if (term == 0) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return services
        .log()
        .confirmLeadership(term)
        .thenComposeAsync(
            confirmed -> {
              if (!confirmed
                  || period == null
                  || period.getTerm() != term
                  || leader == null
                  || !leader.isReady()
                  || period.hasEnded()) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              return period.failAtEnd(operation.apply(leader)).thenApply(Optional::of);
            },
            mailbox);
  }

  /**
   * Stops this replica's leadership for good, once no region is between the fence of an attempt and
   * its next record: it would commit nothing until the next election. Thread-safe.
   */
  public CompletableFuture<Boolean> stopLeading() {
    mailbox.execute(this::stopAfterTransitions);
    return stopped;
  }

  private void stopAfterTransitions() {
    if (hasTransition()) {
      services
          .scheduler()
          .scheduleAction(TICK_NANOS, () -> mailbox.execute(this::stopAfterTransitions));
      return;
    }
    if (period != null) {
      period.endPeriod("this replica no longer leads, since it is stopping");
    }
    stopped.complete(true);
  }

  private boolean hasTransition() {
    return period != null
        && !period.hasEnded()
        && (period.hasPendingAppend()
            || services.state().listRegions().stream()
                .anyMatch(
                    region ->
                        region.fenced() && region.record().state() == RegionRecord.State.RUNNING));
  }

  private void handleMessage(NodeAddress sender, ControlMessage message) {
    if (message instanceof ControlMessage.Heartbeat heartbeat) {
      if (workers.recordHeartbeat(sender, heartbeat)) {
        withLeader(Leader::reconcileJobs);
      }
      withLeader(current -> current.handleHeartbeat(sender, heartbeat));
    } else if (message instanceof ControlMessage.Keepalive keepalive) {
      workers.getKeepalives().recordKeepalive(sender, keepalive);
    } else if (message instanceof ControlMessage.Proposal(CommitProposal proposal)) {
      withLeader(current -> current.handleProposal(proposal));
    } else if (message instanceof ControlMessage.PlanResponse response) {
      withLeader(current -> current.handlePlanResponse(response));
    } else if (message instanceof ControlMessage.StoreReached reply) {
      withLeader(current -> current.handleStoreReached(sender, reply));
    } else if (message instanceof ControlMessage.LargeWriteResult result) {
      withLeader(current -> current.handleLargeWriteResult(sender, result));
    } else if (message instanceof ControlMessage.CrashReport report) {
      CrashHistory.Crash crash = workers.getCrashes().addCrash(sender, report);
      withLeader(current -> current.handleCrash(crash));
      links.sendMessage(sender, new ControlMessage.CrashRecorded().encodeMessage());
    }
  }

  private void handleTick() {
    if (stopped.isDone()) {
      return;
    }
    long term = services.log().getLeaderTerm();
    handover.handleTick(term != 0);
    boolean reconciling = tickCount++ % TICKS_PER_RECONCILIATION == 0;
    if (period != null && period.getTerm() != term) {
      period.endPeriod("this replica no longer leads");
    }
    if (term != 0
        && (period == null || (period.hasEnded() && (period.getTerm() != term || reconciling)))) {
      period = new LeadershipPeriod(services.scheduler(), services.log(), mailbox, term);
      leader = new Leader(period, services.state(), services.store(), workers, links);
    }
    if (reconciling || workers.getKeepalives().hasSuspect()) {
      withLeader(Leader::reconcileJobs);
    }
    services.scheduler().scheduleAction(TICK_NANOS, () -> mailbox.execute(this::handleTick));
  }

  private void withLeader(Consumer<Leader> action) {
    if (period != null && leader != null && !period.hasEnded()) {
      action.accept(leader);
    }
  }
}

package io.weir.coordinator.handover;

import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.health.WorkerTable;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.state.ReplicatedLog;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.StallMeter;
import io.weir.protocol.format.WireFormat;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the leadership from a replica that cannot work to one that can. The leader reports what it
 * reaches and whether it is starved, and a follower that is clearly better offers to lead. An
 * outage that all replicas share therefore causes no election. All calls run in the coordinator's
 * mailbox.
 */
public final class LeaderHandover {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderHandover.class);
  private static final long REPORT_INTERVAL_MILLIS = 1000;
  private static final long OFFER_LIFETIME_MILLIS = 2500;

  /** How long a follower must repeat its offer. Longer than workers take to reach a new process. */
  private static final long MIN_OFFER_MILLIS = 3000;

  /** Limits the elections if each replica fails to reach the workers only once it leads. */
  private static final long HANDOVER_INTERVAL_MILLIS = 30_000;

  /**
   * A starved leader delays every commit, so it reports more often, and accepts the first offer.
   */
  private static final long STARVED_REPORT_INTERVAL_MILLIS = 200;

  /** A stall score decays within 500 ms, so one sample says little. */
  private static final long MIN_STARVATION_MILLIS = 1000;

  /** A follower that has stalled more recently may share the cause of the leader's starvation. */
  private static final long MIN_NORMAL_MILLIS = 3000;

  /** Limits the elections if the leader's own work starves each replica that leads. */
  private static final long RELIEF_INTERVAL_MILLIS = 300_000;

  sealed interface Message {}

  /**
   * From the leader to each follower.
   *
   * @param blockedRegions those whose recovery waits for a log that it does not reach
   * @param unreachableRoots the roots of running regions with which it cannot exchange messages
   */
  record Report(
      boolean reachesStore,
      int workerCount,
      List<JobSpec> blockedRegions,
      List<NodeAddress> unreachableRoots)
      implements Message {}

  /** From a leader that runs less than a third of the time to each follower. */
  record Starvation() implements Message {}

  /** The answer of a follower that runs normally, and has just written to the store. */
  record Relief(int workerCount) implements Message {}

  /**
   * From a follower that has just written to the store.
   *
   * @param voterCount the replicas that can vote for it, including itself. It counts others only
   *     while the leader lacks the store.
   */
  record Offer(int voterCount) implements Message {}

  /** From a follower that would lead to each other replica. */
  record VoteQuery() implements Message {}

  /** The answer of a replica that has just written to the store, which a vote needs. */
  record VoteReply() implements Message {}

  private static final WireFormat<Message> FORMAT = new WireFormat<>(Message.class);

  private record OfferPeriod(long startMillis, long lastMillis) {}

  private final Network network;
  private final ReplicatedLog log;
  private final ReplicatedState state;
  private final StoreCheck storeCheck;
  private final LogProber logProber;
  private final WorkerTable workers;
  private final StallMeter stallMeter;

  private final Map<String, OfferPeriod> offersByReplica = new HashMap<>();
  private final Map<String, Long> replyMillisByReplica = new HashMap<>();
  private List<JobSpec> blockedRegions = List.of();

  /** From the leader's last report. */
  private boolean leaderReachesStore = true;

  private long lastStallMillis = Long.MIN_VALUE;
  private long starvationStartMillis = Long.MAX_VALUE;
  private long nextStarvationMillis = Long.MIN_VALUE;
  private long nextReliefMillis = Long.MIN_VALUE;
  private long nextReportMillis = Long.MIN_VALUE;
  private long nextHandoverMillis = Long.MIN_VALUE;

  public LeaderHandover(
      Scheduler scheduler,
      Network network,
      ReplicatedLog log,
      ReplicatedState state,
      JobStore store,
      LogProber logProber,
      WorkerTable workers,
      Executor mailbox) {
    this.network = network;
    this.log = log;
    this.state = state;
    storeCheck = new StoreCheck(scheduler, store, network.getLocalAddress().id(), mailbox);
    this.logProber = logProber;
    this.workers = workers;

    stallMeter = new StallMeter(scheduler);
    stallMeter.scheduleSample();
    network.setReceiver(
        Network.HANDOVER_PROTOCOL,
        (sender, bytes) ->
            mailbox.execute(() -> handleMessage(sender.id(), FORMAT.decodeMessage(bytes))));
  }

  public void handleTick(boolean leading) {
    long nowMillis = workers.getMillis();
    int stallScore = stallMeter.getScore();
    lastStallMillis = stallScore > 0 ? nowMillis : lastStallMillis;
    starvationStartMillis =
        leading && stallScore >= StallMeter.STARVED_SCORE
            ? Math.min(starvationStartMillis, nowMillis)
            : Long.MAX_VALUE;
    if (isStarvedLeader() && nowMillis >= nextStarvationMillis) {
      nextStarvationMillis = nowMillis + STARVED_REPORT_INTERVAL_MILLIS;
      log.listPeers().forEach(peer -> sendMessage(peer, new Starvation()));
    }
    if (!leading) {
      storeCheck.clearFailures();
      offersByReplica.clear();
    } else if (nowMillis >= nextReportMillis && !log.listPeers().isEmpty()) {
      nextReportMillis = nowMillis + REPORT_INTERVAL_MILLIS;
      storeCheck.probeStore(() -> {});
      blockedRegions = logProber.probeAllLogs();
      var report =
          new Report(
              storeCheck.reachesStore(),
              workers.countReachable(),
              blockedRegions,
              listUnreachableRoots());
      log.listPeers().forEach(peer -> sendMessage(peer, report));
    }
  }

  /** Their regions commit nothing, and restart unless another replica takes over first. */
  private List<NodeAddress> listUnreachableRoots() {
    return state.listRegions().stream()
        .filter(region -> !region.fenced())
        .map(ReplicatedState.Region::record)
        .filter(record -> record.state() == RegionRecord.State.RUNNING)
        .map(record -> record.deployment().placement().workers().getFirst())
        .filter(root -> !workers.isConnected(root))
        .distinct()
        .toList();
  }

  /** Probes the link to {@code root}, whose silence shows sooner than {@link #MIN_OFFER_MILLIS}. */
  private boolean reachesRoot(NodeAddress root) {
    if (!workers.isConnected(root)) {
      return false;
    }
    new WorkerLinks(network).sendMessage(root, new ControlMessage.ProbeLink().encodeMessage());
    return true;
  }

  private boolean isStarvedLeader() {
    return starvationStartMillis <= workers.getMillis() - MIN_STARVATION_MILLIS;
  }

  private void handleStarvation(NodeAddress leader) {
    long nowMillis = workers.getMillis();
    if (lastStallMillis < nowMillis - MIN_NORMAL_MILLIS && nowMillis >= nextReliefMillis) {
      storeCheck.probeStore(() -> sendMessage(leader, new Relief(workers.countReachable())));
    }
  }

  /** A follower that reaches far fewer workers would have to hand the leadership back. */
  private void handleRelief(String replicaId, Relief relief) {
    if (isStarvedLeader() && 2 * relief.workerCount() >= workers.countReachable()) {
      starvationStartMillis = Long.MAX_VALUE;
      nextReliefMillis = workers.getMillis() + RELIEF_INTERVAL_MILLIS;
      LOGGER.warn(
          "replica={} takes over, since this leader runs less than a third of the time", replicaId);
      log.transferLeadership(replicaId);
    }
  }

  private void handleMessage(String senderId, Message message) {
    log.listPeers().stream()
        .filter(peer -> peer.id().equals(senderId))
        .forEach(
            peer -> {
              switch (message) {
                case Report report -> handleReport(peer, report);
                case Offer offer -> handleOffer(senderId, offer);
                case Starvation _ -> handleStarvation(peer);
                case Relief relief -> handleRelief(senderId, relief);
                case VoteQuery _ -> storeCheck.probeStore(() -> sendMessage(peer, new VoteReply()));
                case VoteReply _ -> replyMillisByReplica.put(senderId, workers.getMillis());
              }
            });
  }

  private void handleReport(NodeAddress leader, Report report) {
    leaderReachesStore = report.reachesStore();
    int workerCount = workers.countReachable();
    if (2 * workerCount < report.workerCount()
        || stallMeter.getScore() >= StallMeter.STARVED_SCORE) {
      return;
    }
    if (!report.reachesStore()) {
      log.listPeers().forEach(peer -> sendMessage(peer, new VoteQuery()));
    }
    if (!report.reachesStore()
        || workerCount > 2 * report.workerCount()
        || report.unreachableRoots().stream().anyMatch(this::reachesRoot)) {
      sendOffer(leader);
    } else {
      report
          .blockedRegions()
          .forEach(region -> logProber.probeLog(region, () -> sendOffer(leader)));
    }
  }

  private void sendOffer(NodeAddress leader) {
    replyMillisByReplica
        .values()
        .removeIf(millis -> workers.getMillis() - millis > OFFER_LIFETIME_MILLIS);
    boolean answersOutage = !leaderReachesStore;
    storeCheck.probeStore(
        () -> {
          // On a store that is slow for all, late offers would join the leader's short outages.
          if (!answersOutage || !leaderReachesStore) {
            sendMessage(leader, new Offer(1 + replyMillisByReplica.size()));
          }
        });
  }

  private void handleOffer(String replicaId, Offer offer) {
    long nowMillis = workers.getMillis();
    offersByReplica
        .values()
        .removeIf(offers -> nowMillis - offers.lastMillis() > OFFER_LIFETIME_MILLIS);
    long startMillis =
        offersByReplica
            .getOrDefault(replicaId, new OfferPeriod(nowMillis, nowMillis))
            .startMillis();
    offersByReplica.put(replicaId, new OfferPeriod(startMillis, nowMillis));
    // A replica cannot vote without the store.
    boolean electable =
        storeCheck.reachesStore() || 2 * offer.voterCount() > log.listPeers().size() + 1;
    if (electable
        && nowMillis - startMillis >= MIN_OFFER_MILLIS
        && nowMillis >= nextHandoverMillis) {
      nextHandoverMillis = nowMillis + HANDOVER_INTERVAL_MILLIS;
      LOGGER.warn(
          "replica={} takes over, since this leader has reachesStore={}, workerCount={}, blockedRegionIds={} and unreachableRootIds={}",
          replicaId,
          storeCheck.reachesStore(),
          workers.countReachable(),
          blockedRegions.stream().map(JobSpec::id).toList(),
          listUnreachableRoots().stream().map(NodeAddress::id).toList());
      log.transferLeadership(replicaId);
    }
  }

  private void sendMessage(NodeAddress peer, Message message) {

    network
        .getLink(peer, Network.AUTO_TRANSPORT)
        .sendMessage(FORMAT.encodeMessage(Network.HANDOVER_PROTOCOL, message));
  }
}

package io.weir.coordinator.leader;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.api.store.ObjectContent;
import io.weir.codec.Codecs;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the leadership from a replica that cannot work to one that can. The leader reports what it
 * reaches, and a follower that reaches clearly more offers to lead. An outage that all replicas
 * share therefore causes no election. All calls run in the coordinator's mailbox.
 */
final class LeaderHandover {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderHandover.class);
  private static final String PROBE_PREFIX = "coordinator/probes/replica-";
  private static final long REPORT_INTERVAL_MILLIS = 1000;
  private static final long STORE_TIMEOUT_MILLIS = 3000;
  private static final long OFFER_LIFETIME_MILLIS = 2500;

  /** How long a follower must repeat its offer. Longer than workers take to reach a new process. */
  private static final long MIN_OFFER_MILLIS = 3000;

  /** Limits the elections if each replica fails to reach the workers only once it leads. */
  private static final long HANDOVER_INTERVAL_MILLIS = 30_000;

  sealed interface Message {}

  /** From the leader to each follower. */
  record Report(boolean reachesStore, int workerCount) implements Message {}

  /** From a follower that has just written to the store. */
  record Offer() implements Message {}

  private static final Codec<Message> CODEC = Codecs.forType(Message.class);

  private record OfferPeriod(long startMillis, long lastMillis) {}

  private final Coordinator.Services services;
  private final WorkerTable workers;
  private final Executor mailbox;
  private final Map<String, OfferPeriod> offersByReplica = new HashMap<>();
  private boolean probing;
  private long storeReachedMillis;
  private long nextReportMillis = Long.MIN_VALUE;
  private long nextHandoverMillis = Long.MIN_VALUE;

  LeaderHandover(Coordinator.Services services, WorkerTable workers, Executor mailbox) {
    this.services = services;
    this.workers = workers;
    this.mailbox = mailbox;
    storeReachedMillis = workers.getMillis();
    services
        .network()
        .setReceiver(
            Network.HANDOVER_PROTOCOL,
            (sender, bytes) ->
                mailbox.execute(
                    () ->
                        handleMessage(
                            sender.id(),
                            CODEC.readValue(
                                new ByteReader().wrapRange(bytes, 1, bytes.length - 1)))));
  }

  void handleTick(boolean leading) {
    long nowMillis = workers.getMillis();
    if (!leading) {
      storeReachedMillis = nowMillis;
      offersByReplica.clear();
    } else if (nowMillis >= nextReportMillis && !services.log().listPeers().isEmpty()) {
      nextReportMillis = nowMillis + REPORT_INTERVAL_MILLIS;
      probeStore(() -> storeReachedMillis = workers.getMillis());
      var report = new Report(reachesStore(), workers.countReachable());
      services.log().listPeers().forEach(peer -> sendMessage(peer, report));
    }
  }

  private boolean reachesStore() {
    return workers.getMillis() - storeReachedMillis < STORE_TIMEOUT_MILLIS;
  }

  private void handleMessage(String senderId, Message message) {
    services.log().listPeers().stream()
        .filter(peer -> peer.id().equals(senderId))
        .forEach(
            peer -> {
              switch (message) {
                case Report report -> {
                  int workerCount = workers.countReachable();
                  if (workerCount > 2 * report.workerCount()
                      || (!report.reachesStore() && 2 * workerCount >= report.workerCount())) {
                    probeStore(() -> sendMessage(peer, new Offer()));
                  }
                }
                case Offer _ -> handleOffer(senderId);
              }
            });
  }

  private void handleOffer(String replicaId) {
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
        reachesStore() || 2 * offersByReplica.size() > services.log().listPeers().size() + 1;
    if (electable
        && nowMillis - startMillis >= MIN_OFFER_MILLIS
        && nowMillis >= nextHandoverMillis) {
      nextHandoverMillis = nowMillis + HANDOVER_INTERVAL_MILLIS;
      LOGGER.warn(
          "replica={} takes over, since this leader has reachesStore={} and workerCount={}",
          replicaId,
          reachesStore(),
          workers.countReachable());
      services.log().transferLeadership(replicaId);
    }
  }

  /** Runs {@code listener} after a successful write, unless an earlier probe is in progress. */
  private void probeStore(Runnable listener) {
    if (probing) {
      return;
    }
    probing = true;
    String name =
        PROBE_PREFIX + Integer.toHexString(services.network().getLocalAddress().id().hashCode());
    services
        .scheduler()
        .executeBlocking(
            () -> {
              try {
                services
                    .store()
                    .getObjectStore()
                    .putObject(name, ObjectContent.wrapBytes(new byte[0]));
                // Only a listing verifies the identity of a store on a server.
                var _ = services.store().getObjectStore().listObjects(name, "");
                mailbox.execute(listener);
              } catch (IOException | UncheckedIOException _) {
                // The missing call of the listener is the result.
              } finally {
                mailbox.execute(() -> probing = false);
              }
            });
  }

  private void sendMessage(NodeAddress peer, Message message) {
    var output = new ByteWriter();
    output.writeByte(Network.HANDOVER_PROTOCOL);
    CODEC.writeValue(message, output);
    services.network().getLink(peer, Network.AUTO_TRANSPORT).sendMessage(output.toByteArray());
  }
}

package io.weir.coordinator.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoredFormat;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.PeerListener;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a worker from starting while the last process with its id still answers. */
public final class WorkerRegistration {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerRegistration.class);
  static final String PREFIX = "coordinator/workers/";
  private static final long REPLY_TIMEOUT_MILLIS = 2000;
  private static final byte REQUEST = 0;
  private static final byte REPLY = 1;

  private WorkerRegistration() {}

  /** Blocks, and throws an IllegalArgumentException if the id is in use. The network must run. */
  public static void registerWorker(Network network, ObjectStore store) {
    NodeAddress local = network.getLocalAddress();
    var replied = new CompletableFuture<Boolean>();
    network.setReceiver(
        Network.DUPLICATE_ID_PROTOCOL,
        (sender, message) -> {
          if (message[1] == REQUEST) {
            sendMessage(network, sender, REPLY);
          } else {
            replied.complete(true);
          }
        });
    String name = formatName(local.id());
    try {
      NodeAddress former =
          ClusterIdentity.readIfPresent(store, name)
              .map(bytes -> StoredFormat.decodeValue(NodeAddress.class, bytes))
              .orElse(local);
      String endpoint = former.endpoints().get("tcp");
      if (!Objects.equals(endpoint, local.endpoints().get("tcp"))
          && isRunning(network, former, replied)) {
        throw new IllegalArgumentException(
            "the worker at %s has id=%s: stop it, or choose another --id"
                .formatted(endpoint, local.id()));
      }
      store.putObject(
          name, ObjectContent.wrapBytes(StoredFormat.encodeValue(NodeAddress.class, local)));
    } catch (IOException | IllegalStateException exception) {
      // No result depends on unique ids, since the protocols address incarnations.
      LOGGER.warn("cannot check that id={} is unique: {}", local.id(), exception.toString());
    }
  }

  static String formatName(String workerId) {
    return PREFIX + UUID.nameUUIDFromBytes(workerId.getBytes(UTF_8));
  }

  private static boolean isRunning(
      Network network, NodeAddress process, CompletableFuture<Boolean> replied) {
    network.addPeerListener(
        new PeerListener() {
          @Override
          public void handlePeerSilence(Link link, long silenceMillis) {}

          @Override
          public void handleLinkFailure(Link link, boolean processEnded) {
            replied.complete(false);
          }
        });
    sendMessage(network, process, REQUEST);
    return replied.completeOnTimeout(false, REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
  }

  private static void sendMessage(Network network, NodeAddress peer, byte kind) {
    network
        .getLink(peer, Network.AUTO_TRANSPORT)
        .sendMessage(new byte[] {Network.DUPLICATE_ID_PROTOCOL, kind});
  }
}

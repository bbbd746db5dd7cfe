package io.weir.cli.node;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.membership.ClusterIdentity;
import io.weir.coordinator.state.ClusterFormat;
import io.weir.network.ClusterSecret;
import io.weir.store.DirectoryStore;
import io.weir.store.VerifiedStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's store, bound to the identity that it had at the node's start. */
record ClusterStore(VerifiedStore store, ClusterIdentity identity) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterStore.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int POLLS_PER_WARNING = 50;

  /** A periodic use of the store. An unchecked exception ends the process. */
  interface StoreCheck {
    void checkStore(VerifiedStore store) throws IOException;
  }

  static ClusterStore bindStore(ObjectStore store, byte[] identityBytes) {
    VerifiedStore.WriteCheck writeCheck =
        store instanceof DirectoryStore
            ? VerifiedStore.WriteCheck.ALWAYS
            : VerifiedStore.WriteCheck.AFTER_FAILURE;
    return new ClusterStore(
        new VerifiedStore(store, ClusterIdentity.OBJECT_NAME, identityBytes, writeCheck),
        ClusterIdentity.decodeBytes(identityBytes));
  }

  /** Waits without a timeout, since a worker may start before the cluster's first coordinator. */
  static ClusterStore waitForIdentity(ObjectStore store) throws InterruptedException {
    for (long pollCount = 0; ; pollCount++) {
      String reason = "the store is not mounted, or no coordinator has started on it yet";
      try {
        Optional<byte[]> bytes = ClusterIdentity.readBytes(store);
        if (bytes.isPresent() && ClusterFormat.adoptVersion(store)) {
          return bindStore(store, bytes.get());
        }
      } catch (IOException exception) {
        reason = exception.toString();
      }
      if (pollCount % POLLS_PER_WARNING == 0) {
        LOGGER.warn("waiting for object={}: {}", ClusterIdentity.OBJECT_NAME, reason);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Fails once the store belongs to another cluster, or to a release that this node lacks. */
  static void verifyStore(VerifiedStore store) throws IOException {
    store.verifyIdentity();
    // The verified store would read the identity again for the absent object.
    ClusterFormat.refreshVersion(store.unwrapStore());
  }

  /** Returns the secret for connections between nodes, which only those of one store share. */
  ClusterSecret deriveNodeSecret(ClusterSecret secret) {
    return secret.deriveSecret("cluster " + identity.clusterId());
  }

  /** Repeats {@code check}, and ends the process once the store belongs to another cluster. */
  void startMonitor(Duration interval, StoreCheck check) {
    Thread.ofPlatform().daemon().name("store-monitor").start(() -> repeatCheck(interval, check));
  }

  private void repeatCheck(Duration interval, StoreCheck check) {
    while (true) {
      try {
        check.checkStore(store);
      } catch (VerifiedStore.ForeignStoreException exception) {
        throw new UncheckedIOException(exception);
      } catch (IOException exception) {
        LOGGER.warn("cannot verify the store: {}", exception.toString());
      }
      LockSupport.parkNanos(interval.toNanos());
    }
  }
}

package io.weir.coordinator.membership;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.raft.LogWitness;
import io.weir.coordinator.raft.RatisLog;
import io.weir.coordinator.state.ClusterFormat;
import io.weir.protocol.format.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a coordinator belongs to the cluster of its store. It does if its address is the
 * registered one and it accepts the registered secret, so it may lose its disk. It may change those
 * if its data directory names the cluster, or if one of its peers runs. See
 * journal/cluster-identity.md. Blocking.
 */
public final class Membership {
  /**
   * How often a running coordinator must call {@link #renewRegistration} or {@link
   * #answerChallenge}.
   */
  public static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** A copy of the store's identity, in the directory of the replicated log. */
  static final String IDENTITY_FILE = "cluster";

  private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);
  private static final Duration PEER_POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_PEER_POLL_COUNT = 30;

  /**
   * A coordinator's options.
   *
   * @param secretProof identifies the cluster secret without revealing it
   * @param acceptsProof is true for the proofs of that secret, and of the one that the coordinator
   *     also accepts during a rotation
   */
  public record Settings(
      String replicaId,
      Set<String> replicaIds,
      String address,
      String secretProof,
      Predicate<String> acceptsProof,
      Path logDirectory) {}

  private final Settings settings;
  private final ReplicaRegistry.Registration registration;
  private final BooleanSupplier peerProbe;
  private final Sleeper sleeper;
  private volatile String startName = "";

  /** {@code peerProbe} returns true if another of the configured coordinators has joined. */
  public Membership(Settings settings, BooleanSupplier peerProbe, Sleeper sleeper) {
    this.settings = settings;
    this.peerProbe = peerProbe;
    this.sleeper = sleeper;
    registration = new ReplicaRegistry.Registration(settings.address(), settings.secretProof());
  }

  /**
   * Returns the stored {@link ClusterIdentity}, which the first coordinator creates, or fails with
   * the reason why this one must not use {@code store}.
   */
  public byte[] joinCluster(ObjectStore store) throws IOException, InterruptedException {
    boolean hasFormatVersion = ClusterFormat.adoptVersion(store);
    Optional<ClusterIdentity> local = readLocalIdentity();
    if (ClusterIdentity.readBytes(store).isEmpty()) {
      if (local.isPresent()) {
        throw createMissingStoreException();
      }
      createIdentity(store);
    }
    byte[] bytes =
        ClusterIdentity.readBytes(store).orElseThrow(Membership::createMissingStoreException);
    ClusterIdentity identity = ClusterIdentity.decodeBytes(bytes);
    if (local.isPresent() && !local.get().equals(identity)) {
      throw new IOException(
          "the store belongs to another cluster: it has clusterId=%s, and %s has clusterId=%s. Correct --store, or delete that directory after `weir store adopt`"
              .formatted(identity.clusterId(), settings.logDirectory(), local.get().clusterId()));
    }
    checkReplicaIds(identity.replicaIds());
    if (local.isEmpty()) {
      checkLoggedReplicaIds();
    }
    ClusterIdentity.checkConditionalWrites(store);
    checkRegistration(store, local.isPresent());
    startName = ReplicaRegistry.recordStart(store, settings.replicaId());
    // Also an equal registration is written, so that an earlier release refuses its format version.
    ReplicaRegistry.writeRegistration(store, settings.replicaId(), registration);
    if (!hasFormatVersion) {
      ClusterFormat.raiseVersion(store, Release.CURRENT);
    }
    if (local.isEmpty()) {
      Files.write(
          getIdentityFile(),
          bytes,
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
    }
    return bytes;
  }

  /**
   * Keeps other processes from taking this replica id.
   *
   * @throws IllegalStateException if one has taken it while this process was paused or cut off
   */
  public void renewRegistration(ObjectStore store) throws IOException {
    Optional<ReplicaRegistry.Registration> stored =
        ReplicaRegistry.readRegistration(store, settings.replicaId());
    if (stored.isPresent() && !stored.get().equals(registration)) {
      if (!ReplicaRegistry.isLastStart(store, settings.replicaId(), startName)) {
        throw new IllegalStateException(
            "a process at address=%s has replaced coordinator id=%s"
                .formatted(stored.get().address(), settings.replicaId()));
      }
      LOGGER.warn("a delayed write has registered address={} again", stored.get().address());
      ReplicaRegistry.writeRegistration(store, settings.replicaId(), registration);
    }
    answerChallenge(store);
  }

  /** Like {@link #renewRegistration}, without the request that detects a replacement. */
  public void answerChallenge(ObjectStore store) throws IOException {
    ReplicaRegistry.answerChallenge(store, settings.replicaId());
  }

  /** Creates nothing if a peer or the local log shows that the cluster has another store. */
  private void createIdentity(ObjectStore store) throws IOException, InterruptedException {
    boolean hasLog = checkLoggedReplicaIds();
    // A witness without an identity is that of release 0.1.0, where only a log proves membership.
    boolean hasWitness = !store.listObjects(LogWitness.PREFIX, "").isEmpty();
    if (hasLog == hasWitness && !peerProbe.getAsBoolean()) {
      ClusterIdentity.checkConditionalWrites(store);
      var _ = ClusterIdentity.createIfAbsent(store, settings.replicaIds());
    } else if (hasWitness && ClusterIdentity.readBytes(store).isEmpty()) {
      waitForPeer("release 0.1.0 has used it");
    }
  }

  private void checkRegistration(ObjectStore store, boolean hasLocalIdentity)
      throws IOException, InterruptedException {
    Optional<ReplicaRegistry.Registration> stored =
        ReplicaRegistry.readRegistration(store, settings.replicaId());
    if (stored.filter(registration::equals).isPresent()) {
      return;
    }
    if (!hasLocalIdentity && hasOtherSecret(store)) {
      waitForPeer("its coordinators have another secret");
    } else if (!hasLocalIdentity
        && stored.filter(former -> !former.address().equals(settings.address())).isPresent()) {
      waitForPeer(
          "its coordinator id=%s has address=%s"
              .formatted(settings.replicaId(), stored.get().address()));
    }
    if (stored.isPresent()) {
      ReplicaRegistry.checkStopped(store, List.of(settings.replicaId()), sleeper);
    }
  }

  private boolean hasOtherSecret(ObjectStore store) throws IOException {
    for (String replicaId : ReplicaRegistry.listReplicaIds(store)) {
      if (ReplicaRegistry.readRegistration(store, replicaId)
          .filter(other -> !settings.acceptsProof().test(other.secretProof()))
          .isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** A peer with an intact data directory may be starting at the same time. */
  private void waitForPeer(String conflict) throws IOException, InterruptedException {
    for (int pollCount = 0; !peerProbe.getAsBoolean(); pollCount++) {
      if (pollCount == MAX_PEER_POLL_COUNT) {
        throw new IOException(
            "the store belongs to another cluster: %s, and %s is not a member's directory. Choose another --store, or start a coordinator that has kept its data directory. To take over the store's jobs, %s"
                .formatted(conflict, settings.logDirectory(), ClusterIdentity.ADOPTION_HINT));
      }
      sleeper.sleepFor(PEER_POLL_INTERVAL);
    }
  }

  /** Ratis would ignore the configured ids in favor of its log's. Returns false without a log. */
  private boolean checkLoggedReplicaIds() throws IOException {
    List<String> loggedIds = RatisLog.readReplicaIds(settings.logDirectory());
    if (!loggedIds.isEmpty()) {
      checkReplicaIds(loggedIds);
    }
    return !loggedIds.isEmpty();
  }

  private void checkReplicaIds(List<String> expectedIds) throws IOException {
    if (!Set.copyOf(expectedIds).equals(settings.replicaIds())) {
      throw new IOException(
          "--coordinators has ids=%s, and the cluster has ids=%s. To change them, %s; each coordinator then needs an empty data directory"
              .formatted(
                  new TreeSet<>(settings.replicaIds()),
                  new TreeSet<>(expectedIds),
                  ClusterIdentity.ADOPTION_HINT));
    }
  }

  /** A damaged file counts as a lost disk. */
  private Optional<ClusterIdentity> readLocalIdentity() throws IOException {
    try {
      return Optional.of(ClusterIdentity.decodeBytes(Files.readAllBytes(getIdentityFile())));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IllegalStateException exception) {
      LOGGER.warn("ignoring file={}: {}", getIdentityFile(), exception.getMessage());
      return Optional.empty();
    }
  }

  private Path getIdentityFile() {
    return settings.logDirectory().resolve(IDENTITY_FILE);
  }

  private static IOException createMissingStoreException() {
    return new IOException(
        "the cluster exists, but this store lacks object=%s: mount or restore the store, or correct --store. If it is lost, %s"
            .formatted(ClusterIdentity.OBJECT_NAME, ClusterIdentity.ADOPTION_HINT));
  }
}

package io.weir.coordinator.membership;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.raft.LogWitness;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Records in the store which process holds each replica id. Before another one takes its place, it
 * writes a challenge, which a running holder answers. That needs no connection between the two.
 */
final class ReplicaRegistry {
  static final String REGISTRATION_PREFIX = "coordinator/registrations/";

  /**
   * An empty object for each start of a replica, with a rising generation in its name. Unlike the
   * registration, the last one cannot be undone by the delayed duplicate of an earlier write.
   */
  private static final String START_PREFIX = "coordinator/starts/";

  private static final String CHALLENGE_PREFIX = "coordinator/challenges/";

  /**
   * Each answer also has a unique name, since a delayed duplicate of the challenge can overwrite
   * {@link #ANSWER}. Release 0.2.0 writes and reads only that value.
   */
  private static final String ANSWER_PREFIX = "coordinator/answers/";

  private static final Duration CHALLENGE_TIMEOUT = Membership.RENEWAL_INTERVAL.multipliedBy(4);
  private static final byte[] CHALLENGE = {0};
  private static final byte[] ANSWER = {1};

  record Registration(String address, String secretProof) {}

  private ReplicaRegistry() {}

  static List<String> listReplicaIds(ObjectStore store) throws IOException {
    return store.listObjects(REGISTRATION_PREFIX, "").stream()
        .map(object -> object.name().substring(REGISTRATION_PREFIX.length()))
        .toList();
  }

  static Optional<Registration> readRegistration(ObjectStore store, String replicaId)
      throws IOException {
    return ClusterIdentity.readIfPresent(store, REGISTRATION_PREFIX + replicaId)
        .map(bytes -> StoredFormat.decodeValue(Registration.class, bytes));
  }

  /** Must precede {@link #writeRegistration}. Returns the name for {@link #isLastStart}. */
  static String recordStart(ObjectStore store, String replicaId) throws IOException {
    List<String> earlier = listStarts(store, replicaId);
    long generation = earlier.isEmpty() ? 1 : StoreLayout.parseCheckpointId(earlier.getLast()) + 1;
    String name =
        START_PREFIX + replicaId + "/" + StoreLayout.formatId(generation) + "-" + UUID.randomUUID();
    store.putObject(name, ObjectContent.wrapBytes(new byte[0]));
    return name;
  }

  /** Returns false until the format version excludes the releases that record no start. */
  static boolean isLastStart(ObjectStore store, String replicaId, String name) throws IOException {
    List<String> names = listStarts(store, replicaId);
    return FormatVersion.isActive(5) && !names.isEmpty() && names.getLast().equals(name);
  }

  static void writeRegistration(ObjectStore store, String replicaId, Registration registration)
      throws IOException {
    store.putObject(
        REGISTRATION_PREFIX + replicaId,
        ObjectContent.wrapBytes(StoredFormat.encodeValue(Registration.class, registration)));
  }

  /** Fails if the holder of one of {@code replicaIds} answers a challenge. */
  static void checkStopped(ObjectStore store, List<String> replicaIds, Sleeper sleeper)
      throws IOException, InterruptedException {
    var earlierAnswers = new HashSet<ObjectInfo>();
    for (String replicaId : replicaIds) {
      earlierAnswers.addAll(listAnswers(store, replicaId));
      store.putObject(CHALLENGE_PREFIX + replicaId, ObjectContent.wrapBytes(CHALLENGE));
    }
    sleeper.sleepFor(replicaIds.isEmpty() ? Duration.ZERO : CHALLENGE_TIMEOUT);
    for (String replicaId : replicaIds) {
      if (!isChallenged(store, replicaId)
          || !earlierAnswers.containsAll(listAnswers(store, replicaId))) {
        throw new IOException(
            "coordinator id=%s is running on this store at address=%s: stop it, or choose another --store"
                .formatted(
                    replicaId,
                    readRegistration(store, replicaId)
                        .map(Registration::address)
                        .orElse("unknown")));
      }
    }
  }

  /**
   * Fails if a replica records a new position. Release 0.1.0 answers no challenge, but commits at
   * least every second while a job runs.
   */
  static void checkWitnessesStopped(ObjectStore store, Sleeper sleeper)
      throws IOException, InterruptedException {
    List<ObjectInfo> positions = store.listObjects(LogWitness.PREFIX, "");
    sleeper.sleepFor(positions.isEmpty() ? Duration.ZERO : CHALLENGE_TIMEOUT);
    if (!positions.containsAll(store.listObjects(LogWitness.PREFIX, ""))) {
      throw new IOException(
          "a coordinator of release 0.1.0 is running on this store: stop it, or choose another --store");
    }
  }

  static void answerChallenge(ObjectStore store, String replicaId) throws IOException {
    if (isChallenged(store, replicaId)) {
      store.putObject(
          ANSWER_PREFIX + replicaId + "/" + UUID.randomUUID(),
          ObjectContent.wrapBytes(new byte[0]));
      store.putObject(CHALLENGE_PREFIX + replicaId, ObjectContent.wrapBytes(ANSWER));
    }
  }

  private static List<String> listStarts(ObjectStore store, String replicaId) throws IOException {
    return store.listObjects(START_PREFIX + replicaId + "/", "").stream()
        .map(ObjectInfo::name)
        .toList();
  }

  private static List<ObjectInfo> listAnswers(ObjectStore store, String replicaId)
      throws IOException {
    return store.listObjects(ANSWER_PREFIX + replicaId + "/", "");
  }

  private static boolean isChallenged(ObjectStore store, String replicaId) throws IOException {
    return ClusterIdentity.readIfPresent(store, CHALLENGE_PREFIX + replicaId)
        .filter(bytes -> Arrays.equals(bytes, CHALLENGE))
        .isPresent();
  }
}

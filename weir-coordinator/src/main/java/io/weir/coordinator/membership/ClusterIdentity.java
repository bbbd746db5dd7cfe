package io.weir.coordinator.membership;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.raft.LogWitness;
import io.weir.coordinator.state.AdoptedRecords;
import io.weir.coordinator.state.ClusterFormat;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The cluster that a store belongs to. Only {@link #adoptStore} changes it. */
public record ClusterIdentity(String clusterId, List<String> replicaIds) {
  public static final String OBJECT_NAME = "coordinator/cluster";

  static final String ADOPTION_HINT =
      "stop all nodes that use the store, and run `weir store adopt` or `weir cluster start --adopt-store`";
  private static final String CONDITION_PROBE = "coordinator/probes/conditional-write";

  /** Returns the stored form, or nothing if the store has no identity. */
  public static Optional<byte[]> readBytes(ObjectStore store) throws IOException {
    return readIfPresent(store, OBJECT_NAME);
  }

  public static ClusterIdentity decodeBytes(byte[] bytes) {
    return StoredFormat.decodeValue(ClusterIdentity.class, bytes);
  }

  /** Returns true if some cluster has used {@code store}, even one that predates identities. */
  public static boolean isStoreUsed(ObjectStore store) throws IOException {
    return store.listObjects("coordinator/", "").stream()
        .anyMatch(object -> !object.name().equals(CONDITION_PROBE));
  }

  /** Assigns an unused store to a new cluster. */
  public static void initializeStore(ObjectStore store, Collection<String> replicaIds)
      throws IOException {
    checkConditionalWrites(store);
    if (isStoreUsed(store) || !createIfAbsent(store, replicaIds)) {
      throw new IOException(
          "the store belongs to another cluster: choose another --store. To take over that cluster's jobs, "
              + ADOPTION_HINT);
    }
  }

  /**
   * Assigns a store and its jobs to a new cluster, unless a coordinator of the former one runs. No
   * node or data directory of the former cluster can use the store afterwards.
   */
  public static void adoptStore(ObjectStore store, Collection<String> replicaIds, Sleeper sleeper)
      throws IOException, InterruptedException {
    var _ = ClusterFormat.adoptVersion(store);
    checkConditionalWrites(store);
    List<String> formerIds = ReplicaRegistry.listReplicaIds(store);
    ReplicaRegistry.checkStopped(store, formerIds, sleeper);
    if (AdoptedRecords.isStored(store)
        || (formerIds.isEmpty() && !store.listObjects(LogWitness.PREFIX, "").isEmpty())) {
      AdoptedRecords records = AdoptedRecords.listRecords(store);
      ReplicaRegistry.checkWitnessesStopped(store, sleeper);
      records.fenceCollectors(store);
      records.writeTo(store);
    }
    store.putObject(OBJECT_NAME, ObjectContent.wrapBytes(generateBytes(replicaIds)));
    for (String prefix : List.of(ReplicaRegistry.REGISTRATION_PREFIX, LogWitness.PREFIX)) {
      store.deleteObjects(store.listObjects(prefix, "").stream().map(ObjectInfo::name).toList());
    }
  }

  static boolean createIfAbsent(ObjectStore store, Collection<String> replicaIds)
      throws IOException {
    byte[] bytes = generateBytes(replicaIds);
    return store.putIfAbsent(OBJECT_NAME, bytes)
        || Arrays.equals(store.readObject(OBJECT_NAME), bytes);
  }

  /**
   * Leaders fence each other with conditional writes, which some S3 servers treat as plain ones.
   */
  static void checkConditionalWrites(ObjectStore store) throws IOException {
    if (store.putIfAbsent(CONDITION_PROBE, new byte[] {1})
        && store.putIfAbsent(CONDITION_PROBE, new byte[] {2})) {
      throw new IOException(
          "the store overwrote object="
              + CONDITION_PROBE
              + " in a conditional write: use a server that supports If-None-Match on PUT");
    }
  }

  static Optional<byte[]> readIfPresent(ObjectStore store, String name) throws IOException {
    try {
      return Optional.of(store.readObject(name));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private static byte[] generateBytes(Collection<String> replicaIds) {
    return StoredFormat.encodeValue(
        ClusterIdentity.class,
        new ClusterIdentity(UUID.randomUUID().toString(), replicaIds.stream().sorted().toList()));
  }
}

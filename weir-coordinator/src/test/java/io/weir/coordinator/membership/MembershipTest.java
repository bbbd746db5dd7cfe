package io.weir.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.Bytes;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.raft.LogWitness;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.StoredJobs;
import io.weir.store.DirectoryStore;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts coordinators on one store. Whenever one sleeps, the running ones take a step. */
class MembershipTest {
  private static final Set<String> IDS = Set.of("a", "b", "c");
  private static final String FOREIGN_STORE = "the store belongs to another cluster";

  @TempDir Path directory;
  private ObjectStore store = new MemoryStore(() -> {});
  private final List<Membership> running = new ArrayList<>();
  private Set<String> replicaIds = IDS;
  private boolean peerRunning;
  private String acceptedProof = "";
  private byte[] identity;

  @BeforeEach
  void startCluster() throws Exception {
    identity = startReplica("a", "host-a", "secret", "a");
    assertThat(startReplica("b", "host-b", "secret", "b")).isEqualTo(identity);
  }

  @Test
  void admitsReplicasThatHaveAllLostTheirDisks() throws Exception {
    running.clear();
    for (String id : IDS) {
      assertThat(startReplica(id, "host-" + id, "secret", id + "-empty")).isEqualTo(identity);
    }
  }

  /** Release 0.3.0 reads versions 1 to 3, and reads its registration before its first write. */
  @Test
  void raisesFormatVersionOfRegistrationAndKeepsIdentityObject() throws Exception {
    running.clear();
    String registrationName = ReplicaRegistry.REGISTRATION_PREFIX + "a";
    for (String name : List.of(registrationName, ClusterIdentity.OBJECT_NAME)) {
      byte[] bytes = store.readObject(name);
      bytes[0] = 3;
      var checksum = new CRC32C();
      checksum.update(bytes, 0, bytes.length - Integer.BYTES);
      Bytes.putInt(bytes, bytes.length - Integer.BYTES, (int) checksum.getValue());
      store.putObject(name, ObjectContent.wrapBytes(bytes));
    }
    byte[] storedIdentity = store.readObject(ClusterIdentity.OBJECT_NAME);

    assertThat(startReplica("a", "host-a", "secret", "a")).isEqualTo(storedIdentity);

    assertThat(store.readObject(registrationName)[0]).isGreaterThan((byte) 3);
    assertThat(store.readObject(ClusterIdentity.OBJECT_NAME)).isEqualTo(storedIdentity);
  }

  @Test
  void treatsDamagedIdentityFileAsLostDisk() throws Exception {
    Path file = directory.resolve("a").resolve(Membership.IDENTITY_FILE);
    Files.write(file, Arrays.copyOf(identity, 9));
    startReplica("a", "host-a", "secret", "a");
    assertThat(file).hasBinaryContent(identity);
  }

  @Test
  void refusesSecondClusterWithoutWriting() throws Exception {
    running.clear();
    List<ObjectInfo> objects = store.listObjects("", "");
    assertThatThrownBy(() -> startReplica("a", "host-a", "other", "x"))
        .hasMessageContainingAll(FOREIGN_STORE, "another secret", "store adopt");
    assertThatThrownBy(() -> startReplica("c", "host-c", "other", "x"))
        .hasMessageContaining(FOREIGN_STORE);
    assertThatThrownBy(() -> startReplica("a", "other", "secret", "x"))
        .hasMessageContainingAll(FOREIGN_STORE, "address=host-a");
    assertThat(store.listObjects("", "")).isEqualTo(objects);
  }

  @Test
  void refusesCopyOfRunningReplica() throws Exception {
    assertThatThrownBy(() -> startReplica("a", "other", "secret", "a"))
        .hasMessageContaining("id=a is running on this store at address=host-a");
    renewRegistrations(Duration.ZERO);
  }

  /** The duplicate of a hedged or retried write can take effect after the call has returned. */
  @Test
  void detectsRunningReplicaWhoseAnswerADuplicateChallengeOverwrites() throws Exception {
    String challengeName = "coordinator/challenges/a";
    running.removeLast();
    Sleeper duplicatingSleeper =
        duration -> {
          try {
            byte[] challenge = store.readObject(challengeName);
            renewRegistrations(duration);
            store.putObject(challengeName, ObjectContent.wrapBytes(challenge));
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        };

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> ClusterIdentity.adoptStore(store, IDS, duplicatingSleeper))
          .hasMessageContaining("id=a is running");
    }
    assertThat(store.readObject(ClusterIdentity.OBJECT_NAME)).isEqualTo(identity);

    running.clear();
    ClusterIdentity.adoptStore(store, IDS, duplicatingSleeper);
    assertThat(store.readObject(ClusterIdentity.OBJECT_NAME)).isNotEqualTo(identity);
  }

  @Test
  void admitsNewSecretAndAddressWithIntactDiskAndFencesPausedHolder() throws Exception {
    Membership paused = running.removeFirst();
    assertThat(startReplica("a", "moved", "rotated", "a")).isEqualTo(identity);
    assertThatThrownBy(() -> paused.renewRegistration(store))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("address=moved");
  }

  @Test
  void admitsReplacementMachineWhilePeerRuns() throws Exception {
    running.removeFirst();
    peerRunning = true;
    assertThat(startReplica("a", "moved", "secret", "empty")).isEqualTo(identity);
  }

  @Test
  void acceptsALostDiskDuringARotationOnlyAtTheRegisteredAddress() throws Exception {
    acceptedProof = "secret";
    assertThatThrownBy(() -> startReplica("a", "host-a", "rotated", "empty"))
        .hasMessageContaining("is running");
    running.clear();
    assertThatThrownBy(() -> startReplica("a", "moved", "rotated", "empty"))
        .hasMessageContaining(FOREIGN_STORE);

    assertThat(startReplica("a", "host-a", "rotated", "empty")).isEqualTo(identity);
  }

  @Test
  void refusesUnmountedStoreWithoutWriting() throws Exception {
    store = new MemoryStore(() -> {});
    assertThatThrownBy(() -> startReplica("a", "host-a", "secret", "a"))
        .hasMessageContaining("mount or restore");
    peerRunning = true;
    assertThatThrownBy(() -> startReplica("a", "host-a", "secret", "empty"))
        .hasMessageContaining("mount or restore");
    assertThat(store.listObjects("", "")).isEmpty();
  }

  @Test
  void refusesDataDirectoryOfAnotherStore() throws Exception {
    store = new MemoryStore(() -> {});
    ClusterIdentity.initializeStore(store, IDS);
    assertThatThrownBy(() -> startReplica("a", "host-a", "secret", "a"))
        .hasMessageContaining(FOREIGN_STORE);
  }

  @Test
  void changesReplicaIdsOnlyByAdoptionOfStoppedCluster() throws Exception {
    for (Set<String> ids :
        List.of(Set.of("a"), Set.of("a", "b", "d"), Set.of("a", "b", "c", "d", "e"))) {
      replicaIds = ids;
      for (String directoryName : List.of("a", "empty")) {
        assertThatThrownBy(() -> startReplica("a", "host-a", "secret", directoryName))
            .hasMessageContaining("the cluster has ids=[a, b, c]");
      }
    }
    assertThatThrownBy(
            () -> ClusterIdentity.adoptStore(store, replicaIds, this::renewRegistrations))
        .hasMessageContaining("is running");
    running.clear();
    ClusterIdentity.adoptStore(store, replicaIds, this::renewRegistrations);
    assertThatThrownBy(() -> startReplica("a", "host-a", "secret", "a"))
        .hasMessageContaining(FOREIGN_STORE);
    assertThat(startReplica("a", "moved", "rotated", "empty")).isNotEqualTo(identity);
  }

  @Test
  void adoptsAStoreOfTheFirstReleaseOnlyWhileNoReplicaCommits() throws Exception {
    store = new MemoryStore(() -> {});
    store.putIfAbsent("coordinator/replicas/a/0", new byte[0]);
    Sleeper committingSleeper =
        duration -> {
          try {
            store.putIfAbsent("coordinator/replicas/a/" + duration.toSeconds(), new byte[0]);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        };
    assertThatThrownBy(() -> ClusterIdentity.adoptStore(store, replicaIds, committingSleeper))
        .hasMessageContaining("is running");
    assertThat(ClusterIdentity.readBytes(store)).isEmpty();
    ClusterIdentity.adoptStore(store, replicaIds, _ -> {});
    assertThat(ClusterIdentity.readBytes(store)).isPresent();
  }

  @Test
  void takesOverNoJobThatTheFirstReleaseStartsAfterAnAdoption() throws Exception {
    var fixtures = new DirectoryStore(Path.of("src/test/fixtures/version-1/store"));
    String recordName = fixtures.listObjects("coordinator/jobs/", "").getFirst().name();
    store = new MemoryStore(() -> {});
    store.putIfAbsent(LogWitness.PREFIX + "a/0", new byte[0]);
    ClusterIdentity.adoptStore(store, replicaIds, _ -> {});
    store.putIfAbsent(recordName, fixtures.readObject(recordName));

    StoredJobs jobs = new JobStore(store).readRecords(List.of());
    assertThat(jobs.records()).isEmpty();
    assertThat(jobs.errorsById().values())
        .singleElement()
        .asString()
        .contains("adopt the store again");

    ClusterIdentity.adoptStore(store, replicaIds, _ -> {});
    assertThat(new JobStore(store).readRecords(List.of()).records()).hasSize(1);
  }

  @Test
  void createsIdentityInStoreOfFirstReleaseOnlyWithMatchingLog() throws Exception {
    running.clear();
    store = new MemoryStore(() -> {});
    writeLogConfiguration("old", "a");
    replicaIds = Set.of("a");
    assertThatThrownBy(() -> startReplica("a", "host-a", "secret", "old"))
        .hasMessageContaining("mount or restore");
    store.putIfAbsent(LogWitness.PREFIX + "a/1", new byte[1]);
    assertThatThrownBy(() -> startReplica("a", "host-a", "secret", "empty"))
        .hasMessageContaining(FOREIGN_STORE);
    replicaIds = IDS;
    assertThatThrownBy(() -> startReplica("a", "host-a", "secret", "old"))
        .hasMessageContaining("the cluster has ids=[a]");
    replicaIds = Set.of("a");
    assertThat(
            ClusterIdentity.decodeBytes(startReplica("a", "host-a", "secret", "old")).replicaIds())
        .containsExactly("a");
  }

  @Test
  void refusesStoreThatIgnoresConditions() {
    var backing = new MemoryStore(() -> {});
    store =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("putIfAbsent")) {
                    backing.deleteObjects(List.of((String) arguments[0]));
                  }
                  try {
                    return method.invoke(backing, arguments);
                  } catch (InvocationTargetException exception) {
                    throw exception.getCause();
                  }
                });
    assertThatThrownBy(() -> startReplica("a", "host-a", "secret", "empty"))
        .hasMessageContaining("If-None-Match");
    assertThatThrownBy(() -> ClusterIdentity.initializeStore(store, IDS))
        .hasMessageContaining("If-None-Match");
  }

  private byte[] startReplica(String id, String address, String secretProof, String directoryName)
      throws Exception {
    Path logDirectory = Files.createDirectories(directory.resolve(directoryName));
    var membership =
        new Membership(
            new Membership.Settings(
                id,
                replicaIds,
                address,
                secretProof,
                proof -> proof.equals(secretProof) || proof.equals(acceptedProof),
                logDirectory),
            () -> peerRunning,
            this::renewRegistrations);
    byte[] bytes = membership.joinCluster(store);
    running.add(membership);
    return bytes;
  }

  private void renewRegistrations(Duration unusedDuration) throws IOException {
    for (Membership membership : running) {
      membership.renewRegistration(store);
    }
  }

  private void writeLogConfiguration(String directoryName, String replicaId) throws IOException {
    UUID groupId = UUID.nameUUIDFromBytes("weir".getBytes(StandardCharsets.UTF_8));
    var entry = RaftProtos.LogEntryProto.newBuilder();
    entry
        .getConfigurationEntryBuilder()
        .addPeersBuilder()
        .setId(ByteString.copyFromUtf8(replicaId));
    Files.write(
        Files.createDirectories(directory.resolve(directoryName + "/" + groupId + "/current"))
            .resolve("raft-meta.conf"),
        entry.build().toByteArray());
  }
}

package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.membership.ClusterIdentity;
import io.weir.coordinator.membership.Membership;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The duplicate of an ended process's write takes effect after the write of its successor. */
final class DelayedWriteTest {
  private static final Set<String> REPLICA_IDS = Set.of("a");

  @TempDir Path directory;
  private final ObjectStore store = new MemoryStore(() -> {});

  @Test
  void keepsTheRegistrationOfAMovedCoordinator() throws Exception {
    String name = "coordinator/registrations/a";
    startReplica("former");
    byte[] duplicate = store.readObject(name);
    Membership moved = startReplica("moved");

    store.putObject(name, ObjectContent.wrapBytes(duplicate));

    assertThatNoException().isThrownBy(() -> moved.renewRegistration(store));
    assertThat(store.readObject(name)).isNotEqualTo(duplicate);
  }

  @Test
  void endsAMovedCoordinatorOnceItsFormerAddressIsUsedAgain() throws Exception {
    startReplica("former");
    Membership moved = startReplica("moved");

    startReplica("former");

    assertThatThrownBy(() -> moved.renewRegistration(store))
        .hasMessage("a process at address=former has replaced coordinator id=a");
  }

  @Test
  @ExpectedFailure(value = "delayed-duplicate-write", message = "[identity after the duplicate]")
  void keepsTheIdentityOfASecondAdoption() throws Exception {
    ClusterIdentity.adoptStore(store, REPLICA_IDS, _ -> {});
    byte[] duplicate = store.readObject(ClusterIdentity.OBJECT_NAME);
    ClusterIdentity.adoptStore(store, REPLICA_IDS, _ -> {});
    byte[] expected = ClusterIdentity.readBytes(store).orElseThrow();

    store.putObject(ClusterIdentity.OBJECT_NAME, ObjectContent.wrapBytes(duplicate));

    assertThat(ClusterIdentity.readBytes(store).orElseThrow())
        .as("identity after the duplicate")
        .isEqualTo(expected);
  }

  private Membership startReplica(String address) throws Exception {
    var membership =
        new Membership(
            new Membership.Settings(
                "a", REPLICA_IDS, address, "secret", "secret"::equals, directory),
            () -> false,
            _ -> {});
    var _ = membership.joinCluster(store);
    return membership;
  }
}

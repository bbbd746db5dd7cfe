package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.membership.ClusterIdentity;
import io.weir.coordinator.membership.Sleeper;
import io.weir.coordinator.raft.LogWitness;
import io.weir.store.DirectoryStore;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adopts a store on which a replica of release 0.1.0 records its log positions. */
final class StoreAdoptionTest {
  private static final Duration STALL_DURATION = Duration.ofMinutes(1);

  @TempDir Path directory;
  private Duration elapsedTime = Duration.ZERO;

  /** When the job commits again, its collector deletes the new cluster's base. */
  @Test
  @ExpectedFailure("adoption-of-running-old-release")
  void refusesAdoptionWhileAJobOfTheFirstReleaseIsStalled() throws IOException {
    try (var store = new DirectoryStore(directory)) {
      store.putIfAbsent(LogWitness.PREFIX + "a/0", new byte[0]);
      Sleeper sleeper =
          duration -> {
            elapsedTime = elapsedTime.plus(duration);
            if (elapsedTime.compareTo(STALL_DURATION) > 0) {
              try {
                store.putIfAbsent(LogWitness.PREFIX + "a/" + elapsedTime.toMillis(), new byte[0]);
              } catch (IOException exception) {
                throw new UncheckedIOException(exception);
              }
            }
          };

      assertThatThrownBy(() -> ClusterIdentity.adoptStore(store, Set.of("a"), sleeper))
          .hasMessageContaining("is running");
    }
  }
}

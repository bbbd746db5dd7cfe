package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.control.StoreProbe;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class StoreProbeTest {
  @Test
  void writesTheProbeOfAReplicaInNoDirectoryThatWorkersLock() throws IOException {
    var store = new MemoryStore(() -> {});
    Path workerDirectory = Path.of(StoreProbe.writeProbe(store, "node")).getParent();
    Path replicaProbe = Path.of(StoreProbe.writeReplicaProbe(store, "node"));

    assertThat(replicaProbe.startsWith(workerDirectory)).isFalse();
    assertThat(store.listObjects("", "")).hasSize(2);
  }
}

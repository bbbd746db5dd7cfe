package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.StateKey;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.Manifest;
import io.weir.state.keyed.StateTable;
import io.weir.store.MemoryStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LongExpiringListTest {
  /** A flush holds a whole segment on the heap, and the index has over 32 bytes for each. */
  @Test
  void flushesSegmentsOfBoundedSize(@TempDir Path directory) throws Exception {
    try (var scheduler = new ThreadScheduler("test", 1);
        KeyedStore store =
            new StateBackend(new MemoryStore(() -> {}), directory, 4 << 20, 0, scheduler)
                .openJob("job")
                .openKeyedStore(KeyGroupRange.ALL, List.of(), "task")) {
      StateTable lists = store.getTable("lists", 10_000);
      lists.enableExpiry();
      for (int index = 0; index < 10_000; index++) {
        lists.appendElement(
            0, new StateKey().wrapRange(1, new byte[1], 0, 1), new byte[1000], 0, 1000);
      }
      var manifest = new Manifest(List.of());
      for (long checkpointId = 1; manifest.listFiles().isEmpty(); checkpointId++) {
        manifest = Manifest.readFrom(store.takeSnapshot(checkpointId).manifest().readBytes());
        Thread.sleep(10);
      }
      assertThat(manifest.namespaces().getFirst().runs())
          .allMatch(run -> run.dataBytes() / (run.index().length() / 32) < 1 << 20);
    }
  }
}

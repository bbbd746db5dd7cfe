package io.weir.runtime.operator.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteReader;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.TestTasks;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class VersionHistoryTest {
  private static final int VERSION_COUNT = 1000;

  @Test
  void retainsNoSegmentThatItOnlyScans(@TempDir Path directory) throws IOException {
    ObjectStore objects = TestTasks.createStub(ObjectStore.class, Map.of());
    try (var scheduler = new ThreadScheduler("test", 1);
        KeyedStore store =
            new StateBackend(objects, directory, 256 << 20, 0, scheduler)
                .openJob("job")
                .openKeyedStore(KeyGroupRange.ALL, List.of(), "task")) {
      byte[] key = {1};
      var history =
          new VersionHistory(
              new StateKey().wrapRange(KeyHash.computeHash(key, 0, 1), key, 0, 1),
              new VersionStorage(store, true));
      for (int time = 0; time < VERSION_COUNT; time++) {
        int origin = time == 0 ? 1 : 2;
        history.addVersion(new Version(time, origin, time, new ByteReader(new byte[200])), -1);
      }
      history.unloadSegments();
      long unloadedBytes = history.estimateHeapBytes();

      assertThat(history.findPreviousVersion(1, VERSION_COUNT).logTime).isZero();
      history.removeVersions(1, VERSION_COUNT, version -> version.origin == 1);

      assertThat(history.estimateHeapBytes()).isEqualTo(unloadedBytes);
    }
  }
}

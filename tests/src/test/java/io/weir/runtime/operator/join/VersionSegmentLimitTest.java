package io.weir.runtime.operator.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteReader;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds large versions of one key and log time from many partitions. */
final class VersionSegmentLimitTest {
  private static final int PARTITION_COUNT = 60;
  private static final int VALUE_BYTES = 200_000;

  @Test
  void limitsTheSizeOfASegmentWithOneLogTime(@TempDir Path directory) throws IOException {
    try (var scheduler = new ThreadScheduler("test", 1);
        KeyedStore store =
            new StateBackend(new MemoryStore(() -> {}), directory, 256 << 20, 0, scheduler)
                .openJob("job")
                .openKeyedStore(KeyGroupRange.ALL, List.of(), "task")) {
      byte[] keyBytes = {1};
      StateKey key = new StateKey().wrapRange(KeyHash.computeHash(keyBytes, 0, 1), keyBytes, 0, 1);
      var storage = new VersionStorage(store, true);
      var history = new VersionHistory(key, storage);

      for (int origin = 0; origin < PARTITION_COUNT; origin++) {
        history.addVersion(new Version(0, origin, 0, new ByteReader(new byte[VALUE_BYTES])), -1);
      }

      for (long start : storage.readIndex(key)) {
        assertThat(storage.readSegment(key, start).storedBytes).isLessThan(1 << 20);
      }
    }
  }
}

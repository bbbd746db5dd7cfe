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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class VersionHistoryTest {
  private static final int VERSION_COUNT = 1000;

  @TempDir Path directory;

  @Test
  void retainsNoSegmentThatItOnlyScans() throws IOException {
    runWithStorage(
        storage -> {
          var history = new VersionHistory(createKey(), storage);
          for (int time = 0; time < VERSION_COUNT; time++) {
            int origin = time == 0 ? 1 : 2;
            history.addVersion(new Version(time, origin, time, new ByteReader(new byte[200])), -1);
          }
          history.unloadSegments();
          long unloadedBytes = history.estimateHeapBytes();

          assertThat(history.findPreviousVersion(1, VERSION_COUNT).logTime).isZero();
          history.removeVersions(1, VERSION_COUNT, version -> version.origin == 1);

          assertThat(history.estimateHeapBytes()).isEqualTo(unloadedBytes);
        });
  }

  /** The strides give equal, ascending, scattered and descending log times. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 37, 59})
  void limitsTheSizeOfStoredSegments(int stride) throws IOException {
    int versionCount = 60;
    int valueBytes = 200_000;
    runWithStorage(
        storage -> {
          var history = new VersionHistory(createKey(), storage);
          var expectedOffsets = new HashMap<Long, Long>();
          for (long offset = 0; offset < versionCount; offset++) {
            long time = offset * stride % versionCount;
            history.addVersion(
                new Version(time, 1, offset, new ByteReader(new byte[valueBytes])), -1);
            history.unloadSegments();
            expectedOffsets.put(time, offset);
          }

          for (long start : storage.readIndex(history.key)) {
            assertThat(storage.readSegment(history.key, start).storedCount * valueBytes)
                .isLessThan(1 << 20);
          }
          expectedOffsets.forEach(
              (time, offset) ->
                  assertThat(history.findPreviousVersion(1, time + 1).offset).isEqualTo(offset));
        });
  }

  private static StateKey createKey() {
    byte[] key = {1};
    return new StateKey().wrapRange(KeyHash.computeHash(key, 0, 1), key, 0, 1);
  }

  private void runWithStorage(Consumer<VersionStorage> test) throws IOException {
    ObjectStore objects = TestTasks.createStub(ObjectStore.class, Map.of());
    try (var scheduler = new ThreadScheduler("test", 1);
        KeyedStore store =
            new StateBackend(objects, directory, 256 << 20, 0, scheduler)
                .openJob("job")
                .openKeyedStore(KeyGroupRange.ALL, List.of(), "task")) {
      test.accept(new VersionStorage(store, true));
    }
  }
}

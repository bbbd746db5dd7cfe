package io.weir.state.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.cache.DiskCache;
import io.weir.state.cache.ThrottledStore;
import io.weir.state.file.FileCaches;
import io.weir.state.file.StateFiles;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RunBatchTest {
  /** The leader would look for an announced file for ever, and commit nothing. */
  @Test
  void listsNoStoredFileForASourceWithoutEntries(@TempDir Path directory) throws IOException {
    try (var scheduler = new ThreadScheduler("test", 1)) {
      var files =
          new StateFiles(
              new ThrottledStore(new MemoryStore(() -> {})),
              "job",
              new FileCaches(new DiskCache(directory, 0), 1 << 20, scheduler));
      var source =
          new RunBatch.Source(
              new Manifest.NamespaceId("values", KeyedStore.NO_LIST, 0),
              () -> List.of(() -> null),
              0,
              true,
              OptionalLong.empty(),
              false);
      var batch = new RunBatch(files, KeyGroupRange.ALL, "files/1-task-", List.of(source));

      assertThat(batch.writeRuns(() -> false)).isEmpty();

      assertThat(batch.getFiles()).hasSize(1);
      assertThat(batch.listStoredFiles()).isEmpty();
    }
  }
}

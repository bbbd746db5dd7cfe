package io.weir.state.file;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.SmallHeapProcess;
import io.weir.state.StateKey;
import io.weir.state.cache.DiskCache;
import io.weir.state.cache.ThrottledStore;
import io.weir.state.memory.Entry;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each restoring task keeps several spill files open until its first flush. */
@Tag("process")
final class SpillFileHeapTest {
  private static final int HEAP_MEBIBYTES = 32;
  private static final int FILE_COUNT = 200;
  private static final int VALUE_BYTES = 250_000;

  @Test
  void keepsNoSegmentOfAnOpenSpillFileOnTheHeap(@TempDir Path directory)
      throws IOException, InterruptedException {
    SmallHeapProcess.runMain(SpillFileHeapTest.class, HEAP_MEBIBYTES, directory);
  }

  /** Runs in the process with the small heap. */
  public static void main(String[] arguments) throws IOException {
    try (var scheduler = new ThreadScheduler("test", 1)) {
      var files =
          new StateFiles(
              new ThrottledStore(new MemoryStore(() -> {})),
              "job",
              new FileCaches(new DiskCache(Path.of(arguments[0]), 0), 16 << 20, scheduler));
      var runs = new ArrayList<Run>();
      for (int index = 0; index < FILE_COUNT; index++) {
        var entries = new ArrayDeque<>(List.of(createEntry(index)));
        runs.add(
            requireNonNull(files.createSpillFile().writeRun(entries::poll, KeyGroupRange.ALL)));
      }
      for (int index = 0; index < FILE_COUNT; index++) {
        Run run = runs.get(index);
        byte[] expected = encodeEntry(index);
        var extent =
            new Extent(0, expected.length, Checksums.computeChecksum(expected, 0, expected.length));
        assertThat(files.readExtent(files.getObjectName(run.file()), extent, true))
            .isEqualTo(expected);
        files.deleteSpillFile(run.file());
      }
    }
  }

  private static Entry createEntry(int fileIndex) {
    var entry = new Entry();
    var _ = entry.wrapEntry(encodeEntry(fileIndex), 0);
    return entry;
  }

  private static byte[] encodeEntry(int fileIndex) {
    var key = new StateKey();
    key.array = new byte[] {1};
    key.length = 1;
    var value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) fileIndex);
    var output = new ByteWriter();
    Entry.writeEntry(key, Entry.PUT, value, 0, value.length, output);
    return Arrays.copyOf(output.getArray(), output.getPosition());
  }
}

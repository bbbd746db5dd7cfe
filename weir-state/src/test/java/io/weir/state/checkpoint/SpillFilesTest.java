package io.weir.state.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.state.cache.DiskCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpillFilesTest {
  @Test
  void limitsRefusedBytesOfAllJobsAndPausesOnlyTheirOwners(@TempDir Path directory)
      throws IOException {
    var cache = new DiskCache(Files.createFile(directory.resolve("file")).resolve("cache"), 0);
    var reserve = new SpillReserve(8000);
    var first = new SpillFiles(cache, reserve);
    var second = new SpillFiles(cache, reserve);
    assertThat(first.writeRange(new byte[1000])).isNull();
    assertThat(first.requiresPause()).isFalse();
    assertThat(first.writeRange(new byte[7000])).isNull();
    assertThat(first.requiresPause()).isTrue();
    assertThatThrownBy(() -> second.writeRange(new byte[1])).hasMessageContaining("cannot spill");
    assertThat(second.requiresPause()).isFalse();
    first.releaseRefusedBytes(7000);
    assertThat(first.requiresPause()).isFalse();
  }

  @Test
  void keepsEachRangeUntilItIsReleasedAndLeavesNoFile(@TempDir Path directory) throws IOException {
    var files = new SpillFiles(new DiskCache(directory, 0), new SpillReserve(0));
    var random = new Random(1);
    var live = new ArrayList<Map.Entry<SpillFiles.Range, byte[]>>();
    for (int step = 0; step < 2_000 || !live.isEmpty(); step++) {
      if (step < 2_000 && (live.isEmpty() || random.nextBoolean())) {
        var bytes = new byte[random.nextInt(1 << random.nextInt(21))];
        random.nextBytes(bytes);
        live.add(Map.entry(files.writeRange(bytes), bytes));
      } else {
        var entry = live.remove(random.nextInt(live.size()));
        assertThat(files.readRange(entry.getKey())).isEqualTo(entry.getValue());
        files.releaseRange(entry.getKey());
      }
    }
    assertThat(directory).isEmptyDirectory();
  }
}

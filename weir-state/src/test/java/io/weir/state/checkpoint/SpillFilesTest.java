package io.weir.state.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpillFilesTest {
  @Test
  void keepsEachRangeUntilItIsReleasedAndLeavesNoFile(@TempDir Path directory) throws IOException {
    var files = new SpillFiles(directory);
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

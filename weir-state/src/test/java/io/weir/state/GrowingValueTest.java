package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A value that keeps growing is refused before its copies exhaust the heap. */
@Tag("process")
final class GrowingValueTest {
  private static final int STEP_BYTES = 500_000;

  @Test
  void keepsTheLastValueBelowAnEighthOfTheHeap(@TempDir Path directory) throws Exception {
    SmallHeapProcess.runMain(GrowingValueTest.class, 64, directory);
  }

  @Test
  void acceptsASixthOfALargeHeap(@TempDir Path directory) throws Exception {
    SmallHeapProcess.runMain(LargeHeapMain.class, 448, directory);
  }

  static final class LargeHeapMain {
    private LargeHeapMain() {}

    public static void main(String[] arguments) throws IOException {
      int length = Math.toIntExact(Runtime.getRuntime().maxMemory() / 6);
      try (KeyedStore store = openStore(arguments[0])) {
        StateTable table = store.getTable("values", KeyedStore.NO_LIST);
        StateKey key = TieredStateFixture.createKey(0);
        table.putValue(0, key, new byte[length], 0, length);

        int largerLength = length / 4 * 5;
        assertThatIllegalStateException()
            .isThrownBy(() -> table.putValue(0, key, new byte[largerLength], 0, largerLength));
        var value = new ByteWriter();
        table.getValue(0, key, value);
        assertThat(value.getPosition()).isEqualTo(length);
      }
    }
  }

  private static KeyedStore openStore(String directory) throws IOException {
    return new StateBackend(
            new MemoryStore(() -> {}), Path.of(directory), 1 << 28, 0, new ManualScheduler())
        .openJob("job")
        .openKeyedStore(KeyGroupRange.ALL, List.of(), "task");
  }

  public static void main(String[] arguments) throws IOException {
    try (KeyedStore store = openStore(arguments[0])) {
      StateTable table = store.getTable("values", KeyedStore.NO_LIST);
      StateKey key = TieredStateFixture.createKey(0);

      assertThatIllegalStateException()
          .isThrownBy(
              () -> {
                for (int length = STEP_BYTES; ; length += STEP_BYTES) {
                  table.putValue(0, key, new byte[length], 0, length);
                }
              })
          .withMessageContaining("cannot write a value of table=values");

      var value = new ByteWriter();
      table.getValue(0, key, value);
      long maxBytes = Runtime.getRuntime().maxMemory() / 8;
      assertThat((long) value.getPosition()).isBetween(maxBytes - STEP_BYTES, maxBytes);
    }
  }
}

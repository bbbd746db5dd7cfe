package io.weir.state.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MemoryTableTest {
  private static final byte[] EMPTY = new byte[0];
  private static final Comparator<Long> KEY_ORDER = Comparator.comparingLong(Entry::toOrder);

  @ParameterizedTest
  @CsvSource({"3, 0", "78000, 0", "155000, 0", "155000, 155000", "100000, 50000"})
  void findsAndScansEntriesAcrossGrowthAndRemoval(int entryCount, int sortedCount) {
    var hashes =
        new ArrayList<>(new SplittableRandom(entryCount).longs(entryCount).boxed().toList());
    hashes.subList(0, sortedCount).sort(KEY_ORDER);
    var memory = new NativeMemory(Long.MAX_VALUE);
    var table = new MemoryTable(memory);
    hashes.forEach(hash -> insertKey(table, hash));
    hashes.sort(KEY_ORDER);
    checkEntries(table, hashes);

    List<Long> removed = hashes.subList(entryCount / 2, entryCount);
    removed.reversed().forEach(hash -> table.removeEntry(createKey(hash)));
    checkEntries(table, hashes.subList(0, entryCount / 2));

    removed.forEach(hash -> insertKey(table, hash));
    checkEntries(table, hashes);
    table.releaseTable();
    assertThat(memory.getUsedBytes()).isZero();
  }

  /** The pages of these values are below, at and above the size of a mapping. */
  @Test
  void keepsValuesOfAboutAPageBetweenSmallOnes() {
    var memory = new NativeMemory(Long.MAX_VALUE);
    var table = new MemoryTable(memory);
    var random = new Random(1);
    var values = new ArrayList<byte[]>();
    for (int index = 0; index < 80; index++) {
      var value = new byte[index % 2 == 0 ? 3 : NativeAllocator.HUGE_PAGE_BYTES - 308 + 4 * index];
      random.nextBytes(value);
      values.add(value);
      StateKey key = createKey((long) index << 40);
      table.writeEntry(table.findEntry(key), key, Entry.PUT, 0, value, 0, value.length);
    }
    for (int index = 0; index < values.size(); index++) {
      var value = new ByteWriter();
      NativeEntry.copyValue(table.findEntry(createKey((long) index << 40)), value);
      assertThat(Arrays.mismatch(value.toByteArray(), values.get(index))).isEqualTo(-1);
    }
    table.releaseTable();
    assertThat(memory.getUsedBytes()).isZero();
  }

  private static void insertKey(MemoryTable table, long hash) {
    StateKey key = createKey(hash);
    assertThat(table.findEntry(key)).isEqualTo(MemoryTable.NO_ENTRY);
    table.writeEntry(MemoryTable.NO_ENTRY, key, Entry.PUT, 0, EMPTY, 0, 0);
  }

  private static void checkEntries(MemoryTable table, List<Long> expected) {
    var scanned = new ArrayList<Long>();
    EntryCursor cursor = table.createCursor(0);
    for (Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
      scanned.add(entry.key.hash);
    }
    assertThat(scanned).isEqualTo(expected);
    assertThat(expected)
        .noneMatch(hash -> table.findEntry(createKey(hash)) == MemoryTable.NO_ENTRY);
  }

  private static StateKey createKey(long hash) {
    return new StateKey().wrapRange(hash, EMPTY, 0, 0);
  }
}

package io.weir.state.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.state.StateKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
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

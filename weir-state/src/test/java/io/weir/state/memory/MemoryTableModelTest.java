package io.weir.state.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a table, its changed entries and its undo log with sorted maps. */
final class MemoryTableModelTest {
  /** Around the limits of the header's fields, and of the ranges that are copied by words. */
  private static final int[] KEY_LENGTHS = {4, 7, 8, 9, 16, 17, 127, 128};

  private static final int[] VALUE_LENGTHS = {0, 1, 8, 9, 64, 65, 682, 683, 1023, 1024};

  private final NativeMemory memory = new NativeMemory(Long.MAX_VALUE);
  private final MemoryTable table = new MemoryTable(memory);
  private TreeMap<StateKey, byte[]> model = new TreeMap<>(Entry::compareKeys);

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesASortedMap(long seed) {
    var random = new Random(seed * 7919);
    List<StateKey> keys = createKeys(random, 1 + random.nextInt(seed % 3 == 0 ? 30 : 3000));
    for (int interval = 0; interval < 12; interval++) {
      var before = new TreeMap<>(model);
      var changedModel = new TreeMap<StateKey, byte[]>(Entry::compareKeys);
      var changed = new ChangedEntries(table);
      var undoLog = new UndoLog(memory);
      for (int count = 1 + random.nextInt(1 << random.nextInt(13)); count > 0; count--) {
        StateKey key = keys.get(random.nextInt(keys.size()));
        var value = new byte[VALUE_LENGTHS[random.nextInt(1 + random.nextInt(10))]];
        random.nextBytes(value);
        long address = findAndCheckEntry(key);
        if (!ChangedEntries.containsEntry(address)) {
          undoLog.recordEntry(address, key);
        }
        changed.addEntry(table.writeEntry(address, key, Entry.PUT, 0, value, 0, value.length));
        model.put(key, value);
        changedModel.put(key, value);
      }
      switch (random.nextInt(4)) {
        case 0 -> {
          changed.clearEntries();
          undoLog.undoChanges(table);
          model = before;
        }
        case 1 -> {
          changed.addUnchangedEntries();
          checkDelta(changed, model);
        }
        default -> checkDelta(changed, changedModel);
      }
      undoLog.freePages();
      checkScan();
      assertThat(keys).noneMatch(key -> ChangedEntries.containsEntry(findAndCheckEntry(key)));
    }
    table.releaseTable();
    assertThat(memory.getUsedBytes()).isZero();
  }

  /** A key has its own hash, another one, or one whose prefix or whole value its neighbor has. */
  private static List<StateKey> createKeys(Random random, int keyCount) {
    var keys = new ArrayList<StateKey>();
    long hash = 0;
    for (int index = 0; index < keyCount; index++) {
      var bytes = new ByteWriter();
      bytes.writeInt(index);
      byte[] array = Arrays.copyOf(bytes.toByteArray(), KEY_LENGTHS[random.nextInt(8)]);
      hash =
          switch (random.nextInt(8)) {
            case 0 -> hash;
            case 1 -> hash ^ random.nextInt(4) ^ (random.nextLong() << 48);
            case 2 -> random.nextBoolean() ? random.nextLong() : -random.nextInt(2);
            default -> KeyHash.computeHash(array, 0, array.length);
          };
      keys.add(new StateKey().wrapRange(hash, array, 0, array.length));
    }
    return keys;
  }

  private long findAndCheckEntry(StateKey key) {
    long address = table.findEntry(key);
    var value = new ByteWriter();
    if (address != MemoryTable.NO_ENTRY) {
      NativeEntry.copyValue(address, value);
    }
    assertThat(address == MemoryTable.NO_ENTRY ? null : value.toByteArray())
        .isEqualTo(model.get(key));
    return address;
  }

  private void checkScan() {
    var scanned = new ArrayList<String>();
    EntryCursor cursor = table.createCursor(0);
    for (Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
      scanned.add(formatEntry(entry));
    }
    assertThat(scanned).isEqualTo(formatEntries(model));
  }

  private static void checkDelta(ChangedEntries changed, TreeMap<StateKey, byte[]> expected) {
    var output = new ByteWriter();
    while (changed.hasNextEntry()) {
      for (int start : changed.copyEntries(output, output.getPosition() + 5000)) {
        Entry.toggleHash(output.getArray(), start);
      }
    }
    var copied = new ArrayList<String>();
    var entry = new Entry();
    for (int position = 0; position < output.getPosition(); copied.add(formatEntry(entry))) {
      position = entry.wrapEntry(output.getArray(), position);
    }
    assertThat(copied.stream().sorted().toList())
        .isEqualTo(formatEntries(expected).stream().sorted().toList());
  }

  private static List<String> formatEntries(TreeMap<StateKey, byte[]> entries) {
    var formatted = new ArrayList<String>();
    entries.forEach(
        (key, value) -> {
          var output = new ByteWriter();
          Entry.writeEntry(key, Entry.PUT, value, 0, value.length, output);
          formatted.add(HexFormat.of().formatHex(output.toByteArray()));
        });
    return formatted;
  }

  private static String formatEntry(Entry entry) {
    var output = new ByteWriter();
    entry.copyEntry(output);
    return HexFormat.of().formatHex(output.toByteArray());
  }
}

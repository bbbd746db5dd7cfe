package io.weir.state;

import static io.weir.state.TieredStateFixture.createKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.Manifest;
import io.weir.state.keyed.StateTable;
import io.weir.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes, rescales and flushes a list that exceeds the heap, and then reads it in a larger one. */
@Tag("process")
final class LongListHeapTest {
  private static final int HEAP_MEBIBYTES = 40;
  private static final int ELEMENT_COUNT = 40_000;
  private static final int ELEMENT_BYTES = 1000;
  private static final long LARGE_MEMORY_BYTES = 256 << 20;
  private static final long SMALL_MEMORY_BYTES = 8 << 20;
  private static final int LAST_CHECKPOINT_ID = 12;
  private static final StateKey KEY = createKey(0);

  private final ManualScheduler scheduler = new ManualScheduler();
  @TempDir Path directory;
  private JobStorage storage;

  @Test
  void refusesOnlyTheReadAndKeepsTheList() throws IOException, InterruptedException {
    SmallHeapProcess.runMain(LongListHeapTest.class, HEAP_MEBIBYTES, directory);
    try (KeyedStore store = openStore(SMALL_MEMORY_BYTES, LAST_CHECKPOINT_ID, 1)) {
      var value = new ByteWriter();
      openTable(store).getValue(0, KEY, value);
      var elements = new ByteReader().wrapRange(value.getArray(), 0, value.getPosition());
      for (int index = 0; index < ELEMENT_COUNT; index++) {
        assertThat(Bytes.getLong(value.getArray(), elements.skipBytes(elements.readVarInt())))
            .isEqualTo(index);
      }
      assertThat(elements.getRemaining()).isZero();
    }
  }

  /** Runs in the process with the small heap. */
  public static void main(String[] arguments) throws IOException {
    var test = new LongListHeapTest();
    test.directory = Path.of(arguments[0]);
    test.writeList();
  }

  private void writeList() throws IOException {
    try (KeyedStore store = openStore(LARGE_MEMORY_BYTES, 0, 1)) {
      StateTable table = openTable(store);
      var element = new byte[ELEMENT_BYTES];
      table.appendElement(0, KEY, element, 0, element.length);
      table.removeEntry(0, KEY);
      for (int index = 0; index < ELEMENT_COUNT; index++) {
        Bytes.putLong(element, 0, index);
        table.appendElement(0, KEY, element, 0, element.length);
      }
      checkReadsAreRefused(table);
      commitSnapshot(store, 1);
    }
    try (KeyedStore store = openStore(LARGE_MEMORY_BYTES, 1, 2)) {
      commitSnapshot(store, 2);
    }
    try (KeyedStore store = openStore(SMALL_MEMORY_BYTES, 2, 3)) {
      checkReadsAreRefused(openTable(store));
      for (int checkpointId = 3; checkpointId < LAST_CHECKPOINT_ID; checkpointId++) {
        commitSnapshot(store, checkpointId);
        scheduler.runActions(Integer.MAX_VALUE);
      }
      KeyedSnapshot last = commitSnapshot(store, LAST_CHECKPOINT_ID);
      assertThat(Manifest.readFrom(last.manifest().readBytes()).listFiles()).isNotEmpty();
      checkReadsAreRefused(openTable(store));
    }
  }

  private static void checkReadsAreRefused(StateTable table) {
    assertThatIllegalStateException()
        .isThrownBy(() -> table.getValue(0, KEY, new ByteWriter()))
        .withMessageContainingAll("table=lists", "maxReadBytes=", "--worker-memory");
    assertThatIllegalStateException()
        .isThrownBy(() -> table.openCursor(0, null).readEntry())
        .withMessageContaining("maxReadBytes=");
    checkBatchReads(table);
  }

  private static void checkBatchReads(StateTable table) {
    int batchLength = 1500;
    for (int skippedCount = 0;
        skippedCount < ELEMENT_COUNT + batchLength;
        skippedCount += batchLength) {
      var value = new ByteWriter();
      table.readListBatch(0, KEY, skippedCount, batchLength * (ELEMENT_BYTES + 2), value);
      var elements = new ByteReader().wrapRange(value.getArray(), 0, value.getPosition());
      int end = ELEMENT_COUNT - skippedCount;
      for (int index = Math.max(0, end - batchLength); index < end; index++) {
        assertThat(Bytes.getLong(value.getArray(), elements.skipBytes(elements.readVarInt())))
            .isEqualTo(index);
      }
      assertThat(elements.getRemaining()).isZero();
    }
    var visitedHashes = new HashSet<Long>();
    table.visitKeys(0, key -> visitedHashes.add(key.hash));
    assertThat(visitedHashes).containsExactly(KEY.hash);
  }

  /** Opens the store of the task that has {@code KEY}, among {@code taskCount} tasks. */
  private KeyedStore openStore(long memoryBytes, long checkpointId, int taskCount)
      throws IOException {
    var objects = new DirectoryStore(Files.createDirectories(directory.resolve("store")));
    storage =
        new StateBackend(objects, directory.resolve("cache"), memoryBytes, 0, scheduler)
            .openJob("job");
    int taskIndex = 0;
    while (!KeyGroupRange.getTaskRange(taskIndex, taskCount).containsHash(KEY.hash)) {
      taskIndex++;
    }
    return storage.openKeyedStore(
        KeyGroupRange.getTaskRange(taskIndex, taskCount),
        checkpointId == 0
            ? List.of()
            : List.of(storage.readCheckpoint(checkpointId, 0).getFirst().keyedState()),
        "task");
  }

  private static StateTable openTable(KeyedStore store) {
    StateTable table = store.getTable("lists", ELEMENT_COUNT + 1);
    table.enableExpiry();
    return table;
  }

  private KeyedSnapshot commitSnapshot(KeyedStore store, long checkpointId) throws IOException {
    KeyedSnapshot snapshot = store.takeSnapshot(checkpointId);
    storage.writeCheckpoint(
        checkpointId, 0, List.of(new TaskSnapshot(0, 0, new byte[0], List.of(), snapshot)));
    store.handleCommit(checkpointId);
    return snapshot;
  }
}

package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares lists of several parts, whose expiry times are out of order, with plain lists across
 * flushes, compactions, rollbacks, restores and rescalings.
 */
final class ExpiringListModelTest {
  private static final List<Integer> MAX_LIST_LENGTHS = List.of(70, Integer.MAX_VALUE);
  private static final int KEY_COUNT = 4;

  private record ListId(int maxListLength, int key) {}

  private record Element(long expiryTime, int sequenceNumber) {}

  @TempDir Path directory;
  private final ManualScheduler scheduler = new ManualScheduler();
  private final List<KeyedStore> stores = new ArrayList<>();
  private List<TaskSnapshot> snapshots = List.of();
  private StateBackend backend;
  private JobStorage storage;
  private Map<ListId, List<Element>> model = new HashMap<>();
  private Map<ListId, List<Element>> committedModel = Map.of();
  private long time;
  private long committedTime;
  private long checkpointId;
  private int sequenceNumber;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 4));
  }

  @AfterEach
  void closeStores() {
    stores.forEach(KeyedStore::close);
    scheduler.runActions(Integer.MAX_VALUE);
    assertThat(backend.getUsedMemoryBytes()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesPlainLists(long seed) throws IOException {
    runSteps(seed, false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesPlainListsWithReadsThatRemoveElements(long seed) throws IOException {
    runSteps(seed, true);
  }

  /** A backlog has no checkpoint, and so no flush, for long. */
  @Test
  void keepsAListThatIsReadNearItsLiveSize() throws IOException {
    backend = new StateBackend(new MemoryStore(() -> {}), directory, 1 << 26, 0, scheduler);
    storage = backend.openJob("job");
    restoreStores(1);
    StateTable table = getTable(new ListId(Integer.MAX_VALUE, 0));
    var element = new byte[1000];
    var value = new ByteWriter();
    for (time = 0; time < 3000; time++) {
      Bytes.putLong(element, 0, time + 100);
      table.appendElement(0, createKey(0), element, 0, element.length);
      stores.getFirst().advanceTime(time);
      value.setPosition(0);
      table.readList(0, createKey(0), time, _ -> {}, value);
      assertThat(value.getPosition()).isEqualTo(Math.min(time + 1, 100) * (2 + element.length));
      value.setPosition(0);
      table.getValue(0, createKey(0), value);
      assertThat(value.getPosition()).isLessThan(201 * element.length);
    }
  }

  private void runSteps(long seed, boolean filtersReads) throws IOException {
    var random = new Random(seed * 7919);
    backend =
        new StateBackend(
            new MemoryStore(() -> {}),
            directory,
            1L << (20 + random.nextInt(5)),
            (long) random.nextInt(2) << 26,
            scheduler);
    storage = backend.openJob("job");
    restoreStores(1);
    commitCheckpoint();
    for (int step = 0; step < 500; step++) {
      int choice = random.nextInt(100);
      var id = new ListId(MAX_LIST_LENGTHS.get(random.nextInt(2)), random.nextInt(KEY_COUNT));
      if (choice < 35) {
        time += random.nextInt(3);
        commitCheckpoint();
        scheduler.runActions(random.nextInt(20));
      } else if (choice < 38) {
        recoverStores(random);
      } else if (choice < 42) {
        MAX_LIST_LENGTHS.forEach(this::checkScan);
      } else if (choice < 43) {
        getTable(id).removeEntry(0, createKey(id.key()));
        model.remove(id);
      } else if (choice < 60 && filtersReads) {
        time += random.nextInt(3);
        checkFilteredRead(id, time + random.nextInt(30));
      } else if (choice < 70) {
        checkLookup(id);
      } else {
        appendElements(id, random);
      }
    }
    MAX_LIST_LENGTHS.forEach(this::checkScan);
  }

  /** Appends up to two parts, most of whose elements have one time-to-live. */
  private void appendElements(ListId id, Random random) {
    var list = new ArrayList<>(model.getOrDefault(id, List.of()));
    int timeToLive = random.nextInt(4) == 0 ? random.nextInt(150) : random.nextInt(10) - 15;
    for (int count = random.nextInt(30); count >= 0; count--) {
      var element =
          new Element(
              time + (random.nextInt(15) == 0 ? random.nextInt(100) : timeToLive),
              sequenceNumber++);
      var bytes = new byte[Long.BYTES + Integer.BYTES + random.nextInt(40_000)];
      Bytes.putLong(bytes, 0, element.expiryTime());
      Bytes.putInt(bytes, Long.BYTES, element.sequenceNumber());
      getTable(id).appendElement(0, createKey(id.key()), bytes, 0, bytes.length);
      list.add(element);
    }
    model.put(id, list.subList(Math.max(0, list.size() - id.maxListLength()), list.size()));
  }

  private void commitCheckpoint() throws IOException {
    checkpointId++;
    stores.forEach(store -> store.advanceTime(time));
    snapshots =
        IntStream.range(0, stores.size())
            .mapToObj(
                index ->
                    new TaskSnapshot(
                        0,
                        index,
                        new byte[0],
                        List.of(),
                        stores.get(index).takeSnapshot(checkpointId)))
            .toList();
    storage.writeCheckpoint(checkpointId, 0, snapshots);
    storage.collectGarbage(checkpointId, 1);
    stores.forEach(store -> store.handleCommit(checkpointId));
    committedModel = Map.copyOf(model);
    committedTime = time;
  }

  private void recoverStores(Random random) throws IOException {
    if (random.nextInt(3) > 0
        || !IntStream.range(0, stores.size())
            .allMatch(index -> stores.get(index).rollBack(snapshots.get(index).keyedState()))) {
      restoreStores(1 + random.nextInt(3));
    }
    model = new HashMap<>(committedModel);
    time = committedTime;
    commitCheckpoint();
  }

  private void restoreStores(int taskCount) throws IOException {
    stores.forEach(KeyedStore::close);
    stores.clear();
    List<TaskSnapshot> stored =
        checkpointId == 0 ? List.of() : storage.readCheckpoint(checkpointId, 0);
    for (int index = 0; index < taskCount; index++) {
      KeyGroupRange range = KeyGroupRange.getTaskRange(index, taskCount);
      KeyedStore store =
          storage.openKeyedStore(
              range,
              stored.stream()
                  .map(TaskSnapshot::keyedState)
                  .filter(snapshot -> snapshot.range().overlapsRange(range))
                  .toList(),
              "task-" + index);
      MAX_LIST_LENGTHS.forEach(maxListLength -> getTable(store, maxListLength).enableExpiry());
      stores.add(store);
    }
  }

  private void checkLookup(ListId id) {
    var value = new ByteWriter();
    getTable(id).getValue(0, createKey(id.key()), value);
    assertThat(decodeLiveElements(new ByteReader(value.toByteArray())))
        .as("%s", id)
        .isEqualTo(listLiveElements(id));
  }

  /** A read is ahead of the store's time, and removes only what that time has passed. */
  private void checkFilteredRead(ListId id, long readTime) {
    stores.forEach(store -> store.advanceTime(time));
    var value = new ByteWriter();
    getTable(id).readList(0, createKey(id.key()), readTime, _ -> {}, value);
    List<Element> expected =
        listLiveElements(id).stream().filter(element -> element.expiryTime() > readTime).toList();
    assertThat(decodeLiveElements(new ByteReader(value.toByteArray()))).isEqualTo(expected);
    assertThat(Entry.countElements(value.getArray(), 0, value.getPosition()))
        .isEqualTo(expected.size());
  }

  private void checkScan(int maxListLength) {
    var scanned = new HashMap<Integer, List<Element>>();
    for (KeyedStore store : stores) {
      EntryCursor cursor = getTable(store, maxListLength).openCursor(0, null);
      for (Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
        var value =
            new ByteReader().wrapRange(entry.key.array, entry.getValueOffset(), entry.valueLength);
        int key = Bytes.getInt(entry.key.array, entry.key.offset);
        assertThat(scanned.put(key, decodeLiveElements(value))).isNull();
      }
    }
    for (int key = 0; key < KEY_COUNT; key++) {
      var id = new ListId(maxListLength, key);
      assertThat(scanned.getOrDefault(key, List.of())).as("%s", id).isEqualTo(listLiveElements(id));
    }
  }

  private List<Element> listLiveElements(ListId id) {
    return model.getOrDefault(id, List.of()).stream()
        .filter(element -> element.expiryTime() > time)
        .toList();
  }

  private List<Element> decodeLiveElements(ByteReader value) {
    var elements = new ArrayList<Element>();
    while (value.getRemaining() > 0) {
      int start = value.skipBytes(value.readVarInt());
      long expiryTime = Bytes.getLong(value.getArray(), start);
      if (expiryTime > time) {
        elements.add(new Element(expiryTime, Bytes.getInt(value.getArray(), start + Long.BYTES)));
      }
    }
    return elements;
  }

  private StateTable getTable(ListId id) {
    int index = 0;
    while (!KeyGroupRange.getTaskRange(index, stores.size())
        .containsHash(createKey(id.key()).hash)) {
      index++;
    }
    return getTable(stores.get(index), id.maxListLength());
  }

  private static StateTable getTable(KeyedStore store, int maxListLength) {
    return store.getTable("table-" + maxListLength, maxListLength);
  }

  /** The keys 0 and 1 share a hash. */
  private static StateKey createKey(int key) {
    StateKey result = TieredStateFixture.createKey(key);
    result.hash = TieredStateFixture.createKey(Math.max(1, key)).hash;
    return result;
  }
}

package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.store.ObjectInfo;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.Manifest;
import io.weir.state.keyed.StateTable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory and disk space that state beyond the memory budget takes. */
final class StateEvictionTest extends TieredStateFixture {
  @Test
  void keepsMemoryRunsAndBothDisksBoundedUnderOverwrites() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    for (int round = 0; round < 6; round++) {
      writeKeys(round);
      assertThat(measureFileBytes()).isLessThan(3 * LIVE_BYTES);
      assertThat(LocalFiles.measureCacheBytes(directory)).isLessThan(3 * LIVE_BYTES);
      assertThat(readManifest().namespaces().getFirst().runs()).hasSizeLessThan(10);
    }
    checkKeys(5);
    assertThat(storage.getReadBytes()).as("a worker reads its own files locally").isZero();
  }

  @Test
  void evictsANamespaceWithoutLookupsAndKeepsOneWithLookups() throws IOException {
    startWorker(0);
    int keyCount = 3300;
    for (int key = 0; key < keyCount; key++) {
      table.putValue(1, createKey(key), createValue(key, 0).getArray(), 0, VALUE_BYTES);
    }
    for (int key = 0; key < keyCount; key++) {
      writeKey(key, 0);
      checkKey(key, 0);
    }
    assertThat(backend.getMemory().isUnderPressure()).isTrue();

    writeCheckpoints(10);

    assertThat(backend.getMemory().isUnderPressure()).isFalse();
    requestCount = 0;
    IntStream.range(0, keyCount).forEach(key -> checkKey(key, 0));
    assertThat(requestCount).isZero();
    assertThat(table.getValue(1, createKey(0), new ByteWriter())).isTrue();
    assertThat(requestCount).isPositive();
  }

  @Test
  void keepsHotValuesWhileAnotherStoreHoldsColdOnesUnlessOverBudget() throws IOException {
    startWorker(0);
    int keyCount = 3100;
    try (KeyedStore other = storage.openKeyedStore(KeyGroupRange.ALL, List.of(), "other")) {
      for (int key = 0; key < keyCount; key++) {
        other
            .getTable("lists", 1)
            .appendElement(0, createKey(key), new byte[VALUE_BYTES], 0, VALUE_BYTES);
      }
      other.takeSnapshot(1);
      IntStream.range(0, keyCount).forEach(key -> writeKey(key, 0));

      writeCheckpoints(10);

      assertThat(backend.getMemory().isUnderPressure()).isTrue();
      assertThat(listFiles()).isEmpty();
      writeKeys(1);
      checkKeys(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"3100, false", "6200, true"})
  void flushesDuringADrainEarlyOrNotAtAll(int addedCount, boolean flushExpected)
      throws IOException {
    startWorker(0);
    int drainedCount = 3100;
    for (int key = 0; key < drainedCount; key++) {
      table.putValue(1, createKey(key), createValue(key, 0).getArray(), 0, VALUE_BYTES);
    }
    boolean flushed = false;

    for (int key = 0, step = 1; step < 50; step++) {
      for (int count = 0; count < drainedCount / 50; count++) {
        assertThat(table.pollEntry(1, new StateKey(), new ByteReader())).isTrue();
      }
      while (key < step * addedCount / 50) {
        writeKey(key++, 0);
      }
      writeCheckpoints(1);
      if (!flushed && !snapshot.pendingFiles().isEmpty()) {
        flushed = true;
        assertThat(backend.getMemory().isNearlyFull()).isFalse();
      }
    }

    assertThat(flushed).isEqualTo(flushExpected);
    assertThat(flushed || backend.getMemory().isUnderPressure()).isTrue();
  }

  @Test
  void defersTheFlushOfALongLogUntilSecondsAfterADrain() throws IOException {
    startWorker(0);
    StateTable lists = store.getTable("lists", 1);
    for (int key = 0; key < 2500; key++) {
      lists.appendElement(1, createKey(key), createValue(key, 0).getArray(), 0, VALUE_BYTES);
    }
    assertThat(lists.pollEntry(1, new StateKey(), new ByteReader())).isTrue();
    writeCheckpoints(10);
    lists.removeNamespacesBelow(2);
    writeCheckpoints(100);
    assertThat(snapshot.deltas()).isNotEmpty();
    scheduler.nowNanos += TimeUnit.SECONDS.toNanos(4);
    writeCheckpoints(4);
    assertThat(snapshot.deltas()).isEmpty();
  }

  @Test
  void reclaimsExpiredValuesWithoutFurtherWrites() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    table.enableExpiry();
    long writtenBytes = measureFileBytes();
    store.advanceTime(KEY_COUNT * 3 / 4);
    writeCheckpoints(200);
    assertThat(measureFileBytes()).isLessThan(writtenBytes / 2);
    IntStream.range(KEY_COUNT * 3 / 4 + 1, KEY_COUNT).forEach(key -> checkKey(key, 0));
  }

  @Test
  void keepsValuesThatARollbackNeeds() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    table.enableExpiry();
    for (int round = 0; round < 3; round++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        writeKey(key, round);
        if (key % 2000 == 0 || key == KEY_COUNT - 1) {
          writeCheckpoints(1);
          KeyedSnapshot base = snapshot;
          store.advanceTime(Long.MAX_VALUE);
          store.takeSnapshot(++checkpointId);
          scheduler.runActions(Integer.MAX_VALUE);
          assertThat(store.rollBack(base)).isTrue();
        }
      }
    }
    checkKeys(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void restoresDeltasThatExceedTheMemoryBudget(int formerTaskCount) throws IOException {
    writeDeltasOnALargeWorker(formerTaskCount);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      startWorker(AMPLE_CACHE_BYTES);
      assertThat(Math.max(peakMemoryBytes, backend.getUsedMemoryBytes())).isLessThan(MEMORY_BYTES);
      checkKeys(1);
      writeCheckpoints(1);
    }
    writeCheckpoints(5);
    assertThat(snapshot.deltas()).isEmpty();
    assertThat(LocalFiles.listUncachedFiles(directory)).isEmpty();
    startWorker(AMPLE_CACHE_BYTES);
    checkKeys(1);
  }

  @Test
  void reclaimsDeadRunsThatWereWrittenWithALiveOne() throws IOException {
    startWorker(0);
    int namespaceCount = 6;
    try (var loader = storage.createBulkLoader(++checkpointId, KeyGroupRange.ALL, "loader")) {
      for (int key = 0; key < namespaceCount * KEY_COUNT / 4; key++) {
        loader.writeEntry(
            new Manifest.NamespaceId("values", KeyedStore.NO_LIST, key % namespaceCount),
            createKey(key),
            createValue(key, 0));
      }
      commitSnapshot(finishSnapshot(loader));
    }
    startWorker(0);
    table.removeNamespacesBelow(namespaceCount - 1);
    writeKeys(0);
    assertThat(listFiles())
        .filteredOn(file -> file.name().contains("loader"))
        .singleElement()
        .satisfies(file -> assertThat(file.sizeBytes()).isLessThan(4 << 20));
  }

  private Manifest readManifest() throws IOException {
    return Manifest.readFrom(
        backend
            .openJob("job")
            .readCheckpoint(checkpointId, 0)
            .getFirst()
            .keyedState()
            .manifest()
            .readBytes());
  }

  private long measureFileBytes() throws IOException {
    return listFiles().stream().mapToLong(ObjectInfo::sizeBytes).sum();
  }
}

package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.state.memory.Entry;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The reads that cold state costs, and the threads that make them. */
final class StatePrefetchTest extends TieredStateFixture {
  @Test
  void restoresLazilyAndDownloadsEachPartOnce() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    assertThat(storage.getReadBytes()).isLessThan(LIVE_BYTES / 10);
    checkKeys(0);
    long readBytes = storage.getReadBytes();
    assertThat(readBytes).isLessThan(LIVE_BYTES * 5 / 4);
    checkKeys(0);
    assertThat(storage.getReadBytes()).isEqualTo(readBytes);
  }

  @Test
  void skipsTheBlocksOfAbsentKeys() throws IOException {
    startColdWorker(0);
    for (int round = 0; round < 2; round++) {
      requestCount = 0;
      for (int key = KEY_COUNT; key < KEY_COUNT + 100; key++) {
        assertThat(table.getValue(0, createKey(key), new ByteWriter())).isFalse();
      }
    }
    assertThat(requestCount).isLessThan(20);
  }

  @Test
  void prefetchesABatchOffTheCallersThread() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    var wakeUpCount = new AtomicInteger();
    store.setReadListener(wakeUpCount::incrementAndGet);
    long[] hashes = IntStream.range(0, 64).mapToLong(key -> createKey(key).hash).toArray();
    int roundCount = 0;
    for (requestCount = 0; !table.prefetchEntries(0, hashes, hashes.length); requestCount = 0) {
      assertThat(requestCount).isZero();
      assertThat(store.isPrefetching()).isTrue();
      scheduler.runActions(Integer.MAX_VALUE);
      assertThat(store.isPrefetching()).isFalse();
      assertThat(wakeUpCount).hasValue(++roundCount);
    }
    assertThat(roundCount).isBetween(1, 3);
    IntStream.range(0, hashes.length).forEach(key -> checkKey(key, 0));
    assertThat(requestCount).isZero();
  }

  /** An operator waits until all of its tables are ready in the same call. */
  @Test
  void staysReadyUntilALookupIfTheCacheEvictsItsDownloads() throws IOException {
    startColdWorker(LIVE_BYTES / 8);
    long[] hashes = IntStream.range(0, 64).mapToLong(key -> createKey(key).hash).toArray();
    while (!table.prefetchEntries(0, hashes, hashes.length)) {
      scheduler.runActions(Integer.MAX_VALUE);
    }

    assertThat(table.prefetchEntries(0, hashes, hashes.length)).isTrue();
    checkKey(0, 0);
    assertThat(table.prefetchEntries(0, hashes, hashes.length)).isFalse();
  }

  @Test
  void prefetchesANamespaceForALaterScan() throws IOException {
    startColdWorker(1 << 30);
    requestCount = 0;
    table.prefetchNamespace(0);
    assertThat(requestCount).isZero();
    assertThat(store.isPrefetching() || store.isReadingAhead()).isFalse();
    scheduler.runActions(Integer.MAX_VALUE);
    requestCount = 0;
    listSortedKeys().forEach(key -> checkKey(key, 0));
    assertThat(requestCount).isZero();
  }

  @Test
  void prefetchesLittleIntoASmallCache() throws IOException {
    startColdWorker(LIVE_BYTES);
    table.prefetchNamespace(0);
    scheduler.runActions(Integer.MAX_VALUE);
    assertThat(storage.getReadBytes()).isLessThan(LIVE_BYTES / 3);
  }

  @Test
  void readsAheadOfLookupsInAscendingOrder() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    List<Integer> keys = listSortedKeys();
    for (int index = 0; index < KEY_COUNT; index++) {
      requestCount = 0;
      checkKey(keys.get(index), 0);
      assertThat(index < 20 || requestCount == 0).as("lookup %d does not block", index).isTrue();
      scheduler.runActions(store.isReadingAhead() ? Integer.MAX_VALUE : 0);
    }
  }

  private static List<Integer> listSortedKeys() {
    return IntStream.range(0, KEY_COUNT)
        .boxed()
        .sorted(Comparator.comparingLong(key -> Entry.toOrder(createKey(key).hash)))
        .toList();
  }
}

package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a store writes and keeps when each interval changes many of its entries. */
final class LongIntervalTest extends TieredStateFixture {
  @Test
  void keepsOneCopyOfAWindowInTheLogAndNoneOnceItHasClosed() throws IOException {
    startWorker(1 << 28, 0);
    for (int version = 0; version < 10; version++) {
      for (int key = version * 100; key < KEY_COUNT; key++) {
        writeKey(key, version);
      }
      commitCheckpoint();
      assertThat(measureLogBytes()).isBetween(2L * KEY_COUNT, 14L * KEY_COUNT);
      assertThat(snapshot.pendingFiles()).isEmpty();
    }
    try (KeyedStore restored =
        storage.openKeyedStore(KeyGroupRange.ALL, List.of(snapshot), "copy")) {
      table = restored.getTable("values", KeyedStore.NO_LIST);
      IntStream.range(0, KEY_COUNT).forEach(key -> checkKey(key, Math.min(9, key / 100)));
    }
    store.getTable("values", KeyedStore.NO_LIST).removeNamespacesBelow(1);
    commitCheckpoint();
    assertThat(measureLogBytes()).isLessThan(100);
  }

  @Test
  void flushesIdleListsWithinTwoSnapshotsAndLeavesAnOpenWindowInTheLog() throws IOException {
    startWorker(1L << 32, 0);
    for (int key = 0; key < KEY_COUNT; key++) {
      store.getTable("lists", 1).appendElement(0, createKey(key), new byte[1700], 0, 1700);
      writeKey(key, 1);
    }
    commitCheckpoint();
    commitCheckpoint();
    assertThat(store.needsSnapshot()).isFalse();
    commitCheckpoint();
    assertThat(Manifest.readFrom(snapshot.manifest().readBytes()).namespaces())
        .filteredOn(namespace -> !namespace.runs().isEmpty())
        .extracting(namespace -> namespace.id().table())
        .containsExactly("lists");
    startWorker(1 << 28, 0);
    checkKeys(1);
    assertThat(storage.getReadBytes()).isLessThan(14L * KEY_COUNT);
  }

  @Test
  void boundsBeforeImagesAndRefusesTheRollbackThatNeedsMore() throws IOException {
    startWorker(16 << 20, 0);
    IntStream.range(0, KEY_COUNT).forEach(key -> writeKey(key, 0));
    commitCheckpoint();
    long tableBytes = backend.getUsedMemoryBytes();
    IntStream.range(0, KEY_COUNT).forEach(key -> writeKey(key, 1));
    assertThat(backend.getUsedMemoryBytes()).isEqualTo(tableBytes);
    assertThat(store.rollBack(snapshot)).isFalse();
    commitCheckpoint();
    writeKey(0, 2);
    assertThat(store.rollBack(snapshot)).isTrue();
    checkKeys(1);
  }

  @Test
  void requestsSnapshotsEarlyEnoughThatWritersNeverPause() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    for (int key = 0; key < KEY_COUNT; key++) {
      writeKey(key, 0);
      assertThat(store.isOverBudget()).isFalse();
      if (store.needsSnapshot()) {
        commitCheckpoint();
      }
    }
    assertThat(checkpointId).isLessThan(30);
    checkKeys(0);
  }

  private void commitCheckpoint() throws IOException {
    commitSnapshot(store.takeSnapshot(++checkpointId));
    store.handleCommit(checkpointId);
    scheduler.runActions(Integer.MAX_VALUE);
  }

  private long measureLogBytes() {
    return snapshot.deltas().stream().mapToLong(Blob::getLength).sum();
  }
}

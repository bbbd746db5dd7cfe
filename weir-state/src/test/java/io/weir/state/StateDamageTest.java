package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How cold state survives or reports damaged disks and objects. */
final class StateDamageTest extends TieredStateFixture {
  @Test
  void answersFromTheStoreWhenTheDiskIsDamagedOrGone() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    checkKeys(0);
    long readBytes = storage.getReadBytes();
    var random = new Random(1);
    for (int count = 0; count < 20; count++) {
      LocalFiles.damageFile(directory, random);
    }
    checkKeys(0);
    assertThat(storage.getReadBytes()).isGreaterThan(readBytes);

    startWorker(AMPLE_CACHE_BYTES);
    Files.delete(directory);
    checkKeys(0);
  }

  @Test
  void finishesAFlushOnceTheDiskAcceptsWritesAgain() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    Files.delete(directory);
    Files.createFile(directory);
    for (int key = 0; !store.isOverBudget(); key++) {
      writeKey(key, 0);
    }
    for (int count = 0; count < 10; count++) {
      store.takeSnapshot(++checkpointId);
      scheduler.runActions(2);
    }
    assertThat(store.isOverBudget()).isTrue();
    assertThat(store.getStallCause()).contains("flush", directory.toString());
    Files.delete(directory);
    Files.createDirectory(directory);
    writeKeys(1);
    checkKeys(1);
    assertThat(store.getStallCause()).isNull();
  }

  @Test
  void createsADeletedDirectoryAgain() throws IOException {
    startWorker(AMPLE_CACHE_BYTES);
    Files.delete(directory);
    for (int key = 0; !store.isOverBudget(); key++) {
      writeKey(key, 0);
    }
    for (int count = 0; count < 10; count++) {
      store.takeSnapshot(++checkpointId);
      scheduler.runActions(2);
    }
    assertThat(store.isOverBudget()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesTheDeltasInAnObjectWithADamagedManifest(boolean rollsBack) throws IOException {
    startWorker(64 * MEMORY_BYTES, 0);
    for (int key = 0; key < 100; key++) {
      writeKey(key, 0);
    }
    writeCheckpoints(2);
    String name = StoreLayout.getCheckpointObject("job", 1, 0);
    objects.putObject(name, ObjectContent.wrapBytes(new byte[objects.readObject(name).length]));

    storage.rewriteManifests();
    if (rollsBack) {
      store.takeSnapshot(++checkpointId);
      assertThat(store.rollBack(snapshot)).isTrue();
    }
    writeCheckpoints(10);

    assertThat(objects.listObjects(name, "")).isEmpty();
    startWorker(0);
    for (int key = 0; key < 100; key++) {
      checkKey(key, 0);
    }
  }

  /** A flush reads a small run back into memory, and a compaction merges a large one. */
  @ParameterizedTest
  @ValueSource(longs = {MEMORY_BYTES, 64 * MEMORY_BYTES})
  void reportsACorruptObjectThatOnlyBackgroundWorkReads(long memoryBytes) throws IOException {
    startColdWorker(0);
    String name = listFiles().getFirst().name();
    byte[] bytes = objects.readObject(name);
    bytes[0] ^= 1;
    objects.putObject(name, ObjectContent.wrapBytes(bytes));
    startWorker(memoryBytes, 0);

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 10 * KEY_COUNT; index++) {
                writeKey(index % KEY_COUNT, 1);
                if (index % 500 == 0) {
                  commitSnapshot(store.takeSnapshot(++checkpointId));
                  scheduler.runActions(10);
                }
              }
            })
        .hasMessageContaining("object " + name + " is corrupt");
  }

  @Test
  void reportsACorruptObjectOfTheStore() throws IOException {
    startColdWorker(AMPLE_CACHE_BYTES);
    for (ObjectInfo file : listFiles()) {
      byte[] bytes = objects.readObject(file.name());
      bytes[0] ^= 1;
      objects.putObject(file.name(), ObjectContent.wrapBytes(bytes));
    }
    assertThatThrownBy(() -> checkKeys(0))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("is corrupt");
  }

  @Test
  void reportsADamagedSpillFileAndRestoresAgain() throws IOException {
    writeDeltasOnALargeWorker(1);
    startWorker(AMPLE_CACHE_BYTES);
    for (Path file : LocalFiles.listUncachedFiles(directory)) {
      Files.write(file, new byte[(int) Files.size(file)]);
    }
    assertThatThrownBy(() -> checkKeys(1))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("cannot read");
    startWorker(AMPLE_CACHE_BYTES);
    checkKeys(1);
  }
}

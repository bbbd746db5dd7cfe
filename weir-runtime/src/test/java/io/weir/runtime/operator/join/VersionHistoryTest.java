package io.weir.runtime.operator.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Codec;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.Repair;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.TimeResets;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class VersionHistoryTest {
  private static final int VERSION_COUNT = 1000;

  /** Decodes a value as the hash of all its bytes. */
  private static final Codec<Object> HASH_CODEC =
      new Codec<>() {
        @Override
        public void writeValue(Object value, ByteWriter output) {
          output.writeInt((Integer) value);
        }

        @Override
        public Object readValue(ByteReader input) {
          return ByteBuffer.wrap(input.getArray(), input.getPosition(), input.getRemaining())
              .hashCode();
        }
      };

  @TempDir Path directory;

  @Test
  void retainsNoSegmentThatItOnlyScans() throws IOException {
    runWithStorage(
        storage -> {
          var history = new VersionHistory(createKey(), storage);
          for (int time = 0; time < VERSION_COUNT; time++) {
            int origin = time == 0 ? 1 : 2;
            history.addVersion(new Version(time, origin, time, new ByteReader(new byte[200])), -1);
          }
          history.unloadSegments();
          long unloadedBytes = history.estimateHeapBytes();

          assertThat(history.findPreviousVersion(1, VERSION_COUNT).logTime).isZero();
          history.removeVersions(1, VERSION_COUNT, version -> version.origin == 1);

          assertThat(history.estimateHeapBytes()).isEqualTo(unloadedBytes);
        });
  }

  @Test
  void updatesTheMatchingKeysInBatches() throws IOException {
    int keyCount = 3000;
    int keyBytes = 1000;
    runWithStorage(
        storage -> {
          var version = new Version(1, 1, 0, new ByteReader(new byte[1]));
          for (int index = 0; index < keyCount; index++) {
            byte[] bytes = ByteBuffer.allocate(keyBytes).putInt(index).array();
            var key = new StateKey().wrapRange(index / 2 * 0x9E3779B97F4A7C15L, bytes, 0, keyBytes);
            storage.appendVersion(key, VersionStorage.FIRST_START, version);
          }
          var pendingIndexes = new HashSet<Integer>();
          var updatedIndexes = new ArrayList<Integer>();

          storage.updateKeys(
              key -> {
                int index = ByteBuffer.wrap(key.array).getInt(key.offset);
                return index % 3 > 0 && pendingIndexes.add(index);
              },
              key -> {
                assertThat(pendingIndexes.size() * keyBytes).isLessThan(1 << 19);
                updatedIndexes.add(ByteBuffer.wrap(key.array).getInt(key.offset));
                pendingIndexes.remove(updatedIndexes.getLast());
                storage.appendVersion(key, VersionStorage.FIRST_START, version);
              });

          assertThat(updatedIndexes).hasSize(keyCount / 3 * 2).doesNotHaveDuplicates();
        });
  }

  /** The strides give equal, ascending, scattered and descending log times. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 37, 59})
  void limitsTheSizeOfStoredSegments(int stride) throws IOException {
    int versionCount = 60;
    int valueBytes = 200_000;
    runWithStorage(
        storage -> {
          var history = new VersionHistory(createKey(), storage);
          var expectedOffsets = new HashMap<Long, Long>();
          for (long offset = 0; offset < versionCount; offset++) {
            long time = offset * stride % versionCount;
            history.addVersion(
                new Version(time, 1, offset, new ByteReader(new byte[valueBytes])), -1);
            history.unloadSegments();
            expectedOffsets.put(time, offset);
          }

          for (long start : storage.readIndex(history.key)) {
            assertThat(storage.readSegment(history.key, start).storedCount * valueBytes)
                .isLessThan(1 << 20);
          }
          expectedOffsets.forEach(
              (time, offset) ->
                  assertThat(history.findPreviousVersion(1, time + 1).offset).isEqualTo(offset));
        });
  }

  /** The first {@code storedCount} versions are in one segment, as in release 0.2.0. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 10, 20, 30, 40, 50, 63})
  void matchesAModelWithTiesAndOversizedSegments(int storedCount) throws IOException {
    var random = new Random(storedCount);
    StateKey key = createKey();
    runWithStore(
        store -> {
          var storage = new VersionStorage(store, storedCount % 2 == 0, 300_000);
          var model = new VersionSegment();
          for (int count = 0; count < storedCount; count++) {
            Version version = createVersion(random, 0, 200_000);
            model.addVersion(version);
            storage.appendVersion(key, VersionStorage.FIRST_START, version);
          }
          assertThat(storage.readPositions(key, VersionStorage.FIRST_START))
              .hasSameSizeAs(model.versions);
          long minTime = 0;
          for (int step = 0; step < 150; step++) {
            var history = new VersionHistory(key, storage);
            for (long time = minTime; time < minTime + 4; time++) {
              int count = model.countVersionsThrough(time);
              assertThat(history.findValue(time, HASH_CODEC, key, new RecentLookups(1)))
                  .isEqualTo(
                      count == 0
                          ? null
                          : model
                              .versions
                              .get(count - 1)
                              .getValue(HASH_CODEC, UnaryOperator.identity()));
            }
            assertSegmentSizesAndReferences(store, storage, key);

            Version version = createVersion(random, minTime, step % 5 == 0 ? 800_000 : 200_000);
            switch (random.nextInt(20)) {
              case 0 -> history.pruneVersions(++minTime);
              case 1, 2 -> {
                long fromTime = minTime + 1;
                history.removeVersions(
                    fromTime, fromTime + 4, other -> other.origin == version.origin);
                model.versions.removeIf(
                    other -> other.logTime >= fromTime && other.origin == version.origin);
              }
              default -> {
                history.addVersion(version, minTime);
                model.addVersion(version);
              }
            }
          }
        });
  }

  @Test
  void findsTheVersionThatFollowsACachedOneAboveTheBudget() throws IOException {
    runWithStore(
        store -> {
          var replaced = new ReplacedVersions(new RestoredState(List.of(), false), TimeResets.NONE);
          var table = new VersionTable(store, HASH_CODEC, 100_000, replaced, false);
          var record = new CurrentRecord(0);
          var cursor = new RecordCursor(record);
          for (int time = 1; time <= 3; time++) {
            var value = new byte[600_000];
            value[value.length - 1] = (byte) time;
            var bytes = new ByteWriter();
            record.setDerived(time, time);
            int start = Records.startRecord(bytes, record, createKey().array, 0, 1);
            bytes.writeBytes(value);
            Records.finishRecord(bytes, start);
            cursor.wrapRange(bytes.getArray(), 0, bytes.getPosition());
            assertThat(cursor.advance()).isTrue();
            table.addVersion(cursor, record, 0);

            Object decoded = table.findValue(createKey(), 10);
            assertThat(decoded).isEqualTo(ByteBuffer.wrap(value).hashCode());
            assertThat(table.findValue(createKey(), 11)).isSameAs(decoded);
          }
        });
  }

  @Test
  void retainsNoOtherPartitionsVersionsInAReset() throws IOException {
    runWithStorage(
        storage -> {
          var history = new VersionHistory(createKey(), storage);
          for (int time = 0; time < VERSION_COUNT; time++) {
            history.addVersion(
                new Version(time, createOrigin(time % 2), time, new ByteReader(new byte[10_000])),
                -1);
          }
          history.unloadSegments();

          history.applyResets(TimeResets.selectResets(List.of(createReset(1, 2))));

          assertThat(history.estimateHeapBytes()).isLessThan(1 << 20);
          assertThat(history.findPreviousVersion(createOrigin(1), VERSION_COUNT).logTime)
              .isEqualTo(2);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 6, 9, 14, 20, 30, 60, 200})
  void matchesAModelAfterResets(int timeCount) throws IOException {
    var random = new Random(timeCount);
    StateKey key = createKey();
    runWithStore(
        store -> {
          var storage = new VersionStorage(store, true);
          var history = new VersionHistory(key, storage);
          var model = new VersionSegment();
          for (int offset = 0; offset < 80; offset++) {
            var version =
                new Version(
                    random.nextInt(timeCount),
                    createOrigin(random.nextInt(6)),
                    offset,
                    new ByteReader(
                        createVersion(random, 0, offset % 5 == 0 ? 800_000 : 200_000)
                            .getEncodedValue()));
            history.addVersion(version, -1);
            model.addVersion(version);
          }
          TimeResets resets =
              TimeResets.selectResets(
                  random
                      .ints(3, 0, 6)
                      .mapToObj(partition -> createReset(partition, random.nextInt(timeCount)))
                      .toList());
          var expectedValues = new TreeMap<Long, Object>();
          expectedValues.put(0L, null);
          for (Version version : model.versions) {
            expectedValues.put(
                resets.limitLogTime(version.origin, version.logTime),
                version.getValue(HASH_CODEC, UnaryOperator.identity()));
          }

          new VersionHistory(key, storage).applyResets(resets);

          var restored = new VersionHistory(key, storage);
          assertThat(restored.isAffectedBy(resets)).isFalse();
          for (long time = 0; time < timeCount; time++) {
            assertThat(restored.findValue(time, HASH_CODEC, key, new RecentLookups(1)))
                .isEqualTo(expectedValues.floorEntry(time).getValue());
          }
          assertSegmentSizesAndReferences(store, storage, key);
        });
  }

  private static void assertSegmentSizesAndReferences(
      KeyedStore store, VersionStorage storage, StateKey key) {
    long partCount = 0;
    for (long start : storage.readIndex(key)) {
      VersionSegment segment = storage.readSegment(key, start);
      assertThat(segment.storedBytes).isLessThan(500_000);
      partCount +=
          segment.versions.stream()
              .mapToLong(
                  version ->
                      Math.ceilDiv(version.getReferencedLength(), VersionStorage.VALUE_PART_BYTES))
              .sum();
    }
    var valueCount = new AtomicLong();
    store
        .getTable("version-values", KeyedStore.NO_LIST)
        .visitKeys(0, _ -> valueCount.incrementAndGet());
    assertThat(valueCount).hasValue(partCount);
  }

  private static int createOrigin(int partition) {
    return Origins.createOrigin(Origins.computeSourceCode("versions"), partition);
  }

  private static Repair createReset(int partition, long timeMillis) {
    return new Repair(0, Repair.Action.RESET_TIME, "versions", partition, null, timeMillis);
  }

  private static Version createVersion(Random random, long minTime, int maxBytes) {
    var value = new byte[random.nextInt(8) == 0 ? 0 : random.nextInt(4, maxBytes)];
    for (int start = 0; start + Integer.BYTES <= value.length; start += 100_000) {
      Bytes.putInt(value, start, random.nextInt());
    }
    return new Version(
        minTime + random.nextInt(4),
        random.nextInt(-1, 5),
        random.nextInt(4),
        new ByteReader(value));
  }

  private static StateKey createKey() {
    byte[] key = {1};
    return new StateKey().wrapRange(KeyHash.computeHash(key, 0, 1), key, 0, 1);
  }

  private void runWithStorage(Consumer<VersionStorage> test) throws IOException {
    runWithStore(store -> test.accept(new VersionStorage(store, true)));
  }

  private void runWithStore(Consumer<KeyedStore> test) throws IOException {
    ObjectStore objects = TestTasks.createStub(ObjectStore.class, Map.of());
    try (var scheduler = new ThreadScheduler("test", 1);
        KeyedStore store =
            new StateBackend(objects, directory, 256 << 20, 0, scheduler)
                .openJob("job")
                .openKeyedStore(KeyGroupRange.ALL, List.of(), "task")) {
      test.accept(store);
    }
  }
}

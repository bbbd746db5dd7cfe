package io.weir.runtime.operator.join;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The records that wait in a temporal join take few blobs, and can keep each partition's order. */
final class WaitingRecordsTest {
  private static final int CHUNK_BYTES = 4096;

  /** The size of a blob's location and index in a checkpoint. */
  private static final int INDEX_ENTRY_BYTES = 30;

  private static final int LARGE_KEY_BYTES = 240;

  private final Set<Blob> storedBlobs = createBlobSet();
  private int referenceCount;
  private int remainingReadCount = Integer.MAX_VALUE;
  private final OperatorContext context = createContext(CHUNK_BYTES);
  private final CurrentRecord record = new CurrentRecord(0);
  private final List<List<Long>> releasedOffsets = List.of(new ArrayList<>(), new ArrayList<>());

  /** Each pass leaves one record. With a delay, it also releases some of the other partition. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void keepsTheBlobCountProportionalToTheWaitingBytes(int otherDelay) {
    var waiting = new WaitingRecords(context, false);
    for (int time = 0; time < 2000; time++) {
      appendRecord(waiting, 0, time, time + 1_000_000);
      for (int count = 0; otherDelay > 0 && count < 20; count++) {
        appendRecord(waiting, 1, time, time + otherDelay);
      }
      releaseRecords(waiting, time);
    }
    var blobIndexes = new ArrayList<Integer>();
    waiting.writeRecords(new SnapshotWriter(1, context.storage()), blobIndexes);
    assertThat((long) blobIndexes.size()).isLessThan(4 * waiting.getByteCount() / CHUNK_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsTheOrderOfPartitionsWhoseLogTimesDecrease(long seed) {
    var random = new Random(seed);
    var waiting = new WaitingRecords(context, true);
    for (int time = 0; time < 3000; time++) {
      appendRecord(waiting, random.nextInt(2), time, time + (random.nextInt(200) == 0 ? 500 : 0));
      if (random.nextInt(10) == 0) {
        releaseRecords(waiting, time);
      }
    }
    releaseRecords(waiting, Times.END);
    assertThat(releasedOffsets).allSatisfy(offsets -> assertThat(offsets).isSorted());
    assertThat(releasedOffsets.stream().mapToInt(List::size).sum()).isEqualTo(3000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void writesEachRecordAtMostThreeTimesWhileTheVersionsAdvance(long seed) {
    var random = new Random(seed);
    var waiting = new WaitingRecords(createContext(64 << 20), false);
    int lagMillis = 2000 + random.nextInt(20_000);
    long inputBytes = 0;
    long writtenBytes = 0;
    for (int checkpointId = 1, time = 0; checkpointId <= 500; checkpointId++) {
      inputBytes -= waiting.getByteCount();
      for (int end = time + random.nextInt(200); time < end; time++) {
        int origin = random.nextInt(2);
        appendRecord(waiting, origin, time, time + 10 * origin);
      }
      inputBytes += waiting.getByteCount();
      releaseRecords(waiting, time - lagMillis);
      var snapshot = new SnapshotWriter(checkpointId, context.storage());
      waiting.writeRecords(snapshot, new ArrayList<>());
      List<Blob> blobs = snapshot.finishSnapshot(0, 0, null).blobs();
      assertThat(blobs.stream().mapToLong(Blob::getLength).sum()).isEqualTo(waiting.getByteCount());
      for (Blob blob : blobs) {
        writtenBytes += storedBlobs.add(blob) ? blob.getLength() : 0;
      }
      // The store keeps only what the latest checkpoint refers to.
      storedBlobs.retainAll(
          blobs.stream().collect(toCollection(WaitingRecordsTest::createBlobSet)));
    }

    assertThat(writtenBytes).isLessThanOrEqualTo(3 * inputBytes);
  }

  /** A task gets about 1.7 KB in each of 10 checkpoints per second. */
  @ParameterizedTest
  @ValueSource(ints = {64 << 10, 256 << 10, 512 << 10})
  void storesAtMostThreeTimesTheInputForALagOfFiveMinutes(int memoryBytes) {
    double addedRatio = measureStoredRatio(memoryBytes, 3000) - measureStoredRatio(memoryBytes, 1);

    assertThat(addedRatio).isLessThanOrEqualTo(3);
  }

  /** Combining would add a third write, and save few index entries. */
  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 512 << 10})
  void storesAtMostThreeTimesTheInputInTotalForALagOfThirtySeconds(int memoryBytes) {
    assertThat(measureStoredRatio(memoryBytes, 300)).isLessThanOrEqualTo(3);
  }

  /** The lag lets chunks be combined, and the disorder releases records from their middle. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsEachRecordOnceWhileChunksAreCombinedAndSplit(long seed) {
    var random = new Random(seed);
    boolean keepsOrder = seed % 2 == 0;
    OperatorContext smallContext = createContext(1024 << random.nextInt(10));
    var waiting = new WaitingRecords(smallContext, keepsOrder);
    int recordCount = 12_000;
    int maxBlobBytes = 0;
    for (int time = 0; time < recordCount; time++) {
      int disorder = random.nextInt(300) == 0 ? random.nextInt(4000) - 2000 : 0;
      appendRecord(waiting, random.nextInt(2), time, time + disorder, LARGE_KEY_BYTES);
      if (random.nextInt(50) == 0) {
        releaseRecords(waiting, time - 4000);
      }
      if (random.nextInt(200) == 0) {
        var offsets = new ArrayList<Long>();
        releasedOffsets.forEach(offsets::addAll);
        var cursor = new RecordCursor(record);
        for (Blob blob : takeSnapshot(waiting)) {
          maxBlobBytes = Math.max(maxBlobBytes, blob.getLength());
          cursor.wrapRange(blob.readBytes(), 0, blob.getLength());
          while (cursor.advance()) {
            offsets.add(record.offset);
          }
        }
        Collections.sort(offsets);
        assertThat(offsets).isEqualTo(LongStream.rangeClosed(0, time).boxed().toList());
      }
    }
    releaseRecords(waiting, Times.END);
    waiting.releaseBlobs();

    assertThat(maxBlobBytes).isGreaterThanOrEqualTo(256 << 10);
    assertThat(releasedOffsets.stream().flatMap(List::stream).sorted().toList())
        .isEqualTo(LongStream.range(0, recordCount).boxed().toList());
    if (keepsOrder) {
      assertThat(releasedOffsets).allSatisfy(offsets -> assertThat(offsets).isSorted());
    }
    assertThat(referenceCount).isZero();
  }

  @Test
  void releasesEachBlobThatItCreates() {
    var waiting = new WaitingRecords(context, false);
    for (int time = 0; time < 2000; time++) {
      appendRecord(waiting, 0, time, time + (time < 1000 ? 5 : 500));
      waiting.writeRecords(new SnapshotWriter(time + 1, context.storage()), new ArrayList<>());
      releaseRecords(waiting, time);
    }

    waiting.releaseBlobs();

    assertThat(referenceCount).isZero();
  }

  /** A pass reads a chunk to release its records, or to merge it with the next one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void releasesEachBlobAfterAFailedRead(int successfulReadCount) {
    var waiting = new WaitingRecords(context, false);
    for (int offset = 0; offset < 1000; offset++) {
      appendRecord(waiting, 0, offset, offset % 10 == 0 ? 2 : 0);
    }
    remainingReadCount = successfulReadCount;

    assertThatThrownBy(() -> releaseRecords(waiting, 1)).hasMessage("injected");
    waiting.releaseBlobs();

    assertThat(referenceCount).isZero();
  }

  /** The released and the kept records have buffers of the tail's size. */
  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 700 << 10, 1400 << 10})
  void keepsItsBuffersWithinHalfOfTheTasksMemory(int memoryBytes) {
    var waiting = new WaitingRecords(createContext(memoryBytes), false);
    for (int offset = 0; waiting.getByteCount() < memoryBytes; offset++) {
      appendRecord(waiting, 0, offset, 0);
    }
    assertThat(3 * waiting.getTail().getArray().length).isLessThan(memoryBytes / 2);
  }

  /** Returns the blob and index bytes per input byte, from 400 checkpoints after a backlog on. */
  private double measureStoredRatio(int memoryBytes, int lagCheckpointCount) {
    var random = new Random(memoryBytes);
    var waiting = new WaitingRecords(createContext(memoryBytes), false);
    long inputBytes = 0;
    long storedBytes = 0;
    for (int time = -lagCheckpointCount; time < 1000; time++) {
      long previousBytes = waiting.getByteCount();
      for (int count = 3 + random.nextInt(8); count > 0; count--) {
        appendRecord(waiting, random.nextInt(2), 0, time, LARGE_KEY_BYTES);
      }
      if (time >= -1) {
        long addedBytes = waiting.getByteCount() - previousBytes;
        releaseRecords(waiting, time + 1 - lagCheckpointCount);
        List<Blob> blobs = takeSnapshot(waiting);
        long checkpointBytes = (long) INDEX_ENTRY_BYTES * blobs.size();
        for (Blob blob : blobs) {
          checkpointBytes += storedBlobs.add(blob) ? blob.getLength() : 0;
        }
        storedBlobs.retainAll(
            blobs.stream().collect(toCollection(WaitingRecordsTest::createBlobSet)));
        inputBytes += time >= 400 ? addedBytes : 0;
        storedBytes += time >= 400 ? checkpointBytes : 0;
      }
    }
    return (double) storedBytes / inputBytes;
  }

  private List<Blob> takeSnapshot(WaitingRecords waiting) {
    var snapshot = new SnapshotWriter(1, context.storage());
    waiting.writeRecords(snapshot, new ArrayList<>());
    return snapshot.finishSnapshot(0, 0, null).blobs();
  }

  private OperatorContext createContext(long memoryBytes) {
    return TestTasks.createContext(
        new RestoredState(List.of(), false),
        TestTasks.createStub(
            JobStorage.class,
            Map.of(
                "createBlob",
                (InvocationHandler) (_, _, arguments) -> createBlob((byte[]) arguments[0]))),
        TestTasks.createStub(Scheduler.class, Map.of()),
        memoryBytes);
  }

  private void appendRecord(WaitingRecords waiting, int origin, long offset, long logTime) {
    appendRecord(waiting, origin, offset, logTime, 1);
  }

  private void appendRecord(
      WaitingRecords waiting, int origin, long offset, long logTime, int keyBytes) {
    record.origin = origin;
    record.offset = offset;
    record.logTime = logTime;
    var tail = waiting.getTail();
    Records.finishRecord(tail, Records.startRecord(tail, record, new byte[keyBytes], 0, keyBytes));
  }

  private void releaseRecords(WaitingRecords waiting, long logTime) {
    var cursor = new RecordCursor(record);
    waiting.startPass();
    while (waiting.releaseRecords(logTime, cursor)) {
      while (cursor.advance()) {
        assertThat(record.logTime).isLessThan(logTime);
        releasedOffsets.get(record.origin).add(record.offset);
      }
    }
  }

  private static Set<Blob> createBlobSet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }

  private Blob createBlob(byte[] bytes) {
    referenceCount++;
    return TestTasks.createStub(
        Blob.class,
        Map.of(
            "getLength",
            bytes.length,
            "readBytes",
            (InvocationHandler)
                (_, _, _) -> {
                  if (remainingReadCount-- == 0) {
                    throw new IllegalStateException("injected");
                  }
                  return bytes;
                },
            "shareStoredRange",
            (InvocationHandler)
                (blob, _, arguments) -> {
                  var source = (Blob) arguments[0];
                  int start = (int) arguments[1];
                  assertThat(ByteBuffer.wrap(source.readBytes(), start, bytes.length))
                      .isEqualTo(ByteBuffer.wrap(bytes));
                  return storedBlobs.contains(source) && storedBlobs.add((Blob) blob);
                },
            "releaseBlob",
            (InvocationHandler) (_, _, _) -> referenceCount--));
  }
}

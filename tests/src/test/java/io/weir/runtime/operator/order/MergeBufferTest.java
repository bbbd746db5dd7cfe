package io.weir.runtime.operator.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What checkpoints write of the records that wait for a lagging input. */
final class MergeBufferTest {
  private static final int CHECKPOINT_COUNT = 400;
  private static final int TICK_COUNT = 3;
  private static final Stamp MAX_STAMP = new Stamp(Long.MAX_VALUE, 0);

  /** The records that the buffer must hold, by stamp and then by arrival. */
  private final TreeMap<Stamp, ArrayDeque<byte[]>> expectedRecords = new TreeMap<>();

  static IntStream streamSeeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void storesAtMostThreeTimesTheWaitingBytesAndKeepsTheirOrder(int seed, @TempDir Path directory)
      throws IOException {
    var random = new Random(seed);
    boolean spills = seed % 2 == 1;
    long memoryBytes = spills ? (256 << 10) << random.nextInt(3) : 256 << 20;
    int lagRounds = seed % 3 == 0 ? CHECKPOINT_COUNT : 20 + random.nextInt(200);
    int disorderRounds = 1 + random.nextInt(10);
    int maxRecordCount = 20 + random.nextInt(60);
    try (var scheduler = new ThreadScheduler("test", 1)) {
      var store = new MemoryStore(() -> {});
      JobStorage storage = new StateBackend(store, directory, 4 << 20, 0, scheduler).openJob("job");
      var buffer = new MergeBuffer(storage, () -> memoryBytes);
      long inputBytes = 0;
      long storedBytes = 0;
      for (int checkpointId = 1; checkpointId <= CHECKPOINT_COUNT; checkpointId++) {
        int recordCount = random.nextInt(50) == 0 ? 400 : random.nextInt(maxRecordCount);
        for (int index = 0; index < recordCount; index++) {
          var stamp =
              new Stamp(checkpointId + random.nextInt(disorderRounds), random.nextInt(TICK_COUNT));
          inputBytes += addRecord(buffer, stamp, random);
        }
        buffer.finishRun();
        long readBytes = storage.getReadBytes();
        assertRelease(buffer, new Stamp(checkpointId - lagRounds, random.nextInt(TICK_COUNT)));
        var writer = new SnapshotWriter(checkpointId, storage);
        buffer.writeRecords(writer, new ArrayList<>());
        TaskSnapshot snapshot = writer.finishSnapshot(0, 0, null);
        storedBytes += storage.writeCheckpoint(checkpointId, 0, List.of(snapshot));
        snapshot.releaseBlobs();
        if (!spills) {
          assertThat(storage.getReadBytes()).as("bytes read from the store").isEqualTo(readBytes);
        }
        if (random.nextInt(40) == 0) {
          storage.collectGarbage(checkpointId, 1);
          assertRestore(storage, checkpointId);
        }
      }
      assertRelease(buffer, MAX_STAMP);

      assertThat(buffer.getByteCount()).isZero();
      assertThat(storedBytes).as("bytes of all checkpoints").isLessThanOrEqualTo(3 * inputBytes);
    }
  }

  private int addRecord(MergeBuffer buffer, Stamp stamp, Random random) {
    var value = new byte[8 + random.nextInt(400)];
    random.nextBytes(value);
    var record = new ByteWriter();
    int start = Records.startRecord(record, new CurrentRecord(0), value, 0, value.length);
    Records.finishStampedRecord(record, start, stamp);
    buffer.addRecord(record.getArray(), start, stamp);
    expectedRecords.computeIfAbsent(stamp, _ -> new ArrayDeque<>()).add(record.toByteArray());
    return record.getPosition();
  }

  private void assertRelease(MergeBuffer buffer, Stamp frontier) {
    assertThat(releaseRecords(buffer, frontier)).isEqualTo(concatenateExpectedRecords(frontier));
    expectedRecords.headMap(frontier).clear();
  }

  private void assertRestore(JobStorage storage, long checkpointId) throws IOException {
    var restored = new MergeBuffer(storage, () -> 256 << 20);
    for (Blob blob : storage.readCheckpoint(checkpointId, 0).getFirst().blobs()) {
      byte[] records = blob.readBytes();
      for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
        restored.addRecord(records, start, Records.getStamp(records, start));
      }
    }
    restored.finishRun();
    assertThat(releaseRecords(restored, MAX_STAMP))
        .as("records of checkpointId=%d", checkpointId)
        .isEqualTo(concatenateExpectedRecords(MAX_STAMP));
  }

  private ByteBuffer concatenateExpectedRecords(Stamp frontier) {
    var output = new ByteWriter();
    for (ArrayDeque<byte[]> records : expectedRecords.headMap(frontier).values()) {
      records.forEach(record -> output.writeBytes(record, 0, record.length));
    }
    return ByteBuffer.wrap(output.toByteArray());
  }

  private static ByteBuffer releaseRecords(MergeBuffer buffer, Stamp frontier) {
    var output = new ByteWriter();
    while (buffer.hasRecordBefore(frontier)) {
      var chunk = new ByteWriter();
      buffer.releaseRecords(frontier, chunk);
      output.writeBytes(chunk.getArray(), 0, chunk.getPosition());
    }
    return ByteBuffer.wrap(output.toByteArray());
  }
}

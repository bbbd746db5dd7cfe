package io.weir.runtime.operator.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.state.Blob;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What checkpoints write of the records that wait for the offsets of a lagging path. */
final class RecordSegmentsTest {
  private static final int CHECKPOINT_COUNT = 200;
  private static final int OFFSETS_PER_CHECKPOINT = 20;
  private static final int CHUNK_BYTES = 256 << 10;

  /** Each such offset takes the lagging path. */
  private static final int DELAYED_OFFSET_PERIOD = 10;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void storesAtMostThreeTimesTheWaitingBytes(int seed) throws IOException {
    assertStoredBytes(new Random(seed), false);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void storesAtMostThreeTimesTheSpilledBytes(int seed) throws IOException {
    assertStoredBytes(new Random(seed), true);
  }

  private void assertStoredBytes(Random random, boolean spills) throws IOException {
    int originCount = 1 + random.nextInt(3);
    int keyCount = 1 + random.nextInt(100);
    int lagOffsets = OFFSETS_PER_CHECKPOINT * (40 + random.nextInt(80));
    try (var scheduler = new ThreadScheduler("test", 1)) {
      var store = new MemoryStore(() -> {});
      JobStorage storage = new StateBackend(store, directory, 4 << 20, 0, scheduler).openJob("job");
      var buffer = new ReorderBuffer();
      var segments = new RecordSegments(storage);
      var spilled = new SpilledRecords(storage, CHUNK_BYTES);
      long storedBytes = 0;
      long offset = 0;
      var input = new ByteWriter();
      var released = new ByteWriter();
      for (int checkpointId = 1; checkpointId <= CHECKPOINT_COUNT; checkpointId++) {
        for (; offset < (long) checkpointId * OFFSETS_PER_CHECKPOINT; offset++) {
          long arrivingOffset = offset % DELAYED_OFFSET_PERIOD == 0 ? offset - lagOffsets : offset;
          for (int origin = 0; origin < originCount && arrivingOffset >= 0; origin++) {
            byte[] record = createRecord(origin, arrivingOffset, random.nextInt(keyCount), random);
            buffer.addRecord(record, 0);
            input.writeBytes(record);
          }
        }
        long frontier = Math.max(0, offset - lagOffsets - random.nextInt(5));
        if (spilled.isEmpty()) {
          var _ = buffer.releaseRecords(_ -> frontier, released);
        } else {
          var _ = spilled.releaseRecords(_ -> frontier, buffer, released);
        }
        if (spills && buffer.getHeldRecords().getPosition() > CHUNK_BYTES) {
          spilled.spillRecords(buffer);
        }
        var blobs = new ArrayList<>(spilled.listBlobs());
        blobs.addAll(segments.updateBlobs(buffer.getHeldRecords()));
        storedBytes +=
            storage.writeCheckpoint(
                checkpointId, 0, List.of(new TaskSnapshot(0, 0, new byte[0], blobs, null)));
        if (random.nextInt(10) == 0) {
          storage.collectGarbage(checkpointId, 1);
          ByteBuffer stored = readRecords(storage, checkpointId);
          assertThat(
                  stored.slice((int) spilled.getByteCount(), buffer.getHeldRecords().getPosition()))
              .isEqualTo(ByteBuffer.wrap(buffer.getHeldRecords().toByteArray()));
          assertThat(sumHashes(stored.array()) + sumHashes(released.toByteArray()))
              .as("the stored and the released records")
              .isEqualTo(sumHashes(input.toByteArray()));
        }
      }

      assertThat(storedBytes)
          .as("bytes of all checkpoints")
          .isLessThanOrEqualTo(3L * input.getPosition());
    }
  }

  private static long sumHashes(byte[] records) {
    long sum = 0;
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      sum += ByteBuffer.wrap(records, start, Records.getLength(records, start)).hashCode();
    }
    return sum;
  }

  private static ByteBuffer readRecords(JobStorage storage, long checkpointId) throws IOException {
    var records = new ByteWriter();
    for (Blob blob : storage.readCheckpoint(checkpointId, 0).getFirst().blobs()) {
      records.writeBytes(blob.readBytes(), 0, blob.getLength());
    }
    return ByteBuffer.wrap(records.toByteArray());
  }

  private static byte[] createRecord(int origin, long offset, int key, Random random) {
    var current = new CurrentRecord(0);
    current.origin = origin;
    current.offset = offset;
    var output = new ByteWriter();
    int start = Records.startRecord(output, current, new byte[] {(byte) key}, 0, 1);
    var value = new byte[random.nextInt(400)];
    random.nextBytes(value);
    output.writeBytes(value, 0, value.length);
    Records.finishRecord(output, start);
    return output.toByteArray();
  }
}

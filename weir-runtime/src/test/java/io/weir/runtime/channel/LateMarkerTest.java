package io.weir.runtime.channel;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.net.Link;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A channel whose receiver has taken its snapshot, and whose sender has not started. */
final class LateMarkerTest {
  private final ArrayDeque<byte[]> sentFrames = new ArrayDeque<>();
  private final ArrayDeque<byte[]> grants = new ArrayDeque<>();
  private final RecordCursor cursor = new RecordCursor(new CurrentRecord(0));
  private OutputChannel output;
  private InputChannel input;
  private int readCount;

  @ParameterizedTest
  @CsvSource({"2000,20", "2000,5000", "50000,20", "50000,300", "50000,5000", "2000000,400000"})
  void boundsTheRecordingAndResumesAtTheMarker(
      int memoryBytes, int recordBytes, @TempDir Path directory) throws IOException {
    JobStorage storage =
        new StateBackend(
                createStub(ObjectStore.class, Map.of()),
                directory,
                1 << 20,
                createStub(Scheduler.class, Map.of()))
            .openJob("job");
    output = new OutputChannel(createContext(sentFrames, storage), 16 * 1024, _ -> {});
    input =
        new InputChannel(
            createContext(grants, storage),
            new CreditWindow(() -> memoryBytes, 1, false),
            new RecordingBudget(() -> memoryBytes));
    input.openChannel();
    ChannelState recorded = input.captureState();

    var random = new Random(memoryBytes + recordBytes);
    long maxRecordedBytes = RecordingBudget.MAX_RECORDED_BYTES + memoryBytes;
    int writtenCount = 0;
    while (!output.isBlocked() && (long) writtenCount * recordBytes <= maxRecordedBytes) {
      writeRecord(random, recordBytes);
      writtenCount++;
      transferFrames();
    }

    long recordedBytes = recorded.frames().stream().mapToLong(Blob::getLength).sum();
    assertThat(output.isBlocked()).as("backpressure").isTrue();
    assertThat(recordedBytes).as("recordedBytes").isBetween(2L * memoryBytes, maxRecordedBytes);
    long overheadBytes = (long) recorded.frames().size() * RecordingBudget.BLOB_OVERHEAD_BYTES;
    assertThat(recordedBytes - measureFileBytes(directory) + overheadBytes)
        .as("heapBytes")
        .isLessThanOrEqualTo(3L * memoryBytes);

    output.flushProgress(0, OutputChannel.FlushMode.FORCE_RECORDS);
    input.acceptMarker();
    transferFrames();
    assertThat(readCount).isEqualTo(writtenCount);
  }

  private void writeRecord(Random random, int length) {
    var value = new byte[length];
    random.nextBytes(value);
    int start = Records.startBareRecord(output.getBatch());
    output.getBatch().writeBytes(value);
    Records.finishRecord(output.getBatch(), start);
    if (output.isBatchFull()) {
      output.flushBatch(0);
    }
  }

  private void transferFrames() {
    do {
      while (!grants.isEmpty()) {
        output.acceptGrant(grants.remove());
      }
      while (!sentFrames.isEmpty()) {
        input.acceptFrame(sentFrames.remove());
      }
      while (input.openRecords(cursor)) {
        for (; cursor.hasNext(); readCount++) {
          cursor.readBareRecord();
        }
        input.closeRecords(cursor);
      }
    } while (!grants.isEmpty());
  }

  private static ChannelContext createContext(ArrayDeque<byte[]> messages, JobStorage storage) {
    InvocationHandler send = (_, _, arguments) -> messages.add((byte[]) arguments[0]);
    return new ChannelContext(
        new ChannelId(1, 1, 0, 0, 0),
        createStub(Link.class, Map.of("sendMessage", send)),
        false,
        FrameDeferral.Policy.NEVER,
        () -> 0,
        null,
        storage,
        new TaskSignals(),
        () -> {});
  }

  private static long measureFileBytes(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}

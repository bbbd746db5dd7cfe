package io.weir.runtime.channel;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.io.Bytes;
import io.weir.api.store.ObjectStore;
import io.weir.api.transport.EdgeLog;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.net.Link;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores both ends of one channel. It changes the process's format version. */
@Isolated
final class ChannelRestoreTest {
  private static final ChannelId FIRST_ID = new ChannelId(1_800_000_000_000L, 1, 0, 2, 3);
  private static final int FRAGMENT_LENGTH = 200;

  private final ArrayDeque<byte[]> sentFrames = new ArrayDeque<>();
  private final ArrayDeque<byte[]> grants = new ArrayDeque<>();
  private final ArrayDeque<Runnable> logOperations = new ArrayDeque<>();
  private final List<byte[]> logBatches = new ArrayList<>();
  private final RecordCursor cursor = new RecordCursor(new CurrentRecord(0));
  private final List<Integer> readHashes = new ArrayList<>();
  private JobStorage storage;
  private EdgeLog log;
  private OutputChannel output;
  private InputChannel input;
  private int attempt;
  private int windowBytes = 1000;

  @BeforeEach
  void openStorage(@TempDir Path directory) throws IOException {
    storage =
        new StateBackend(
                createStub(ObjectStore.class, Map.of()),
                directory,
                1 << 20,
                createStub(Scheduler.class, Map.of()))
            .openJob("job");
  }

  @AfterEach
  void resetFormatVersion() {
    FormatVersion.initializeActive(FormatVersion.getLatest());
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  /** Half of the seeds finalize the format on the way, and a quarter use an edge log. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void deliversEachRecordOnceAndInOrderAcrossRestores(int seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    FormatVersion.initializeActive(seed % 2 == 0 ? 4 : 5);
    log = seed % 8 < 2 ? createLog() : null;
    var writtenHashes = new ArrayList<Integer>();
    restoreChannel(List.of(), 0, List.of());
    for (int step = 0; step < 1500; step++) {
      switch (random.nextInt(12)) {
        case 0, 1 -> {
          if (!output.isBlocked()) {
            int maxLength = log != null && random.nextInt(30) == 0 ? 1_200_000 : 16 << step % 10;
            writtenHashes.add(writeRecord(random, random.nextInt(maxLength)));
          }
        }
        case 2 -> windowBytes = CreditWindow.MIN_BYTES << random.nextInt(5);
        case 3 -> {
          if (random.nextInt(4) == 0) {
            checkpointAndRestore();
          }
        }
        default -> advanceChannel(random.nextInt(4));
      }
      if (step == 1000) {
        FormatVersion.raiseActive(5);
      }
    }
    output.flushBatch(0);
    drainChannel();
    assertThat(readHashes).isEqualTo(writtenHashes);
  }

  /** Neither end has a blob above a fragment's size, and no small record waits beside it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void sendsALargeRecordAloneAndInFragments(int seed) {
    var random = new Random(seed);
    FormatVersion.initializeActive(seed % 2 == 0 ? 4 : 5);
    windowBytes = 16_000 << random.nextInt(8);
    var writtenHashes = new ArrayList<Integer>();
    restoreChannel(List.of(), 0, List.of());
    for (int round = 0; round < 3; round++) {
      for (int count = random.nextInt(4); count > 0; count--) {
        writtenHashes.add(writeRecord(random, random.nextInt(500)));
      }
      writtenHashes.add(
          writeRecord(random, Records.LARGE_RECORD_BYTES + random.nextInt(1, 500_000)));
      random.ints(random.nextInt(100), 0, 4).forEach(this::advanceChannel);
      assertThat(checkpointAndRestore()).allMatch(frame -> frame.length <= 64 * 1024);
    }
    drainChannel();
    assertThat(readHashes).isEqualTo(writtenHashes);
  }

  @Test
  void writesTheFormerLayoutUntilTheFormatIsFinalized() {
    byte[] frame = createFrame(new Random(1), 0, 1000);
    FormatVersion.initializeActive(4);
    assertThat(Fragments.splitFrame(FIRST_ID, frame, FRAGMENT_LENGTH))
        .containsExactlyElementsOf(splitUnchecked(frame));
  }

  /** The frames have equal lengths, and half of them end with a full fragment. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsNoRecordFromMisorderedFragments(int seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    int length = 164 * (3 + random.nextInt(4)) + seed % 2 * random.nextInt(164);
    List<byte[]> frames = Stream.generate(() -> createFrame(random, 0, length)).limit(2).toList();
    var fragments = new ArrayList<byte[]>();
    frames.forEach(
        frame -> fragments.addAll(Fragments.splitFrame(FIRST_ID, frame, FRAGMENT_LENGTH)));
    int index = random.nextInt(fragments.size() / 2 - 1);
    switch (seed % 5) {
      case 0 -> Collections.swap(fragments, index, index + 1);
      case 1 -> Collections.swap(fragments, index, index + fragments.size() / 2);
      case 2 -> fragments.remove(index);
      case 3 -> fragments.add(index + 1, frames.getLast());
      default -> fragments.get(index)[FRAGMENT_LENGTH - 1]++;
    }
    int storedCount = random.nextInt(fragments.size());
    restoreChannel(
        fragments.subList(0, storedCount), 0, fragments.subList(storedCount, fragments.size()));
    assertRefusal();
  }

  /** With 516 bytes, the byte counts of the misordered fragments add up. */
  @ParameterizedTest
  @ValueSource(ints = {516, 600})
  void refusesAFormerCheckpointWithACombinersFragmentsWithinAFrame(int length) {
    var random = new Random(1);
    List<byte[]> interrupted = splitUnchecked(createFrame(random, 0, length));
    var unsent = new ArrayList<>(splitUnchecked(createFrame(random, Times.UNKNOWN, length)));
    unsent.addAll(interrupted.subList(1, interrupted.size()));
    restoreChannel(interrupted.subList(0, 1), 0, unsent);
    assertRefusal();
  }

  @Test
  void refusesAFormerCheckpointWithAWronglyJoinedFrame() {
    var random = new Random(1);
    byte[] joined = createFrame(random, 0, 600);
    System.arraycopy(createFrame(random, Times.UNKNOWN, 600), 0, joined, 172, 600 - 172);
    restoreChannel(List.of(joined), 0, List.of());
    assertRefusal();
  }

  @Test
  void refusesAFormerCheckpointWithShiftedFragments() {
    var fragments = new ArrayList<byte[]>();
    for (int index = 0; index < 2; index++) {
      byte[] frame = createFrame(new Random(index), 0, 516);
      Arrays.fill(frame, 100, frame.length, (byte) 0);
      fragments.addAll(splitUnchecked(frame));
    }
    restoreChannel(List.of(), 0, fragments.subList(1, fragments.size()));
    assertRefusal();
  }

  @Test
  void continuesAFormerCheckpointWithACombinersWholeFrameWithinAFrame() {
    var random = new Random(1);
    List<byte[]> interrupted = splitUnchecked(createFrame(random, 0, 600));
    var unsent = new ArrayList<>(interrupted.subList(1, interrupted.size()));
    unsent.addFirst(createFrame(random, Times.UNKNOWN, 100));
    restoreChannel(interrupted.subList(0, 1), 0, unsent);
    drainChannel();
    assertThat(readHashes).hasSize(2);
  }

  private void assertRefusal() {
    assertThatThrownBy(this::drainChannel)
        .hasMessageContainingAll("from task=2 to task=3 is corrupt", "weir job rewind");
    assertThat(readHashes).isEmpty();
  }

  /** Returns the stored frames of both ends. */
  private List<byte[]> checkpointAndRestore() {
    output.flushProgress(0, OutputChannel.FlushMode.FORCE_RECORDS);
    ChannelState unsent = output.sendMarker(new Marker(1, 1, 0, 0));
    ChannelState received = input.captureState();
    while (!sentFrames.isEmpty()) {
      advanceChannel(0);
    }
    List<byte[]> receivedFrames = readFrames(received);
    List<byte[]> unsentFrames = readFrames(unsent);
    restoreChannel(receivedFrames, received.position(), unsentFrames);
    return Stream.concat(receivedFrames.stream(), unsentFrames.stream()).toList();
  }

  private void restoreChannel(List<byte[]> received, int position, List<byte[]> unsent) {
    if (output != null) {
      output.releaseFrames();
      input.releaseFrames();
    }
    grants.clear();
    logOperations.clear();
    attempt++;
    output = new OutputChannel(createContext(sentFrames), 4096, _ -> {});
    output.restoreState(new ChannelState(unsent.stream().map(storage::createBlob).toList(), 0));
    input =
        new InputChannel(
            createContext(grants),
            new CreditWindow(() -> windowBytes, 1, false),
            new RecordingBudget(() -> windowBytes));
    if (!received.isEmpty()) {
      input.restoreState(
          new ChannelState(received.stream().map(storage::createBlob).toList(), position));
    }
    input.openChannel();
  }

  private void drainChannel() {
    while (output.hasUnsentFrames() || !sentFrames.isEmpty() || input.hasFrames()) {
      IntStream.range(0, 4).forEach(this::advanceChannel);
    }
  }

  /** Delivers a frame, a grant or a result of the log, or reads a record. */
  private void advanceChannel(int kind) {
    if (kind == 0 && !sentFrames.isEmpty()) {
      byte[] frame = sentFrames.remove();
      if (Frames.getType(frame) == Frames.MARKER) {
        input.acceptMarker();
      } else {
        input.acceptFrame(frame);
      }
    } else if (kind == 1 && !grants.isEmpty()) {
      output.acceptGrant(grants.remove());
    } else if (kind == 2 && !logOperations.isEmpty()) {
      logOperations.removeLast().run();
      output.sendFrames();
    } else if (kind == 3 && input.openRecords(cursor)) {
      if (cursor.hasNext()) {
        var value = cursor.readBareRecord();
        int start = value.getPosition();
        readHashes.add(
            Arrays.hashCode(
                Arrays.copyOfRange(value.getArray(), start, start + value.getRemaining())));
      }
      input.closeRecords(cursor);
    }
  }

  private int writeRecord(Random random, int length) {
    var value = new byte[length];
    random.nextBytes(value);
    int start = Records.startBareRecord(output.getBatch());
    output.getBatch().writeBytes(value);
    Records.finishRecord(output.getBatch(), start);
    if (length > Records.LARGE_RECORD_BYTES) {
      output.flushLargeRecord(0);
    } else if (output.isBatchFull()) {
      output.flushBatch(0);
    }
    return Arrays.hashCode(value);
  }

  private ChannelContext createContext(ArrayDeque<byte[]> messages) {
    InvocationHandler send = (_, _, arguments) -> messages.add((byte[]) arguments[0]);
    return new ChannelContext(
        new ChannelId(
            FIRST_ID.jobSequence(), attempt, 0, FIRST_ID.sourceTask(), FIRST_ID.targetTask()),
        createStub(Link.class, Map.of("sendMessage", send)),
        true,
        FrameDeferral.Policy.NEVER,
        () -> 0,
        log,
        storage,
        new TaskSignals(),
        () -> {});
  }

  /** Its operations complete in reverse order. */
  private EdgeLog createLog() {
    InvocationHandler append =
        (_, _, arguments) -> {
          logBatches.add((byte[]) arguments[1]);
          long position = logBatches.size() - 1;
          return CompletableFuture.supplyAsync(() -> position, logOperations::add);
        };
    InvocationHandler read =
        (_, _, arguments) ->
            CompletableFuture.supplyAsync(
                () -> logBatches.get(Math.toIntExact((Long) arguments[0])), logOperations::add);
    return createStub(EdgeLog.class, Map.of("appendBatch", append, "readBatch", read));
  }

  private static List<byte[]> readFrames(ChannelState state) {
    return state.frames().stream().map(blob -> blob.readBytes().clone()).toList();
  }

  /** Returns a DATA frame with one record. */
  private static byte[] createFrame(Random random, long time, int length) {
    var frame = new byte[length];
    random.nextBytes(frame);
    Frames.writeHeader(FIRST_ID, Frames.DATA, frame);
    Bytes.putLong(frame, Frames.TIME, time);
    Bytes.putInt(frame, Frames.RECORDS_END, length);
    Bytes.putInt(frame, Frames.RECORDS, length - Frames.RECORDS);
    return frame;
  }

  /** Returns the fragments of format versions 1 to 4. */
  private static List<byte[]> splitUnchecked(byte[] frame) {
    int headerLength = 28;
    var fragments = new ArrayList<byte[]>();
    for (int start = 0; start < frame.length; start += FRAGMENT_LENGTH - headerLength) {
      int length = Math.min(FRAGMENT_LENGTH - headerLength, frame.length - start);
      byte[] fragment = Frames.createFrame(FIRST_ID, (byte) 1, headerLength + length);
      Bytes.putInt(fragment, 24, frame.length);
      System.arraycopy(frame, start, fragment, headerLength, length);
      fragments.add(fragment);
    }
    return fragments;
  }
}

package io.weir.runtime.operator.sink;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.IncrementalWriter;
import io.weir.api.connector.Sink;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs one shard in virtual time, with a writer that records what precedes each commit. */
final class PreparedOutputTest {
  private static final int MEMORY_BYTES = 64 * 1024;
  private static final int CHUNK_BYTES = 1024;
  private static final int PACK_CHUNK_COUNT = MEMORY_BYTES / 4 / CHUNK_BYTES;

  /** A pack may exceed a limit, and has a length for each chunk. */
  private static final int MAX_CALL_BYTES = MEMORY_BYTES + (PACK_CHUNK_COUNT + 1) * CHUNK_BYTES;

  private record Action(long dueNanos, long index, Runnable body) {}

  private final class Writer implements IncrementalWriter {
    long publishedSequence;
    long writtenSequence;
    long committedSequence;
    long openNanos;
    long maxOpenNanos;
    int discardCount;

    /** The chunks that publications had to write. */
    long lateChunkCount;

    @Override
    public long getPublishedSequence() {
      return publishedSequence;
    }

    @Override
    public boolean appendChunks(List<byte[]> chunks, long lastSequence, Duration timeout)
        throws IOException {
      assertThat(lastSequence - chunks.size()).isEqualTo(writtenSequence);
      assertThat(chunks.size() * CHUNK_BYTES).isLessThanOrEqualTo(MAX_CALL_BYTES);
      openNanos = writtenSequence == publishedSequence ? nowNanos : openNanos;
      writtenSequence = lastSequence;
      if (appendFails) {
        throw new IOException("disconnected after lastSequence=" + lastSequence);
      }
      return true;
    }

    @Override
    public void discardChunks() throws IOException {
      if (discardFails) {
        throw new IOException("disconnected before the abort");
      }
      discardCount++;
      endTransaction(publishedSequence);
    }

    @Override
    public void publishChunks(List<byte[]> chunks, long lastSequence) {
      assertThat(lastSequence - chunks.size()).isEqualTo(publishedSequence);
      assertThat(chunks.size() * CHUNK_BYTES).isLessThanOrEqualTo(MAX_CALL_BYTES);
      assertThat(Math.max(writtenSequence, lastSequence)).isLessThanOrEqualTo(committedSequence);
      lateChunkCount += Math.max(0, lastSequence - writtenSequence);
      endTransaction(Math.max(writtenSequence, lastSequence));
    }

    @Override
    public void announceChunk(byte[] chunk, long sequence) {}

    @Override
    public void announceCommit(long sequence) {
      committedSequence = sequence;
    }

    @Override
    public void close() {}

    private void endTransaction(long sequence) {
      if (writtenSequence > publishedSequence) {
        maxOpenNanos = Math.max(maxOpenNanos, nowNanos - openNanos);
      }
      publishedSequence = sequence;
      writtenSequence = sequence;
    }
  }

  /** Behaves as if a checkpoint had already stored it. */
  private final class SpillingBlob implements Blob {
    private final byte[] bytes;
    private boolean spillFileKept;
    private boolean local = true;

    SpillingBlob(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public int getLength() {
      return bytes.length;
    }

    @Override
    public byte[] readBytes() {
      storeReadCount += local ? 0 : 1;
      if (!local) {
        assertThat(writer.writtenSequence)
            .as("no open transaction")
            .isEqualTo(writer.publishedSequence);
      }
      return bytes;
    }

    @Override
    public void spillBytes() {
      local = spillFileKept && !diskFull;
    }

    @Override
    public void keepSpillFile() {
      spillFileKept = true;
    }

    @Override
    public boolean isLocal() {
      return local;
    }

    @Override
    public void retainBlob() {}

    @Override
    public void releaseBlob() {}
  }

  private final PriorityQueue<Action> actions =
      new PriorityQueue<>(
          Comparator.comparingLong(Action::dueNanos).thenComparingLong(Action::index));
  private final Writer writer = new Writer();
  private final JobStorage storage = createStorage();
  private long nowNanos;
  private long actionCount;
  private int claimCount;
  private int storeReadCount;
  private boolean diskFull;
  private boolean appendFails;
  private boolean discardFails;
  private long outageEndNanos;
  private final OperatorContext context = createContext();
  private final TaskSignals signals = context.signals();
  private final SinkOperator operator = createOperator();

  @Test
  void preparesACheckpointThatExceedsTheMemory() {
    addChunks(1000);
    takeSnapshot(1);
    advanceTime(1900);
    assertThat(writer.publishedSequence).isZero();

    operator.handleCommit(1);
    advanceTime(0);

    assertThat(writer.publishedSequence).isEqualTo(1000);
    assertThat(storeReadCount).isZero();
    assertThat(writer.lateChunkCount).isZero();
    assertThat(operator.getBufferedBytes()).isZero();
  }

  @Test
  void readsFromTheStoreOnlyBetweenTransactions() {
    diskFull = true;
    addChunks(2 * PACK_CHUNK_COUNT);
    advanceTime(0);
    addChunks(1000);
    takeSnapshot(1);
    advanceTime(100);
    operator.handleCommit(1);
    advanceTime(0);

    assertThat(storeReadCount).isPositive();
    assertThat(writer.publishedSequence).isEqualTo(2 * PACK_CHUNK_COUNT + 1000);
  }

  @Test
  void preparesChunksBeforeTheirSnapshotUnlessAnEarlierCheckpointIsUncommitted() {
    takeSnapshot(1);
    addChunks(10 * PACK_CHUNK_COUNT);
    advanceTime(100);
    assertThat(writer.writtenSequence).isZero();

    operator.handleCommit(1);
    advanceTime(0);

    assertThat(writer.writtenSequence).isEqualTo(10 * PACK_CHUNK_COUNT);
    assertThat(writer.publishedSequence).isZero();
  }

  @Test
  void discardsALateCheckpointWithoutAnotherClaim() {
    addChunks(100);
    takeSnapshot(1);
    advanceTime(2000);
    assertThat(writer.discardCount).isOne();

    operator.handleCommit(1);
    advanceTime(0);

    assertThat(writer.publishedSequence).isEqualTo(100);
    assertThat(claimCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 7500", "false, 0", "false, 7500"})
  void abortsTheTransactionOfAFailedWriterWithoutACommit(boolean failsInAppend, long outageMillis) {
    advanceTime(5000);
    appendFails = failsInAppend;
    discardFails = !failsInAppend;
    outageEndNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(outageMillis);
    addChunks(100);
    takeSnapshot(1);
    advanceTime(0);
    assertThat(writer.writtenSequence).isPositive();

    advanceTime(Math.max(3000, outageMillis + 1000));
    assertThat(writer.writtenSequence).isZero();
    assertThat(operator.getStallCause()).isNull();

    operator.handleCommit(1);
    advanceTime(0);
    assertThat(writer.publishedSequence).isEqualTo(100);
    assertThat(claimCount).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesNothingPreparedAtAShutdown(boolean hasSnapshot) {
    addChunks(10);
    takeSnapshot(1);
    operator.handleCommit(1);
    addChunks(100);
    if (hasSnapshot) {
      takeSnapshot(2);
    }
    advanceTime(100);
    assertThat(writer.writtenSequence).isGreaterThan(10);

    var result = new CompletableFuture<Void>();
    CompletableFuture<Long> sequenceAtExit = result.thenApply(_ -> writer.writtenSequence);
    signals.signalShutdown(result);
    addChunks(100);
    advanceTime(100);

    assertThat(sequenceAtExit).isCompletedWithValue(10L);
    assertThat(writer.writtenSequence).isEqualTo(10);
  }

  @Test
  void discardsOutputThatKeepsArrivingWithoutACheckpoint() {
    for (int step = 0; step < 100; step++) {
      addChunks(PACK_CHUNK_COUNT);
      advanceTime(100);
    }

    assertThat(writer.discardCount).isOne();
    assertThat(writer.writtenSequence).isZero();
    assertThat(writer.maxOpenNanos).isEqualTo(TimeUnit.SECONDS.toNanos(3));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void publishesOnlyCommittedChunksAndLimitsEachTransaction(long seed) {
    var random = new Random(seed);
    var sequences = new ArrayList<>(List.of(0L));
    long stagedSequence = 0;
    int committedId = 0;
    for (int step = 0; step < 500; step++) {
      switch (random.nextInt(5)) {
        case 0, 1 -> {
          int count = random.nextInt(1 << random.nextInt(9));
          addChunks(count);
          stagedSequence += count;
        }
        case 2 -> {
          takeSnapshot(sequences.size());
          sequences.add(stagedSequence);
        }
        case 3 -> {
          committedId = Math.min(sequences.size() - 1, committedId + random.nextInt(6));
          operator.handleCommit(committedId);
        }
        default -> {
          advanceTime(random.nextInt(1 << random.nextInt(13)));
          assertThat(writer.publishedSequence).isEqualTo(sequences.get(committedId));
        }
      }
    }
    advanceTime(3000);

    assertThat(writer.writtenSequence).isEqualTo(sequences.get(committedId));
    assertThat(writer.maxOpenNanos).isLessThanOrEqualTo(TimeUnit.SECONDS.toNanos(3));
  }

  private void addChunks(int count) {
    for (int index = 0; index < count; index++) {
      var batch = new ByteWriter();
      batch.writeInt(Records.CHUNK_PREFIX);
      Records.writeChunk(batch, 1, new byte[CHUNK_BYTES]);
      var cursor = new RecordCursor(new CurrentRecord(0));
      cursor.wrapRange(batch.getArray(), 0, batch.getPosition());
      operator.processRecords(0, cursor);
    }
  }

  private void takeSnapshot(long checkpointId) {
    operator.writeSnapshot(new SnapshotWriter(checkpointId, storage));
  }

  private void advanceTime(long millis) {
    long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
    while (actions.peek() instanceof Action action && action.dueNanos() <= endNanos) {
      nowNanos = actions.remove().dueNanos();
      action.body().run();
    }
    nowNanos = endNanos;
  }

  private OperatorContext createContext() {
    InvocationHandler getTime = (_, _, _) -> nowNanos;
    InvocationHandler execute =
        (_, _, arguments) ->
            actions.add(new Action(nowNanos, actionCount++, (Runnable) arguments[0]));
    InvocationHandler schedule =
        (_, _, arguments) ->
            actions.add(
                new Action(nowNanos + (long) arguments[0], actionCount++, (Runnable) arguments[1]));
    Scheduler scheduler =
        createStub(
            Scheduler.class,
            Map.of("getNanoTime", getTime, "executeBlocking", execute, "scheduleAction", schedule));
    return TestTasks.createContext(
        new RestoredState(List.of(), false), storage, scheduler, MEMORY_BYTES);
  }

  private SinkOperator createOperator() {
    InvocationHandler claim =
        (_, _, _) -> {
          if (nowNanos < outageEndNanos) {
            throw new UncheckedIOException(new IOException("unreachable at nowNanos=" + nowNanos));
          }
          claimCount++;
          writer.endTransaction(writer.publishedSequence);
          return writer;
        };
    var created =
        new SinkOperator(
            context,
            createStub(
                Sink.class,
                Map.of(
                    "claimShard",
                    claim,
                    "createChunkBuilder",
                    ChunkBuilder.createConcatenating(new byte[0]))),
            false);
    advanceTime(0);
    return created;
  }

  private JobStorage createStorage() {
    InvocationHandler createBlob = (_, _, arguments) -> new SpillingBlob((byte[]) arguments[0]);
    return createStub(JobStorage.class, Map.of("createBlob", createBlob));
  }
}

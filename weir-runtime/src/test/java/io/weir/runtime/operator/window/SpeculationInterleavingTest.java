package io.weir.runtime.operator.window;

import static io.weir.runtime.TestTasks.createStub;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.KeyedContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.codec.Codecs;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.CapturableEdge;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.Operator;
import io.weir.runtime.operator.OutputCapture;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.runtime.task.TaskSetup;
import io.weir.state.KeyedSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.memory.TransientBytes;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Puts records, snapshots and restores between any two steps of a speculation and of its release.
 * The simulator seldom does, since those steps take no simulated time.
 */
final class SpeculationInterleavingTest {
  private static final int WINDOW_MILLIS = 1000;
  private static final long LATENESS_MILLIS = 1500;
  private static final int WINDOW_COUNT = 6;
  private static final int SHARD_COUNT = 4;

  /** With less, the state spills, and a speculation can lack the memory for its results. */
  private static final long AMPLE_STATE_BYTES = 4 << 20;

  private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Long.class);
  private static final Codec<Result> RESULT_CODEC = Codecs.forType(Result.class);

  /** {@code total} includes the sums of the key's earlier windows. */
  record Result(int key, long start, long sum, long total) {}

  /** Selects the shard by the sum, so that a late record moves a result. */
  private final class RecordingEdge implements CapturableEdge {
    private @Nullable OutputCapture capture;

    void writeResult(Object value) {
      var result = (Result) value;
      if (capture == null) {
        addResult(resultsByKey, result);
        return;
      }
      ByteWriter buffer = capture.selectBuffer((int) (result.sum() % SHARD_COUNT), 4 * Long.BYTES);
      int start = Records.startBareRecord(buffer);
      RESULT_CODEC.writeValue(result, buffer);
      Records.finishRecord(buffer, start);
    }

    @Override
    public boolean permitsCapture() {
      return true;
    }

    @Override
    public int getShardCount() {
      return SHARD_COUNT;
    }

    @Override
    public void setCapture(@Nullable OutputCapture newCapture, int firstTarget) {
      capture = newCapture;
    }

    @Override
    public void packRange(int shard, byte[] array, int start, int end, ByteWriter output) {
      output.writeBytes(array, start, end - start);
    }

    @Override
    public void sendPart(int shard, int recordCount, TransientBytes bytes) {
      var part = new ByteWriter();
      bytes.readBytes(part);
      var input = new ByteReader(part.toByteArray());
      for (int index = 0; index < recordCount; index++) {
        input.skipBytes(Integer.BYTES);
        addResult(resultsByKey, RESULT_CODEC.readValue(input));
      }
      releasedCount += recordCount;
    }
  }

  @TempDir Path directory;
  private final Map<Long, Map<Integer, Long>> sumsByStart = new TreeMap<>();
  private final Map<Integer, List<Result>> resultsByKey = new HashMap<>();
  private Random random;
  private int keyCount;
  private int bufferBytes;
  private JobStorage storage;
  private KeyedStore store;
  private Operator operator;
  private Codec<Object> accumulatorCodec;
  private CurrentRecord current;
  private long watermark;
  private long checkpointId;
  private long nowNanos;
  private int releasedCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void emitsTheResultsOfCompleteWindows(long seed) throws IOException {
    random = new Random(seed * 7919);
    keyCount = 200 + random.nextInt(4000);
    bufferBytes = 8192 << random.nextInt(5);
    long stateBytes = seed % 2 == 0 ? AMPLE_STATE_BYTES : (96 * 1024L) << random.nextInt(3);
    try (var scheduler = new ThreadScheduler("state", 1)) {
      var backend =
          new StateBackend(new MemoryStore(() -> {}), directory, stateBytes, 0, scheduler);
      storage = backend.openJob("job");
      store = storage.openKeyedStore(KeyGroupRange.ALL, List.of(), "task");
      openOperator();
      runWindows();
      operator.close();
      store.close();

      assertThat(resultsByKey).isEqualTo(computeExpectedResults());
      if (stateBytes == AMPLE_STATE_BYTES) {
        assertThat(releasedCount).isPositive();
      }
      assertThat(backend.getMemory().getTransientBytes()).isZero();
    }
  }

  /**
   * A slice can end with a function that has caught a failure, and then take a speculative step.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsTheCaughtFailureOfAnEarlierCall(int earlierStepCount) throws IOException {
    random = new Random(earlierStepCount);
    keyCount = 4000;
    bufferBytes = 128 * 1024;
    try (var scheduler = new ThreadScheduler("state", 1)) {
      storage =
          new StateBackend(new MemoryStore(() -> {}), directory, AMPLE_STATE_BYTES, 0, scheduler)
              .openJob("job");
      store = storage.openKeyedStore(KeyGroupRange.ALL, List.of(), "task");
      openOperator();
      operator.advanceTime(0, LATENESS_MILLIS);
      addRecords(0, keyCount);
      for (int step = 0; step < earlierStepCount; step++) {
        runStep();
      }
      var failure = new IllegalStateException("caught failure");
      current.keepFailure(failure);
      assertThatThrownBy(
              () -> {
                runStep();
                current.throwKeptFailure();
              })
          .isSameAs(failure);
      operator.close();
      store.close();
    }
  }

  private void runWindows() {
    operator.advanceTime(0, LATENESS_MILLIS);
    // Many later panes make the table pack the first ones.
    for (int index = random.nextBoolean() ? 0 : 150; index > 0; index--) {
      addRecords((100L + index) * WINDOW_MILLIS, 1);
    }
    for (long start = 0; start < WINDOW_COUNT * WINDOW_MILLIS; start += WINDOW_MILLIS) {
      addRecords(start, keyCount);
      runRandomSteps(random.nextInt(200), start);
      watermark = start + WINDOW_MILLIS;
      operator.advanceTime(0, watermark + LATENESS_MILLIS);
      runRandomSteps(random.nextInt(60), watermark);
    }
    operator.advanceTime(0, Times.END);
    while (operator.runPendingWork()) {
      var _ = takeSnapshot();
    }
  }

  private void runRandomSteps(int stepCount, long recordTimestamp) {
    for (int step = 0; step < stepCount; step++) {
      int action = random.nextInt(100);
      if (action < 8) {
        addRecords(recordTimestamp, 1 + random.nextInt(3));
      } else if (action < 20) {
        var _ = takeSnapshot();
      } else if (action == 20) {
        restoreOperator();
      } else {
        runStep();
      }
    }
  }

  private void runStep() {
    nowNanos += Duration.ofMillis(LATENESS_MILLIS).toNanos();
    var _ = operator.runPendingWork() || operator.runSpeculativeWork();
  }

  private void addRecords(long timestamp, int recordCount) {
    var batch = new ByteWriter();
    current.setDerived(timestamp, timestamp);
    for (int index = 0; index < recordCount; index++) {
      int key = random.nextInt(keyCount);
      long amount = 1L + random.nextInt(100);
      sumsByStart.computeIfAbsent(timestamp, _ -> new HashMap<>()).merge(key, amount, Long::sum);
      int start = Records.startKey(batch, current);
      Codecs.forType(Integer.class).writeValue(key, batch);
      Records.finishKey(batch, start);
      accumulatorCodec.writeValue(amount, batch);
      Records.finishRecord(batch, start);
    }
    var cursor = new RecordCursor(current);
    cursor.wrapRange(batch.getArray(), 0, batch.getPosition());
    while (cursor.hasNext()) {
      operator.processRecords(0, cursor);
    }
  }

  private KeyedSnapshot takeSnapshot() {
    operator.writeSnapshot(new SnapshotWriter(++checkpointId, storage));
    KeyedSnapshot snapshot = store.takeSnapshot(checkpointId);
    store.handleCommit(checkpointId);
    return snapshot;
  }

  /**
   * The inputs repeat their time late, so the watermark can precede a partly fired window's end.
   */
  private void restoreOperator() {
    KeyedSnapshot snapshot = takeSnapshot();
    operator.close();
    if (random.nextBoolean() || !store.rollBack(snapshot)) {
      try (KeyedStore _ = store) {
        store = storage.openKeyedStore(KeyGroupRange.ALL, List.of(snapshot), "task");
      }
    }
    openOperator();
    operator.advanceTime(0, watermark + LATENESS_MILLIS - 1);
    for (int stepCount = random.nextInt(20); stepCount > 0; stepCount--) {
      runStep();
    }
    operator.advanceTime(0, watermark + LATENESS_MILLIS);
  }

  @SuppressWarnings("unchecked")
  private void openOperator() {
    InvocationHandler clock = (_, _, _) -> nowNanos;
    TaskSetup task =
        TestTasks.createSetup(
            SpeculationInterleavingTest::buildGraph,
            TestTasks.KEYED_VERTEX,
            store,
            createStub(Scheduler.class, Map.of("getNanoTime", clock)),
            bufferBytes);
    Node node = task.graph().getVertices().get(TestTasks.KEYED_VERTEX).nodes().getFirst();
    var edge = new RecordingEdge();
    var setup =
        new KeyedSetup(
            task.context(),
            node,
            List.of(LATENESS_MILLIS),
            store,
            new Emitter.Targets("total", edge::writeResult, Map.of()),
            OptionalInt.empty());
    accumulatorCodec = setup.createValueCodec(0);
    current = task.context().record();
    operator =
        WindowOperators.createAggregator(
            setup,
            (Operation.AggregateWindows<Object, Object, Object>) node.operation(),
            requireNonNull(OutputCapture.Edges.selectEdges(List.of(edge))));
  }

  private static void buildGraph(Graph graph, Parameters parameters) {
    Duration lateness = Duration.ofMillis(LATENESS_MILLIS);
    SourceStream<String> texts =
        graph.readFrom(
            "source",
            TestTasks.createSource(),
            EventTime.withinLogTime(_ -> 0L, lateness, Duration.ZERO));
    texts.getRejects().discard();
    texts
        .keyBy(Integer.class, String::length)
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
        .aggregate(Aggregation.sum(String::length))
        .process(
            "total",
            Result.class,
            WindowFunction.withSpeculation(lateness, SpeculationInterleavingTest::emitResult),
            TOTAL)
        .map(String.class, Result::toString)
        .writeTo("sink", TestTasks.createSink());
  }

  private static void emitResult(Window window, Long sum, KeyedContext<Integer, Result> context) {
    ValueState<Long> total = context.getState(TOTAL);
    total.set(total.getOrDefault(0L) + sum);
    context.emit(new Result(context.getKey(), window.start(), sum, total.getOrDefault(0L)));
  }

  private Map<Integer, List<Result>> computeExpectedResults() {
    var expected = new HashMap<Integer, List<Result>>();
    var totals = new HashMap<Integer, Long>();
    sumsByStart.forEach(
        (start, sums) ->
            sums.forEach(
                (key, sum) ->
                    addResult(
                        expected, new Result(key, start, sum, totals.merge(key, sum, Long::sum)))));
    return expected;
  }

  private static void addResult(Map<Integer, List<Result>> results, Result result) {
    results.computeIfAbsent(result.key(), _ -> new ArrayList<>()).add(result);
  }
}

package io.weir.runtime.edge;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.io.ByteReader;
import io.weir.codec.Codecs;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.combine.Combiner;
import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.operator.window.PaneAssigner;
import io.weir.runtime.record.Times;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CombinerTest {
  private static final int MAX_BYTES = 1 << 20;

  /** A table of {@link #MAX_BYTES} holds about this many of the tests' accumulators. */
  private static final int CAPACITY = 23_000;

  private final Random random = new Random(1);
  private final Map<String, String> outputByKey = new HashMap<>();
  private int outputCount;

  /** The accumulators grow, and their concatenation shows the order. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300, 4096, 65_536})
  void passesOnEachAccumulatorOnceAndInOrder(int maxBytes) {
    Combiner combiner = createCombiner(maxBytes, String::concat);
    var expected = new HashMap<String, String>();
    for (int phase = 0; phase < 40; phase++) {
      int keyCount = 1 << random.nextInt(12);
      for (int index = 0; index < 2000; index++) {
        String key = formatKey(phase / 2 * 4096 + random.nextInt(keyCount));
        String text = random.nextBoolean() ? "" : Character.toString('a' + random.nextInt(26));
        expected.merge(key, text, String::concat);
        if (combiner.addAccumulator(key, text, 0)) {
          combiner.flushAccumulators();
        }
        if (random.nextInt(3000) == 0) {
          combiner.prepareSnapshot(Times.UNKNOWN);
        }
      }
    }
    combiner.flushAccumulators();
    assertThat(outputByKey).isEqualTo(expected);
  }

  @Test
  void keepsAFullTableWhileMostRecordsHitIt() {
    Combiner combiner = createCombiner(MAX_BYTES, (_, latest) -> latest);
    addRun(combiner, 0, CAPACITY * 5 / 4, 20 * CAPACITY);
    combiner.flushAccumulators();
    assertThat(outputCount).isBetween(2 * CAPACITY, 7 * CAPACITY);
  }

  @Test
  void combinesEachRunOfKeysAcrossSnapshots() {
    Combiner combiner = createCombiner(MAX_BYTES, (_, latest) -> latest);
    int keyCount = CAPACITY * 4 / 5;
    for (int run = 0; run < 4; run++) {
      addRun(combiner, run * keyCount, keyCount, 12 * keyCount);
      combiner.prepareSnapshot(Times.UNKNOWN);
      // At the next snapshot, the keys since the flush have not repeated yet.
      addRun(combiner, (run + 1) * keyCount, keyCount, keyCount * 2 / 3);
      combiner.prepareSnapshot(Times.UNKNOWN);
      assertThat(combiner.isCombining()).isTrue();
    }
    combiner.flushAccumulators();
    assertThat(outputCount).isLessThan(9 * keyCount);
  }

  @Test
  void stopsCombiningKeysThatDoNotRepeat() {
    Combiner combiner = createCombiner(MAX_BYTES, (_, latest) -> latest);
    addRun(combiner, 0, 100 * CAPACITY, 2 * CAPACITY);
    assertThat(combiner.isCombining()).isFalse();
    combiner.prepareSnapshot(Times.UNKNOWN);
    assertThat(combiner.isCombining()).isFalse();
  }

  /** Each merge replaces the entry by a longer one, and a batch has up to 128 merges. */
  @Test
  void drainsTheTableWithinABatchOfGrowingAccumulators() {
    Combiner combiner = createCombiner(MAX_BYTES, String::concat);
    for (int index = 1; index < 2 * KeyBatch.MAX_SIZE; index++) {
      var _ = combiner.addAccumulator("key", "", 0);
    }
    var _ = combiner.addAccumulator("key", "x".repeat(MAX_BYTES / 16), 0);
    for (int index = 1; index < KeyBatch.MAX_SIZE; index++) {
      var _ = combiner.addAccumulator("key", "x".repeat(100), 0);
    }
    assertThat(outputCount).isPositive();
  }

  private void addRun(Combiner combiner, int firstKey, int keyCount, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      if (combiner.addAccumulator(formatKey(firstKey + random.nextInt(keyCount)), "12345678", 0)) {
        combiner.flushAccumulators();
      }
    }
  }

  private static String formatKey(int number) {
    return "k" + (10_000_000 + number);
  }

  @SuppressWarnings("unchecked")
  private Combiner createCombiner(int maxBytes, BinaryOperator<String> merge) {
    Aggregation<String, String> aggregation = Aggregation.reduce(String.class, merge);
    Job job =
        (graph, _) -> {
          SourceStream<String> texts =
              graph.readFrom(
                  "source",
                  TestTasks.createSource(),
                  EventTime.withinLogTime(_ -> 0L, Duration.ZERO, Duration.ZERO));
          texts.getRejects().discard();
          texts
              .keyBy(String.class, text -> text)
              .window(Windows.tumbling(Duration.ofDays(1)))
              .aggregate(aggregation)
              .<String>process("merged", String.class, (_, text, context) -> context.emit(text))
              .writeTo("sink", TestTasks.createSink());
        };
    Scheduler scheduler = createStub(Scheduler.class, Map.of("getNanoTime", 0L));
    EdgeSetup setup = TestTasks.createSetup(job, 0, null, scheduler, maxBytes).createEdgeSetup(0);
    RecordEncoder encoder = setup.createEncoder();
    return new Combiner(
        (Aggregation<?, Object>) (Aggregation<?, ?>) aggregation,
        encoder,
        new PaneAssigner(Duration.ofDays(1).toMillis()),
        maxBytes,
        setup.context(),
        (_, key, accumulator) -> {
          outputCount++;
          outputByKey.merge(
              Codecs.forType(String.class)
                  .readValue(new ByteReader().wrapRange(key.array, key.offset, key.length)),
              (String) encoder.getValueCodec().readValue(accumulator),
              merge);
        });
  }
}

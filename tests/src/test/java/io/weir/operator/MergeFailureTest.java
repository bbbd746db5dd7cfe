package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.WindowedStream;
import io.weir.api.Windows;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSource;
import io.weir.testing.job.JobTestDriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A failed merge names no record as its cause, wherever the two accumulators meet. */
final class MergeFailureTest {
  private static final KafkaSettings KAFKA =
      KafkaSettings.fromParameters(Map.of("bootstrap-servers", "localhost:1"));
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Aggregation<Item, Long> SUM = Aggregation.sum(Item::amount);
  private static final int KIND_COUNT = 7;
  private static final List<Integer> KEY_COUNTS = List.of(1, 20, 3000);

  record Item(int key, long amount) {}

  /** An array is mutable, so this accumulator bypasses the key cache. */
  record Sums(long[] values) {}

  static IntStream listCases() {
    return IntStream.range(0, 2 * KIND_COUNT * KEY_COUNTS.size());
  }

  /** The faulty item is the first of its key, so a valid one makes the sum overflow. */
  @ParameterizedTest
  @MethodSource("listCases")
  void namesNoRecord(int caseIndex) {
    int keyCount = KEY_COUNTS.get(caseIndex / KIND_COUNT / 2);
    boolean commitsFirstItems = caseIndex / KIND_COUNT % 2 == 0;
    int faultyKey = new Random(caseIndex).nextInt(keyCount);
    Job job =
        (graph, _) -> {
          DataStream<Item> items =
              graph.readFrom(
                  "items",
                  new KafkaSource<>(
                      KAFKA,
                      "items",
                      Item.class,
                      Json.createDecoder(Item.class, JsonNaming.SNAKE_CASE)),
                  EventTime.<Item>ofLogTime().withoutJumpConfirmation());
          addAggregation(items, caseIndex % KIND_COUNT)
              .writeTo(
                  "output",
                  FileSink.of(Path.of("/output"), FileFormat.ofCsv(Item.class))
                      .withUnorderedShards(1));
        };
    try (var driver = new JobTestDriver(job, Map.of())) {
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 2 * keyCount; index++) {
                  long amount = index == faultyKey ? Long.MAX_VALUE : index < keyCount ? 0 : 10;
                  driver.pipeInputAt("items", 0, index, new Item(index % keyCount, amount));
                  if (commitsFirstItems && index == keyCount - 1) {
                    var _ = driver.readOutput("output", Item.class);
                  }
                }
                driver.finishInput();
                var _ = driver.readOutput("output", Item.class);
              })
          .hasMessageContainingAll(
              "operator=sum failed at : ",
              "the record that causes the failure is unknown",
              "ArithmeticException");
    }
  }

  private static DataStream<Item> addAggregation(DataStream<Item> items, int kind) {
    var keyed = items.keyBy(Integer.class, Item::key);
    return switch (kind) {
      case 0 -> addSum(keyed.window(Windows.tumbling(HOUR)));
      case 1 -> addSum(keyed.window(Windows.sliding(Duration.ofSeconds(8), Duration.ofSeconds(2))));
      case 2 -> addSum(keyed.window(Windows.session(HOUR)));
      case 3 -> addSum(items.windowAll(Windows.tumbling(HOUR)));
      case 4 -> addArraySum(keyed.window(Windows.tumbling(HOUR)));
      case 5 -> addArraySum(keyed.window(Windows.session(HOUR)));
      default -> keyed.aggregate("sum", SUM, Item.class, Item::new);
    };
  }

  private static DataStream<Item> addSum(WindowedStream<?, Item> windows) {
    return windows
        .aggregate(SUM)
        .process("sum", Item.class, (_, sum, output) -> output.emit(new Item(0, sum)));
  }

  private static DataStream<Item> addArraySum(WindowedStream<?, Item> windows) {
    return windows
        .aggregate(
            Sums.class,
            (item, _) -> new Sums(new long[] {item.amount()}),
            (left, right) ->
                new Sums(new long[] {Math.addExact(left.values()[0], right.values()[0])}))
        .process(
            "sum", Item.class, (_, sums, output) -> output.emit(new Item(0, sums.values()[0])));
  }
}

package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.OutputTag;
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
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A failure that passes through {@code emit} fails the job, whichever function catches it. */
final class CaughtExceptionTest {
  private static final KafkaSettings KAFKA =
      KafkaSettings.fromParameters(Map.of("bootstrap-servers", "localhost:1"));
  private static final OutputTag<Item> SIDE = new OutputTag<>("side", Item.class);
  private static final int KIND_COUNT = 4;
  private static final int ITEM_COUNT = 300;

  record Item(int key, long number) {}

  static IntStream listCases() {
    return IntStream.range(0, KIND_COUNT * KIND_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void failsTheJob(int caseIndex) {
    long failingNumber = new Random(caseIndex).nextInt(ITEM_COUNT);
    Job job =
        (graph, _) -> {
          DataStream<Item> items = addCatcher(graph, caseIndex / KIND_COUNT);
          addThrower(graph, items, caseIndex % KIND_COUNT, failingNumber)
              .writeTo(
                  "output",
                  FileSink.of(Path.of("/output"), FileFormat.ofCsv(Item.class))
                      .withUnorderedShards(1));
        };
    try (var driver = new JobTestDriver(job, Map.of())) {
      assertThatThrownBy(
              () -> {
                for (int number = 0; number < ITEM_COUNT; number++) {
                  driver.pipeInputAt("items", 0, number, new Item(number, number));
                }
                driver.finishInput();
                var _ = driver.readOutput("output", Item.class);
              })
          .hasStackTraceContaining("injected failure");
    }
  }

  private static DataStream<Item> addCatcher(Graph graph, int kind) {
    DataStream<Item> items = readItems(graph, "items");
    return switch (kind) {
      case 0 -> items.flatMap(Item.class, (item, output) -> catchFailure(() -> output.emit(item)));
      case 1 ->
          items
              .<Item>flatMap(
                  Item.class, (item, output) -> catchFailure(() -> output.emit(SIDE, item)))
              .getSideOutput(SIDE);
      case 2 ->
          items
              .keyBy(Integer.class, Item::key)
              .process(
                  "catch", Item.class, (item, output) -> catchFailure(() -> output.emit(item)));
      default ->
          items
              .keyBy(Integer.class, Item::key)
              .<Item, Item>joinBroadcast(
                  "catch",
                  readItems(graph, "prices").keyBy(Integer.class, Item::key),
                  Item.class,
                  (item, _, output) -> catchFailure(() -> output.emit(item)));
    };
  }

  /** Each kind runs user code in the task of {@code items}, if that is a source's. */
  private static DataStream<Item> addThrower(
      Graph graph, DataStream<Item> items, int kind, long failingNumber) {
    return switch (kind) {
      case 0 -> items.map(Item.class, item -> checkItem(item, failingNumber));
      case 1 ->
          items
              .keyBy(Integer.class, item -> checkItem(item, failingNumber).key())
              .process("copy", Item.class, (item, output) -> output.emit(item));
      case 2 ->
          items
              .keyBy(Integer.class, Item::key)
              .window(Windows.tumbling(Duration.ofHours(1)))
              .aggregate(
                  Long.class, (item, _) -> checkItem(item, failingNumber).number(), Long::sum)
              .process("sum", Item.class, (_, sum, output) -> output.emit(new Item(0, sum)));
      default ->
          items
              .keyBy(Integer.class, item -> checkItem(item, failingNumber).key())
              .<Item, Item>joinTemporal(
                  "join",
                  readItems(graph, "tariffs").keyBy(Integer.class, Item::key),
                  Item.class,
                  (item, _, output) -> output.emit(item));
    };
  }

  private static DataStream<Item> readItems(Graph graph, String id) {
    return graph.readFrom(
        id,
        new KafkaSource<>(
            KAFKA, id, Item.class, Json.createDecoder(Item.class, JsonNaming.SNAKE_CASE)),
        EventTime.<Item>ofLogTime().withoutJumpConfirmation());
  }

  private static Item checkItem(Item item, long failingNumber) {
    if (item.number() == failingNumber) {
      throw new IllegalStateException("injected failure");
    }
    return item;
  }

  private static void catchFailure(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException _) {
      // A job would emit a dead letter.
    }
  }
}

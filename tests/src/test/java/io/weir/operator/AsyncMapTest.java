package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.weir.api.AsyncOptions;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.connector.StartPosition;
import io.weir.api.function.AsyncFunction;
import io.weir.api.function.RecordContext;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.testing.job.JobTestDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class AsyncMapTest {
  private static final KafkaSettings KAFKA =
      KafkaSettings.fromParameters(Map.of("bootstrap-servers", "localhost:1"));
  private static final AsyncOptions OPTIONS = AsyncOptions.of(4, Duration.ofSeconds(30));
  private static final Item ITEM = new Item("a", 1);

  record Item(String key, long number) {}

  private final AtomicBoolean available = new AtomicBoolean(true);

  private final AsyncFunction<Item, Item> service =
      (item, _) ->
          available.get()
              ? CompletableFuture.completedFuture(item)
              : CompletableFuture.failedFuture(new IOException("unavailable"));

  static LongStream listSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEachKeysOrderThroughFailuresAndRescalings(long seed) {
    var random = new Random(seed);
    Job job =
        createJob(
            (item, context) ->
                random.nextInt(4) == 0
                    ? CompletableFuture.failedFuture(new IOException())
                    : service.startCall(item, context),
            AsyncOptions.of(1 + random.nextInt(20), Duration.ofSeconds(1))
                .withBackoff(Duration.ofMillis(1), Duration.ofMillis(200)));
    var expected = new ArrayList<Item>();
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (int round = 0; round < 8; round++) {
        available.set(random.nextBoolean());
        for (int count = random.nextInt(1 << random.nextInt(12)); count > 0; count--) {
          expected.add(new Item("k" + random.nextInt(30), expected.size()));
          driver.pipeInput("items", expected.getLast());
        }
        driver.updateJob(job, Map.of("tasks", Integer.toString(1 + random.nextInt(5))));
      }
      available.set(true);
      driver.finishInput();
      assertThat(sortByKey(driver.readOutput("output", Item.class))).isEqualTo(sortByKey(expected));
    }
  }

  /** The driver's tasks share 256 MiB. A list has no codec, so its size is unknown. */
  @ParameterizedTest
  @CsvSource({"10, false, 320, 320", "1000000, false, 21, 300", "10, true, 20, 20"})
  void limitsTheBytesOfResultsBehindASlowCall(
      int resultLength, boolean isList, int minCallCount, int maxCallCount) {
    String text = "x".repeat(resultLength);
    var callCount = new AtomicInteger();
    AsyncFunction<Item, Object> function =
        (item, _) -> {
          callCount.incrementAndGet();
          return item.number() == 0 && !available.get()
              ? CompletableFuture.failedFuture(new IOException("unavailable"))
              : CompletableFuture.completedFuture(isList ? List.of(text) : text);
        };
    var options =
        AsyncOptions.of(20, Duration.ofSeconds(30))
            .withBackoff(Duration.ofHours(1), Duration.ofHours(1));
    Job job =
        (graph, _) ->
            writeItems(
                readItems(graph, "items")
                    .keyBy(String.class, Item::key)
                    .mapAsync("calls", Object.class, function, options)
                    .map(Item.class, _ -> ITEM),
                "output");
    available.set(false);
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("items", LongStream.range(0, 400).mapToObj(n -> new Item("a", n)).toArray());
      assertThat(driver.readOutput("output", Item.class)).isEmpty();
      assertThat(callCount.get()).isBetween(minCallCount, maxCallCount);

      available.set(true);
      driver.advanceClock(Duration.ofHours(2));
      assertThat(driver.readOutput("output", Item.class)).hasSize(400);
    }
  }

  @Test
  void waitsForAnotherThreadInTheDriver() {
    var executor = CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);
    Job job =
        createJob(
            (item, context) -> {
              long offset = context.getOffset();
              return CompletableFuture.supplyAsync(() -> new Item(item.key(), offset), executor);
            },
            OPTIONS);
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("items", ITEM, ITEM);
      assertThat(driver.readOutput("output", Item.class))
          .containsExactly(new Item("a", 0), new Item("a", 1));
    }
  }

  @Test
  void keepsTheContextOfACallValidForOtherThreads() {
    var contexts = new ArrayList<RecordContext>();
    Job job =
        createJob(
            (item, context) -> {
              contexts.add(context);
              return service.startCall(item, context);
            },
            OPTIONS);
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("items", 0, 10, ITEM);
      driver.pipeInputAt("items", 0, 20, ITEM);
      assertThat(driver.readOutput("output", Item.class)).hasSize(2);
      assertThat(contexts)
          .extracting(
              RecordContext::getPartition, RecordContext::getOffset, RecordContext::getTimestamp)
          .containsExactly(tuple(0, 0L, 10L), tuple(0, 1L, 20L));
    }
  }

  @Test
  void holdsTheWatermarkForAPendingCall() {
    Job job =
        (graph, _) ->
            writeItems(
                sumItems(addCalls(readItems(graph, "items"), service, OPTIONS), "sum"), "output");
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInputAt("items", 0, 10, ITEM);
      assertThat(driver.readOutput("output", Item.class)).isEmpty();
      available.set(false);
      driver.pipeInputAt("items", 0, 20, ITEM);
      driver.advanceLogTime("items", 500);
      driver.updateJob(job, Map.of());
      assertThat(driver.readOutput("output", Item.class)).isEmpty();

      available.set(true);
      driver.advanceClock(Duration.ofSeconds(5));
      assertThat(driver.readOutput("output", Item.class)).containsExactly(new Item("a", 2));
    }
  }

  @Test
  void passesTheLastFailureToTheFunctionAndClosesIt() {
    var events = new ArrayList<String>();
    var function =
        new AsyncFunction<Item, Item>() {
          @Override
          public void open() {
            events.add("open");
          }

          @Override
          public CompletableFuture<Item> startCall(Item item, RecordContext context) {
            var result = new CompletableFuture<Item>();
            var _ =
                result.whenComplete((_, failure) -> events.add(failure.getClass().getSimpleName()));
            return result;
          }

          @Override
          public Item handleFailure(Item item, Throwable cause) {
            return new Item(cause.getClass().getSimpleName(), item.number());
          }

          @Override
          public void close() {
            events.add("close");
          }
        };
    try (var driver =
        new JobTestDriver(
            createJob(function, AsyncOptions.of(1, Duration.ofMillis(1)).withMaxAttemptCount(2)),
            Map.of())) {
      assertThat(driver.readOutput("output", Item.class)).isEmpty();
      assertThat(events).isEmpty();
      driver.pipeInput("items", ITEM);
      assertThat(driver.readOutput("output", Item.class))
          .containsExactly(new Item("TimeoutException", 1));
    }
    assertThat(events)
        .containsExactly("open", "CancellationException", "CancellationException", "close");
  }

  @Test
  void makesAllRetriesThatAreDueInOneStepOfTheClock() {
    var attemptCount = new AtomicInteger();
    AsyncFunction<Item, Item> function =
        (item, _) ->
            attemptCount.incrementAndGet() < 10
                ? CompletableFuture.failedFuture(new IOException("unavailable"))
                : CompletableFuture.completedFuture(item);
    try (var driver = new JobTestDriver(createJob(function, OPTIONS), Map.of())) {
      driver.pipeInput("items", ITEM);
      driver.advanceClock(Duration.ofHours(1));
      assertThat(attemptCount).as("attempts within an hour").hasValue(10);
    }
  }

  /** Each record's call fails 30 times, and the next record waits for its capacity. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void makesTheSameRetriesAtAnyDivisionOfTheTime(long seed) {
    var random = new Random(seed);
    var attemptCount = new AtomicInteger();
    AsyncFunction<Item, Item> function =
        (item, _) ->
            attemptCount.incrementAndGet() % 31 == 0
                ? CompletableFuture.completedFuture(item)
                : CompletableFuture.failedFuture(new IOException("unavailable"));
    Duration delay = Duration.ofSeconds(20);
    var options = AsyncOptions.of(1, Duration.ofSeconds(1)).withBackoff(delay, delay);
    try (var driver = new JobTestDriver(createJob(function, options), Map.of())) {
      driver.pipeInput("items", ITEM, ITEM);
      long firstMillis = random.nextLong(900_000);
      driver.advanceClock(Duration.ofMillis(firstMillis));
      driver.advanceClock(Duration.ofMillis(900_000 - firstMillis));
      assertThat(attemptCount).as("attempts within 900 s").hasValueBetween(46, 48);

      driver.advanceClock(Duration.ofDays(10_000));
      assertThat(attemptCount).hasValue(62);
    }
  }

  @Test
  void failsTheJobAtTheRecordWithoutAResult() {
    available.set(false);
    assertFailure(
        service,
        OPTIONS.withMaxAttemptCount(2),
        "the last attempt of a call has failed: java.io.IOException: unavailable");
    assertFailure(
        (_, _) -> CompletableFuture.completedFuture(null), OPTIONS, "the result of a call is null");
    assertFailure(
        (_, _) -> {
          throw new IllegalStateException("a bug");
        },
        OPTIONS,
        "a bug");
  }

  @Test
  void refusesARewindThatSkipsAPendingInput() {
    try (var driver = new JobTestDriver(createJob(service, OPTIONS), Map.of())) {
      available.set(false);
      driver.pipeInput("items", ITEM);
      assertThatThrownBy(() -> driver.rewindJob(StartPosition.latest(), Map.of()))
          .hasMessageContaining("records in flight");

      driver.rewindJob(StartPosition.earliest(), Map.of());
      available.set(true);
      driver.advanceClock(Duration.ofSeconds(5));
      assertThat(driver.readOutput("output", Item.class)).containsExactly(ITEM);
    }
  }

  @Test
  void refusesOtherCodeWhileACallWaitsBesideABypass() {
    Job job =
        (graph, parameters) -> {
          int limit = parameters.getInt("limit", 0, 0);
          DataStream<Item> items = readItems(graph, "items");
          writeItems(
              addCalls(items.filter(item -> item.number() > limit), service, OPTIONS)
                  .union(items.filter(item -> item.number() <= limit)),
              "output");
        };
    try (var driver = new JobTestDriver(job, Map.of())) {
      available.set(false);
      driver.pipeInput("items", ITEM);
      assertThatThrownBy(() -> driver.updateJob(job, Map.of("limit", "5")))
          .hasMessageContaining("no call of a mapAsync is pending");

      available.set(true);
      driver.advanceClock(Duration.ofSeconds(5));
      driver.updateJob(job, Map.of("limit", "5"));
      assertThat(driver.readOutput("output", Item.class)).containsExactly(ITEM);
    }
  }

  @Test
  void refusesTheFirstOrderedConsumerWhileAWindowsResultsWait() {
    Job job =
        (graph, parameters) -> {
          DataStream<Item> results =
              addCalls(sumItems(readItems(graph, "items"), "before"), service, OPTIONS);
          writeItems(sumItems(results, "behind"), "output");
          if (parameters.getInt("copies", 0, 0) > 0) {
            writeItems(results, "copy");
          }
        };
    try (var driver = new JobTestDriver(job, Map.of())) {
      available.set(false);
      driver.pipeInputAt("items", 0, 10, ITEM);
      driver.advanceLogTime("items", 500);
      assertThatThrownBy(() -> driver.updateJob(job, Map.of("copies", "1")))
          .hasMessageContaining("wait in operator calls without their emission order");
    }
  }

  @Test
  void refusesVersionsThatCallsCouldReorder() {
    Job job =
        (graph, _) -> {
          DataStream<Item> latest =
              readItems(graph, "versions")
                  .keyBy(String.class, Item::key)
                  .reduce("latest", (_, next) -> next);
          writeItems(
              readItems(graph, "items")
                  .keyBy(String.class, Item::key)
                  .joinTemporal(
                      "join",
                      addCalls(latest, service, OPTIONS).keyBy(String.class, Item::key),
                      Item.class,
                      (item, _, output) -> output.emit(item)),
              "output");
        };
    assertThatThrownBy(() -> new JobTestDriver(job, Map.of()).close())
        .hasMessageContainingAll("through operator calls", "reduce(id");
  }

  @Test
  void refusesRegionsThatShareTheCalls() {
    Job job =
        (graph, _) -> {
          DataStream<Item> results = addCalls(readItems(graph, "items"), service, OPTIONS);
          writeItems(results, "output");
          writeItems(results, "copy");
          graph.addRegion("fast", "copy");
        };
    assertThatThrownBy(() -> new PhysicalGraph(job, Map.of()))
        .hasMessageContainingAll("cannot copy operator calls", "would call the service");
  }

  @Test
  void refusesOptionsOutsideTheirRanges() {
    assertThatThrownBy(() -> AsyncOptions.of(0, Duration.ofSeconds(1)))
        .hasMessageContaining("concurrency=0");
    assertThatThrownBy(() -> AsyncOptions.of(1, Duration.ZERO))
        .hasMessageContaining("timeoutMillis=0");
    assertThatThrownBy(() -> OPTIONS.withMaxAttemptCount(0))
        .hasMessageContaining("maxAttemptCount=0");
    assertThatThrownBy(() -> OPTIONS.withBackoff(Duration.ofSeconds(2), Duration.ofSeconds(1)))
        .hasMessageContaining("maxBackoffMillis=1000");
  }

  private static void assertFailure(
      AsyncFunction<Item, Item> function, AsyncOptions options, String message) {
    try (var driver = new JobTestDriver(createJob(function, options), Map.of())) {
      driver.pipeInput("items", ITEM);
      assertThatThrownBy(() -> driver.readOutput("output", Item.class))
          .hasMessageContainingAll("calls", "source=items partition=0 offset=0", message);
    }
  }

  private static List<Item> sortByKey(List<Item> items) {
    return items.stream().sorted(Comparator.comparing(Item::key)).toList();
  }

  private static Job createJob(AsyncFunction<Item, Item> function, AsyncOptions options) {
    return (graph, parameters) -> {
      writeItems(addCalls(readItems(graph, "items"), function, options), "output");
      graph.setParallelism("calls", parameters.getInt("tasks", 1, 1));
    };
  }

  private static DataStream<Item> addCalls(
      DataStream<Item> items, AsyncFunction<Item, Item> function, AsyncOptions options) {
    return items.keyBy(Long.class, Item::number).mapAsync("calls", Item.class, function, options);
  }

  private static DataStream<Item> sumItems(DataStream<Item> items, String id) {
    return items
        .keyBy(String.class, Item::key)
        .window(Windows.tumbling(Duration.ofMillis(100)))
        .reduce((first, second) -> new Item(first.key(), first.number() + second.number()))
        .process(id, Item.class, (_, sum, context) -> context.emit(sum));
  }

  private static DataStream<Item> readItems(Graph graph, String id) {
    return graph.readFrom(
        id,
        new KafkaSource<>(
            KAFKA, id, Item.class, Json.createDecoder(Item.class, JsonNaming.SNAKE_CASE)),
        EventTime.<Item>ofLogTime().withoutJumpConfirmation());
  }

  private static void writeItems(DataStream<Item> items, String id) {
    items.writeTo(
        id,
        KafkaSink.ofStringKey(
            KAFKA, id, Item::key, Json.createEncoder(Item.class, JsonNaming.SNAKE_CASE)));
  }
}

package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.runtime.upgrade.SampleCalls;
import io.weir.testing.ExpectedFailure;
import io.weir.testing.job.JobTestDriverTest.UnreachableSink;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that change an operator's key function or remove its timer handler. */
final class FunctionUpdateTest {
  enum Operator {
    PROCESS,
    TIMERS,
    WINDOW,
    JOIN_VERSIONS
  }

  enum Channel {
    WEB,
    STORE
  }

  record Address(String city, String country) {}

  record Order(long customer, long shop, Address address, Channel channel, List<String> tags) {}

  record RenamedOrder(long buyer, long shop) {}

  record ExtendedOrder(long added, long shop, int customer) {}

  record Amount(long unscaled, int scale, short width, String digits) {}

  record IntOrder(int customer, int shop) {}

  private static final Order ORDER =
      new Order(1, 2, new Address("turku", "fi"), Channel.WEB, List.of("a"));

  /** The functions of one list give equal keys to {@link #ORDER}, and to records like it. */
  private static final List<List<Function<Order, String>>> KEY_FUNCTIONS =
      List.of(
          List.of(order -> "" + order.customer(), order -> Long.toString(order.customer())),
          List.of(order -> "" + order.shop(), order -> "" + Math.abs(order.shop())),
          List.of(order -> "" + order.shop() % 16),
          List.of(order -> "" + order.shop() % 32),
          List.of(order -> "" + order.shop() / 1_000_000),
          List.of(order -> "" + order.shop() / 2_000_000),
          List.of(order -> order.customer() + "/" + order.shop()),
          List.of(
              order -> order.address().city(),
              order -> order.address().city().strip().toLowerCase(Locale.ROOT)),
          List.of(order -> order.address().country()),
          List.of(order -> order.channel().name()),
          List.of(order -> order.tags().getFirst()),
          List.of(_ -> "all"));

  @ParameterizedTest
  @EnumSource
  void refusesExactlyTheKeyFunctionsThatDiffer(Operator operator) {
    for (List<Function<Order, String>> stored : KEY_FUNCTIONS) {
      try (var driver = new JobTestDriver(createJob(operator, stored.getFirst()), Map.of())) {
        driver.pipeInput("orders", ORDER);
        for (List<Function<Order, String>> other : KEY_FUNCTIONS) {
          Job job = createJob(operator, other.getLast());
          if (other.equals(stored)) {
            driver.updateJob(job, Map.of());
          } else {
            assertThatIllegalArgumentException()
                .isThrownBy(() -> driver.updateJob(job, Map.of()))
                .withMessageContainingAll("key function", "--allow-partial-results=keyed:key");
          }
        }
      }
    }
  }

  @Test
  void continuesUnderAnotherKeyWithTheOption() {
    try (var driver = new JobTestDriver(createCount("count", Order::customer), Map.of())) {
      driver.pipeInput("orders", ORDER);
      Job job = createCount("count", order -> order.shop() - 1);
      driver.updateJob(job, Map.of("weir.allow-partial-results", "keyed:key"));
      driver.updateJob(job, Map.of());
      driver.pipeInput("orders", ORDER);
      assertThat(driver.readOutput("output", String.class)).containsExactly("1 1", "1 2");
    }
  }

  @Test
  void acceptsAnotherKeyIfNoStateIsKept() {
    try (var driver = new JobTestDriver(createCount("count", Order::customer), Map.of())) {
      driver.pipeInput("orders", ORDER);
      driver.updateJob(
          createCount("shop-count", Order::shop), Map.of("weir.allow-dropped-state", "keyed"));
      driver.pipeInput("orders", ORDER);
      assertThat(driver.readOutput("output", String.class)).containsExactly("1 1", "2 1");
    }
  }

  @Test
  void followsAKeyThroughChangesOfTheRecordType() {
    Function<Order, ExtendedOrder> extend =
        order -> new ExtendedOrder(0, order.shop(), (int) order.customer());
    Function<Order, RenamedOrder> rename = order -> new RenamedOrder(order.customer(), 0);
    try (var driver = new JobTestDriver(createCount("count", Order::customer), Map.of())) {
      driver.pipeInput("orders", ORDER);
      driver.updateJob(
          createCount("count", RenamedOrder.class, rename, RenamedOrder::buyer), Map.of());
      driver.pipeInput("orders", ORDER);
      assertThat(driver.readOutput("output", String.class)).containsExactly("1 1", "1 2");
    }
    try (var driver =
        new JobTestDriver(
            createCount("count", ExtendedOrder.class, extend, order -> (long) order.customer()),
            Map.of())) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(createCount("count", Order::shop), Map.of()))
          .withMessageContaining("[record.customer], and now reads [record.shop]");
      driver.updateJob(createCount("count", Order::customer), Map.of());
    }
  }

  @Test
  void acceptsAKeyFunctionThatRefusesTheSamples() {
    try (var driver = new JobTestDriver(createCount("count", Order::customer), Map.of())) {
      driver.pipeInput("orders", ORDER);
      driver.updateJob(
          createCount("count", order -> List.of(0L, 1L).get((int) order.customer())), Map.of());
      driver.pipeInput("orders", ORDER);
      assertThat(driver.readOutput("output", String.class)).containsExactly("1 1", "1 2");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void passesNoLargeSizeToAKeyFunctionThatAllocatesByIt(int componentIndex) {
    var maxSize = new AtomicLong();
    Job job =
        createCount(
            "count",
            Amount.class,
            order -> new Amount(order.shop(), 1, (short) 1, "1"),
            amount -> {
              long size =
                  List.<Number>of(
                          amount.unscaled(),
                          amount.scale(),
                          amount.width(),
                          Long.valueOf(amount.digits()))
                      .get(componentIndex)
                      .longValue();
              maxSize.accumulateAndGet(size, Math::max);
              String text = BigDecimal.valueOf(1, (int) Math.min(size, 1 << 20)).toPlainString();
              return amount.unscaled() + text.indexOf('0');
            });
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("orders", ORDER);
      assertThat(driver.readOutput("output", String.class)).containsExactly("2 1");
    }
    assertThat(maxSize.get()).isBetween(1000L, 1L << 18);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 8, 10, 16, 60, 64, 1000, 1024})
  void passesNoNumberWhoseNextPowerOverflows(int base) {
    var maxPower = new AtomicLong();
    Job job =
        createCount(
            "count",
            order -> {
              long power = 1;
              while (power <= order.shop()) {
                power *= base;
              }
              maxPower.accumulateAndGet(power, Math::max);
              return power;
            });
    new JobTestDriver(job, Map.of()).close();
    assertThat(maxPower.get()).isBetween(1L << 27, (long) Integer.MAX_VALUE);
  }

  @Test
  void acceptsAKeyFunctionThatRecursesByANumber() {
    try (var driver =
        new JobTestDriver(createCount("count", order -> computeSum(order.shop())), Map.of())) {
      driver.pipeInput("orders", ORDER);
      assertThat(driver.readOutput("output", String.class)).containsExactly("3 1");
    }
  }

  static List<Throwable> listFailures() {
    return List.of(
        new Error(),
        new InternalError(),
        new NoClassDefFoundError(),
        new ExceptionInInitializerError(),
        new IOException());
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  void acceptsAKeyFunctionThatThrowsForTheSamples(Throwable failure) {
    Job job =
        createCount("count", order -> order.equals(ORDER) ? order.shop() : throwUnchecked(failure));
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("orders", ORDER);
      driver.updateJob(job, Map.of());
      driver.pipeInput("orders", ORDER);
      assertThat(driver.readOutput("output", String.class)).containsExactly("2 1", "2 2");
    }
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void plansAKeyFunctionThatNeverReturnsForASample() {
    var key = new CompletableFuture<Long>();
    Job job = createCount("count", order -> order.shop() < 1_000 ? order.shop() : key.join());
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("orders", ORDER);
      driver.updateJob(job, Map.of());
      driver.updateJob(job, Map.of());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(createCount("count", Order::customer), Map.of()))
          .withMessageContaining("[record.shop], and now reads [record.customer]");
      driver.pipeInput("orders", ORDER);
      assertThat(driver.readOutput("output", String.class)).containsExactly("2 1", "2 2");
      assertThat(key.getNumberOfDependents()).as("the blocked calls").isOne();
    } finally {
      key.complete(0L);
    }
  }

  @Test
  @ExpectedFailure(value = "key-sample-hangs-planning", message = "the end of the thread")
  void endsTheThreadOfACallThatIgnoresItsTimeout() throws InterruptedException {
    var thread = new CompletableFuture<Thread>();
    var key = new CompletableFuture<Long>();
    var calls = new SampleCalls(Duration.ofMillis(100));
    calls.runTask(
        () -> {
          calls.startCall();
          thread.complete(Thread.currentThread());
          key.join();
        });
    boolean ended = thread.join().join(Duration.ofMillis(100));
    key.complete(0L);
    assertThat(ended).as("the end of the thread").isTrue();
  }

  @Test
  @ExpectedFailure(value = "widened-key-component-refused", message = "another key than before")
  void acceptsAWidenedComponentOfAComputedKey() {
    Job stored =
        createCount(
            "count",
            IntOrder.class,
            _ -> new IntOrder(1, 2),
            order -> Long.valueOf(order.customer() * 1000 + order.shop()));
    try (var driver = new JobTestDriver(stored, Map.of())) {
      driver.pipeInput("orders", ORDER);
      Job widened = createCount("count", order -> order.customer() * 1000 + order.shop());
      assertThat(catchThrowable(() -> driver.updateJob(widened, Map.of()))).isNull();
      driver.pipeInput("orders", ORDER);
      assertThat(driver.readOutput("output", String.class)).containsExactly("1002 1", "1002 2");
    }
  }

  @Test
  void refusesAnotherIntComponentUnderEachDivisor() {
    for (int exponent = 0; exponent <= 8; exponent++) {
      long divisor = (long) Math.pow(10, exponent);
      Function<Order, IntOrder> narrow = order -> new IntOrder(1, 2);
      Job stored =
          createCount("count", IntOrder.class, narrow, order -> order.customer() / divisor);
      Job changed = createCount("count", IntOrder.class, narrow, order -> order.shop() / divisor);
      try (var driver = new JobTestDriver(stored, Map.of())) {
        assertThatIllegalArgumentException()
            .as("divisor=%d", divisor)
            .isThrownBy(() -> driver.updateJob(changed, Map.of()))
            .withMessageContaining("[record.customer], and now reads [record.shop]");
      }
    }
  }

  /** The generated strings have only digits, so these functions throw or agree for all of them. */
  @ParameterizedTest
  @EnumSource
  void refusesExactlyTheKeyFunctionsThatDifferOnRealRecords(Operator operator) {
    List<Function<String, String>> functions =
        List.of(
            city -> city,
            city -> city.split("-", -1)[0],
            city -> city.split("-", -1)[1],
            city -> city.toLowerCase(Locale.ROOT),
            city -> city.replace("-", ""),
            String::strip);
    List<String> cities = List.of("a-a", "a-b", "B-b", "a-a ", "-");
    var random = new Random(operator.ordinal());
    for (int round = 0; round < 30; round++) {
      Function<String, String> stored = functions.get(random.nextInt(functions.size()));
      Function<String, String> other = functions.get(random.nextInt(functions.size()));
      Job storedJob = createJob(operator, order -> stored.apply(order.address().city()));
      Job job = createJob(operator, order -> other.apply(order.address().city()));
      try (var driver = new JobTestDriver(storedJob, Map.of())) {
        boolean differs = false;
        for (int count = random.nextInt(3); count > 0; count--) {
          String city = cities.get(random.nextInt(cities.size()));
          driver.pipeInput("orders", createOrder(city));
          differs |= !stored.apply(city).equals(other.apply(city));
        }
        if (differs) {
          assertThatIllegalArgumentException()
              .isThrownBy(() -> driver.updateJob(job, Map.of()))
              .withMessageContainingAll("key function", "--allow-partial-results=keyed:key");
        }
        driver.updateJob(
            job, differs ? Map.of("weir.allow-partial-results", "keyed:key") : Map.of());
      }
    }
  }

  @Test
  void comparesTheRecordsThatPassTheMapsAndFiltersOfTheUpdate() {
    Function<String, String> normalize = city -> city.toLowerCase(Locale.ROOT);
    Job stored =
        createCityCount(city -> city, city -> city.equals("All") ? "" : normalize.apply(city));
    try (var driver = new JobTestDriver(stored, Map.of())) {
      driver.pipeInput("orders", createOrder("All"));
      driver.pipeInput("orders", createOrder("Turku"));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(createCityCount(city -> city, city -> city), Map.of()))
          .withMessageContaining("first records of its input");

      driver.updateJob(createCityCount(normalize, city -> city), Map.of());
      driver.pipeInput("orders", createOrder("TURKU"));
      assertThat(driver.readOutput("output", String.class)).containsExactly("turku 1", "turku 2");
    }
  }

  /** Each pair of a mapper and a key function gives the lower-case text before the hyphen. */
  @Test
  void acceptsEachStepThatMovesBetweenAMapAndTheKeyFunction() {
    Function<String, String> normalize = city -> city.toLowerCase(Locale.ROOT);
    Function<String, String> shorten = city -> city.split("-", -1)[0];
    List<Job> jobs =
        List.of(
            createCityCount(normalize.andThen(shorten), city -> city),
            createCityCount(normalize, shorten),
            createCityCount(shorten, normalize),
            createCityCount(city -> city, normalize.andThen(shorten)));
    for (Job stored : jobs) {
      for (Job job : jobs) {
        try (var driver = new JobTestDriver(stored, Map.of())) {
          driver.pipeInput("orders", createOrder("Turku-1"));
          driver.updateJob(job, Map.of());
          driver.pipeInput("orders", createOrder("TURKU-2"));
          assertThat(driver.readOutput("output", String.class))
              .containsExactly("turku 1", "turku 2");
        }
      }
    }
  }

  @Test
  void acceptsAnyKeyForARecordThatTheFormerFilterHasDropped() {
    Job job =
        createJob(
            orders ->
                countRecords(
                    "count",
                    orders
                        .map(String.class, order -> order.address().city())
                        .keyBy(String.class, city -> city.equals("All") ? "*" : city)));
    try (var driver = new JobTestDriver(createCityCount(city -> city, city -> city), Map.of())) {
      driver.pipeInput("orders", createOrder("All"));
      driver.pipeInput("orders", createOrder("Turku"));
      driver.updateJob(job, Map.of());
      driver.pipeInput("orders", createOrder("All"));
      driver.pipeInput("orders", createOrder("Turku"));
      assertThat(driver.readOutput("output", String.class))
          .containsExactly("Turku 1", "* 1", "Turku 2");
    }
  }

  @Test
  void refusesAKeyFunctionThatDiffersOnlyForRealRecords() {
    assertRefusesAnotherKeyAfter(0);
  }

  @Test
  @ExpectedFailure(value = "key-samples-miss-or-harm", message = "the update to another key")
  void refusesAKeyFunctionThatDiffersOnlyForLaterRecords() {
    assertRefusesAnotherKeyAfter(1_000);
  }

  private static void assertRefusesAnotherKeyAfter(int equalRecordCount) {
    Job changed =
        createCount(
            "count",
            order -> order.address().country().equals("fi") ? order.shop() : order.customer());
    try (var driver = new JobTestDriver(createCount("count", Order::customer), Map.of())) {
      for (int index = 0; index < equalRecordCount; index++) {
        driver.pipeInput("orders", new Order(1, 1, ORDER.address(), Channel.WEB, List.of()));
      }
      driver.pipeInput("orders", ORDER);
      assertThat(catchThrowable(() -> driver.updateJob(changed, Map.of())))
          .as("the update to another key")
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void acceptsAnotherLookupKeyOfATemporalJoin() {
    try (var driver = new JobTestDriver(createLookup(Order::customer), Map.of())) {
      driver.pipeInputAt("orders", 0, 0, ORDER);
      driver.pipeInputAt("orders", 0, 500, ORDER);
      driver.updateJob(createLookup(Order::shop), Map.of());
      driver.pipeInputAt(
          "orders", 0, 1000, new Order(3, 1, ORDER.address(), Channel.WEB, List.of()));
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).containsExactly("1 1", "1 1", "3 1");
    }
  }

  @Test
  void dropsPendingTimersOnlyWithTheOption() {
    Job withoutHandler =
        createJob(
            orders ->
                orders
                    .keyBy(String.class, _ -> "all")
                    .<String>process("keyed", String.class, (_, _) -> {}));
    try (var driver = new JobTestDriver(createJob(Operator.TIMERS, _ -> "all"), Map.of())) {
      driver.pipeInput("orders", ORDER);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(withoutHandler, Map.of()))
          .withMessageContainingAll("handleTimer", "--allow-dropped-state=keyed");
      driver.advanceLogTime("orders", 2000);
      assertThat(driver.readOutput("output", String.class)).containsExactly("timer 1000");

      driver.pipeInputAt("orders", 0, 2000, ORDER);
      driver.updateJob(withoutHandler, Map.of("weir.allow-dropped-state", "keyed"));
      driver.updateJob(withoutHandler, Map.of());
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).isEmpty();
    }
  }

  private static Order createOrder(String city) {
    return new Order(1, 2, new Address(city, "fi"), Channel.WEB, List.of());
  }

  /** Counts the cities except "All". */
  private static Job createCityCount(
      Function<String, String> mapper, Function<String, String> keyFunction) {
    return createJob(
        orders ->
            countRecords(
                "count",
                orders
                    .map(String.class, order -> order.address().city())
                    .filter(city -> !city.equals("All"))
                    .map(String.class, mapper)
                    .keyBy(String.class, keyFunction)));
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> long throwUnchecked(Throwable failure) throws T {
    throw (T) failure;
  }

  private static long computeSum(long limit) {
    return limit == 0 ? 0 : limit + computeSum(limit - 1);
  }

  private static Job createJob(Operator operator, Function<Order, String> keyFunction) {
    return createJob(
        orders -> {
          KeyedStream<String, Order> keyed = orders.keyBy(String.class, keyFunction);
          return switch (operator) {
            case PROCESS -> countRecords("count", keyed);
            case TIMERS -> keyed.process("keyed", String.class, new TimerFunction());
            case WINDOW ->
                keyed
                    .window(Windows.tumbling(Duration.ofSeconds(1)))
                    .aggregate(Aggregation.count())
                    .process("keyed", String.class, (_, count, out) -> out.emit("count " + count));
            case JOIN_VERSIONS ->
                orders
                    .keyBy(String.class, _ -> "all")
                    .<Order, String>joinTemporal("keyed", keyed, String.class, (_, _, _) -> {});
          };
        });
  }

  /** Emits the customers of each order and of its version. */
  private static Job createLookup(Function<Order, Long> lookupFunction) {
    return createJob(
        orders ->
            orders
                .keyBy(Long.class, lookupFunction)
                .<Order, String>joinTemporal(
                    "keyed",
                    orders.keyBy(Long.class, Order::customer),
                    String.class,
                    (order, version, output) ->
                        output.emit(
                            order.customer() + " " + (version == null ? 0 : version.customer()))));
  }

  private static Job createCount(String stateName, Function<Order, Long> keyFunction) {
    return createCount(stateName, Order.class, order -> order, keyFunction);
  }

  private static <T> Job createCount(
      String stateName, Class<T> type, Function<Order, T> mapper, Function<T, Long> keyFunction) {
    return createJob(
        orders -> countRecords(stateName, orders.map(type, mapper).keyBy(Long.class, keyFunction)));
  }

  private static <K, T> DataStream<String> countRecords(String name, KeyedStream<K, T> records) {
    var spec = new ValueSpec<>(name, Long.class);
    return records.<String>process(
        "keyed",
        String.class,
        (_, context) -> {
          long count = context.getState(spec).getOrDefault(0L) + 1;
          context.getState(spec).set(count);
          context.emit(context.getKey() + " " + count);
        },
        spec);
  }

  private static Job createJob(Function<DataStream<Order>, DataStream<String>> operators) {
    return (graph, _) ->
        operators
            .apply(
                graph.readFrom(
                    "orders", new InputLog(1).createSource(Order.class), EventTime.ofLogTime()))
            .writeTo("output", new UnreachableSink());
  }

  private static final class TimerFunction implements ProcessFunction<String, Order, String> {
    @Override
    public void processRecord(Order order, ProcessContext<String, String> context) {
      context.registerTimer(context.getTimestamp() + 1000);
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<String, String> context) {
      context.emit("timer " + timestamp);
    }
  }
}

package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.allowDroppedState;
import static io.weir.testing.job.OperatorUpdateTest.allowPartialResults;
import static io.weir.testing.job.OperatorUpdateTest.createJob;
import static io.weir.testing.job.OperatorUpdateTest.keyByValue;
import static io.weir.testing.job.OperatorUpdateTest.readSources;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.state.ValueSpec;
import io.weir.codec.DefaultFor;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Retention;
import io.weir.protocol.job.Savepoint;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Updates that change the types or the settings of stored values. */
final class StateUpdateTest {
  record Total(long count, long totalWh) {}

  record Renamed(long count, long energyWh) {}

  record Reduced(long count) {}

  record Weighted(long count, long weight) {
    @DefaultFor("weight")
    static final long DEFAULT_WEIGHT = 1;
  }

  enum Tariff {
    BASIC
  }

  enum ExtendedTariff {
    DYNAMIC,
    BASIC
  }

  record Price(int cents, String unit) {}

  record ExtendedPrice(String unit, long cents, boolean taxed) {}

  record Contract(long count, Tariff tariff, int limit, Map<String, Price> prices) {
    @DefaultFor("tariff")
    static final Tariff TARIFF = Tariff.BASIC;

    @DefaultFor("limit")
    static final int LIMIT = -10;

    @DefaultFor("prices")
    static final Map<String, Price> PRICES =
        new TreeMap<>(Map.of("day", new Price(30, "kWh"), "night", new Price(20, "kWh")));
  }

  record ChangedContract(long count, ExtendedTariff tariff, long limit, Map<String, Price> prices) {
    @DefaultFor("tariff")
    static final ExtendedTariff TARIFF = ExtendedTariff.DYNAMIC;

    @DefaultFor("limit")
    static final long LIMIT = 99;

    @DefaultFor("prices")
    static final Map<String, Price> PRICES =
        Map.of("day", new Price(20, "kWh"), "night", new Price(30, "kWh"));
  }

  record WidenedContract(
      long count, ExtendedTariff tariff, long limit, Map<String, ExtendedPrice> prices) {
    @DefaultFor("tariff")
    static final ExtendedTariff TARIFF = ExtendedTariff.BASIC;

    @DefaultFor("limit")
    static final long LIMIT = -10;

    @DefaultFor("prices")
    static final Map<String, ExtendedPrice> PRICES =
        new TreeMap<>(
                Map.of(
                    "day",
                    new ExtendedPrice("kWh", 30, true),
                    "night",
                    new ExtendedPrice("kWh", 20, true)))
            .descendingMap();
  }

  record WithoutDefault(long count, long weight) {}

  record OtherDefault(long count, long weight) {
    @DefaultFor("weight")
    static final long DEFAULT_WEIGHT = 2;
  }

  @Test
  void refusesARenamedOrRemovedComponentAndKeepsItsValue() {
    try (var driver = new JobTestDriver(storeValue(Total.class, new Total(1, 400)), Map.of())) {
      driver.pipeInput("input", "write");
      for (Job job :
          List.of(
              storeValue(Renamed.class, new Renamed(0, 0)),
              storeValue(Reduced.class, new Reduced(0)))) {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> driver.updateJob(job, Map.of()))
            .withMessageContainingAll("[totalWh] of state/value", "--allow-dropped-state");
      }
      assertThat(readValue(driver)).isEqualTo("value Total[count=1, totalWh=400]");
    }
  }

  @Test
  void startsAComponentEmptyThatWasDroppedAndAddedAgain() {
    Job original = storeValue(Total.class, new Total(1, 400));
    try (var driver = new JobTestDriver(original, Map.of())) {
      driver.pipeInput("input", "write");
      driver.updateJob(
          storeValue(Reduced.class, new Reduced(0)), allowDroppedState("store:components"));
      driver.updateJob(storeValue(Reduced.class, new Reduced(0)), Map.of());
      driver.updateJob(original, Map.of());
      assertThat(readValue(driver)).isEqualTo("value Total[count=1, totalWh=0]");
    }
  }

  @Test
  void keepsItsParametersIfTheCallerChangesTheirMap() {
    Job original = storeValue(Total.class, new Total(1, 400));
    Job reduced = storeValue(Reduced.class, new Reduced(0));
    Job job =
        (graph, parameters) ->
            (parameters.getString("type").equals("total") ? original : reduced)
                .buildGraph(graph, parameters);
    var parameters = new TreeMap<>(Map.of("type", "total"));
    try (var driver = new JobTestDriver(job, parameters)) {
      driver.pipeInput("input", "write");
      parameters.put("type", "reduced");

      assertThatIllegalArgumentException().isThrownBy(() -> driver.updateJob(job, parameters));
      assertThat(readValue(driver)).isEqualTo("value Total[count=1, totalWh=400]");
    }
  }

  @Test
  void refusesARenamedComponentOfAnAccumulator() {
    try (var driver = new JobTestDriver(aggregateValue(Total.class, new Total(1, 1)), Map.of())) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> driver.updateJob(aggregateValue(Renamed.class, new Renamed(1, 1)), Map.of()))
          .withMessageContaining("[totalWh] of window/input-0");
    }
  }

  @Test
  void addsAComponentToOpenWindowsOnlyWithPartialResults() {
    Job extended = aggregateValue(Total.class, new Total(1, 400));
    try (var driver = new JobTestDriver(aggregateValue(Reduced.class, new Reduced(1)), Map.of())) {
      driver.pipeInput("input", "key");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(extended, allowPartialResults("window")))
          .withMessageContainingAll("[totalWh]", "--allow-partial-results");
      driver.updateJob(extended, allowPartialResults("window:components"));
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class))
          .containsExactly("value Total[count=1, totalWh=0]");
    }
  }

  @Test
  void addsAComponentToARunningAggregateWithItsDeclaredDefault() {
    try (var driver = new JobTestDriver(reduceValue(Reduced.class, new Reduced(7)), Map.of())) {
      driver.pipeInput("input", "write");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(reduceValue(Total.class, new Total(1, 1)), Map.of()))
          .withMessageContaining("[totalWh]");
      driver.updateJob(reduceValue(Weighted.class, new Weighted(0, 0)), Map.of());
      assertThat(readValue(driver)).isEqualTo("value Weighted[count=7, weight=1]");
    }
  }

  @Test
  void acceptsARenamedComponentOfRecordsThatAreNotStored() {
    try (var driver = new JobTestDriver(forwardValue(Total.class, new Total(1, 1)), Map.of())) {
      driver.updateJob(forwardValue(Renamed.class, new Renamed(1, 2)), Map.of());
      assertThat(readValue(driver)).isEqualTo("value Renamed[count=1, energyWh=2]");
    }
  }

  @Test
  void keepsADeclaredSettingAlsoThroughAReleaseWithoutIt() {
    Job undeclared = storeValue(Total.class, new Total(1, 400));
    Job declared =
        (graph, parameters) -> {
          undeclared.buildGraph(graph, parameters);
          graph.declareStateSetting("store", "unit", parameters.getString("unit"));
        };
    try (var driver = new JobTestDriver(undeclared, Map.of())) {
      driver.updateJob(declared, Map.of("unit", "Wh"));
      driver.updateJob(undeclared, Map.of());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(declared, Map.of("unit", "kWh")))
          .withMessageContainingAll("setting/unit", "from value=Wh to value=kWh");
    }
  }

  @Test
  void refusesToChangeARecordThatASourceHolds() {
    try (var driver = new JobTestDriver(joinRecords(Reduced.class), Map.of())) {
      driver.pipeInputAt("input", 0, 1, new Reduced(1));
      driver.pipeInputAt("input", 0, Duration.ofDays(365).toMillis(), new Reduced(2));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(joinRecords(Total.class), Map.of()))
          .withMessageContainingAll("source input may hold", "[totalWh]", "@DefaultFor");
      driver.updateJob(joinRecords(Weighted.class), Map.of());
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(joinRecords(Reduced.class), Map.of()))
          .withMessageContainingAll("[weight]", "--allow-dropped-state");
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).endsWith("Weighted[count=2, weight=1]");
    }
  }

  static void removeRetentionEntries(MemoryStore store) throws IOException {
    Savepoint savepoint = Savepoint.readFrom(store);
    List<JobPlan.Vertex> vertices =
        savepoint.plan().vertices().stream()
            .map(
                vertex ->
                    vertex.withStates(
                        vertex.states().stream().filter(each -> !Retention.isEntry(each)).toList()))
            .toList();
    store.deleteObjects(List.of(Savepoint.JOB_ID));
    savepoint.withPlan(savepoint.plan().withVertices(vertices)).writeTo(store);
  }

  @Test
  void refusesToEraseAComponentOfAHeldRecordOfAnEarlierRelease() throws IOException {
    var store = new MemoryStore(() -> {});
    try (var driver = new JobTestDriver(joinRecords(Total.class), Map.of())) {
      pipeJump(driver);
      driver.stopWithSavepoint(store);
    }
    removeRetentionEntries(store);

    Job previous = joinRecords(Total.class);
    assertThatThrownBy(
            () ->
                new JobTestDriver(
                    joinRecords(Renamed.class), Map.of(), Map.of(), store, previous, Map.of()))
        .hasMessageContainingAll(
            "source input may hold", "[totalWh]", "--allow-dropped-state=input:components");
    try (var driver = new JobTestDriver(previous, Map.of(), Map.of(), store, previous, Map.of())) {
      pipeJump(driver);
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).endsWith("Total[count=2, totalWh=400]");
    }
  }

  private static void pipeJump(JobTestDriver driver) {
    driver.pipeInputAt("input", 0, 1, new Total(1, 1));
    driver.pipeInputAt("input", 0, Duration.ofDays(365).toMillis(), new Total(2, 400));
  }

  @Test
  void dropsAComponentOfAHeldRecordWithConsent() {
    try (var driver = new JobTestDriver(joinRecords(Total.class), Map.of())) {
      driver.pipeInputAt("input", 0, 1, new Total(1, 1));
      driver.pipeInputAt("input", 0, Duration.ofDays(365).toMillis(), new Total(2, 400));
      driver.updateJob(
          joinRecords(Reduced.class), allowDroppedState("input:components,join:components"));
      driver.finishInput();
      assertThat(driver.readOutput("output", String.class)).endsWith("Reduced[count=2]");
    }
  }

  @Test
  void keepsADefaultThatStoredValuesDependOn() {
    try (var driver = new JobTestDriver(storeValue(Reduced.class, new Reduced(7)), Map.of())) {
      driver.pipeInput("input", "write");
      Job weighted = storeValue(Weighted.class, new Weighted(0, 0));
      driver.updateJob(weighted, Map.of());
      driver.updateJob(weighted, Map.of());
      Job unweighted = storeValue(WithoutDefault.class, new WithoutDefault(0, 0));
      for (Job job : List.of(unweighted, storeValue(OtherDefault.class, new OtherDefault(0, 0)))) {
        assertThatIllegalArgumentException()
            .isThrownBy(() -> driver.updateJob(job, Map.of()))
            .withMessageContainingAll("[weight]", "@DefaultFor has changed or is missing");
      }
      assertThat(readValue(driver)).isEqualTo("value Weighted[count=7, weight=1]");
      driver.updateJob(unweighted, allowPartialResults("store:defaults"));
      driver.updateJob(unweighted, Map.of());
    }
  }

  @Test
  void comparesADefaultByValueWhateverItsType() {
    try (var driver = new JobTestDriver(storeValue(Reduced.class, new Reduced(7)), Map.of())) {
      driver.pipeInput("input", "write");
      driver.updateJob(
          storeValue(Contract.class, new Contract(0, Tariff.BASIC, 0, Map.of())), Map.of());
      Job changed =
          storeValue(
              ChangedContract.class, new ChangedContract(0, ExtendedTariff.BASIC, 0, Map.of()));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> driver.updateJob(changed, Map.of()))
          .withMessageContainingAll("[tariff, limit, prices]", "@DefaultFor has changed");
      driver.updateJob(
          storeValue(
              WidenedContract.class, new WidenedContract(0, ExtendedTariff.BASIC, 0, Map.of())),
          Map.of());
      assertThat(readValue(driver)).contains("count=7, tariff=BASIC, limit=-10");
    }
  }

  @Test
  void checksAnAddedComponentAlsoIfAnotherIsRemoved() {
    try (var driver = new JobTestDriver(aggregateValue(Total.class, new Total(1, 1)), Map.of())) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () ->
                  driver.updateJob(
                      aggregateValue(Renamed.class, new Renamed(1, 1)),
                      allowDroppedState("window:components")))
          .withMessageContainingAll("[energyWh]", "--allow-partial-results");
    }
  }

  @Test
  void refusesARenamedComponentOfRecordsThatWaitToBecomeVersions() {
    try (var driver = new JobTestDriver(deriveVersions(Total.class, new Total(1, 1)), Map.of())) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> driver.updateJob(deriveVersions(Renamed.class, new Renamed(1, 1)), Map.of()))
          .withMessageContaining("[totalWh] of last/input-0");
    }
  }

  @Test
  void refusesARenamedComponentOfRecordsThatAreSortedForAnotherFunction() {
    try (var driver =
        new JobTestDriver(mergeWithVersions(Total.class, new Total(1, 1)), Map.of())) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> driver.updateJob(mergeWithVersions(Renamed.class, new Renamed(1, 1)), Map.of()))
          .withMessageContaining("[totalWh] of other/input-0");
    }
  }

  /** The sink orders the results of both functions, of which only one sends versions. */
  private static <T> Job mergeWithVersions(Class<T> type, T value) {
    return createJob(
        graph -> {
          DataStream<String> versions =
              keyByValue(readSources(graph, "versions")).reduce("last", (_, next) -> next);
          return keyByValue(readSources(graph, "input"))
              .<String, String>joinTemporal(
                  "join",
                  keyByValue(versions),
                  String.class,
                  (text, _, output) -> output.emit(text))
              .union(versions)
              .union(
                  readSources(graph, "others")
                      .map(type, _ -> value)
                      .keyBy(String.class, _ -> "key")
                      .process(
                          "other",
                          String.class,
                          (input, context) -> context.emit(input.toString()),
                          new ValueSpec<>("value", String.class)));
        });
  }

  private static <T> Job deriveVersions(Class<T> type, T value) {
    var spec = new ValueSpec<>("value", String.class);
    return createJob(
        graph ->
            keyByValue(readSources(graph, "input"))
                .joinTemporal(
                    "join",
                    keyByValue(
                        readSources(graph, "versions")
                            .map(type, _ -> value)
                            .keyBy(String.class, _ -> "key")
                            .process(
                                "last",
                                String.class,
                                (input, context) -> context.emit(input.toString()),
                                spec)),
                    String.class,
                    (record, _, output) -> output.emit(record)));
  }

  private static Job joinRecords(Class<?> type) {
    return createJob(
        graph ->
            keyByValue(
                    graph
                        .readFrom(
                            "input", new InputLog(1).createSource(type), EventTime.ofLogTime())
                        .map(String.class, Object::toString))
                .joinTemporal(
                    "join",
                    keyByValue(readSources(graph, "versions")),
                    String.class,
                    (value, _, output) -> output.emit(value)));
  }

  private static String readValue(JobTestDriver driver) {
    driver.pipeInput("input", "read");
    return driver.readOutput("output", String.class).getLast();
  }

  private static <T> Job storeValue(Class<T> type, T value) {
    var spec = new ValueSpec<>("value", type);
    return createJob(
        graph ->
            readSources(graph, "input")
                .keyBy(String.class, _ -> "key")
                .process(
                    "store",
                    String.class,
                    (command, context) -> {
                      if (command.equals("write")) {
                        context.getState(spec).set(value);
                      }
                      context.emit("value " + context.getState(spec).get());
                    },
                    spec));
  }

  private static <T> Job aggregateValue(Class<T> type, T value) {
    return createJob(
        graph ->
            keyByValue(readSources(graph, "input"))
                .window(Windows.tumbling(Duration.ofSeconds(1)))
                .aggregate(type, (_, _) -> value, (first, _) -> first)
                .process(
                    "window",
                    String.class,
                    (_, result, context) -> context.emit("value " + result)));
  }

  private static <T> Job reduceValue(Class<T> type, T value) {
    return createJob(
        graph ->
            readSources(graph, "input")
                .map(type, _ -> value)
                .keyBy(String.class, _ -> "key")
                .reduce("first", (first, _) -> first)
                .map(String.class, first -> "value " + first));
  }

  private static <T> Job forwardValue(Class<T> type, T value) {
    return createJob(
        graph ->
            readSources(graph, "input")
                .map(type, _ -> value)
                .keyBy(String.class, _ -> "key")
                .process(
                    "forward", String.class, (input, context) -> context.emit("value " + input)));
  }
}

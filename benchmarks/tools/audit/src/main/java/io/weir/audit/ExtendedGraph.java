package io.weir.audit;

import static io.weir.audit.AuditJob.createSink;

import io.weir.api.AggregatedStream;
import io.weir.api.AsyncOptions;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.KeyedStream;
import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.function.RecordContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.state.ListState;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.audit.AuditJob.Input;
import io.weir.audit.AuditJob.Totals;
import io.weir.connector.kafka.KafkaSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * The part of {@link AuditJob} with speculation, calendar windows, early results, an expiring map,
 * asynchronous calls and wall-clock timers.
 */
final class ExtendedGraph {
  static final String READING_TOPIC = "readings";
  static final int READING_PARTITION_COUNT = 4;
  static final ZoneId ZONE = ZoneId.of("Europe/Helsinki");
  static final Duration READING_LATENESS = Duration.ofHours(18);
  static final Duration TIME_TO_LIVE = Duration.ofDays(2);
  static final long TIMER_DELAY_MILLIS = 3000;
  static final long NO_OFFSET = -1;

  /** The further sinks of the second region, by the index in {@link AuditJob#LAYOUTS}. */
  static final List<List<String>> LAYOUTS =
      List.of(
          List.of("timed", "speculated"),
          List.of("called", "expiring"),
          List.of("daily", "monthly"));

  private static final Duration EARLY_DELAY = Duration.ofHours(3);
  private static final long SPECULATION_LEAD_MILLIS = 2000;
  private static final long SERVICE_PERIOD_MILLIS = 45_000;
  private static final long SERVICE_OUTAGE_MILLIS = 2000;
  private static final MapSpec<Long, Long> OFFSETS =
      new MapSpec<>("offsets", Long.class, Long.class).withTimeToLive(TIME_TO_LIVE);
  private static final ValueSpec<Deadline> DEADLINE = new ValueSpec<>("deadline", Deadline.class);

  /** All readings of one key are in one partition. {@code amount} has a single bit. */
  record Reading(long key, long item, long amount, long time) {}

  record Deadline(long offset, long epochMillis) {}

  /** Emits each reading, and the last one again if its key then stays silent. */
  private static final class SilenceDetector implements ProcessFunction<Long, Reading, Rows.Timed> {
    @Override
    public void processRecord(Reading reading, ProcessContext<Long, Rows.Timed> context) {
      ValueState<Deadline> state = context.getState(DEADLINE);
      Deadline previous = state.get();
      if (previous != null) {
        context.deleteWallClockTimer(previous.epochMillis());
      }
      var next = new Deadline(context.getOffset(), context.getWallClockTime() + TIMER_DELAY_MILLIS);
      state.set(next);
      context.registerWallClockTimer(next.epochMillis());
      context.emit(new Rows.Timed(reading.key(), next.offset(), next.epochMillis(), 0));
    }

    @Override
    public void handleWallClockTimer(long epochMillis, ProcessContext<Long, Rows.Timed> context) {
      long offset = context.getState(DEADLINE).getOrDefault(new Deadline(NO_OFFSET, 0)).offset();
      context.getState(DEADLINE).clear();
      context.emit(
          new Rows.Timed(context.getKey(), offset, epochMillis, System.currentTimeMillis()));
    }
  }

  private ExtendedGraph() {}

  /**
   * Selects the input of the speculative window. In turn, none, a thousandth and a tenth of the
   * records that can arrive within the lead pass, so results are kept, replaced and dropped.
   */
  static boolean isSpeculated(long time, long amount) {
    long passingAmountCount = List.of(0, 1, 100).get((int) (time / AuditJob.WINDOW_MILLIS % 3));
    return time % AuditJob.WINDOW_MILLIS < AuditJob.WINDOW_MILLIS - SPECULATION_LEAD_MILLIS
        || amount < passingAmountCount;
  }

  static void addOperators(Graph graph, KafkaSettings kafka, DataStream<Input> inputs) {
    speculateWindows(inputs)
        .writeTo(
            "speculated",
            createSink(kafka, Rows.Speculated.class, Rows.Speculated::key).withShardCount(2));
    DataStream<Reading> readings =
        graph.readFrom(
            "readings",
            AuditJob.createSource(kafka, READING_TOPIC, Reading.class),
            EventTime.withBoundedDisorder(Reading::time, READING_LATENESS)
                .withoutJumpConfirmation());
    KeyedStream<Long, Reading> keyed = readings.keyBy(Long.class, Reading::key);
    sumCalendarWindows(kafka, keyed);
    expireItems(keyed)
        .writeTo(
            "expiring",
            createSink(kafka, Rows.Expiring.class, Rows.Expiring::key).withShardCount(1));
    keyed
        .process("detect", Rows.Timed.class, new SilenceDetector(), DEADLINE)
        .writeTo("timed", createSink(kafka, Rows.Timed.class, Rows.Timed::key).withShardCount(1));
    readings
        .keyBy(Long.class, Reading::amount)
        .mapAsync(
            "call",
            Rows.Called.class,
            ExtendedGraph::startCall,
            AsyncOptions.of(200, Duration.ofMillis(200))
                .withBackoff(Duration.ofMillis(10), Duration.ofMillis(200)))
        .writeTo(
            "called", createSink(kafka, Rows.Called.class, Rows.Called::key).withShardCount(1));
  }

  private static DataStream<Rows.Speculated> speculateWindows(DataStream<Input> inputs) {
    return inputs
        .filter(input -> isSpeculated(input.time(), input.amount()))
        .keyBy(Long.class, input -> input.key() % AuditJob.WINDOW_KEY_COUNT)
        .window(Windows.tumbling(Duration.ofMillis(AuditJob.WINDOW_MILLIS)))
        .aggregate(Long.class, (input, _) -> input.amount(), Long::sum)
        .process(
            "speculate",
            Rows.Speculated.class,
            WindowFunction.<Long, Long, Rows.Speculated>withSpeculation(
                Duration.ofMillis(SPECULATION_LEAD_MILLIS),
                (window, total, context) -> {
                  ListState<Long> history = context.getState(AuditJob.HISTORY);
                  context.emit(
                      new Rows.Speculated(
                          context.getKey(),
                          window.start(),
                          total,
                          history.get().hashCode(),
                          System.currentTimeMillis()));
                  history.add(total);
                }),
            AuditJob.HISTORY);
  }

  private static void sumCalendarWindows(KafkaSettings kafka, KeyedStream<Long, Reading> keyed) {
    AggregatedStream<Long, Totals> days =
        keyed
            .window(Windows.calendarDays(ZONE))
            .aggregate(Totals.class, (reading, _) -> new Totals(reading.amount(), 1), Totals::add);
    days.processWithEarlyResults(
            "days",
            Rows.Daily.class,
            EARLY_DELAY,
            (day, totals, context) -> context.emit(createDay(context.getKey(), day, totals, 0)),
            (day, totals, context) -> context.emit(createDay(context.getKey(), day, totals, 1)))
        .writeTo("daily", createSink(kafka, Rows.Daily.class, Rows.Daily::key).withShardCount(2));
    days.process(
            "final-days",
            Rows.Daily.class,
            (day, totals, context) -> context.emit(createDay(context.getKey(), day, totals, 1)))
        .keyBy(Long.class, Rows.Daily::key)
        .window(Windows.calendarMonths(ZONE))
        .aggregate(Totals.class, (day, _) -> new Totals(day.total(), day.count()), Totals::add)
        .process(
            "months",
            Rows.Monthly.class,
            (month, totals, context) ->
                context.emit(
                    new Rows.Monthly(
                        context.getKey(),
                        month.start(),
                        month.end(),
                        totals.total(),
                        totals.count())))
        .writeTo(
            "monthly", createSink(kafka, Rows.Monthly.class, Rows.Monthly::key).withShardCount(1));
  }

  private static Rows.Daily createDay(long key, Window day, Totals totals, long isFinal) {
    return new Rows.Daily(key, day.start(), day.end(), totals.total(), totals.count(), isFinal);
  }

  private static DataStream<Rows.Expiring> expireItems(KeyedStream<Long, Reading> keyed) {
    return keyed.process(
        "expire",
        Rows.Expiring.class,
        (reading, context) -> {
          MapState<Long, Long> offsets = context.getState(OFFSETS);
          context.emit(
              new Rows.Expiring(
                  reading.key(),
                  context.getOffset(),
                  Objects.requireNonNullElse(offsets.get(reading.item()), NO_OFFSET),
                  offsets.size()));
          offsets.put(reading.item(), context.getOffset());
        },
        OFFSETS);
  }

  /** A service that answers out of order, fails some calls, ignores some, and has outages. */
  private static CompletableFuture<Rows.Called> startCall(Reading reading, RecordContext context) {
    int draw = ThreadLocalRandom.current().nextInt(1000);
    if (draw < 20 || System.currentTimeMillis() % SERVICE_PERIOD_MILLIS < SERVICE_OUTAGE_MILLIS) {
      return CompletableFuture.failedFuture(new IOException("the service is unavailable"));
    }
    var future = new CompletableFuture<Rows.Called>();
    return draw == 20
        ? future
        : future.completeOnTimeout(
            new Rows.Called(reading.key(), context.getOffset(), reading.amount()),
            draw % 30,
            TimeUnit.MILLISECONDS);
  }
}

package io.weir.flowcheck.job;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.OutputTag;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.function.Collector;
import io.weir.flowcheck.job.RunDirectory.Flag;
import io.weir.flowcheck.job.RunDirectory.FlagReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shape of the grid job: readings are joined with feeder events by feeder, raise alerts, and
 * are summed per meter and window. A fifth of the readings belong to one feeder, whose join task
 * obeys {@code SLOW_TASK} and {@code STOP_TASK}.
 */
final class JoinWorkload implements Workload {
  private static final OutputTag<Result> ALERTS = new OutputTag<>("alerts", Result.class);
  private static final int READING_PARTITION_COUNT = 64;
  private static final int EVENT_PARTITION_COUNT = 8;
  private static final int EVENT_PARTITION_RATE = 100;
  private static final int JOIN_PARALLELISM = 64;
  private static final int METERS_PER_PARTITION = 1024;
  private static final int FEEDERS_PER_PARTITION = 128;
  private static final int HOT_FEEDER = 0;
  private static final int SLOWDOWN_FACTOR = 10;
  private static final long WINDOW_MILLIS = 10_000;
  private static final long LARGE_RECORD_INTERVAL_SECONDS = 2;
  private static final long NO_VERSION = -1;
  private static final byte[] NO_PAYLOAD = new byte[0];

  @SuppressWarnings("ArrayRecordComponent")
  record Reading(long meter, int feeder, int power, byte[] payload) {
    boolean raisesAlert() {
      return power % 100 == 0 || payload.length > 0;
    }

    long computeValue(long version) {
      return Digest.hashPair(power + Arrays.hashCode(payload), version);
    }
  }

  record FeederEvent(int feeder, long version) {}

  record JoinedReading(long meter, long value) {}

  private record MeterWindow(long meter, long start) {}

  private record ExpectedOutput(Digest alerts, Digest windows) {}

  private final GeneratedLog<Reading> readings;
  private final GeneratedLog<FeederEvent> events;
  private final DigestSink alertSink;
  private final DigestSink windowSink;
  private final FlagReader slowTask;
  private final FlagReader stopTask;
  private final long partitionRate;
  private final long joinCostNanos;
  private final int largeRecordBytes;

  /** Each task builds its own instance of the graph, so this is true in one task. */
  private boolean ownsHotFeeder;

  JoinWorkload(RunDirectory directory, long startMillis, Parameters parameters) {
    partitionRate = parameters.getLong("rate", 100_000, 64) / READING_PARTITION_COUNT;
    joinCostNanos = parameters.getLong("join-cost-ns", 0, 0);
    largeRecordBytes = parameters.getInt("large-record-bytes", 0, 0);
    boolean silentReadings =
        parameters.getChoice("silent-source", "readings", "feeder-events").equals("readings");
    readings =
        new GeneratedLog<>(
            directory,
            "readings",
            Reading.class,
            this::createReading,
            READING_PARTITION_COUNT,
            startMillis,
            partitionRate,
            true,
            silentReadings);
    events =
        new GeneratedLog<>(
            directory,
            "feeder-events",
            FeederEvent.class,
            JoinWorkload::createEvent,
            EVENT_PARTITION_COUNT,
            startMillis,
            EVENT_PARTITION_RATE,
            true,
            !silentReadings);
    alertSink =
        new DigestSink(directory, "alerts", parameters.getInt("alert-padding-bytes", 0, 0), true);
    windowSink = new DigestSink(directory, "windows", 0, true);
    slowTask = directory.createReader(Flag.SLOW_TASK);
    stopTask = directory.createReader(Flag.STOP_TASK);
  }

  @Override
  public void buildGraph(Graph graph) {
    DataStream<JoinedReading> joined =
        graph
            .readFrom(readings.name(), readings, EventTime.ofLogTime())
            .keyBy(Integer.class, Reading::feeder)
            .joinTemporal(
                "join",
                graph
                    .readFrom(events.name(), events, EventTime.ofLogTime())
                    .keyBy(Integer.class, FeederEvent::feeder),
                JoinedReading.class,
                this::joinReading);
    graph.setParallelism("join", JOIN_PARALLELISM);
    joined.getSideOutput(ALERTS).writeTo(alertSink.name(), alertSink);
    joined
        .keyBy(Long.class, JoinedReading::meter)
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
        .aggregate(Long.class, (reading, _) -> reading.value(), Long::sum)
        .process(
            "sum",
            Result.class,
            (window, sum, context) ->
                context.emit(new Result(context.getKey(), window.start(), sum)))
        .writeTo(windowSink.name(), windowSink);
  }

  @Override
  public List<Comparison> compareOutput() {
    List<ExpectedOutput> outputs =
        IntStream.range(0, READING_PARTITION_COUNT)
            .parallel()
            .mapToObj(this::computeExpectedOutput)
            .toList();
    return List.of(
        new Comparison(
            alertSink.name(),
            outputs.stream().map(ExpectedOutput::alerts).reduce(Digest.EMPTY, Digest::mergeWith),
            alertSink.readDigest()),
        new Comparison(
            windowSink.name(),
            outputs.stream().map(ExpectedOutput::windows).reduce(Digest.EMPTY, Digest::mergeWith),
            windowSink.readDigest()));
  }

  private void joinReading(
      Reading reading, @Nullable FeederEvent event, Collector<JoinedReading> output) {
    ownsHotFeeder |= reading.feeder() == HOT_FEEDER;
    if (ownsHotFeeder) {
      stopTask.waitUntilCleared();
    }
    long costNanos = joinCostNanos * (ownsHotFeeder && slowTask.isSet() ? SLOWDOWN_FACTOR : 1);
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < costNanos; ) {
      Thread.onSpinWait();
    }
    long value = reading.computeValue(event == null ? NO_VERSION : event.version());
    if (reading.raisesAlert()) {
      output.emit(ALERTS, new Result(reading.meter(), output.getOffset(), value));
    }
    output.emit(new JoinedReading(reading.meter(), value));
  }

  private Reading createReading(int partition, long offset) {
    long hash = Digest.hashPair(partition, offset);
    byte[] payload = NO_PAYLOAD;
    if (largeRecordBytes > 0
        && partition == 0
        && offset % (LARGE_RECORD_INTERVAL_SECONDS * partitionRate) == 0) {
      payload = new byte[largeRecordBytes];
      new SplittableRandom(hash).nextBytes(payload);
    }
    return new Reading(
        partition + (long) READING_PARTITION_COUNT * Math.floorMod(hash, METERS_PER_PARTITION),
        (hash >>> 12) % 5 == 0
            ? HOT_FEEDER
            : Math.floorMod(hash >>> 24, EVENT_PARTITION_COUNT * FEEDERS_PER_PARTITION),
        (int) (hash >>> 44),
        payload);
  }

  private static FeederEvent createEvent(int partition, long offset) {
    return new FeederEvent(
        partition + EVENT_PARTITION_COUNT * Math.floorMod(offset, FEEDERS_PER_PARTITION), offset);
  }

  /** Every meter belongs to one partition, so partitions are independent. */
  private ExpectedOutput computeExpectedOutput(int partition) {
    long[] eventEndOffsets =
        IntStream.range(0, EVENT_PARTITION_COUNT).mapToLong(events::readEndOffset).toArray();
    Digest alerts = Digest.EMPTY;
    var sums = new HashMap<MeterWindow, Long>();
    for (long offset = 0, end = readings.readEndOffset(partition); offset < end; offset++) {
      Reading reading = createReading(partition, offset);
      long time = readings.getLogTime(offset);
      long eventCount =
          Math.min(
              events.getOffsetAfter(time),
              eventEndOffsets[reading.feeder() % EVENT_PARTITION_COUNT]);
      long firstVersion = reading.feeder() / EVENT_PARTITION_COUNT;
      long value =
          reading.computeValue(
              eventCount <= firstVersion
                  ? NO_VERSION
                  : eventCount - 1 - (eventCount - 1 - firstVersion) % FEEDERS_PER_PARTITION);
      if (reading.raisesAlert()) {
        alerts = alerts.addResult(new Result(reading.meter(), offset, value), true);
      }
      sums.merge(new MeterWindow(reading.meter(), time - time % WINDOW_MILLIS), value, Long::sum);
    }
    Digest windows = Digest.EMPTY;
    for (var sum : sums.entrySet()) {
      windows =
          windows.addResult(
              new Result(sum.getKey().meter(), sum.getKey().start(), sum.getValue()), true);
    }
    return new ExpectedOutput(alerts, windows);
  }
}

package io.weir.simulation;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Window aggregations whose accumulators can exceed a credit window, so that one checkpoint holds
 * combiner entries, unsent frames and the fragments of a partly sent one. Each byte of an
 * accumulator affects its result.
 */
final class CombiningJob extends CheckedJob {
  private static final int MAX_INPUT_BYTES = 2_000_000;

  record Reading(int meter, long timestamp, int energy) {}

  /** It is mutable, so it bypasses the key cache. */
  @SuppressWarnings("ArrayRecordComponent")
  record Histogram(long[] bins) {
    Histogram addHistogram(Histogram other) {
      var sums = new long[bins.length];
      Arrays.setAll(sums, index -> bins[index] + other.bins[index]);
      return new Histogram(sums);
    }

    @Override
    public String toString() {
      return Arrays.stream(bins).sum() + "/" + Arrays.hashCode(bins);
    }
  }

  /** It is immutable, so it passes the key cache before the combiner. */
  record Total(long energy, String maxLabel) {
    Total addTotal(Total other) {
      return new Total(
          energy + other.energy,
          maxLabel.compareTo(other.maxLabel) >= 0 ? maxLabel : other.maxLabel);
    }

    @Override
    public String toString() {
      return energy + "/" + maxLabel.hashCode();
    }
  }

  /** One aggregation, with its own edge and sink. */
  private record Branch<A>(
      String id,
      Class<A> type,
      Function<Reading, A> createAccumulator,
      BinaryOperator<A> mergeAccumulators,
      int slideMillis,
      int sizeMillis,
      SimulatedSink sink) {
    void addOperators(DataStream<Reading> readings) {
      Function<Reading, A> create = createAccumulator;
      readings
          .keyBy(String.class, CombiningJob::formatKey)
          .window(Windows.sliding(Duration.ofMillis(sizeMillis), Duration.ofMillis(slideMillis)))
          .aggregate(
              new Aggregation<Reading, A>(
                  type, (reading, _) -> create.apply(reading), mergeAccumulators))
          .<String>process(
              id + "-window",
              String.class,
              (window, result, context) ->
                  context.emit(context.getKey() + "/" + window.start() + " " + result))
          .writeTo(id, sink);
    }

    void expectResults(List<Reading> readings, ExpectedOutput output) {
      Map<String, Map<Long, A>> resultsByKey = new TreeMap<>();
      for (Reading reading : readings) {
        long lastStart = reading.timestamp() / slideMillis * slideMillis;
        for (long start = lastStart; start > lastStart - sizeMillis; start -= slideMillis) {
          resultsByKey
              .computeIfAbsent(formatKey(reading), _ -> new TreeMap<>())
              .merge(start, createAccumulator.apply(reading), mergeAccumulators);
        }
      }
      resultsByKey.forEach(
          (key, results) ->
              results.forEach(
                  (start, result) -> output.addLine(key + "/" + start + " " + result, key, start)));
    }
  }

  private final SimulatedSource<Reading> source;
  private final List<Branch<?>> branches;
  private final int meterCount;
  private final int copyCount;
  private final int binCount;
  private final int maxLabelLength;
  private final int largeLabelInterval;
  private final int intervalMillis;
  private final boolean hasKeyedProducer;
  private final Set<Reading> aggregatedReadings = new HashSet<>();

  CombiningJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector faults) {
    Random random = queue.random;
    meterCount = 1 + random.nextInt(100);
    copyCount = 1 + random.nextInt(24);
    binCount = 1 + random.nextInt(256 << random.nextInt(4));
    maxLabelLength = 1 + random.nextInt(450);
    largeLabelInterval = 2 << random.nextInt(3);
    intervalMillis = 20 + random.nextInt(300);
    hasKeyedProducer = random.nextBoolean();
    source =
        new SimulatedSource<>(
            queue,
            commits,
            Reading.class,
            Math.max(20, MAX_INPUT_BYTES / copyCount / Math.max(Long.BYTES * binCount, 2000)),
            RandomJob.DURATION_MILLIS,
            logTime -> new Reading(random.nextInt(meterCount), logTime, random.nextInt(100_000)));
    sources.add(source);
    List<Reading> readings =
        source.listEntries().stream()
            .flatMap(entry -> copyReading(entry.value()).stream())
            .toList();
    branches =
        IntStream.rangeClosed(0, random.nextInt(2))
            .<Branch<?>>mapToObj(
                index -> {
                  String id = "totals" + index;
                  var output = new ExpectedOutput(queue, id);
                  outputs.add(output);
                  Branch<?> branch =
                      drawBranch(random, id, new SimulatedSink(queue, commits, output, faults));
                  branch.expectResults(readings, output);
                  return branch;
                })
            .toList();
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    SourceStream<Reading> input =
        graph.readFrom(
            "source0",
            source,
            EventTime.withinLogTime(Reading::timestamp, Duration.ZERO, Duration.ofDays(1)));
    input.getRejects().discard();
    DataStream<Reading> forwarded =
        hasKeyedProducer
            ? input
                .keyBy(Integer.class, Reading::energy)
                .process("forward", Reading.class, (reading, context) -> context.emit(reading))
            : input;
    DataStream<Reading> copies =
        forwarded.flatMap(
            Reading.class,
            (reading, output) -> {
              aggregatedReadings.add(reading);
              copyReading(reading).forEach(output::emit);
            });
    branches.forEach(branch -> branch.addOperators(copies));
  }

  /**
   * A task whose memory holds one accumulator takes one for each checkpoint, so the input of a
   * single window can outlast the timeout of {@link StallMonitor}.
   */
  @Override
  int countProgressSteps() {
    return super.countProgressSteps() + aggregatedReadings.size();
  }

  @Override
  public String toString() {
    return "meterCount=%d copyCount=%d binCount=%d hasKeyedProducer=%s types=%s"
        .formatted(
            meterCount,
            copyCount,
            binCount,
            hasKeyedProducer,
            branches.stream().map(branch -> branch.type().getSimpleName()).toList());
  }

  private Branch<?> drawBranch(Random random, String id, SimulatedSink sink) {
    int slideMillis = 1000 << random.nextInt(4);
    int sizeMillis = slideMillis * (1 + random.nextInt(2));
    return random.nextBoolean()
        ? new Branch<>(
            id,
            Histogram.class,
            this::createHistogram,
            Histogram::addHistogram,
            slideMillis,
            sizeMillis,
            sink)
        : new Branch<>(
            id, Total.class, this::createTotal, Total::addTotal, slideMillis, sizeMillis, sink);
  }

  private List<Reading> copyReading(Reading reading) {
    return IntStream.range(0, copyCount)
        .mapToObj(
            index ->
                new Reading(reading.meter() + index, reading.timestamp(), reading.energy() + index))
        .toList();
  }

  private Histogram createHistogram(Reading reading) {
    var bins = new long[binCount];
    bins[reading.energy() % binCount] = reading.energy();
    return new Histogram(bins);
  }

  /** The cache samples few entries, so it takes large ones among small ones. */
  private Total createTotal(Reading reading) {
    int energy = reading.energy();
    boolean isLarge = energy % largeLabelInterval == 0;
    String unit = (isLarge ? "z" : "a") + energy;
    return new Total(energy, unit.repeat(energy % (isLarge ? 16_000 : maxLabelLength) / 6));
  }

  private static String formatKey(Reading reading) {
    return "m" + reading.meter();
  }
}

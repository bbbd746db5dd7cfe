package io.weir.simulation;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.Region;
import io.weir.api.SourceStream;
import io.weir.api.connector.Source;
import io.weir.api.graph.Operation;
import io.weir.api.state.ValueSpec;
import io.weir.protocol.job.JobSpec;
import io.weir.simulation.Flow.Event;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;

/**
 * A job whose releases differ in their regions and in the kind of their join. Each release also
 * divides the records of one source differently between two sinks, which must together publish each
 * of them once.
 */
final class RegionJob extends CheckedJob {
  private static final List<String> SINK_IDS = List.of("joined", "windows", "even", "odd", "late");
  private static final List<String> REGION_NAMES = List.of("first", "second");
  private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Long.class);
  private static final int LATENESS_MILLIS = 300;

  /** {@code regionIndexes} are by sink, with -1 for the main region. */
  private record Release(List<Integer> regionIndexes, Flow joined, Flow windows) {}

  private final Random random;
  private final int intervalMillis;
  private final SimulatedSource<Event> dividedSource;
  private final List<Release> releases = new ArrayList<>();
  private final Map<String, SimulatedSink> sinks = new HashMap<>();
  private final List<String> sinkIds = new ArrayList<>(SINK_IDS);
  int maxRegionParallelism = 2;

  /** The lateness of the divided source, by release index. */
  private IntUnaryOperator dividedLatenessMillis = _ -> LATENESS_MILLIS;

  RegionJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    random = queue.random;
    intervalMillis = 20 + random.nextInt(300);
    Flow events = createFlow(createSource(queue, commits));
    var versions =
        new SimulatedSource<>(
            queue,
            commits,
            Operators.Version.class,
            1 + random.nextInt(100),
            RandomJob.DURATION_MILLIS,
            _ -> new Operators.Version(random.nextInt(Operators.GROUP_COUNT), random.nextInt(10)));
    sources.add(versions);
    int windowMillis = 200 + random.nextInt(1500);
    for (int index = 0; index < 4; index++) {
      Flow joined = Operators.addJoin(1, events, versions, random.nextBoolean());
      var regionIndexes =
          new ArrayList<>(
              random
                  .ints(SINK_IDS.size(), -1, index == 0 ? random.nextInt(1, 3) : random.nextInt(3))
                  .boxed()
                  .toList());
      regionIndexes.set(random.nextInt(SINK_IDS.size()), -1);
      releases.add(
          new Release(
              index > 0 && random.nextInt(3) == 0
                  ? releases.getFirst().regionIndexes()
                  : regionIndexes,
              joined,
              Operators.addWindow(2, joined, windowMillis)));
    }
    outputs.add(createExpectation(queue, "joined", releases.getFirst().joined()));
    outputs.add(createExpectation(queue, "windows", releases.getFirst().windows()));
    outputs.add(new ExpectedOutput(queue, "even+odd+late"));
    dividedSource = createSource(queue, commits);
    dividedSource.listEntries().stream()
        .map(entry -> entry.partition() + "/" + entry.offset())
        .forEach(line -> outputs.getLast().addLine(line, line, 0));
    // Which of its records are late depends on the start time that the regions agree on.
    dividedSource.delayLastPartition(random.nextInt(RandomJob.DURATION_MILLIS / 2));
    for (int index = 0; index < SINK_IDS.size(); index++) {
      sinks.put(
          SINK_IDS.get(index),
          new SimulatedSink(
              queue, commits, outputs.get(Math.min(index, outputs.size() - 1)), sinkFaults));
    }
  }

  /** Makes sure that two regions of the first release read the first source. */
  RegionJob separateJoinedSink() {
    Collections.fill(releases.getFirst().regionIndexes(), -1);
    releases.getFirst().regionIndexes().set(SINK_IDS.indexOf("joined"), 0);
    return this;
  }

  /** Adds the windows to the first release's region, whose tasks no partition count then limits. */
  void widenFirstRegion(int parallelism) {
    releases.getFirst().regionIndexes().set(SINK_IDS.indexOf("windows"), 0);
    maxRegionParallelism = parallelism;
  }

  /** Returns a job in which the copies of a source can have different times at equal offsets. */
  static RegionJob createWithDelayedCounts(
      EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    var job = new RegionJob(queue, commits, sinkFaults);
    job.sources.forEach(source -> source.delayPartitionCounts(1 << (5 + queue.random.nextInt(6))));
    return job;
  }

  /** Returns a job with two stateful functions behind the join, whose sinks move independently. */
  static RegionJob createWithCounters(
      EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    var job = new RegionJob(queue, commits, sinkFaults);
    for (String id : List.of("counted1", "counted2")) {
      job.outputs.add(createExpectation(queue, id, job.releases.getFirst().joined()));
      job.sinks.put(id, new SimulatedSink(queue, commits, job.outputs.getLast(), sinkFaults));
      job.sinkIds.add(id);
      job.releases.replaceAll(
          release -> {
            var indexes = new ArrayList<>(release.regionIndexes());
            indexes.add(queue.random.nextInt(-1, REGION_NAMES.size()));
            return new Release(indexes, release.joined(), release.windows());
          });
    }
    return job;
  }

  /** Returns a job whose releases change a lateness, and whose late records a single task finds. */
  static RegionJob createWithChangingLateness(
      EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    var job = new RegionJob(queue, commits, sinkFaults);
    job.releases.replaceAll(
        release -> new Release(List.of(-1, -1, -1, -1, 0), release.joined(), release.windows()));
    job.maxRegionParallelism = 1;
    job.dividedLatenessMillis = releaseIndex -> releaseIndex % 2 * LATENESS_MILLIS;
    return job;
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    int releaseIndex = parameters.getInt(RandomJob.RELEASE_PARAMETER, 0, 0);
    Release release = releases.get(releaseIndex);
    var builder = new Flow.Builder(graph, releaseIndex, JobChange.NONE, new IdentityHashMap<>());
    writeEvents(builder.getStream(release.joined()), "joined");
    writeEvents(builder.getStream(release.windows()), "windows");
    sinkIds
        .subList(SINK_IDS.size(), sinkIds.size())
        .forEach(id -> writeCounted(builder.getStream(release.joined()), id));
    SourceStream<Event> divided =
        readEvents(graph, "divided", dividedSource, dividedLatenessMillis.applyAsInt(releaseIndex));
    writeShare(divided, "even", releaseIndex % 2);
    writeShare(divided, "odd", 1 - releaseIndex % 2);
    divided
        .getRejects()
        .map(String.class, reject -> reject.partition() + "/" + reject.offset())
        .writeTo("late", sinks.get("late"));
    for (String name : REGION_NAMES) {
      String[] regionSinkIds =
          sinkIds.stream()
              .filter(
                  id ->
                      release.regionIndexes().get(sinkIds.indexOf(id))
                          == REGION_NAMES.indexOf(name))
              .toArray(String[]::new);
      if (regionSinkIds.length > 0) {
        Region region = graph.addRegion(name, regionSinkIds);
        region.setMaxParallelism(maxRegionParallelism);
        region.setCheckpointInterval(Duration.ofMillis(20 + intervalMillis / 3));
      }
    }
  }

  @Override
  Job selectRegion(JobSpec spec) {
    return (graph, parameters) -> {
      graph.setOperationInterceptor(
          (id, operation) ->
              switch (operation) {
                case Operation.Read<?> read -> selectCopy(read, spec);
                case Operation.Write<?> _ ->
                    new Operation.Write<>(sinks.get(id).selectRegion(spec));
                default -> operation;
              });
      buildGraph(graph, parameters);
    };
  }

  @Override
  public String toString() {
    return releases.stream()
        .map(release -> release.regionIndexes() + " " + release.joined().description())
        .toList()
        .toString();
  }

  private static <T> Operation selectCopy(Operation.Read<T> read, JobSpec spec) {
    return new Operation.Read<>(
        ((SimulatedSource<T>) read.source()).selectRegion(spec), read.eventTime());
  }

  private SimulatedSource<Event> createSource(EventQueue queue, CommitHistory commits) {
    SimulatedSource<Event> source =
        Event.createSource(
            queue, commits, 0, 600, logTime -> logTime - random.nextInt(LATENESS_MILLIS), 50);
    sources.add(source);
    return source;
  }

  private static Flow createFlow(SimulatedSource<Event> source) {
    return new Flow(
        "source0",
        builder -> readEvents(builder.graph(), "source0", source, LATENESS_MILLIS),
        source.listEntries().stream()
            .map(
                entry ->
                    new Flow.Row(entry.value(), entry.partition(), entry.offset(), entry.logTime()))
            .toList(),
        true,
        true);
  }

  private static SourceStream<Event> readEvents(
      Graph graph, String id, Source<Event> source, int latenessMillis) {
    return graph.readFrom(
        id,
        source,
        EventTime.withinLogTime(
            Event::timestamp, Duration.ofMillis(latenessMillis), Duration.ZERO));
  }

  private static ExpectedOutput createExpectation(EventQueue queue, String sinkId, Flow flow) {
    var expected = new ExpectedOutput(queue, sinkId);
    for (Flow.Row row : flow.rows()) {
      expected.addLine(
          RandomJob.formatLine(row.event(), row.partition(), row.offset()),
          row.event().key() + "/" + row.partition(),
          row.offset() < 0 ? row.event().timestamp() : row.offset());
    }
    return expected;
  }

  private void writeEvents(DataStream<Event> events, String sinkId) {
    events
        .<String>flatMap(
            String.class,
            (event, output) ->
                output.emit(RandomJob.formatLine(event, output.getPartition(), output.getOffset())))
        .writeTo(sinkId, sinks.get(sinkId));
  }

  private void writeCounted(DataStream<Event> events, String sinkId) {
    events
        .keyBy(String.class, Event::key)
        .<String>process(
            sinkId + "-count",
            String.class,
            (event, context) -> {
              long count = context.getState(COUNT).getOrDefault(0L) + 1;
              context.getState(COUNT).set(count);
              context.emit(
                  RandomJob.formatLine(event, context.getPartition(), context.getOffset())
                      + ExpectedOutput.formatPosition("count", count));
            },
            COUNT)
        .writeTo(sinkId, sinks.get(sinkId));
  }

  private void writeShare(DataStream<Event> events, String sinkId, int remainder) {
    events
        .<String>flatMap(
            String.class,
            (_, output) -> {
              if (output.getOffset() % 2 == remainder) {
                output.emit(output.getPartition() + "/" + output.getOffset());
              }
            })
        .writeTo(sinkId, sinks.get(sinkId));
  }
}

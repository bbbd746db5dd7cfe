package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.connector.OffsetRange;
import io.weir.api.graph.Operation;
import io.weir.api.state.ValueSpec;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.coordinator.leader.Leader;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.StoreLayout;
import io.weir.simulation.ScriptedLog.Item;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A job on scripted logs of readings and versions, which writes CSV files. A test supplies the
 * operators, and updates the parameters.
 */
final class UpdateScenario {
  /** The comma-separated sinks of the region {@link #REGION_NAME}. */
  static final String REGION_PARAMETER = "region";

  static final String REGION_NAME = "side";
  private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Long.class);

  record Counted(int id, long count) {}

  /** Declares the operators of one graph. */
  final class Builder {
    final Parameters parameters;
    final Graph graph;
    private DataStream<Item> readingStream;

    private Builder(Graph graph, Parameters parameters) {
      this.graph = graph;
      this.parameters = parameters;
    }

    boolean isEnabled(String parameterName) {
      return parameters.getString(parameterName, "false").equals("true");
    }

    DataStream<Item> getReadings() {
      if (readingStream == null) {
        readingStream = readLog("readings", readings);
      }
      return readingStream;
    }

    DataStream<Item> readLog(String id, ScriptedLog log) {
      return graph.readFrom(
          id,
          log,
          EventTime.withBoundedDisorder(Item::timestamp, Duration.ZERO).withoutJumpConfirmation());
    }

    SourceStream<Item> readLog(String id, ScriptedLog log, EventTime<Item> eventTime) {
      return graph.readFrom(id, log, eventTime);
    }

    /** Each reading waits until a later version has been appended. */
    DataStream<Item> joinReadings(boolean broadcast) {
      return joinItems(getReadings(), broadcast);
    }

    DataStream<Item> joinItems(DataStream<Item> items, boolean broadcast) {
      var keyed = items.keyBy(Integer.class, Item::id);
      var table = readLog("versions", versions).keyBy(Integer.class, Item::id);
      return broadcast
          ? keyed.<Item, Item>joinBroadcast(
              "join", table, Item.class, (item, _, output) -> output.emit(item))
          : keyed.<Item, Item>joinTemporal(
              "join", table, Item.class, (item, _, output) -> output.emit(item));
    }

    /** Numbers all items with one key. */
    DataStream<Counted> countItems(DataStream<Item> items, String id) {
      return items
          .keyBy(Integer.class, _ -> 0)
          .<Counted>process(
              id,
              Counted.class,
              (item, context) -> {
                long count = context.getState(COUNT).getOrDefault(0L) + 1;
                context.getState(COUNT).set(count);
                context.emit(new Counted(item.id(), count));
              },
              COUNT);
    }

    <T extends Record> void writeRows(DataStream<T> rows, String sinkId, Class<T> type) {
      rows.writeTo(
          sinkId,
          new ControlledSink<>(
              FileSink.of(outputDirectory.resolve(sinkId), FileFormat.ofCsv(type)),
              UpdateScenario.this));
    }
  }

  final EventQueue queue;
  final SimulatedCluster cluster;
  final ScriptedLog readings;
  final ScriptedLog versions;

  /** The tasks of the region with this name fail as they start. */
  String failingRegionName = "";

  /** The sources of the region with this name read nothing. */
  String pausedRegionName = "";

  /** True if the readers answer a request for the partition count only in a poll. */
  boolean countsInPolls;

  /** The offsets that the sources of a region report for each partition. */
  Map<String, OffsetRange> offsetRangeByRegion = Map.of();

  boolean bounded;
  boolean sinksAnswerPlanning = true;
  boolean sinksAcceptClaims = true;
  boolean hashConsistent = true;
  List<String> sinkConstraints = List.of();
  List<String> sinkFields = List.of();

  /** The highest offset that a reader has acknowledged in any partition. */
  long acknowledgedOffset;

  /** True if a reader finishes its partitions once it has read all their records. */
  boolean inputEnded;

  private final Path outputDirectory;
  private final Map<Integer, List<Integer>> idsByPartition = new HashMap<>();

  UpdateScenario(long seed, Path directory, BiConsumer<UpdateScenario, Builder> operators) {
    outputDirectory = directory.resolve("output");
    queue = new EventQueue(seed);
    readings = new ScriptedLog(queue);
    readings.addPartition();
    readings.addPartition();
    versions = new ScriptedLog(queue);
    versions.addPartition();
    cluster = new SimulatedCluster(queue, directory, (_, _, _) -> new ScenarioJob(operators));
    advanceClock(600);
  }

  void submitJob(Map<String, String> parameters) {
    var spec = new JobSpec("", 0, "job", "", parameters, List.of(), 1 + queue.random.nextInt(3));
    assertThat(callLeader(leader -> leader.submitJob(spec))).isCompleted();
  }

  /** Replaces all parameters, and returns the finished request. */
  CompletableFuture<?> updateJob(Map<String, String> parameters) {
    return callLeader(leader -> leader.updateJob("job", spec -> spec.withParameters(parameters)));
  }

  <T> CompletableFuture<?> callLeader(Function<Leader, CompletableFuture<T>> operation) {
    CompletableFuture<?> result = cluster.callLeader(operation);
    assertThat(queue.runUntil(300_000, result::isDone)).as(cluster::describeProgress).isTrue();
    return result;
  }

  /** Appends a reading, and lets the job read it. */
  Item appendReading(int partition) {
    Item item = readings.appendItem(partition);
    idsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>()).add(item.id());
    advanceClock(500);
    return item;
  }

  /** Releases the readings so far from the join. */
  void appendVersion() {
    versions.appendItem(0);
    advanceClock(500);
  }

  void appendReadingsContinuously(int intervalMillis) {
    readings.appendItem(0);
    readings.appendItem(1);
    queue.scheduleAfterMillis(intervalMillis, () -> appendReadingsContinuously(intervalMillis));
  }

  /** Lets the main region's present attempt complete no checkpoint for {@code durationMillis}. */
  void delayCheckpoints(int durationMillis) {
    long endMillis = queue.getMillis() + durationMillis;
    Deployment main = cluster.getLastRecord().deployment();
    String prefix = StoreLayout.getJobPrefix(main.job().id());
    cluster.store.writeListener =
        name -> {
          if (name.startsWith(prefix)
              && queue.getMillis() < endMillis
              && cluster.getLastRecord().deployment().attempt() == main.attempt()) {
            throw new UncheckedIOException(new IOException("injected delay"));
          }
        };
  }

  void releaseAllReadings() {
    advanceClock(100);
    appendVersion();
  }

  /** Waits until the sink has all readings, and checks the order of each partition's. */
  void checkReadings(String sinkId) {
    int count = idsByPartition.values().stream().mapToInt(List::size).sum();
    waitUntil(() -> readRows(sinkId).size() >= count);
    assertThat(readRows(sinkId)).hasSize(count);
    checkOrder(sinkId);
  }

  /** Checks that the sink has no reading twice, and each partition's in order. */
  void checkOrder(String sinkId) {
    List<Integer> ids = readColumn(sinkId, "id");
    assertThat(ids)
        .as(sinkId)
        .doesNotHaveDuplicates()
        .allMatch(id -> idsByPartition.values().stream().anyMatch(known -> known.contains(id)));
    for (List<Integer> partitionIds : idsByPartition.values()) {
      assertThat(ids.stream().filter(partitionIds::contains).toList()).as(sinkId).isSorted();
    }
  }

  List<Integer> readColumn(String sinkId, String name) {
    return readRows(sinkId).stream().map(row -> Integer.parseInt(row.get(name))).toList();
  }

  /** Returns the published rows, with each cell under the name that its file's header gives it. */
  List<Map<String, String>> readRows(String sinkId) {
    var rows = new ArrayList<Map<String, String>>();
    try (Stream<Path> files = Files.list(outputDirectory.resolve(sinkId))) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        List<List<String>> lines =
            Files.readAllLines(file).stream().map(line -> List.of(line.split(",", -1))).toList();
        for (List<String> cells : lines.stream().skip(1).toList()) {
          assertThat(cells).hasSameSizeAs(lines.getFirst());
          var row = new TreeMap<String, String>();
          lines.getFirst().forEach(name -> row.put(name, cells.get(row.size())));
          rows.add(row);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return rows;
  }

  void advanceClock(int durationMillis) {
    queue.runUntil(durationMillis, () -> false);
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineMillis = queue.getMillis() + 100_000;
    while (!condition.getAsBoolean()) {
      assertThat(queue.getMillis()).as(cluster::describeProgress).isLessThan(deadlineMillis);
      advanceClock(200);
    }
  }

  private final class ScenarioJob extends CheckedJob {
    private final BiConsumer<UpdateScenario, Builder> operators;

    ScenarioJob(BiConsumer<UpdateScenario, Builder> operators) {
      this.operators = operators;
    }

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      graph.setCheckpointInterval(Duration.ofMillis(100));
      operators.accept(UpdateScenario.this, new Builder(graph, parameters));
      String sinkIds = parameters.getString(REGION_PARAMETER, "");
      if (!sinkIds.isEmpty()) {
        graph.addRegion(REGION_NAME, sinkIds.split(",", -1));
      }
    }

    @Override
    Job selectRegion(JobSpec spec) {
      return (graph, parameters) -> {
        graph.setOperationInterceptor(
            (_, operation) ->
                operation instanceof Operation.Read<?> read ? controlRead(read, spec) : operation);
        buildGraph(graph, parameters);
      };
    }

    private <T> Operation controlRead(Operation.Read<T> read, JobSpec spec) {
      return new Operation.Read<>(
          new ControlledSource<>(read.source(), UpdateScenario.this, spec.region().name()),
          read.eventTime());
    }
  }
}

package io.weir.simulation;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.function.TemporalJoinFunction;
import io.weir.api.state.ValueSpec;
import io.weir.store.MemoryStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * A seeded chain of shuffles by unrelated keys. Each source and each stateful operator appends to a
 * record its position in its partition or among its key's updates. The sinks check that all these
 * positions ascend together.
 */
final class UpdateOrderJob extends CheckedJob {
  private static final int PERIOD_MILLIS = 100;
  private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Long.class);

  /** {@code positions} has the form that {@link ExpectedOutput#formatPosition} returns. */
  record Item(long id, long timestamp, String positions) {
    Item addPosition(String sequenceKey, long position) {
      return new Item(
          id, timestamp, positions + ExpectedOutput.formatPosition(sequenceKey, position));
    }

    Item createSibling() {
      return new Item(~id, timestamp, positions);
    }
  }

  /** A stream, declared from the earlier ones, and its items without their positions. */
  private record Stage(
      String id,
      BiFunction<Graph, List<DataStream<Item>>, DataStream<Item>> declaration,
      List<Item> items) {}

  private record Partitioning(long multiplier, int keyCount) {
    long computeKey(Item item) {
      return (item.id() * multiplier >>> 33) % keyCount;
    }

    KeyedStream<Long, Item> partitionLast(List<DataStream<Item>> streams) {
      return streams.getLast().keyBy(Long.class, this::computeKey);
    }

    /** Returns one item for each key and period of {@code items}. */
    Stream<Item> listPeriodItems(List<Item> items) {
      return items.stream()
          .map(item -> createPeriodItem(computeKey(item), item.timestamp()))
          .distinct();
    }
  }

  /** Numbers the results of each key, optionally with one more from a timer in each period. */
  private record Counter(String id, boolean usesTimers)
      implements ProcessFunction<Long, Item, Item> {
    @Override
    public void processRecord(Item item, ProcessContext<Long, Item> context) {
      emitUpdate(item, context);
      if (usesTimers) {
        context.registerTimer(createPeriodItem(0, item.timestamp()).timestamp() + 1);
      }
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<Long, Item> context) {
      emitUpdate(delayItem(createPeriodItem(context.getKey(), timestamp - 1)), context);
    }

    private void emitUpdate(Item item, ProcessContext<Long, Item> context) {
      long count = context.getState(COUNT).getOrDefault(0L) + 1;
      context.getState(COUNT).set(count);
      context.emit(item.addPosition(id + ":" + context.getKey(), count));
    }
  }

  private final EventQueue queue;
  private final Random random;
  private final CommitHistory commits;
  private final List<Stage> stages = new ArrayList<>();
  private final int intervalMillis;

  UpdateOrderJob(EventQueue queue, CommitHistory commits, MemoryStore.FaultInjector sinkFaults) {
    this.queue = queue;
    this.random = queue.random;
    this.commits = commits;
    intervalMillis = 20 + random.nextInt(random.nextBoolean() ? 100 : 1500);
    stages.add(createSourceStage());
    for (int count = 1 + random.nextInt(5); count > 0; count--) {
      stages.add(createOperatorStage());
      if (count == 1 || random.nextInt(4) == 0) {
        stages.add(createSinkStage(sinkFaults));
      }
    }
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    graph.setCheckpointInterval(Duration.ofMillis(intervalMillis));
    var streams = new ArrayList<DataStream<Item>>();
    stages.forEach(stage -> streams.add(stage.declaration().apply(graph, streams)));
  }

  @Override
  public String toString() {
    return stages.stream().map(Stage::id).toList().toString();
  }

  private Stage createOperatorStage() {
    List<Item> items = stages.getLast().items();
    Partitioning keys = drawPartitioning();
    return switch (random.nextInt(10)) {
      case 0 ->
          createStage(
              "duplicate",
              Stream.concat(items.stream(), items.stream().map(Item::createSibling)),
              (_, streams) ->
                  streams
                      .getLast()
                      .<Item>flatMap(
                          Item.class,
                          (item, output) ->
                              List.of(item, item.createSibling()).forEach(output::emit)));
      case 1 -> createUnionStage();
      case 2 -> {
        boolean ordered = random.nextBoolean();
        yield createStage(
            ordered ? "ordered" : "forward",
            items.stream(),
            (id, streams) -> {
              KeyedStream<Long, Item> keyed = keys.partitionLast(streams);
              return (ordered ? keyed.inSourceOrder() : keyed)
                  .process(id, Item.class, (item, context) -> context.emit(item));
            });
      }
      case 3, 4 -> createJoinStage(keys);
      case 5 ->
          createStage(
              "window",
              keys.listPeriodItems(items),
              (id, streams) ->
                  keys.partitionLast(streams)
                      .window(Windows.tumbling(Duration.ofMillis(PERIOD_MILLIS)))
                      .aggregate(Aggregation.count())
                      .process(
                          id,
                          Item.class,
                          (window, _, context) ->
                              context.emit(
                                  createPeriodItem(context.getKey(), window.start())
                                      .addPosition(id + ":" + context.getKey(), window.start()))));
      case 6, 7 ->
          createStage(
              "timers",
              Stream.concat(
                  items.stream(), keys.listPeriodItems(items).map(UpdateOrderJob::delayItem)),
              (id, streams) ->
                  keys.partitionLast(streams)
                      .process(id, Item.class, new Counter(id, true), COUNT));
      default ->
          createStage(
              "count",
              items.stream(),
              (id, streams) ->
                  keys.partitionLast(streams)
                      .process(id, Item.class, new Counter(id, false), COUNT));
    };
  }

  private Stage createSourceStage() {
    String id = "source" + stages.size();
    SimulatedSource<Item> source = createSource(100 + random.nextInt(1500));
    return new Stage(
        id,
        (graph, _) ->
            graph
                .readFrom(id, source, EventTime.ofLogTime())
                .<Item>flatMap(
                    Item.class,
                    (item, output) ->
                        output.emit(
                            item.addPosition(
                                id + ":" + output.getPartition(), output.getOffset()))),
        source.listEntries().stream().map(SimulatedSource.Entry::value).toList());
  }

  /** Unites the last stream with an earlier one, with itself or with a new source. */
  private Stage createUnionStage() {
    int leftIndex = stages.size() - 1;
    int rightIndex = random.nextInt(stages.size() + 1);
    if (rightIndex == stages.size()) {
      stages.add(createSourceStage());
    }
    return createStage(
        "union-with-" + rightIndex + "-",
        Stream.of(leftIndex, rightIndex).flatMap(index -> stages.get(index).items().stream()),
        (_, streams) -> streams.get(leftIndex).union(streams.get(rightIndex)));
  }

  private Stage createJoinStage(Partitioning keys) {
    boolean broadcast = stages.size() == 1 && random.nextBoolean();
    String id = (broadcast ? "broadcast" : "join") + stages.size();
    SimulatedSource<Item> versions = createSource(1 + random.nextInt(100));
    TemporalJoinFunction<Item, Item, Item> function = (item, _, output) -> output.emit(item);
    return new Stage(
        id,
        (graph, streams) -> {
          KeyedStream<Long, Item> table =
              graph
                  .readFrom(id + "-versions", versions, EventTime.ofLogTime())
                  .keyBy(Long.class, keys::computeKey);
          return broadcast
              ? keys.partitionLast(streams).joinBroadcast(id, table, Item.class, function)
              : keys.partitionLast(streams).joinTemporal(id, table, Item.class, function);
        },
        stages.getLast().items());
  }

  private Stage createSinkStage(MemoryStore.FaultInjector sinkFaults) {
    Partitioning keys = drawPartitioning();
    var expected = new ExpectedOutput(queue, "sink" + stages.size());
    List<Item> items = stages.getLast().items();
    items.forEach(item -> expected.addLine(formatItem(keys, item), keys.computeKey(item) + "/", 0));
    outputs.add(expected);
    var sink = new SimulatedSink(queue, commits, expected, sinkFaults);
    return createStage(
        "sink",
        items.stream(),
        (id, streams) -> {
          streams
              .getLast()
              .map(String.class, item -> formatItem(keys, item) + item.positions())
              .writeTo(id, sink);
          return streams.getLast();
        });
  }

  private Stage createStage(
      String name,
      Stream<Item> items,
      BiFunction<String, List<DataStream<Item>>, DataStream<Item>> declaration) {
    String id = name + stages.size();
    return new Stage(id, (_, streams) -> declaration.apply(id, streams), items.toList());
  }

  private SimulatedSource<Item> createSource(int recordCount) {
    var source =
        new SimulatedSource<>(
            queue,
            commits,
            Item.class,
            recordCount,
            RandomJob.DURATION_MILLIS,
            logTime -> new Item(random.nextLong(), logTime, ""));
    sources.add(source);
    return source;
  }

  private Partitioning drawPartitioning() {
    return new Partitioning(random.nextLong() | 1, 1 + random.nextInt(1 + random.nextInt(12)));
  }

  private static String formatItem(Partitioning keys, Item item) {
    return keys.computeKey(item) + "/" + item.id();
  }

  /** Returns an item at the last millisecond of the period of {@code timestamp}. */
  private static Item createPeriodItem(long key, long timestamp) {
    long lastMillis = (timestamp / PERIOD_MILLIS + 1) * PERIOD_MILLIS - 1;
    return new Item(1000 * lastMillis + key, lastMillis, "");
  }

  /** Moves an item of {@link #createPeriodItem} to the time of its period's timer. */
  private static Item delayItem(Item item) {
    return new Item(item.id(), item.timestamp() + 1, "");
  }
}

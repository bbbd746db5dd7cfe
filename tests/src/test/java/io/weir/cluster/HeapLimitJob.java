package io.weir.cluster;

import io.weir.api.Aggregation;
import io.weir.api.AsyncOptions;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.state.ListSpec;
import io.weir.api.state.ValueSpec;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.connector.postgres.PostgresSink;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Expands the rows of the directory {@code input} to items, for the operators of one {@link Shape}.
 */
public final class HeapLimitJob implements Job {
  enum Shape {
    SLIDING_LIST,
    SLIDING_ITEM,
    EXPIRING_LIST,
    RUNNING_COUNT,
    LATEST_ITEM,
    CALLS,
    JOIN,
    FOLLOWED_JOIN,
    DELAYED_BROADCAST,
    FOLLOWED_FILES,
    UNCONFIRMED_TIMES,
    TABLE
  }

  /**
   * Stands for {@code itemCount} items, whose keys start at {@code key} and are {@code keyStep}
   * apart.
   */
  record Row(long time, int key, int keyStep, int itemCount, int length) {}

  record Item(int key, String text) {}

  private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Long.class);
  private static final ListSpec<String> RECENT =
      new ListSpec<>("recent", String.class, Integer.MAX_VALUE)
          .withTimeToLive(Duration.ofSeconds(1));

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    Path directory = Path.of(parameters.getString("directory"));
    Shape shape = Shape.valueOf(parameters.getString("shape"));
    graph.setCheckpointInterval(Duration.ofSeconds(5));
    String prefix = parameters.getString("text", "latin").equals("latin") ? "" : "ł";
    DataStream<Item> items =
        readInput(graph, directory, shape)
            .flatMap(
                Item.class,
                (row, output) -> {
                  for (int index = 0; index < row.itemCount(); index++) {
                    output.emit(
                        new Item(
                            row.key() + index * row.keyStep(), prefix + "x".repeat(row.length())));
                  }
                });
    if (shape == Shape.TABLE) {
      items.writeTo(
          "output",
          PostgresSink.ofAppend(parameters.getString("url"), "items", Item.class, "key")
              .withShardCount(16));
      return;
    }
    addOperators(graph, directory, shape, items)
        .writeTo(
            "output",
            FileSink.of(
                    directory.resolve("output"),
                    FileFormat.ofJsonLines(Item.class, JsonNaming.UNCHANGED))
                .withShards(
                    shape == Shape.JOIN || shape == Shape.FOLLOWED_JOIN ? 16 : 2,
                    item -> Integer.toString(item.key())));
  }

  private static DataStream<Item> addOperators(
      Graph graph, Path directory, Shape shape, DataStream<Item> items) {
    return switch (shape) {
      case SLIDING_LIST ->
          keyItems(items)
              .window(Windows.sliding(Duration.ofMinutes(8), Duration.ofSeconds(30)))
              .process(
                  "list", Item.class, (_, list, output) -> output.emit(new Item(list.size(), "")));
      case EXPIRING_LIST ->
          keyItems(items)
              .process(
                  "recent",
                  Item.class,
                  (item, context) -> {
                    if (item.text().isEmpty()) {
                      context.emit(new Item(context.getState(RECENT).get().size(), ""));
                    } else {
                      context.getState(RECENT).add(item.text());
                    }
                  },
                  RECENT);
      case RUNNING_COUNT ->
          keyItems(items)
              .process(
                  "count",
                  Item.class,
                  (item, context) -> {
                    context.getState(COUNT).set(context.getState(COUNT).getOrDefault(0L) + 1);
                    context.emit(item);
                  },
                  COUNT);
      case LATEST_ITEM, SLIDING_ITEM ->
          keyItems(items)
              .window(
                  shape == Shape.LATEST_ITEM
                      ? Windows.tumbling(Duration.ofHours(1))
                      : Windows.sliding(Duration.ofSeconds(64), Duration.ofSeconds(1)))
              .aggregate(Aggregation.maxBy(Item.class, Comparator.comparing(Item::key)))
              .process(
                  "latest", Item.class, (_, item, output) -> output.emit(new Item(item.key(), "")));
      case CALLS ->
          dropItems(
              keyItems(items)
                  .mapAsync(
                      "call",
                      Item.class,
                      (item, _) -> CompletableFuture.completedFuture(item),
                      AsyncOptions.of(100, Duration.ofSeconds(5))));
      case JOIN, FOLLOWED_JOIN -> joinVersions(graph, directory, items);
      case DELAYED_BROADCAST ->
          dropItems(
              joinVersions(
                  graph,
                  directory,
                  keyItems(items)
                      .<Row, Item>joinBroadcast(
                          "price",
                          readRows(graph, directory, "tariffs", false)
                              .map(Row.class, HeapLimitJob::delayRow)
                              .keyBy(Integer.class, Row::key),
                          Item.class,
                          (item, _, output) -> output.emit(item))));
      case FOLLOWED_FILES, UNCONFIRMED_TIMES, TABLE -> items;
    };
  }

  private static DataStream<Row> readInput(Graph graph, Path directory, Shape shape) {
    return shape == Shape.UNCONFIRMED_TIMES
        ? graph.readFrom(
            "input",
            FileSource.followFiles(directory.resolve("input"), FileFormat.ofCsv(Row.class)),
            EventTime.withBoundedDisorder(Row::time, Duration.ZERO))
        : readRows(
            graph,
            directory,
            "input",
            shape == Shape.FOLLOWED_FILES || shape == Shape.FOLLOWED_JOIN);
  }

  private static DataStream<Row> readRows(Graph graph, Path directory, String id, boolean follows) {
    var format = FileFormat.ofCsv(Row.class);
    return graph.readFrom(
        id,
        follows
            ? FileSource.followFiles(directory.resolve(id), format)
            : FileSource.readOnce(directory.resolve(id), format),
        EventTime.withBoundedDisorder(Row::time, Duration.ZERO).withoutJumpConfirmation());
  }

  private static DataStream<Item> joinVersions(
      Graph graph, Path directory, DataStream<Item> items) {
    return keyItems(items)
        .<Row, Item>joinTemporal(
            "join",
            readRows(graph, directory, "versions", false).keyBy(Integer.class, Row::key),
            Item.class,
            (item, _, output) -> output.emit(item));
  }

  private static KeyedStream<Integer, Item> keyItems(DataStream<Item> items) {
    return items.keyBy(Integer.class, Item::key);
  }

  private static DataStream<Item> dropItems(DataStream<Item> items) {
    return items.filter(item -> item.key() < 0);
  }

  /** Blocks for {@code length} milliseconds. */
  private static Row delayRow(Row row) {
    long endNanos = System.nanoTime() + Duration.ofMillis(row.length()).toNanos();
    while (System.nanoTime() < endNanos) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
    return row;
  }
}

package io.weir.testing.job;

import static io.weir.testing.job.OperatorUpdateTest.readSources;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Windows;
import io.weir.api.state.MapSpec;
import io.weir.api.store.ObjectStore;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle task does not keep its last large record on the heap. */
final class LargeRecordRetentionTest {
  private static final int RECORD_BYTES = 3 << 20;
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final MapSpec<Long, String> VALUES =
      new MapSpec<>("values", Long.class, String.class);

  /** The fields whose size counts against a budget. */
  private static final List<String> BUDGETED_FIELDS =
      List.of("VersionTable.slots", "VersionTable.lookups", "DeltaLog.buffer");

  private record Reference(String path, Object target) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stateless",
        "map",
        "ordered",
        "tumbling",
        "sliding",
        "session",
        "records",
        "window-join",
        "interval-join",
        "temporal-join"
      })
  void releasesALargeRecord(String operator) throws IllegalAccessException {
    Job job = OperatorUpdateTest.createJob(graph -> declareOperator(graph, operator));
    try (var driver = new JobTestDriver(job, Map.of())) {
      for (String id : operator.endsWith("join") ? List.of("left", "right") : List.of("left")) {
        driver.pipeInputAt(id, 0, 1000, "x ");
        driver.advanceLogTime(id, 10_000);
      }

      assertThat(driver.readOutput("output", String.class).size()).isPositive();
      assertThat(findLargeArrays(driver)).isEmpty();
    }
  }

  private static KeyedStream<Integer, String> readLargeRecords(Graph graph, String id) {
    return readSources(graph, id)
        .map(String.class, text -> text.repeat(RECORD_BYTES / 2))
        .keyBy(Integer.class, String::length);
  }

  private static DataStream<String> declareOperator(Graph graph, String id) {
    KeyedStream<Integer, String> left = readLargeRecords(graph, "left");
    return switch (id) {
      case "stateless" -> left.process(id, String.class, (value, context) -> context.emit(value));
      case "map" ->
          left.process(
              id,
              String.class,
              (value, context) -> {
                context.getState(VALUES).put(0L, value);
                context.emit(value);
              },
              VALUES);
      case "ordered" ->
          left.process("first", String.class, (value, context) -> context.emit(value), VALUES)
              .keyBy(Integer.class, value -> value.length() + 1)
              .process(id, String.class, (value, context) -> context.emit(value), VALUES);
      case "tumbling" -> reduceWindows(left, Windows.tumbling(SECOND));
      case "sliding" -> reduceWindows(left, Windows.sliding(SECOND.multipliedBy(2), SECOND));
      case "session" -> reduceWindows(left, Windows.session(SECOND));
      case "records" ->
          left.window(Windows.tumbling(SECOND))
              .process(id, String.class, (_, values, context) -> values.forEach(context::emit));
      case "window-join" ->
          left.window(Windows.tumbling(SECOND))
              .join(
                  id,
                  readLargeRecords(graph, "right"),
                  String.class,
                  (value, _, output) -> output.emit(value));
      case "interval-join" ->
          left.joinInterval(
              id,
              readLargeRecords(graph, "right"),
              Duration.ZERO,
              SECOND,
              String.class,
              (value, _, output) -> output.emit(value));
      default ->
          left.joinTemporal(
              id,
              readLargeRecords(graph, "right"),
              String.class,
              (value, _, output) -> output.emit(value));
    };
  }

  private static DataStream<String> reduceWindows(
      KeyedStream<Integer, String> input, Windows windows) {
    return input
        .window(windows)
        .aggregate(Aggregation.reduce(String.class, (first, _) -> first))
        .process("reduce", String.class, (_, value, context) -> context.emit(value));
  }

  /** Returns the paths from {@code root} to the arrays of at least {@link #RECORD_BYTES}. */
  private static List<String> findLargeArrays(Object root) throws IllegalAccessException {
    var paths = new ArrayList<String>();
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    var queue = new ArrayDeque<>(List.of(new Reference("", root)));
    while (queue.poll() instanceof Reference(String path, Object target)) {
      if (target == null
          || BUDGETED_FIELDS.stream().anyMatch(path::endsWith)
          || target instanceof ObjectStore
          || !visited.add(target)) {
        continue;
      }
      if (target instanceof byte[] bytes && bytes.length >= RECORD_BYTES) {
        paths.add(path);
      }
      if (target instanceof String text && text.length() >= RECORD_BYTES) {
        paths.add(path);
      }
      listElements(target).forEach(element -> queue.add(new Reference(path, element)));
      for (Class<?> type = target.getClass();
          type.getName().startsWith("io.weir.");
          type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers())) {
            field.setAccessible(true);
            queue.add(
                new Reference(
                    path + " " + type.getSimpleName() + "." + field.getName(), field.get(target)));
          }
        }
      }
    }
    return paths;
  }

  private static Collection<?> listElements(Object container) {
    return switch (container) {
      case Object[] array -> Arrays.asList(array);
      case Collection<?> collection -> collection;
      case Map<?, ?> map -> map.values();
      default -> List.of();
    };
  }
}

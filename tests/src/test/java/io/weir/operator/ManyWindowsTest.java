package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Windows;
import io.weir.operator.WindowApiTest.Event;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.Savepoint;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.KeyedStore;
import io.weir.store.MemoryStore;
import io.weir.testing.job.JobTestDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many windows are open at once, since the watermark passes none before the end of the input. */
final class ManyWindowsTest {
  private static final int TIME_COUNT = 3000;
  private static final Duration SIZE = Duration.ofSeconds(1);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "tumbling, windows, 1",
    "sliding, panes, 2",
    "session, sessions, 1",
    "records, records-0, 1",
    "interval, records-0, 4"
  })
  void keepsTheNamespaceCountBoundedAndTheResultsExact(
      String kind, String table, int resultsPerTime) throws IOException {
    var random = new Random(1);
    var events = new ArrayList<Event>();
    var expected = new ArrayList<String>();
    long time = 0;
    for (int index = 0; index < TIME_COUNT; index++) {
      time += 3000L << (index < TIME_COUNT / 2 ? 0 : random.nextInt(16));
      var event = new Event("k" + random.nextInt(3), time, index);
      events.addAll(List.of(event, event));
      expected.addAll(Collections.nCopies(resultsPerTime, event.key() + " " + 2 * index));
    }
    Collections.shuffle(events, random);
    Job job =
        WindowApiTest.createJob(Duration.ofMillis(2 * time), input -> addOperator(kind, input));
    var store = new MemoryStore(() -> {});
    var lines = new ArrayList<String>();
    try (var driver = new JobTestDriver(job, Map.of())) {
      driver.pipeInput("events", events.subList(0, TIME_COUNT).toArray());
      lines.addAll(driver.readOutput("lines", String.class));
      driver.stopWithSavepoint(store);
    }
    assertThat(countNamespaces(store, table)).isBetween(1, 1100);
    try (var driver = new JobTestDriver(job, Map.of(), Map.of(), store)) {
      driver.pipeInput("events", events.toArray());
      driver.finishInput();
      lines.addAll(driver.readOutput("lines", String.class));
    }
    assertThat(lines.stream().sorted().toList()).isEqualTo(expected.stream().sorted().toList());
  }

  private int countNamespaces(MemoryStore savepoint, String table) throws IOException {
    try (var scheduler = new ThreadScheduler("test", 1)) {
      JobStorage storage =
          new StateBackend(savepoint, directory, 1 << 26, scheduler).openJob(Savepoint.JOB_ID);
      int maxCount = 0;
      for (TaskSnapshot task :
          storage.readCheckpoint(Savepoint.readFrom(savepoint).checkpointId(), 0)) {
        KeyedSnapshot keyed = task.keyedState();
        if (keyed != null) {
          try (KeyedStore store = storage.openKeyedStore(keyed.range(), List.of(keyed), "task")) {
            maxCount =
                Math.max(maxCount, store.getTable(table, KeyedStore.NO_LIST).getNamespaceCount());
          }
        }
      }
      return maxCount;
    }
  }

  private static DataStream<String> addOperator(String kind, DataStream<Event> events) {
    KeyedStream<String, Event> keyed = events.keyBy(String.class, Event::key);
    return switch (kind) {
      case "tumbling" -> sumWindows(keyed, Windows.tumbling(SIZE));
      case "sliding" -> sumWindows(keyed, Windows.sliding(SIZE.multipliedBy(2), SIZE));
      case "session" -> sumWindows(keyed, Windows.session(SIZE));
      case "records" ->
          keyed
              .window(Windows.tumbling(SIZE))
              .process(
                  "window",
                  String.class,
                  (_, records, context) ->
                      context.emit(
                          context.getKey()
                              + " "
                              + records.stream().mapToLong(Event::amount).sum()));
      default ->
          keyed.joinInterval(
              "join",
              events.keyBy(String.class, Event::key),
              Duration.ZERO,
              SIZE,
              String.class,
              (left, right, output) ->
                  output.emit(left.key() + " " + (left.amount() + right.amount())));
    };
  }

  private static DataStream<String> sumWindows(KeyedStream<String, Event> keyed, Windows windows) {
    return keyed
        .window(windows)
        .aggregate(Aggregation.sum(Event::amount))
        .process(
            "window",
            String.class,
            (_, sum, context) -> context.emit(context.getKey() + " " + sum));
  }
}

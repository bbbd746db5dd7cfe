package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.cluster.ReleaseJob.Event;
import io.weir.cluster.ReleaseJob.Row;
import io.weir.http.JsonFormat;
import io.weir.http.Polling;
import io.weir.testing.server.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The input of {@link ReleaseJob} and its expected output. The stored fixtures depend on both. */
record ReleaseWorkload(TestCluster cluster, PostgresServer postgres) {
  /** The jobs of a fixture, each with destinations of that name. */
  static final List<String> JOB_NAMES = List.of("running", "stopped", "saved");

  static final Path FIXTURE_DIRECTORY = TestCluster.ROOT.resolve("tests/src/test/fixtures");

  private static final int FILE_COUNT = 2;
  private static final int KEY_COUNT = 10;
  private static final long READING_INTERVAL_MILLIS = 20;
  private static final long PRICE_INTERVAL_MILLIS = 1000;

  /** A plan stores its sinks' directories, so they get a path that is equal in all test runs. */
  void writeSettings(long delayMillis) throws IOException {
    Path nodeDirectory = Files.createDirectories(cluster.directory.resolve("cluster"));
    Files.createSymbolicLink(nodeDirectory.resolve("parent"), Path.of(".."));
    Files.write(
        nodeDirectory.resolve(ReleaseJob.SETTINGS_FILE),
        List.of(
            "directory=/proc/self/cwd/parent",
            "bootstrap-servers=" + cluster.bootstrapServers,
            "url=" + postgres.getUrl(),
            "delay-millis=" + delayMillis));
  }

  /** Appends the input from {@code startTime} to before {@code endTime}. */
  void appendInput(long startTime, long endTime) throws Exception {
    var prices = new ArrayList<TopicDump.Entry>();
    for (long time = startTime; time < endTime; time += PRICE_INTERVAL_MILLIS) {
      for (int index = 0; index < KEY_COUNT; index++) {
        String key = Integer.toString(index);
        prices.add(
            new TopicDump.Entry(
                0,
                key,
                JsonFormat.MAPPER.writeValueAsString(
                    new Event(key, time, computePrice(key, time)))));
      }
    }
    TopicDump.appendEntries(cluster.bootstrapServers, ReleaseJob.PRICE_TOPIC, prices);
    for (int index = 0; index < FILE_COUNT; index++) {
      var text = new StringBuilder(startTime == 0 ? "key,time,amount\n" : "");
      for (Event reading : listReadings(startTime, endTime)) {
        if (Integer.parseInt(reading.key()) % FILE_COUNT == index) {
          text.append("%s,%d,%d\n".formatted(reading.key(), reading.time(), reading.amount()));
        }
      }
      Files.writeString(
          Files.createDirectories(cluster.directory.resolve("input")).resolve(index + ".csv"),
          text,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
  }

  /** Waits until each sink has as many rows before {@code endTime}, a window's end, as expected. */
  void waitForOutput(String jobName, long endTime) throws IOException {
    int expectedCount = listExpectedRows(endTime).size();
    Polling.waitUntil(
        TestCluster.TIMEOUT,
        "the output of job " + jobName + " is incomplete",
        () ->
            readOutput(jobName, endTime).values().stream()
                .allMatch(rows -> rows.size() >= expectedCount));
  }

  /** Compares the rows before {@code endTime} in each sink, and their order in each series. */
  void verifyOutput(String jobName, long endTime) throws IOException {
    Map<String, List<Row>> expected = groupBySeries(listExpectedRows(endTime));
    readOutput(jobName, endTime)
        .forEach(
            (sink, rows) ->
                assertThat(groupBySeries(rows))
                    .as("job=%s sink=%s", jobName, sink)
                    .containsExactlyInAnyOrderEntriesOf(expected));
  }

  private Map<String, List<Row>> readOutput(String jobName, long endTime) throws IOException {
    var lines = new ArrayList<String>();
    try (Stream<Path> files = Files.list(cluster.directory.resolve("output").resolve(jobName))) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        String text = Files.readString(file);
        lines.addAll(text.substring(0, text.lastIndexOf('\n') + 1).lines().toList());
      }
      return Map.of(
          "file", parseRows(lines, endTime),
          "kafka",
              parseRows(
                  TopicDump.readEntries(cluster.bootstrapServers, jobName).stream()
                      .map(TopicDump.Entry::value)
                      .toList(),
                  endTime),
          "postgres",
              parseRows(
                  postgres.executeSql(
                      "SELECT to_jsonb(t) - 'id' FROM " + jobName + " t ORDER BY id"),
                  endTime));
    } catch (SQLException exception) {
      throw new IOException(exception);
    }
  }

  private static List<Row> parseRows(List<String> lines, long endTime) throws IOException {
    return Arrays.stream(
            JsonFormat.MAPPER.readValue("[" + String.join(",", lines) + "]", Row[].class))
        .filter(row -> row.time() < endTime)
        .toList();
  }

  private static List<Row> listExpectedRows(long endTime) {
    var rows = new ArrayList<Row>();
    var totals = new HashMap<String, Long>();
    var sums = new LinkedHashMap<Row, Long>();
    for (Event reading : listReadings(0, endTime)) {
      String key = reading.key();
      long time = reading.time();
      long cost = reading.amount() * computePrice(key, time);
      rows.add(new Row("total-" + key, time, totals.merge(key, reading.amount(), Long::sum)));
      rows.add(new Row("timer-" + key, time + ReleaseJob.TIMER_DELAY_MILLIS, 0));
      rows.add(new Row("cost-" + key, time, cost));
      sums.merge(
          new Row("sum-cost-" + key, time - time % ReleaseJob.WINDOW_MILLIS, 0), cost, Long::sum);
    }
    sums.forEach((window, sum) -> rows.add(new Row(window.series(), window.time(), sum)));
    return rows.stream().filter(row -> row.time() < endTime).toList();
  }

  private static List<Event> listReadings(long startTime, long endTime) {
    return LongStream.range(startTime / READING_INTERVAL_MILLIS, endTime / READING_INTERVAL_MILLIS)
        .mapToObj(
            index ->
                new Event(
                    Long.toString(index % KEY_COUNT),
                    index * READING_INTERVAL_MILLIS,
                    1 + index * index % 97))
        .toList();
  }

  private static long computePrice(String key, long time) {
    return 1 + time / PRICE_INTERVAL_MILLIS * KEY_COUNT + Long.parseLong(key);
  }

  private static Map<String, List<Row>> groupBySeries(List<Row> rows) {
    return rows.stream().collect(Collectors.groupingBy(Row::series));
  }
}

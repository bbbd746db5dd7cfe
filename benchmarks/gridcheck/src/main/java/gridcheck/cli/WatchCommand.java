package gridcheck.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import gridcheck.dashboard.DashboardServer;
import gridcheck.dashboard.DispatchState;
import gridcheck.dashboard.WindowResultCounter;
import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.TopicReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "watch",
    description =
        "Serve the dispatch dashboard, and print the input rate and the alert delay every two seconds.")
final class WatchCommand implements Callable<Integer> {
  private static final int PERIOD_SECONDS = 2;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private JobOptions jobOptions;

  @Option(names = "--duration", required = true, description = "Seconds to watch for.")
  private int durationSeconds;

  @Option(names = "--port", description = "The dashboard's loopback port. Default: a free one.")
  private int port;

  private final Recorder delays = new Recorder(2);
  private volatile String lastAlert = "";

  @Override
  public Integer call() throws InterruptedException, IOException {
    try (Cluster cluster = clusterOptions.connectCluster()) {
      watchTopics(cluster, new DispatchState(jobOptions.createParameters()));
    }
    return 0;
  }

  private void watchTopics(Cluster cluster, DispatchState state)
      throws InterruptedException, IOException {
    var counter =
        new WindowResultCounter(
            jobOptions.createParameters(),
            cluster.getPartitionCount(Topic.READINGS),
            state::setExpectedResultCount);
    try (TopicReader readings =
            TopicReader.followTopic(
                cluster,
                Topic.READINGS,
                1,
                (partition, records) ->
                    records.forEach(
                        record ->
                            counter.addRecord(partition, record.timestamp(), record.value())));
        TopicReader alerts =
            TopicReader.followTopic(
                cluster,
                Topic.ALERTS,
                1,
                (_, records) -> records.forEach(record -> recordAlert(state, record.value())));
        TopicReader windows =
            TopicReader.followTopic(
                cluster,
                Topic.WINDOWS,
                1,
                (_, records) ->
                    records.forEach(record -> state.addWindow(parseJson(record.value()))));
        var dashboard = new DashboardServer(port, state)) {
      System.out.println("Dispatch dashboard: " + dashboard.getUrl());
      System.out.printf(
          "%6s %11s %7s %7s %7s  %s%n",
          "second", "readings/s", "alerts", "p50 ms", "p99 ms", "latest alert");
      var inputRate =
          new InputRate(
              () -> Arrays.stream(cluster.fetchEndOffsets(Topic.READINGS)).sum(), PERIOD_SECONDS);
      for (int second = PERIOD_SECONDS; second <= durationSeconds; second += PERIOD_SECONDS) {
        TimeUnit.SECONDS.sleep(PERIOD_SECONDS);
        readings.rethrowFailure();
        alerts.rethrowFailure();
        windows.rethrowFailure();
        String rate = inputRate.sampleRate();
        Histogram period = delays.getIntervalHistogram();
        System.out.printf(
            "%6d %11s %7d %7d %7d  %s%n",
            second,
            rate,
            period.getTotalCount(),
            period.getValueAtPercentile(50),
            period.getValueAtPercentile(99),
            lastAlert);
      }
    }
  }

  private void recordAlert(DispatchState state, byte[] value) {
    JsonNode alert = parseJson(value);
    delays.recordValue(Math.max(0, System.currentTimeMillis() - alert.path("ts").asLong()));
    state.addAlert(alert);
    lastAlert =
        alert.path("kind").asText()
            + " at "
            + alert.path("meter").asText()
            + " on "
            + alert.path("feeder").asText();
  }

  private static JsonNode parseJson(byte[] value) {
    try {
      return MAPPER.readTree(value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

package gridcheck.cli;

import gridcheck.job.Cutover;
import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.Polling;
import gridcheck.load.WallClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "offsets",
    description = "Print the sums of the input, acknowledged and visible output offsets.")
final class OffsetsCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Mixin private ClusterOptions clusterOptions;

  @Option(names = "--group", description = "The engine's consumer group, if it commits offsets.")
  private String group;

  @Option(
      names = "--until-idle",
      paramLabel = "SECONDS",
      description =
          "First wait until all input is acknowledged and the output is unchanged for this long.")
  private Long idleSeconds;

  @Option(names = "--timeout", description = "Seconds after which --until-idle fails.")
  private long timeoutSeconds = 300;

  @Option(
      names = "--save-cutover",
      description =
          "Write the offsets of --group in the readings, and the ends of the output, for verify --cutover.")
  private Path cutoverFile;

  private long outputOffsetSum;
  private long lastOutputMs;

  @Override
  public Integer call() throws IOException {
    try (Cluster cluster = clusterOptions.connectCluster()) {
      if (cutoverFile != null) {
        Summary.MAPPER.writeValue(cutoverFile.toFile(), fetchCutover(cluster));
      }
      Summary summary =
          idleSeconds == null
              ? new Summary(true)
              : new Summary(
                      Polling.waitUntil(
                          Duration.ofSeconds(timeoutSeconds), () -> pollIdle(cluster)))
                  .addField("last_output_epoch_ms", lastOutputMs);
      return summary
          .addField("input", sumInputOffsets(cluster))
          .addField("acknowledged", group == null ? null : cluster.sumGroupOffsets(group))
          .addField("output", sumOutputOffsets(cluster))
          .printLine();
    }
  }

  private Cutover fetchCutover(Cluster cluster) {
    if (group == null) {
      throw new IllegalArgumentException("--save-cutover needs --group");
    }
    Map<Topic, Map<Integer, Long>> offsets = new EnumMap<>(Topic.class);
    offsets.put(Topic.READINGS, cluster.fetchGroupOffsets(group, Topic.READINGS));
    for (Topic topic : List.of(Topic.ALERTS, Topic.WINDOWS, Topic.REJECTS)) {
      var endOffsets = new TreeMap<Integer, Long>();
      for (long offset : cluster.fetchEndOffsets(topic)) {
        endOffsets.put(endOffsets.size(), offset);
      }
      offsets.put(topic, endOffsets);
    }
    return new Cutover(offsets);
  }

  private boolean pollIdle(Cluster cluster) {
    Polling.sleepFor(POLL_INTERVAL);
    long sum = sumOutputOffsets(cluster);
    if (sum != outputOffsetSum) {
      outputOffsetSum = sum;
      lastOutputMs = WallClock.getEpochMs();
    }
    return sum > 0
        && WallClock.getEpochMs() - lastOutputMs >= idleSeconds * 1000
        && (group == null || cluster.sumGroupOffsets(group) == sumInputOffsets(cluster));
  }

  private static long sumInputOffsets(Cluster cluster) {
    return sumEndOffsets(cluster, Topic.READINGS, Topic.FEEDER_EVENTS);
  }

  private static long sumOutputOffsets(Cluster cluster) {
    return sumEndOffsets(cluster, Topic.ALERTS, Topic.WINDOWS, Topic.REJECTS);
  }

  private static long sumEndOffsets(Cluster cluster, Topic... topics) {
    return Stream.of(topics).map(cluster::fetchEndOffsets).flatMapToLong(Arrays::stream).sum();
  }
}

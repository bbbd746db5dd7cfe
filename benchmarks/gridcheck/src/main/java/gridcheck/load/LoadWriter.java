package gridcheck.load;

import gridcheck.job.JobParameters;
import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.oracle.ExpectedOutput.InputCounts;
import gridcheck.workload.Delivery;
import gridcheck.workload.InputRecord;
import gridcheck.workload.PartitionSource;
import gridcheck.workload.Workload;
import gridcheck.workload.WorkloadContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Writes a workload to the input topics. Each thread has its own producers and a fixed set of
 * partitions.
 */
public final class LoadWriter {
  /**
   * Paced heartbeats outlast the readings, so that the final window close does not delay the last
   * alerts.
   */
  private static final long HEARTBEAT_EXTENSION_MS = 2000;

  private static final long UNPACED_READINGS_PER_STEP = 500_000;

  private record WriterGroup(
      Topic topic, ProducerPool producers, SendListener listener, List<PartitionWriter> writers) {}

  private final Cluster cluster;
  private final WorkloadContext context;
  private final WriterSettings settings;
  private final List<WriterGroup> groups = new ArrayList<>();
  private volatile boolean failed;

  private LoadWriter(Cluster cluster, WorkloadContext context, WriterSettings settings) {
    this.cluster = cluster;
    this.context = context;
    this.settings = settings;
  }

  /** Returns when the broker has acknowledged every record. */
  public static InputCounts writeWorkload(
      Cluster cluster,
      Workload workload,
      WorkloadContext context,
      WriterSettings settings,
      SendListener listener) {
    LoadWriter writer = new LoadWriter(cluster, context, settings);
    try {
      writer.addGroups(
          Topic.FEEDER_EVENTS, workload.createFeederEventSources(context), _ -> true, 1, listener);
      List<PartitionSource> readings = workload.createReadingSources(context);
      IntPredicate delayed = workload::isPartitionDelayed;
      writer.addGroups(
          Topic.READINGS, readings, delayed.negate(), settings.threadCount(), listener);
      writer.addGroups(Topic.READINGS, readings, delayed, 1, listener.withoutDelays());
      writer.runGroups();
      if (settings.closeWindows()) {
        writer.sendClosingHeartbeats();
      }
    } finally {
      writer.groups.forEach(group -> group.producers().close());
    }
    return new InputCounts(
        writer.countValues(Topic.READINGS), writer.countValues(Topic.FEEDER_EVENTS));
  }

  private void addGroups(
      Topic topic,
      List<PartitionSource> sources,
      IntPredicate partitionFilter,
      int threadCount,
      SendListener listener) {
    String topicName = cluster.getTopicName(topic);
    int partitionCount = cluster.getPartitionCount(topic);
    if (sources.size() != partitionCount) {
      throw new IllegalStateException(
          "topic="
              + topicName
              + " has partitionCount="
              + partitionCount
              + ", but the workload has sourceCount="
              + sources.size());
    }
    long heartbeatMs =
        topic == Topic.READINGS ? settings.readingsHeartbeatMs() : settings.feederHeartbeatMs();
    int[] partitions =
        IntStream.range(0, partitionCount)
            .filter(partitionFilter)
            .filter(partition -> cluster.includesPartition(topic, partition))
            .toArray();
    for (int threadIndex = 0;
        threadIndex < Math.min(threadCount, partitions.length);
        threadIndex++) {
      var group =
          new WriterGroup(
              topic, new ProducerPool(createProducerConfig(topic)), listener, new ArrayList<>());
      groups.add(group);
      group.producers().getProducer(Delivery.DEFAULT).partitionsFor(topicName);
      for (int index = threadIndex; index < partitions.length; index += threadCount) {
        int partition = partitions[index];
        var schedule =
            new PartitionSchedule(
                sources.get(partition), context.startMs(), context.getEndMs(), heartbeatMs);
        group
            .writers()
            .add(
                new PartitionWriter(
                    new TopicPartition(topicName, partition),
                    schedule,
                    group.producers(),
                    listener));
      }
    }
  }

  private Map<String, Object> createProducerConfig(Topic topic) {
    Map<String, Object> config = cluster.createClientConfig();
    config.put(
        "linger.ms", settings.paced() && topic == Topic.FEEDER_EVENTS ? 0 : settings.lingerMs());
    // A broker serves a connection's requests one at a time, so further ones would only queue.
    config.put("max.in.flight.requests.per.connection", settings.paced() ? 1 : 5);
    config.put("batch.size", settings.paced() ? 768 << 10 : 256 << 10);
    config.put("compression.type", "lz4");
    // Holds an open batch and several closed ones for each of the 64 partitions.
    config.put("buffer.memory", (settings.paced() ? 256 : 64) << 20);
    config.put("max.request.size", 8 << 20);
    config.put("send.buffer.bytes", -1);
    return config;
  }

  private void runGroups() {
    Thread.Builder builder = Thread.ofPlatform().daemon().name("write-", 0);
    CompletableFuture.allOf(
            groups.stream()
                .map(
                    group ->
                        CompletableFuture.runAsync(() -> writeGroup(group), builder::start)
                            .whenComplete((_, exception) -> stopOnFailure(exception)))
                .toArray(CompletableFuture[]::new))
        .join();
  }

  private void stopOnFailure(Throwable exception) {
    if (exception != null) {
      failed = true;
    }
  }

  /**
   * A paced writer that is late skips no step, so the schedule is independent of the broker and the
   * engine.
   */
  private void writeGroup(WriterGroup group) {
    long stepMs =
        settings.paced() ? 1 : Math.max(1, UNPACED_READINGS_PER_STEP * 1000 / context.rate());
    long lastMs = context.getEndMs() + (settings.paced() ? HEARTBEAT_EXTENSION_MS : 0);
    for (long timeMs = context.startMs() - 1; timeMs < lastMs && !failed; ) {
      timeMs = Math.min(timeMs + stepMs, lastMs);
      if (settings.paced()) {
        WallClock.sleepUntil(timeMs);
      }
      for (PartitionWriter writer : group.writers()) {
        writer.sendRecordsUntil(timeMs);
      }
      group.listener().onSend(timeMs);
      group.producers().rethrowFailure();
    }
  }

  /** An accepted reading has ts <= log time + max-skew-ms, so closing that window closes all. */
  private void sendClosingHeartbeats() {
    JobParameters job = context.job();
    List<PartitionWriter> writers =
        groups.stream().flatMap(group -> group.writers().stream()).toList();
    long maxLogTime = writers.stream().mapToLong(PartitionWriter::getLogTime).max().orElseThrow();
    long timestamp = job.getCloseTime(job.getWindowStart(maxLogTime + job.maxSkewMs()));
    var heartbeat =
        new InputRecord(
            context.getEndMs() + HEARTBEAT_EXTENSION_MS, timestamp, null, null, Delivery.DEFAULT);
    writers.forEach(writer -> writer.sendRecord(heartbeat));
  }

  private long countValues(Topic topic) {
    Stream<WriterGroup> topicGroups = groups.stream().filter(group -> group.topic() == topic);
    return topicGroups
        .flatMap(group -> group.writers().stream())
        .mapToLong(PartitionWriter::getValueCount)
        .sum();
  }
}

package gridcheck.cli;

import gridcheck.delay.AlertSampler;
import gridcheck.delay.DelayRecorder;
import gridcheck.delay.IntegerField;
import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.Part;
import gridcheck.kafka.TopicReader;
import gridcheck.load.LoadWriter;
import gridcheck.load.PrefetchingWorkload;
import gridcheck.load.WallClock;
import gridcheck.workload.WorkloadContext;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "live-part", description = "Run one machine's share of a live load.")
final class LivePartCommand implements Callable<Integer> {
  private static final IntegerField PARTITION = new IntegerField("partition");
  private static final long READINGS_PER_SECOND_PER_THREAD = 500_000;

  @Mixin private ClusterOptions clusterOptions;
  @Mixin private PartOptions partOptions;

  @Option(names = "--windows", description = "Write nothing, and measure the part's windows.")
  private boolean windows;

  @Option(names = "--alert-samples", description = "CSV file for the events of sampled alerts.")
  private Path sampleFile;

  @Mixin private LiveOptions liveOptions;

  @Mixin private LoadOptions loadOptions;
  @Mixin private JobOptions jobOptions;

  private final LongAdder receivedCount = new LongAdder();

  @Override
  public Integer call() throws Exception {
    Part part = partOptions.createPart();
    WorkloadContext context = partOptions.createContext(loadOptions, jobOptions.createParameters());
    var workload = loadOptions.loadWorkload();
    var recorder = liveOptions.createRecorder(workload, context);
    try (Cluster cluster = clusterOptions.connectCluster()) {
      cluster.selectPart(part, Topic.READINGS, Topic.FEEDER_EVENTS, Topic.WINDOWS);
      var sampler = new AlertSampler(recorder, cluster.getTopicName(Topic.FEEDER_EVENTS));
      try (TopicReader reader =
          windows
              ? followWindows(cluster, context, recorder)
              : followAlerts(cluster, part, recorder, sampler)) {
        if (!windows) {
          long threadCount =
              Math.ceilDiv(context.rate(), READINGS_PER_SECOND_PER_THREAD * part.count());
          var settings = loadOptions.createSettings(true, threadCount, liveOptions.lingerMs);
          LoadWriter.writeWorkload(
              cluster, new PrefetchingWorkload(workload), context, settings, sampler);
        }
        WallClock.sleepUntil(partOptions.getExitMs());
        reader.rethrowFailure();
      }
      if (sampleFile != null) {
        sampler.writeRows(sampleFile);
      }
    }
    liveOptions.writeTimeline(recorder);
    return new Summary(true)
        .addField("received", receivedCount.sum())
        .addFields(recorder.createReport())
        .printLine();
  }

  /** A part measures only its own readings' alerts, so one clock gives both ends of each delay. */
  private TopicReader followAlerts(
      Cluster cluster, Part part, DelayRecorder recorder, AlertSampler sampler) {
    return TopicReader.followTopic(
        cluster,
        Topic.ALERTS,
        1,
        (_, records) -> {
          List<ConsumerRecord<byte[], byte[]>> selected =
              records.stream()
                  .filter(record -> part.containsIndex(PARTITION.extractValue(record.value())))
                  .toList();
          recorder.recordAlerts(selected.stream().map(ConsumerRecord::value).toList());
          sampler.recordAlerts(selected);
          receivedCount.add(selected.size());
        });
  }

  /**
   * A window's delay starts at its close time, at most one heartbeat before the logs allow the
   * close.
   */
  private TopicReader followWindows(
      Cluster cluster, WorkloadContext context, DelayRecorder recorder) {
    context
        .streamClosingWindowStarts()
        .map(context.job()::getCloseTime)
        .forEach(closeTime -> recorder.onLogTimeAdvance(closeTime - 1, closeTime, closeTime));
    return TopicReader.followTopic(
        cluster,
        Topic.WINDOWS,
        Integer.MAX_VALUE,
        (_, records) -> {
          recorder.recordWindows(records.stream().map(ConsumerRecord::value).toList());
          receivedCount.add(records.size());
        });
  }
}

package gridcheck.verify;

import gridcheck.job.Alert;
import gridcheck.job.Cutover;
import gridcheck.job.JobParameters;
import gridcheck.job.RecordKey;
import gridcheck.job.Reject;
import gridcheck.job.Topic;
import gridcheck.job.Window;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.KafkaInputLogs;
import gridcheck.kafka.Polling;
import gridcheck.kafka.TopicReader;
import gridcheck.oracle.ExpectedOutput;
import gridcheck.oracle.Oracle;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Checks the output topics of a cluster against the oracle. */
public final class Verifier {
  private static final List<Topic> OUTPUT_TOPICS =
      List.of(Topic.ALERTS, Topic.WINDOWS, Topic.REJECTS);

  private final Cluster cluster;
  private final ExpectedOutput expected;
  private final Cutover cutover;
  private final Map<Topic, TopicChecker> checkers;

  private Verifier(Cluster cluster, ExpectedOutput expected, Cutover cutover) {
    this.cutover = cutover;
    this.cluster = cluster;
    this.expected = expected;
    this.checkers =
        Map.of(
            Topic.ALERTS,
            new TopicChecker(
                expected.alerts(), Alert::parseRecord, cluster.getPartitionCount(Topic.ALERTS)),
            Topic.WINDOWS,
            new TopicChecker(
                expected.windows(), Window::parseRecord, cluster.getPartitionCount(Topic.WINDOWS)),
            Topic.REJECTS,
            new TopicChecker(
                expected.rejects(), Reject::parseRecord, cluster.getPartitionCount(Topic.REJECTS)));
  }

  /** Checks the output committed so far, while the input may still grow. */
  public static VerifyReport verifyPrefix(
      Cluster cluster, JobParameters parameters, Cutover cutover) {
    // The output offsets are taken first, so the input snapshot contains the cause of every checked
    // record.
    Map<Topic, long[]> endOffsets = new EnumMap<>(Topic.class);
    OUTPUT_TOPICS.forEach(topic -> endOffsets.put(topic, cluster.fetchEndOffsets(topic)));
    Verifier verifier =
        new Verifier(
            cluster,
            Oracle.computeOutput(parameters, new KafkaInputLogs(cluster), cutover),
            cutover);
    endOffsets.forEach(
        (topic, offsets) ->
            TopicReader.readUpTo(cluster, topic, offsets, verifier.createHandler(topic)));
    return verifier.createReport(true);
  }

  /**
   * Checks the output of a finished input. Waits up to {@code timeout} for the expected records,
   * then for {@code gracePeriod} to detect surplus ones. Everything committed by then is checked,
   * however long that takes.
   */
  public static VerifyReport verifyComplete(
      Cluster cluster,
      ExpectedOutput expected,
      Cutover cutover,
      Duration timeout,
      Duration gracePeriod) {
    Verifier verifier = new Verifier(cluster, expected, cutover);
    try (TopicReader alerts = verifier.followTopic(Topic.ALERTS);
        TopicReader windows = verifier.followTopic(Topic.WINDOWS);
        TopicReader rejects = verifier.followTopic(Topic.REJECTS)) {
      List<TopicReader> readers = List.of(alerts, windows, rejects);
      Polling.waitUntil(
          timeout,
          () -> {
            readers.forEach(TopicReader::rethrowFailure);
            return verifier.checkers.values().stream().allMatch(TopicChecker::isComplete);
          });
      Polling.sleepFor(gracePeriod);
      readers.forEach(TopicReader::waitForEndOffsets);
    }
    return verifier.createReport(false);
  }

  private TopicReader followTopic(Topic topic) {
    return TopicReader.followTopic(cluster, topic, Integer.MAX_VALUE, createHandler(topic));
  }

  private TopicReader.BatchHandler createHandler(Topic topic) {
    TopicChecker checker = checkers.get(topic);
    int partitionCount = cluster.getPartitionCount(topic);
    Consumer<ConsumerRecord<byte[], byte[]>> check =
        record -> {
          var key = new RecordKey(record.key());
          // A record in the wrong partition is a defect, also if its key belongs to another part.
          if (cluster.includesKey(key) || key.getPartition(partitionCount) != record.partition()) {
            checker.checkRecord(record.partition(), record.offset(), record.key(), record.value());
          }
        };
    // The records of one key stay in order.
    int shardCount = Runtime.getRuntime().availableProcessors();
    return (_, records) ->
        records.stream()
            .filter(record -> record.offset() >= cutover.getFirstOffset(topic, record.partition()))
            .collect(
                Collectors.groupingBy(
                    record -> Math.floorMod(Arrays.hashCode(record.key()), shardCount)))
            .values()
            .parallelStream()
            .forEach(shard -> shard.forEach(check));
  }

  private VerifyReport createReport(boolean prefixOk) {
    return new VerifyReport(
        expected.inputCounts(),
        checkers.get(Topic.ALERTS).createReport(prefixOk),
        checkers.get(Topic.WINDOWS).createReport(prefixOk),
        checkers.get(Topic.REJECTS).createReport(prefixOk));
  }
}

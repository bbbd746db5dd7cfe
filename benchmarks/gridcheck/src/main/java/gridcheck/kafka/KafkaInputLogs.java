package gridcheck.kafka;

import gridcheck.job.Topic;
import gridcheck.oracle.InputLogs;
import java.util.List;
import java.util.Map;

/** The input topics up to their end offsets at the time of construction. */
public final class KafkaInputLogs implements InputLogs {
  private final Cluster cluster;
  private final Map<Topic, long[]> endOffsets;

  public KafkaInputLogs(Cluster cluster) {
    this.cluster = cluster;
    this.endOffsets =
        Map.of(
            Topic.READINGS, cluster.fetchEndOffsets(Topic.READINGS),
            Topic.FEEDER_EVENTS, cluster.fetchEndOffsets(Topic.FEEDER_EVENTS));
  }

  @Override
  public int getPartitionCount(Topic topic) {
    return endOffsets.get(topic).length;
  }

  @Override
  public boolean includesPartition(Topic topic, int partition) {
    return cluster.includesPartition(topic, partition);
  }

  @Override
  public void readTopic(Topic topic, List<? extends PartitionHandler> handlers) {
    TopicReader.readUpTo(
        cluster,
        topic,
        endOffsets.get(topic),
        (partition, records) -> {
          PartitionHandler handler = handlers.get(partition);
          records.forEach(
              record ->
                  handler.handleRecord(
                      record.offset(), record.timestamp(), record.key(), record.value()));
        });
  }
}

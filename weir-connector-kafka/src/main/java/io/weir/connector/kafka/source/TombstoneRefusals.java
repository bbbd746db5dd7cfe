package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.source.PartitionIdentity.EndSample;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the sample at which a partition last failed for expired tombstones, so that a higher
 * {@code delete.retention.ms} does not end the failure. A failed attempt has no checkpoint, and the
 * job's own commits replace their metadata, so it uses a consumer group without members.
 */
final class TombstoneRefusals {
  private static final Logger LOGGER = LoggerFactory.getLogger(TombstoneRefusals.class);
  private static final Pattern METADATA =
      Pattern.compile("weir timeMillis=(\\d{1,18}) retentionMillis=(\\d{1,18})");

  private final String topic;
  private final String group;

  TombstoneRefusals(String topic, String readerGroup) {
    this.topic = topic;
    group = readerGroup + ":tombstones";
  }

  @Nullable EndSample fetchRefusal(BrokerClient client, int partition) throws IOException {
    var stored = OffsetCommitter.fetchCommit(client, group, new TopicPartition(topic, partition));
    if (stored.isEmpty()) {
      return null;
    }
    Matcher metadata = METADATA.matcher(String.valueOf(stored.get().metadata()));
    return metadata.matches()
        ? new EndSample(
            stored.get().committedOffset(),
            Long.parseLong(metadata.group(1)),
            Long.parseLong(metadata.group(2)))
        : null;
  }

  /** An error does not replace the refusal, which the next attempt stores again. */
  void storeRefusal(BrokerClient client, int partition, EndSample sample) {
    var offset =
        new OffsetCommitRequestData.OffsetCommitRequestPartition()
            .setPartitionIndex(partition)
            .setCommittedOffset(sample.offset())
            .setCommittedMetadata(
                "weir timeMillis="
                    + sample.timeMillis()
                    + " retentionMillis="
                    + sample.retentionMillis());
    try {
      OffsetCommitter.checkCommit(
          client.sendRequest(
              client.findCoordinator(FindCoordinatorRequest.CoordinatorType.GROUP, group),
              OffsetCommitter.createCommitRequest(
                  new OffsetCommitRequestData().setGroupId(group), topic, List.of(offset))),
          topic);
    } catch (IOException | IllegalStateException exception) {
      LOGGER.warn(
          "cannot store the expiry of tombstones in group={}: {}", group, exception.toString());
    }
  }
}

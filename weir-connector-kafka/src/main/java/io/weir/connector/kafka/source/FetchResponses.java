package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** Interprets the responses to a source's fetch that have neither records nor an error. */
final class FetchResponses {
  private FetchResponses() {}

  /**
   * Returns the cursor whose records the broker has withheld, or null. A broker does so if a read
   * from remote storage times out or exceeds its quota. Only the first partition with a backlog is
   * guaranteed a batch: even a read that fails uses up the size limit of the response.
   *
   * @param requested in the order of the request
   */
  static @Nullable PartitionCursor findWithheld(
      List<PartitionCursor> requested, Map<Integer, FetchResponseData.PartitionData> partitions) {
    for (PartitionCursor cursor : requested) {
      FetchResponseData.PartitionData data = partitions.get(cursor.partition);
      if (data == null
          || FetchResponse.isPreferredReplica(data)
          || FetchResponse.isDivergingEpoch(data)) {
        continue;
      }
      if (data.errorCode() != Errors.NONE.code() || FetchResponse.recordsSize(data) > 0) {
        return null;
      }
      if (cursor.expectsRecords(data)) {
        return cursor;
      }
    }
    return null;
  }

  static IOException createWithheldError(String topic, PartitionCursor cursor, Node broker) {
    return new IOException(
        "broker=%s returns no records for topic=%s partition=%d at offset=%d, although it has some: a read from remote storage may exceed remote.fetch.max.wait.ms or its quota"
            .formatted(broker, topic, cursor.partition, cursor.getFetchOffset()));
  }

  /**
   * Replaces the divergence that a follower has reported with the leader's. A follower's log may
   * only be short, and a leader that redirects a fetch does not compare its epoch.
   *
   * @throws IOException if the leader's log continues the cursor's
   */
  static void confirmDivergence(
      BrokerClient client,
      TopicLayout layout,
      Node broker,
      PartitionCursor cursor,
      FetchResponseData.PartitionData data)
      throws IOException {
    if (!FetchResponse.isDivergingEpoch(data)
        || broker.equals(layout.leaders().get(cursor.partition))) {
      return;
    }
    var partition = new TopicPartition(layout.topic(), cursor.partition);
    int epoch = cursor.identity.getLeaderEpoch().orElseThrow();
    var end =
        LogRequests.fetchEpochEnd(client, layout.leaders().get(cursor.partition), partition, epoch);
    if (end.endOffset() < 0
        || (end.leaderEpoch() >= epoch && end.endOffset() >= cursor.getFetchOffset())) {
      throw new IOException(
          "the preferred replica of %s lacks offset=%d".formatted(partition, cursor.offset));
    }
    data.divergingEpoch().setEpoch(end.leaderEpoch()).setEndOffset(end.endOffset());
  }
}

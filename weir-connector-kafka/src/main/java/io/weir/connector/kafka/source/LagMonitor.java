package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Keeps the lag of partitions current while no fetch succeeds, as under backpressure. */
final class LagMonitor {
  private final BrokerClient client;
  private final Set<Node> requestedLeaders = new HashSet<>();

  LagMonitor(BrokerClient client) {
    this.client = client;
  }

  /** Has a later poll update {@code cursors}. The fetches report a leader's failure. */
  void startRequests(TopicLayout layout, List<PartitionCursor> cursors) {
    var cursorsByLeader = new HashMap<Node, Map<Integer, PartitionCursor>>();
    for (PartitionCursor cursor : cursors) {
      if (cursor.partition < layout.leaders().size() && !cursor.isFinished()) {
        cursorsByLeader
            .computeIfAbsent(layout.leaders().get(cursor.partition), _ -> new HashMap<>())
            .put(cursor.partition, cursor);
      }
    }
    cursorsByLeader.forEach(
        (leader, selected) -> {
          if (requestedLeaders.add(leader)) {
            startRequest(layout.topic(), leader, selected);
          }
        });
  }

  private void startRequest(String topic, Node leader, Map<Integer, PartitionCursor> cursors) {
    Map<Integer, Long> timestamps =
        cursors.keySet().stream()
            .collect(Collectors.toMap(each -> each, _ -> ListOffsetsRequest.LATEST_TIMESTAMP));
    client.startFallibleRequest(
        leader,
        LogRequests.createListOffsets(topic, timestamps, IsolationLevel.READ_COMMITTED),
        outcome -> {
          requestedLeaders.remove(leader);
          try {
            ListOffsetsResponse response = outcome.getResponse();
            for (var result : response.topics().getFirst().partitions()) {
              PartitionCursor cursor = cursors.get(result.partitionIndex());
              if (cursor != null && result.errorCode() == Errors.NONE.code()) {
                cursor.updateLag(result.offset());
              }
            }
          } catch (IOException _) {
            // The next interval repeats the request.
          }
        });
  }
}

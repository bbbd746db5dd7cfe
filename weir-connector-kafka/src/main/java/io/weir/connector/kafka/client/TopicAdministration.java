package io.weir.connector.kafka.client;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.AlterPartitionReassignmentsResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.apache.kafka.common.requests.ListPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ListPartitionReassignmentsResponse;
import org.jspecify.annotations.Nullable;

/** Changes topics. Kafka's Admin client would not check the id of the cluster that it reaches. */
public final class TopicAdministration {
  private TopicAdministration() {}

  public static void alterConfiguration(
      BrokerClient client, String topic, Map<String, String> settings) throws IOException {
    if (settings.isEmpty()) {
      return;
    }
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic);
    settings.forEach(
        (name, value) ->
            resource
                .configs()
                .add(
                    new IncrementalAlterConfigsRequestData.AlterableConfig()
                        .setName(name)
                        .setValue(value)
                        .setConfigOperation(AlterConfigOp.OpType.SET.id())));
    var request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    IncrementalAlterConfigsResponse response =
        client.sendToAnyBroker(new IncrementalAlterConfigsRequest.Builder(request));
    var result = response.data().responses().getFirst();
    checkError(result.errorCode(), result.errorMessage(), "configure topic " + topic);
  }

  /** {@code assignments} has the broker ids by partition. */
  public static void reassignPartitions(
      BrokerClient client, String topic, Map<Integer, List<Integer>> assignments)
      throws IOException {
    if (assignments.isEmpty()) {
      return;
    }
    var request = new AlterPartitionReassignmentsRequestData.ReassignableTopic().setName(topic);
    assignments.forEach(
        (partition, replicas) ->
            request
                .partitions()
                .add(
                    new AlterPartitionReassignmentsRequestData.ReassignablePartition()
                        .setPartitionIndex(partition)
                        .setReplicas(replicas)));
    AlterPartitionReassignmentsResponse response =
        client.sendToAnyBroker(
            new AlterPartitionReassignmentsRequest.Builder(
                new AlterPartitionReassignmentsRequestData().setTopics(List.of(request))));
    String operation = "reassign topic " + topic;
    checkError(response.data().errorCode(), response.data().errorMessage(), operation);
    for (var result : response.data().responses().getFirst().partitions()) {
      checkError(result.errorCode(), result.errorMessage(), operation);
    }
  }

  /**
   * Returns the least replica count that a reassignment in progress will leave a partition, or
   * Integer.MAX_VALUE if there is none or this client may not list them.
   */
  public static int fetchMinTargetReplicaCount(BrokerClient client, TopicLayout layout)
      throws IOException {
    var request =
        new ListPartitionReassignmentsRequestData.ListPartitionReassignmentsTopics()
            .setName(layout.topic())
            .setPartitionIndexes(IntStream.range(0, layout.leaders().size()).boxed().toList());
    ListPartitionReassignmentsResponse response =
        client.sendToAnyBroker(
            new ListPartitionReassignmentsRequest.Builder(
                new ListPartitionReassignmentsRequestData().setTopics(List.of(request))));
    if (response.data().errorCode() == Errors.CLUSTER_AUTHORIZATION_FAILED.code()) {
      // A denial repeats the requested partitions, without replicas.
      return Integer.MAX_VALUE;
    }
    BrokerClient.checkError(
        response.data().errorCode(), "list the reassignments of topic " + layout.topic());
    return response.data().topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .mapToInt(partition -> partition.replicas().size() - partition.removingReplicas().size())
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  /** The broker's {@code reason} names the policy or the limit that refuses a change. */
  private static void checkError(short errorCode, @Nullable String reason, String operation)
      throws IOException {
    BrokerClient.checkError(
        errorCode, reason == null ? operation : operation + " (" + reason + ")");
  }
}

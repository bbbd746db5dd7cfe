package io.weir.connector.kafka;

import io.weir.api.io.ContextClassLoader;
import io.weir.api.transport.CheckpointLog;
import io.weir.api.transport.EdgeLog;
import io.weir.api.transport.LogEdge;
import io.weir.api.transport.LogTransportProvider;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.client.SaslClientProvider;
import io.weir.connector.kafka.client.TopicNames;
import io.weir.connector.kafka.transport.EdgePosition;
import io.weir.connector.kafka.transport.KafkaCheckpointLog;
import io.weir.connector.kafka.transport.KafkaEdgeLog;
import java.io.IOException;
import java.util.Map;

/** The transport {@code kafka}, which keeps each edge's batches in a topic. */
public final class KafkaTransport implements LogTransportProvider {
  private static final Map<String, String> TOPIC_CONFIGURATION =
      Map.of(
          "cleanup.policy",
          "delete",
          "max.message.bytes",
          "1048588",
          "compression.type",
          "producer");

  // A worker loads this class at its start, before any job's code.
  static {
    SaslClientProvider.registerProvider();
  }

  @Override
  public String getName() {
    return "kafka";
  }

  @Override
  public void prepareEdge(LogEdge edge) throws IOException {
    String topic = getTopicName(edge);
    try (var client = new BrokerClient(ClientSettings.fromTransportParameters(edge.parameters()))) {
      client.ensureTopic(topic, EdgePosition.PARTITION_COUNT, -1, TOPIC_CONFIGURATION);
    }
  }

  @Override
  public void checkConnection(Map<String, String> jobParameters) throws IOException {
    BrokerClient.checkConnections(
        ClientSettings.fromTransportParameters(jobParameters).withClientIdSuffix("checkpoint-log"));
  }

  @Override
  public Map<String, String> fetchServerIds(Map<String, String> jobParameters) throws IOException {
    return ClientSettings.fromTransportParameters(jobParameters).fetchServerIds();
  }

  @Override
  public EdgeLog openLog(LogEdge edge) {
    return new KafkaEdgeLog(
        ClientSettings.fromTransportParameters(edge.parameters()), getTopicName(edge));
  }

  @Override
  public CheckpointLog openCheckpointLog(String regionId, Map<String, String> jobParameters) {
    // No worker may write a log that the coordinators, which load no job, could not read.
    try (var _ = new ContextClassLoader(KafkaTransport.class)) {
      return new KafkaCheckpointLog(
          ClientSettings.fromTransportParameters(jobParameters), regionId);
    }
  }

  static String getTopicName(LogEdge edge) {
    return TopicNames.createName(
        "weir-edge-v" + EdgePosition.FORMAT_VERSION, edge.jobName(), edge.edgeName());
  }
}

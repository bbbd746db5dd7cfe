package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.TestKafka.getResult;
import static io.weir.connector.kafka.TestSinks.createChunk;
import static io.weir.connector.kafka.TestSinks.createContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestSinks;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.TopicAdministration;
import io.weir.connector.kafka.client.TopicDefinition;
import io.weir.connector.kafka.client.TopicNames;
import io.weir.testing.connector.SinkWriters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import org.apache.kafka.server.policy.CreateTopicPolicy;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses two brokers with Kafka's default of one replica, and the policy of a managed service. */
@Tag("process")
public final class ProgressTopicTest {
  /** Refuses {@code segment.bytes} and {@code unclean.leader.election.enable=false}. */
  public static final class TopicPolicy implements CreateTopicPolicy, AlterConfigPolicy {
    @Override
    public void validate(CreateTopicPolicy.RequestMetadata request) {
      checkRequest(request.topic(), request.configs().containsKey("segment.bytes"));
    }

    @Override
    public void validate(AlterConfigPolicy.RequestMetadata request) {
      checkRequest(
          request.resource().name(),
          "false".equals(request.configs().get("unclean.leader.election.enable")));
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}

    private static void checkRequest(String topic, boolean refused) {
      if (refused && !topic.startsWith("__")) {
        throw new PolicyViolationException("a setting of topic=" + topic + " is not editable");
      }
    }
  }

  private static TestKafka kafka;

  private final String topic = kafka.createTopic(1, Map.of("min.insync.replicas", "2"));
  private final String progressTopic =
      TopicNames.createName("weir-progress", "job", "sink", "1", topic);
  private final KafkaSink<String> sink =
      TestSinks.createSink(kafka.createSettings(Map.of()), topic);

  @BeforeAll
  static void startBrokers() throws IOException {
    kafka =
        new TestKafka(
            2,
            _ ->
                Map.of(
                    "default.replication.factor", "1",
                    "create.topic.policy.class.name", TopicPolicy.class.getName(),
                    "alter.config.policy.class.name", TopicPolicy.class.getName()));
  }

  @AfterAll
  static void stopBrokers() throws IOException {
    kafka.close();
  }

  @Test
  void createsTheTopicAsDurableAsTheOutput() throws IOException {
    publishValue(1, 1, "a");

    waitForDurableTopic();
    assertThat(kafka.readCommitted(topic)).extracting(ConsumerRecord::value).containsExactly("a");
  }

  /** While broker 2 is down, the output's one replica stays listed beside its replacement. */
  @Test
  void takesTheReplicaCountThatAReassignmentWillLeave() throws IOException {
    String output = topic + "-moving";
    getResult(kafka.admin.createTopics(List.of(new NewTopic(output, Map.of(0, List.of(1))))).all());
    kafka.waitForPartitions(output, 1);
    kafka.stopBroker(2);
    try (var client = kafka.createClient()) {
      TopicAdministration.reassignPartitions(client, output, Map.of(0, List.of(2)));
      TopicDefinition definition = TopicDefinition.fetchDefinition(client, output);
      while (definition.getReplicaCount() < 2) {
        definition = TopicDefinition.fetchDefinition(client, output);
      }

      assertThat(ProgressTopic.ensureTopic(client, progressTopic, 1, definition).replicas())
          .containsExactly(List.of(1));
    } finally {
      kafka.startBroker(2);
    }
  }

  @Test
  void correctsAnExistingTopicWithOneReplicaAndRetention() throws IOException {
    createProgressTopic(Map.of("cleanup.policy", "compact,delete"));
    publishValue(1, 1, "a");

    waitForDurableTopic();
    assertThat(readProgress(1)).containsOnly(new SinkProgress(1, 1, 1));
  }

  @ParameterizedTest
  @CsvSource({"7200000, 3600000", "1000, 0"})
  void raisesTheCompactionLagUnlessTheClusterRefuses(String maxLagMillis, String expectedLagMillis)
      throws IOException {
    createProgressTopic(Map.of("max.compaction.lag.ms", maxLagMillis));
    publishValue(1, 1, "a");

    assertThat(kafka.readCommitted(topic)).extracting(ConsumerRecord::value).containsExactly("a");
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, progressTopic);
    TestKafka.waitUntil(
        "min.compaction.lag.ms=" + expectedLagMillis,
        () ->
            getResult(kafka.admin.describeConfigs(List.of(resource)).all())
                .get(resource)
                .get("min.compaction.lag.ms")
                .value()
                .equals(expectedLagMillis));
  }

  @Test
  void waitsForACorrectionThatTheClusterRefuses() {
    createProgressTopic(Map.of("unclean.leader.election.enable", "true"));

    assertThatThrownBy(() -> SinkWriters.openWriter(sink, createContext(1, 1), 0))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContainingAll(
            progressTopic, "needs replicaCount=2", "unclean.leader.election.enable=false");
  }

  @Test
  void followsTheOutputToFewerRequiredReplicasWhileABrokerIsDown() throws IOException {
    publishValue(1, 1, "a");
    waitForDurableTopic();
    kafka.stopBroker(2);
    try {
      var change =
          new AlterConfigOp(new ConfigEntry("min.insync.replicas", "1"), AlterConfigOp.OpType.SET);
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
      getResult(kafka.admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all());
      publishValue(2, 1, "b");

      assertThat(kafka.readCommitted(topic))
          .extracting(ConsumerRecord::value)
          .containsExactly("a", "b");
    } finally {
      kafka.startBroker(2);
    }
  }

  /** A follower may lack the last progress, or the last batch of an edge. */
  @Test
  void readsNothingFromAFollower() throws IOException {
    publishValue(1, 1, "a");
    try (var client = kafka.createClient()) {
      int followerId = 3 - client.fetchLeaders(topic).getFirst().id();
      FetchResponse response =
          client.sendRequest(
              new Node(followerId, "127.0.0.1", kafka.getPort(followerId)),
              LogRequests.createFetch(topic, Map.of(0, 0L), 0, 1024));

      assertThat(response.errorCounts()).containsKey(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  @Test
  void distinguishesAbsentProgressFromNoPublishedChunk() throws IOException {
    assertThat(readProgress(1)).containsOnlyNulls();
    assertThat(readProgress(1)).containsOnly(new SinkProgress(1, 1, 0));
  }

  @Test
  void findsTheProgressOfAnEarlierJob() throws IOException {
    publishValue(1, 7, "a");
    try (SinkWriter writer = TestSinks.openWriter(sink, createContext(2, 1))) {
      for (int sequence = 1; sequence <= 20; sequence++) {
        writer.publishChunks(List.of(createChunk(sink, 1, List.of("b"))), sequence);
      }
    }

    assertThat(readProgress(1))
        .containsExactly(new SinkProgress(2, 1, 20), new SinkProgress(1, 1, 7));
    assertThat(kafka.readCommitted(progressTopic))
        .extracting(ConsumerRecord::key)
        .containsOnly("progress-1", "progress-2");
  }

  @Test
  void stopsAnOpenWriterWhoseTopicWasRecreated() throws IOException {
    try (SinkWriter writer = TestSinks.openWriter(sink, createContext(1, 1))) {
      writer.publishChunks(List.of(createChunk(sink, 1, List.of("a"))), 1);
      writer.confirmPublication();
      var replicas = listReplicas();
      getResult(kafka.admin.deleteTopics(List.of(progressTopic)).all());
      getResult(
          kafka
              .admin
              .createTopics(List.of(new NewTopic(progressTopic, Map.of(0, replicas))))
              .all());
      kafka.waitForPartitions(progressTopic, 1);

      assertThatThrownBy(() -> writer.publishChunks(List.of(createChunk(sink, 1, List.of("b"))), 2))
          .isExactlyInstanceOf(IOException.class);
    }

    assertThat(readProgress(1)).containsOnlyNulls();
    assertThat(kafka.readCommitted(topic)).extracting(ConsumerRecord::value).containsExactly("a");
  }

  /** Claims the shard for a job, and returns the owner's progress and that job's. */
  private List<SinkProgress> readProgress(int jobSequence) throws IOException {
    var progress = new ArrayList<SinkProgress>();
    TestSinks.retryOpening(
            () ->
                sink.claimShard(
                    createContext(jobSequence, 1),
                    0,
                    (current, history) -> {
                      progress.clear();
                      progress.add(current);
                      progress.add(history.findProgress(jobSequence));
                      return 0;
                    }))
        .close();
    return progress;
  }

  private void publishValue(int jobSequence, long sequence, String value) throws IOException {
    try (SinkWriter writer = TestSinks.openWriter(sink, createContext(jobSequence, 1))) {
      writer.publishChunks(List.of(createChunk(sink, 1, List.of(value))), sequence);
    }
  }

  private void createProgressTopic(Map<String, String> configuration) {
    var description = new NewTopic(progressTopic, 1, (short) 1).configs(configuration);
    getResult(kafka.admin.createTopics(List.of(description)).all());
    kafka.waitForPartitions(progressTopic, 1);
  }

  private void waitForDurableTopic() {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, progressTopic);
    TestKafka.waitUntil(
        "a compacted progress topic with two required replicas",
        () -> {
          var config =
              getResult(kafka.admin.describeConfigs(List.of(resource)).all()).get(resource);
          return listReplicas().size() == 2
              && config.get("min.insync.replicas").value().equals("2")
              && config.get("cleanup.policy").value().equals("compact");
        });
  }

  private List<Integer> listReplicas() {
    return getResult(kafka.admin.describeTopics(List.of(progressTopic)).allTopicNames())
        .get(progressTopic)
        .partitions()
        .getFirst()
        .replicas()
        .stream()
        .map(node -> node.id())
        .toList();
  }
}

package io.weir.connector.kafka.client;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestKafka.waitUntil;
import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.api.connector.ServerIdProvider;
import io.weir.api.transport.CheckpointLog;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaTransport;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.TestSinks;
import io.weir.connector.kafka.transport.KafkaEdgeLog;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** No request but the one for its id reaches a cluster to which an address has passed. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ClusterIdentityTest {
  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  @AutoClose private final FakeBroker other = new FakeBroker(2);

  ClusterIdentityTest() throws IOException {
    broker.setRecordCount(3);
    other.clusterId = "other";
    other.topicId = new Uuid(3, 4);
  }

  @Test
  void ignoresABootstrapServerOfAnotherCluster() throws Exception {
    other.setMetadata(9, other);
    var settings = FakeBroker.createSettings(Map.of("kafka.cluster.id", "cluster"), other, broker);
    try (var reader = new TestReader(TestReader.createSource(settings, TOPIC), 0);
        var client = new BrokerClient(unwrapSettings(settings))) {
      assertThat(reader.readValues(3)).containsExactly("0", "1", "2");
      assertThat(reader.reader.fetchPartitionCount().get()).isEqualTo(1);
      assertThat(client.fetchLayout(TOPIC).topicId()).isEqualTo(FakeBroker.TOPIC_ID);
      assertThat(reader.reader.getStallCause()).isEmpty();
    }
    assertOnlyIdentified(other);
  }

  /** The other cluster is a clone with the same topic id, so only its own id tells it apart. */
  @Test
  void waitsWhileTheAddressOfALeaderBelongsToAnotherCluster() throws Exception {
    try (var bootstrap = new FakeBroker(3)) {
      bootstrap.setMetadata(0, broker, bootstrap);
      broker.setMetadata(0, broker, bootstrap);
      var source = TestReader.createSource(FakeBroker.createSettings(Map.of(), bootstrap), TOPIC);
      try (var reader = new TestReader(source, 0)) {
        reader.readValues(3);
        broker.clusterId = "other";
        broker.closeConnections();
        waitUntil("a cause", () -> reader.reader.getStallCause().contains("with id=other"));
        broker.requests.clear();
        broker.setRecordCount(4);
        int connectionCount = broker.countConnections();
        waitUntil("further attempts", () -> broker.countConnections() > connectionCount + 3);
        assertOnlyIdentified(broker);

        broker.clusterId = "cluster";
        assertThat(reader.readValues(4)).containsExactly("0", "1", "2", "3");
      }
    }
  }

  @Test
  void refusesBootstrapServersOfTwoClusters() {
    assertThatIOException()
        .isThrownBy(
            unwrapSettings(FakeBroker.createSettings(Map.of(), broker, other))::fetchServerIds)
        .withMessageContainingAll(
            broker.node.port() + "=cluster", other.node.port() + "=other", "kafka.cluster.id");
  }

  @Test
  void keepsEveryClientOfALaterAttemptOnTheStoredCluster() throws IOException {
    String servers = "127.0.0.1:" + other.node.port();
    var parameters =
        Map.of(
            "bootstrap-servers", servers, ServerIdProvider.PARAMETER_PREFIX + servers, "cluster");
    KafkaSettings settings = KafkaSettings.fromParameters(parameters);
    String remedy = "--param kafka.cluster.id=other";

    assertThat(unwrapSettings(settings).fetchServerIds()).isEqualTo(Map.of(servers, "cluster"));
    assertThatIOException()
        .isThrownBy(
            () ->
                TestSinks.createSink(settings, TOPIC)
                    .claimShard(TestSinks.createContext(1, 1), 0, (_, _) -> 0))
        .withMessageContaining(remedy);
    try (CheckpointLog log = new KafkaTransport().openCheckpointLog("region", parameters);
        var edge = new KafkaEdgeLog(ClientSettings.fromTransportParameters(parameters), TOPIC)) {
      assertThatIOException().isThrownBy(log::ensureLog).withMessageContaining(remedy);
      var _ = edge.appendBatch(0, new byte[1]);
      waitUntil("a cause", () -> edge.getStallCause().contains(remedy));
    }
    assertOnlyIdentified(other);
  }

  @Test
  void prefersTheDeclaredIdToTheStoredOne() throws IOException {
    String servers = "127.0.0.1:" + other.node.port();
    var parameters =
        Map.of(ServerIdProvider.PARAMETER_PREFIX + servers, "cluster", "kafka.cluster.id", "other");
    KafkaSettings settings = FakeBroker.createSettings(parameters, other);

    assertThat(BrokerClient.fetchPartitionCount(unwrapSettings(settings), TOPIC)).isEqualTo(1);
    assertThat(unwrapSettings(settings).fetchServerIds()).isEqualTo(Map.of(servers, "other"));
  }

  /** Each attempt builds its settings from the job's parameters, which have no id. */
  @Test
  @ExpectedFailure(value = "cluster-changes-without-stored-id", message = "the second attempt")
  void keepsALaterAttemptOnItsClusterWithoutAStoredId() throws IOException {
    var firstIds = unwrapSettings(FakeBroker.createSettings(Map.of(), broker)).fetchServerIds();
    broker.clusterId = "other";
    broker.closeConnections();

    assertThat(unwrapSettings(FakeBroker.createSettings(Map.of(), broker)).fetchServerIds())
        .as("the cluster of the second attempt")
        .isEqualTo(firstIds);
  }

  private static void assertOnlyIdentified(FakeBroker foreign) {
    assertThat(foreign.requests)
        .allMatch(
            request ->
                request.apiKey() == ApiKeys.API_VERSIONS
                    || (request instanceof MetadataRequest metadata
                        && metadata.topics().equals(List.of())));
  }
}

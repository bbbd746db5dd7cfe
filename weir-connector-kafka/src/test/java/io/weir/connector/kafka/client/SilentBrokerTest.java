package io.weir.connector.kafka.client;

import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.SinkWriter;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.TestSinks;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Connects with a bootstrap server that accepts connections and never responds. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("process")
final class SilentBrokerTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  /** Exceeds the timeout of the test. */
  private static final int LONG_TIMEOUT_MILLIS = 600_000;

  @AutoClose private final ServerSocket silentServer;

  SilentBrokerTest() throws IOException {
    silentServer = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
  }

  /** The sink and the source have their own settings, like the tasks of a new attempt. */
  @Test
  void usesTheNextServerBeforeTheFirstTimesOut() throws Exception {
    TestKafka kafka = BROKER.getKafka();
    String topic = kafka.createTopic(1);
    String servers = getSilentAddress() + ",127.0.0.1:" + kafka.getPort(1);
    KafkaSink<String> sink =
        TestSinks.createSink(createSettings(servers, LONG_TIMEOUT_MILLIS), topic);
    KafkaSource<String> source =
        TestReader.createSource(createSettings(servers, LONG_TIMEOUT_MILLIS), topic);

    try (SinkWriter writer = TestSinks.openWriter(sink, TestSinks.createContext(1, 1));
        var reader = new TestReader(source)) {
      writer.publishChunks(List.of(TestSinks.createChunk(sink, 1, List.of("value"))), 1);
      assertThat(reader.readValues(1)).containsExactly("value");
    }
  }

  @Test
  void reportsATimeoutIfNoServerResponds() {
    KafkaSettings settings = createSettings(getSilentAddress(), 200);

    assertThatThrownBy(() -> BrokerClient.fetchPartitionCount(unwrapSettings(settings), "topic"))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("no broker of bootstrap-servers responded", getSilentAddress());
  }

  /** The cluster's metadata lacks the silent server, as it lacks a broker that is fenced. */
  @Test
  void abandonsAFencedBrokerWithoutDelayingAnother() throws IOException {
    TestKafka kafka = BROKER.getKafka();
    String topic = kafka.createTopic(1);
    var request = new MetadataRequest.Builder(List.of(), false);
    try (var client =
        new BrokerClient(
            unwrapSettings(createSettings("127.0.0.1:" + kafka.getPort(1), LONG_TIMEOUT_MILLIS)))) {
      client.startRequest(new Node(2, "127.0.0.1", silentServer.getLocalPort()), request, _ -> {});

      assertThat(client.fetchLeaders(topic)).hasSize(1);
      assertThatThrownBy(client::awaitResponses)
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll("the cluster has fenced", getSilentAddress());
    }
  }

  @Test
  void waitsForASlowBrokerThatIsNotFenced() throws IOException {
    TestKafka kafka = BROKER.getKafka();
    String topic = kafka.createTopic(1);
    try (var client = kafka.createClient()) {
      FetchResponse response =
          client.sendRequest(
              client.fetchLeaders(topic).getFirst(),
              LogRequests.createFetch(topic, Map.of(0, 0L), 1500, 1024));

      assertThat(LogRequests.getPartitions(response, topic)).hasSize(1);
    }
  }

  private String getSilentAddress() {
    return "127.0.0.1:" + silentServer.getLocalPort();
  }

  private static KafkaSettings createSettings(String servers, int connectTimeoutMillis) {
    return KafkaSettings.fromParameters(
        Map.of(
            "bootstrap-servers", servers,
            "kafka.socket.connection.setup.timeout.ms", Integer.toString(connectTimeoutMillis),
            "kafka.request.timeout.ms", Integer.toString(LONG_TIMEOUT_MILLIS)));
  }
}

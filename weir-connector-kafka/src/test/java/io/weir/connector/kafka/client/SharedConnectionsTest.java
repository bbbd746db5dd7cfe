package io.weir.connector.kafka.client;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestKafka.waitUntil;
import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.api.connector.ConnectorContext;
import io.weir.connector.kafka.FakeBroker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each client stands for a task, which has settings of its own. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SharedConnectionsTest {
  private static final String SETUP_TIMEOUT = "kafka.socket.connection.setup.timeout.ms";

  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  private final ConnectorContext context =
      new ConnectorContext("job", UUID.randomUUID().toString(), 1, 1, "sink", 1 << 20);
  private final Map<String, String> parameters =
      new HashMap<>(Map.of("kafka.cluster.id", context.jobId()));
  private final List<BrokerClient> clients = new ArrayList<>();
  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();

  SharedConnectionsTest() throws IOException {
    // The process remembers a shortage by address and cluster, and a port can recur.
    broker.clusterId = context.jobId();
    broker.handlers.put(ApiKeys.END_TXN, _ -> new EndTxnResponseData());
  }

  @AfterEach
  void closeClients() {
    testEnd.complete(false);
    clients.forEach(BrokerClient::close);
  }

  @Test
  void givesADeclaredRegionItsOwnClientId() {
    ClientSettings settings =
        ClientSettings.fromParameters(Map.of("bootstrap-servers", "localhost:1"));
    for (String region : List.of("", "alerts")) {
      var regionContext = new ConnectorContext("job", "id", 1, 1, "sink", 0, region);
      assertThat(
              settings.withSharedConnections(regionContext).createConfig().getString("client.id"))
          .isEqualTo(region.isEmpty() ? "weir" : "weir.alerts");
    }
  }

  @Test
  void servesTheSuccessiveRequestsOfManyTasksOnOneConnection() throws IOException {
    for (int index = 0; index < 20; index++) {
      try (BrokerClient client = createClient()) {
        var _ = client.sendRequest(broker.node, createCommit());
        var _ = client.sendRequest(broker.node, createCommit());
      }
    }
    assertThat(broker.countConnections()).isEqualTo(1);
  }

  @Test
  void delaysNoRequestBehindTheBlockedCommitsOfOtherTasks() throws IOException {
    parameters.put("kafka.request.timeout.ms", "600000");
    broker.handlers.put(ApiKeys.END_TXN, _ -> testEnd.join() ? new EndTxnResponseData() : null);
    for (int index = 0; index < 20; index++) {
      createClient().startRequest(broker.node, createCommit(), _ -> {});
    }
    waitUntil("all commits", () -> broker.countRequests(ApiKeys.END_TXN) == 20);

    assertThat(createClient().fetchLeaders(TOPIC)).containsExactly(broker.node);
  }

  @Test
  void completesAllRequestsOnTheOnlyConnectionThatTheBrokerAccepts() throws Exception {
    var connectionCount = new AtomicInteger();
    broker.connectionFilter = () -> connectionCount.incrementAndGet() == 1;
    var results = new ArrayList<Future<?>>();
    try (var executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < 20; index++) {
        BrokerClient client = createClient();
        results.add(executor.submit(() -> commitRepeatedly(client)));
      }
    }
    for (Future<?> result : results) {
      result.get();
    }
    assertThat(broker.countRequests(ApiKeys.END_TXN)).isEqualTo(20 * 50);
    assertThat(connectionCount).hasValueGreaterThan(1);
  }

  @Test
  void repeatsTheSetupOfAConnectionWhileTheBrokerAnswersOnAnother() throws IOException {
    BrokerClient client = createConnectedClient();
    var connectionCount = new AtomicInteger();
    broker.connectionFilter = () -> connectionCount.incrementAndGet() > 1 || testEnd.join();

    assertThat(sendFetch(client).errorCounts()).isNotEmpty();
    assertThat(connectionCount).hasValue(2);
  }

  @Test
  void namesTheLimitsOfABrokerThatAcceptsNoFurtherConnection() throws IOException {
    BrokerClient client = createConnectedClient();
    broker.connectionFilter = testEnd::join;

    assertThatIOException()
        .isThrownBy(() -> sendFetch(client))
        .withMessageContaining("max.connection.creation.rate");
  }

  @Test
  void givesUpSharedConnectionsForAFetchThatTheBrokerRefuses() throws IOException {
    broker.connectionFilter = () -> broker.countOpenConnections() <= 4;
    var arrivals = new Phaser(4);
    broker.handlers.put(
        ApiKeys.END_TXN,
        _ -> {
          arrivals.arriveAndAwaitAdvance();
          return new EndTxnResponseData();
        });
    for (int index = 0; index < 4; index++) {
      createClient().startRequest(broker.node, createCommit(), _ -> {});
    }
    for (BrokerClient client : clients) {
      client.awaitResponses();
    }

    assertThatIOException()
        .isThrownBy(() -> sendFetch(clients.getFirst()))
        .withMessageContaining("max.connections.per.ip");
    waitUntil("one connection", () -> broker.countOpenConnections() == 1);
    assertThat(sendFetch(clients.getFirst()).errorCounts()).isNotEmpty();
  }

  /** A probe must be answered in the second half of the setup timeout, also on a busy machine. */
  private BrokerClient createConnectedClient() throws IOException {
    parameters.put(SETUP_TIMEOUT, "3000");
    BrokerClient client = createClient();
    var _ = client.fetchLeaders(TOPIC);
    return client;
  }

  private FetchResponse sendFetch(BrokerClient client) throws IOException {
    return client.sendRequest(broker.node, LogRequests.createFetch(TOPIC, Map.of(0, 0L), 0, 1));
  }

  private boolean commitRepeatedly(BrokerClient client) throws IOException {
    for (int index = 0; index < 50; index++) {
      var _ = client.sendRequest(broker.node, createCommit());
    }
    return true;
  }

  private BrokerClient createClient() {
    clients.add(
        new BrokerClient(
            unwrapSettings(FakeBroker.createSettings(parameters, broker))
                .withSharedConnections(context)));
    return clients.getLast();
  }

  private static EndTxnRequest.Builder createCommit() {
    return new EndTxnRequest.Builder(new EndTxnRequestData().setTransactionalId("id"), false);
  }
}

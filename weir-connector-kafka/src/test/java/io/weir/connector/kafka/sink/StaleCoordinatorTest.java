package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.client.BrokerClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition has an open transaction of epoch 5, which its coordinator reports as complete. */
final class StaleCoordinatorTest {
  private static final String TRANSACTIONAL_ID = "id";
  private static final int OPEN_EPOCH = 5;

  @AutoClose private final FakeBroker coordinator = new FakeBroker(1);
  @AutoClose private final FakeBroker leader = new FakeBroker(2);

  StaleCoordinatorTest() throws IOException {
    var producer =
        new DescribeProducersResponseData.ProducerState()
            .setProducerEpoch(OPEN_EPOCH)
            .setCurrentTxnStartOffset(10);
    var topic =
        new DescribeProducersResponseData.TopicResponse()
            .setName(TOPIC)
            .setPartitions(
                List.of(
                    new DescribeProducersResponseData.PartitionResponse()
                        .setActiveProducers(List.of(producer))));
    leader.handlers.put(
        ApiKeys.DESCRIBE_PRODUCERS,
        _ -> new DescribeProducersResponseData().setTopics(List.of(topic)));
    leader.handlers.put(ApiKeys.WRITE_TXN_MARKERS, _ -> new WriteTxnMarkersResponseData());
  }

  @ParameterizedTest
  @CsvSource({
    "CompleteAbort, 4, true",
    "CompleteCommit, 4, true",
    "CompleteCommit, 6, true",
    "CompleteAbort, 5, false",
    "CompleteCommit, 5, false"
  })
  void writesNoMarkerWithTheOutcomeOfAnotherTransaction(
      String state, int epoch, boolean namedByLeader) {
    assertThatIOException()
        .isThrownBy(() -> repairMarkers(state, epoch, (namedByLeader ? coordinator : leader).node));
    assertThat(leader.countRequests(ApiKeys.WRITE_TXN_MARKERS)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"CompleteCommit, 5, true", "CompleteAbort, 5, false", "CompleteAbort, 6, false"})
  void writesTheMarkerOfTheCurrentCoordinator(String state, int epoch, boolean committed)
      throws IOException {
    repairMarkers(state, epoch, coordinator.node);

    var marker = ((WriteTxnMarkersRequest) leader.requests.getLast()).data().markers().getFirst();
    assertThat(marker.transactionResult()).isEqualTo(committed);
    assertThat((int) marker.producerEpoch()).isEqualTo(OPEN_EPOCH);
  }

  private void repairMarkers(String state, int epoch, Node namedCoordinator) throws IOException {
    var transaction =
        new DescribeTransactionsResponseData.TransactionState()
            .setTransactionalId(TRANSACTIONAL_ID)
            .setTransactionState(state)
            .setProducerEpoch((short) epoch);
    coordinator.handlers.put(
        ApiKeys.DESCRIBE_TRANSACTIONS,
        _ -> new DescribeTransactionsResponseData().setTransactionStates(List.of(transaction)));
    var named =
        new FindCoordinatorResponseData.Coordinator()
            .setKey(TRANSACTIONAL_ID)
            .setNodeId(namedCoordinator.id())
            .setHost(namedCoordinator.host())
            .setPort(namedCoordinator.port());
    leader.handlers.put(
        ApiKeys.FIND_COORDINATOR,
        _ -> new FindCoordinatorResponseData().setCoordinators(List.of(named)));
    try (var client =
        new BrokerClient(unwrapSettings(FakeBroker.createSettings(Map.of(), coordinator)))) {
      var leaders = Map.of(new TopicPartition(TOPIC, 0), leader.node);
      new TransactionMarkers(client, coordinator.node, TRANSACTIONAL_ID, leaders).repairMarkers();
    }
  }
}

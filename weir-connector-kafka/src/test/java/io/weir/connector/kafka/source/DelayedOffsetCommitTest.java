package io.weir.connector.kafka.source;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.ConnectorContext;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A broker without the consumer protocol of Kafka 4.0 accepts every commit from outside a group.
 */
@Timeout(120)
final class DelayedOffsetCommitTest {
  @AutoClose private final FakeBroker broker = new FakeBroker(1);

  private volatile OffsetFetchResponsePartitions stored =
      new OffsetFetchResponsePartitions().setCommittedOffset(-1);

  DelayedOffsetCommitTest() throws IOException {}

  @Test
  @ExpectedFailure(value = "paused-worker-rewinds-consumer-group", message = "the group's offset")
  void keepsTheOffsetOfAnAttemptThatCommitsDuringThePauseOfAnEarlierOne() {
    broker.serveGroupOffsets(_ -> stored);
    broker.handlers.put(
        ApiKeys.CONSUMER_GROUP_HEARTBEAT,
        request -> request.getErrorResponse(Errors.UNSUPPORTED_VERSION.exception()).data());
    broker.handlers.put(
        ApiKeys.OFFSET_COMMIT,
        request -> {
          var commit =
              ((OffsetCommitRequest) request).data().topics().getFirst().partitions().getFirst();
          if (commit.committedOffset() == 10) {
            commitOffset(2, 50);
          }
          stored =
              new OffsetFetchResponsePartitions()
                  .setCommittedOffset(commit.committedOffset())
                  .setMetadata(commit.committedMetadata());
          return new OffsetCommitResponseData();
        });

    commitOffset(1, 10);

    assertThat(stored.committedOffset()).as("the group's offset").isEqualTo(50);
  }

  /** Repeats the commit until it is sent, since a committer discards a slow read. */
  private void commitOffset(int attempt, long offset) {
    var context = new ConnectorContext("job", "id", 1, attempt, "source", 1 << 20);
    var committer = new OffsetCommitter(TOPIC, "weir-job", context, (_, _, _) -> true, Map::of);
    committer.acknowledgeOffsets(Map.of(0, offset));
    var parameters = Map.of("bootstrap-servers", "127.0.0.1:" + broker.node.port());
    try (var client = new BrokerClient(ClientSettings.fromParameters(parameters))) {
      while (stored.committedOffset() < 0) {
        committer.commitLatest(client);
        client.awaitResponses();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

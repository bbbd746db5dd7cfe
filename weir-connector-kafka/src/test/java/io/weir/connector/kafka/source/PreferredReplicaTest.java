package io.weir.connector.kafka.source;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestKafka.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.InvalidPositionException;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.TestReader;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The leader's {@code replica.selector.class} sends the source to a follower. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class PreferredReplicaTest {
  @AutoClose private final FakeBroker leader = new FakeBroker(1);
  @AutoClose private final FakeBroker follower = new FakeBroker(2);
  @AutoClose private final TestReader reader;
  private volatile boolean redirects = true;

  PreferredReplicaTest() throws Exception {
    for (FakeBroker each : List.of(leader, follower)) {
      each.setMetadata(0, leader, follower);
      each.setRecordCount(3);
    }
    leader.handlers.put(ApiKeys.FETCH, request -> fetchFromLeader((FetchRequest) request));
    leader.handlers.put(ApiKeys.OFFSET_FOR_LEADER_EPOCH, _ -> describeEpoch());
    follower.handlers.put(ApiKeys.FETCH, request -> fetchFromFollower((FetchRequest) request));
    reader =
        new TestReader(
            TestReader.createSource(FakeBroker.createSettings(Map.of(), leader), TOPIC), 0);
  }

  @Test
  void readsFromTheFollowerWhileItIsInSync() throws Exception {
    assertThat(reader.readValues(3)).containsExactly("0", "1", "2");
    assertThat(leader.countRequests(ApiKeys.FETCH)).isEqualTo(1);

    redirects = false;
    leader.setMetadata(0, leader);
    follower.setMetadata(0, leader);
    leader.setRecordCount(4);
    assertThat(reader.readValues(4)).containsExactly("0", "1", "2", "3");
  }

  @Test
  void returnsToTheLeaderOnceTheFollowerFails() throws Exception {
    reader.readValues(3);
    redirects = false;
    follower.close();
    leader.setRecordCount(4);
    assertThat(reader.readValues(4)).containsExactly("0", "1", "2", "3");
  }

  @Test
  void sendsItsZoneAsTheRackUntilTheFollowerFails() throws Exception {
    try (TestReader zoned = openZonedReader(() -> {})) {
      assertThat(zoned.readValues(3)).containsExactly("0", "1", "2");
      assertThat(leader.countRequests(ApiKeys.FETCH)).isEqualTo(1);

      follower.close();
      leader.setRecordCount(4);
      assertThat(zoned.readValues(4)).containsExactly("0", "1", "2", "3");
    }
  }

  @Test
  void readsFromTheLeaderWhileTheMetadataLacksTheFollower() throws Exception {
    leader.setMetadata(0, leader);
    try (TestReader zoned = openZonedReader(() -> {})) {
      assertThat(zoned.readValues(3)).containsExactly("0", "1", "2");
      assertThat(follower.countRequests(ApiKeys.FETCH)).isZero();
    }
  }

  @Test
  void readsFromAFollowerThatHasRejoinedSinceTheLastMetadata() throws Exception {
    leader.setMetadata(0, leader);
    try (TestReader zoned = openZonedReader(() -> leader.setMetadata(0, leader, follower))) {
      assertThat(zoned.readValues(3)).containsExactly("0", "1", "2");
      assertThat(follower.countRequests(ApiKeys.FETCH)).isPositive();
    }
  }

  @Test
  void waitsForAFollowerWhoseLogIsShort() throws Exception {
    reader.readValues(3);
    follower.setRecordCount(1);
    waitUntil("a cause", () -> reader.reader.getStallCause().contains("preferred replica"));

    leader.setRecordCount(4);
    follower.setRecordCount(4);
    assertThat(reader.readValues(4)).containsExactly("0", "1", "2", "3");
  }

  @Test
  void failsOnceTheLeaderHasLostTheRecordsToo() throws Exception {
    reader.readValues(3);
    leader.setRecordCount(1);
    follower.setRecordCount(1);
    assertThatThrownBy(() -> reader.readValues(4))
        .isInstanceOf(InvalidPositionException.class)
        .hasMessageContaining("diverges at or before offset=1");
  }

  /** The leader runs {@code fetchListener} at each fetch, and redirects those with the rack. */
  private TestReader openZonedReader(Runnable fetchListener) throws Exception {
    leader.handlers.put(
        ApiKeys.FETCH,
        request -> {
          fetchListener.run();
          redirects = ((FetchRequest) request).rackId().equals("east");
          return fetchFromLeader((FetchRequest) request);
        });
    var source = TestReader.createSource(FakeBroker.createSettings(Map.of(), leader), TOPIC);
    var context =
        new ConnectorContext("job", "id", 1, 1, "source", 1 << 20).withReplicaZone("east");
    return new TestReader(source, context, 0);
  }

  /** As in Kafka, a redirection skips every check of the offset. */
  private FetchResponseData fetchFromLeader(FetchRequest request) {
    FetchResponseData response = leader.fetchRecords(request);
    if (redirects) {
      getPartition(response)
          .setErrorCode((short) 0)
          .setRecords(MemoryRecords.EMPTY)
          .setPreferredReadReplica(follower.node.id());
    }
    return response;
  }

  /** As in Kafka, an offset after the end of its epoch is a divergence. */
  private FetchResponseData fetchFromFollower(FetchRequest request) {
    FetchResponseData response = follower.fetchRecords(request);
    FetchResponseData.PartitionData data = getPartition(response);
    if (data.errorCode() != 0) {
      data.setErrorCode((short) 0).divergingEpoch().setEpoch(0).setEndOffset(follower.endOffset);
    }
    return response;
  }

  private OffsetForLeaderEpochResponseData describeEpoch() {
    var end =
        new OffsetForLeaderEpochResponseData.EpochEndOffset()
            .setLeaderEpoch(0)
            .setEndOffset(leader.endOffset);
    var response = new OffsetForLeaderEpochResponseData();
    response
        .topics()
        .add(
            new OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult()
                .setTopic(TOPIC)
                .setPartitions(List.of(end)));
    return response;
  }

  private static FetchResponseData.PartitionData getPartition(FetchResponseData response) {
    return response.responses().getFirst().partitions().getFirst();
  }
}

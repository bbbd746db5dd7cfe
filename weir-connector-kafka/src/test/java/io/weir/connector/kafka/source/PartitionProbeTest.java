package io.weir.connector.kafka.source;

import static io.weir.connector.kafka.FakeBroker.TOPIC;
import static io.weir.connector.kafka.TestKafka.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.PartitionProbe;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.TestSettings;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A probe shows each kind of outage after which producers can hold records. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class PartitionProbeTest {
  @AutoClose private final FakeBroker leader = new FakeBroker(1);
  @AutoClose private final FakeBroker follower = new FakeBroker(2);
  @AutoClose private final TopicMonitor monitor;
  private final AtomicLong highWatermark = new AtomicLong(3);
  private final AtomicInteger pendingErrorCount = new AtomicInteger();

  PartitionProbeTest() throws IOException {
    leader.setRecordCount(3);
    setLeaderEpoch(0);
    var defaultHandler = leader.handlers.get(ApiKeys.LIST_OFFSETS);
    leader.handlers.put(
        ApiKeys.LIST_OFFSETS,
        request -> {
          var response = (ListOffsetsResponseData) defaultHandler.apply(request);
          var result = response.topics().getFirst().partitions().getFirst();
          if (pendingErrorCount.getAndDecrement() > 0) {
            result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
          } else if (((ListOffsetsRequest) request).replicaId()
              == ListOffsetsRequest.CONSUMER_REPLICA_ID) {
            result.setOffset(highWatermark.get());
          }
          return response;
        });
    monitor =
        new TopicMonitor(
            TestSettings.unwrapSettings(FakeBroker.createSettings(Map.of(), leader)), TOPIC);
  }

  @Test
  void waitsForTheReplicationOfTheRecordsAtItsRequest() throws Exception {
    highWatermark.set(2);
    CompletableFuture<PartitionProbe> probe = monitor.probePartition(0);
    waitUntil("retries", () -> probe.isDone() || leader.countRequests(ApiKeys.LIST_OFFSETS) > 3);
    assertThat(probe).isNotDone();

    highWatermark.set(3);
    assertThat(probe.get().endOffset()).isEqualTo(3);
  }

  @Test
  void changesItsEpochOnlyWithTheLeader() throws Exception {
    String epoch = monitor.probePartition(0).get().leaderEpoch();
    assertThat(monitor.probePartition(0).get().leaderEpoch()).isEqualTo(epoch);

    setLeaderEpoch(1);
    assertThat(monitor.probePartition(0).get().leaderEpoch()).isNotEqualTo(epoch);
  }

  @Test
  void reportsAnErrorOnce() throws Exception {
    pendingErrorCount.set(1);
    assertThat(monitor.probePartition(0).get().hasRetried()).isTrue();
    assertThat(monitor.probePartition(0).get().hasRetried()).isFalse();
  }

  private void setLeaderEpoch(int epoch) {
    leader.setMetadata(epoch, leader, follower);
    follower.setMetadata(epoch, leader, follower);
  }
}

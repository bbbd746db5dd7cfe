package io.weir.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.Fixtures;
import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.StoredFormat;
import io.weir.protocol.net.NodeAddress;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted leaders send requests to a follower whose log ends in an uncommitted entry. */
class UncommittedEntryTest {
  private static final List<NodeAddress> ADDRESSES =
      Stream.of("a", "b", "c").map(id -> new NodeAddress(id, 0, id, Map.of())).toList();

  private final Map<String, MemoryNetwork> networks = new ConcurrentHashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void commitsNoEntryThatFollowsThoseOfTheRequest(int commonCount, @TempDir Path directory)
      throws IOException {
    try (var scheduler = new ThreadScheduler("replicas", 1);
        var _ =
            RatisLog.openLog(
                scheduler,
                createNetwork("a"),
                ADDRESSES,
                directory,
                new MemoryStore(() -> {}),
                new ReplicatedState())) {
      var former = new PeerCalls(scheduler, createNetwork("b"), ADDRESSES);
      var leader = new PeerCalls(scheduler, createNetwork("c"), ADDRESSES);
      var _ = appendEntries(former, 1, commonCount + 1, -1);

      RaftProtos.AppendEntriesReplyProto reply = appendEntries(leader, 2, commonCount, commonCount);

      assertThat(reply.getResult())
          .isEqualTo(RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS);
      assertThat(reply.getFollowerCommit()).isLessThan(commonCount);
    }
  }

  private MemoryNetwork createNetwork(String id) {
    return networks.computeIfAbsent(
        id, _ -> new MemoryNetwork(new NodeAddress(id, 1, id, Map.of()), networks));
  }

  /** Sends the first {@code entryCount} entries of term 1 to replica a. */
  private static RaftProtos.AppendEntriesReplyProto appendEntries(
      PeerCalls leader, long term, int entryCount, long commitIndex) throws IOException {
    leader.startServing(
        (_, _) -> {
          throw new IOException("a scripted leader does not vote");
        });
    var request =
        RaftProtos.AppendEntriesRequestProto.newBuilder()
            .setLeaderTerm(term)
            .setLeaderCommit(commitIndex)
            .addAllEntries(
                LongStream.range(0, entryCount)
                    .mapToObj(UncommittedEntryTest::createEntry)
                    .toList());
    request
        .getServerRequestBuilder()
        .setRequestorId(ByteString.copyFromUtf8(leader.getLocalId()))
        .setReplyId(ByteString.copyFromUtf8("a"))
        .getRaftGroupIdBuilder()
        .setId(RatisLog.GROUP_ID.toByteString());
    return RaftProtos.AppendEntriesReplyProto.parseFrom(
        leader.startCall("a", PeerCalls.Kind.APPEND, request.build().toByteArray(), 25_000).join());
  }

  private static RaftProtos.LogEntryProto createEntry(long index) {
    var entry = RaftProtos.LogEntryProto.newBuilder().setTerm(1).setIndex(index);
    entry
        .getStateMachineLogEntryBuilder()
        .setClientId(ClientId.randomId().toByteString())
        .setLogData(
            ByteString.copyFrom(
                StoredFormat.encodeValue(LogEntry.class, new LogEntry.Fence(Fixtures.JOB_ID, 1))));
    return entry.build();
  }
}

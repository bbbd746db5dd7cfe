package io.weir.connector.kafka.source;

import static io.weir.connector.kafka.TestKafka.getResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Graph;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.SourceReader;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestReader;
import io.weir.connector.kafka.TestSinks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
@Tag("process")
final class GroupOffsetsTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private final TestKafka kafka = BROKER.getKafka();
  private final String topic = kafka.createTopic(1);

  /** Attempt 2 of job 2 has committed offset 50, and then another reader commits. */
  @ParameterizedTest
  @CsvSource({
    "2, 1, 10, 50",
    "1, 9, 10, 50",
    "1, 9, 90, 50",
    "2, 3, 10, 10",
    "3, 1, 10, 10",
    "2, 1, 90, 90"
  })
  void keepsTheOffsetsOfTheLaterAttempt(
      long jobSequence, int attempt, long offset, long expectedOffset) {
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 2, 50) == 50);

    if (expectedOffset == 50) {
      assertThat(commitOffset(jobSequence, attempt, offset)).isEqualTo(50);
    } else {
      TestKafka.waitUntil(
          "the second commit", () -> commitOffset(jobSequence, attempt, offset) == expectedOffset);
    }
  }

  @Test
  void keepsTheOffsetsThatALaterAttemptCommitsAfterTheRead() throws IOException {
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 1, 10) == 10);
    var context = new ConnectorContext(topic, "id", 2, 1, "source", 1 << 20);
    var paused = new OffsetCommitter(topic, "weir-" + topic, context, (_, _, _) -> true, Map::of);
    paused.acknowledgeOffsets(Map.of(0, 10L));
    try (var client = kafka.createClient()) {
      // The first commit connects, so that one poll sends the read of the second.
      paused.commitLatest(client);
      client.awaitResponses();
      paused.commitLatest(client);
      client.pollResponses(0);
      TestKafka.waitUntil("the later commit", () -> commitOffset(2, 2, 50) == 50);
      client.awaitResponses();
    }

    assertThat(fetchOffset(topic)).isEqualTo(50);
  }

  /**
   * The later attempt runs between any two polls of the earlier one, and so between any two
   * requests.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
  void keepsTheOffsetsAfterAPauseAtEachRequest(int pollCount) throws IOException {
    TestKafka.waitUntil("the first commit", () -> commitOffset(1, 1, 5) == 5);
    var context = new ConnectorContext(topic, "id", 2, 1, "source", 1 << 20);
    var paused = new OffsetCommitter(topic, "weir-" + topic, context, (_, _, _) -> true, Map::of);
    paused.acknowledgeOffsets(Map.of(0, 10L));
    try (var client = kafka.createClient()) {
      paused.commitLatest(client);
      for (int index = 0; index < pollCount; index++) {
        client.pollResponses(100);
      }
      TestKafka.waitUntil("the later commit", () -> commitOffset(2, 2, 50) == 50);
      client.awaitResponses();
      paused.finishCommits(client);
      client.awaitResponses();
    }

    assertThat(fetchOffset(topic)).isEqualTo(50);
  }

  @Test
  void keepsTheOffsetsAfterADelayedCommitOfTheSameAttempt() throws IOException {
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 1, 5) == 5);
    String group = "weir-" + topic;
    var context = new ConnectorContext(topic, "id", 2, 2, "source", 1 << 20);
    var committer = new OffsetCommitter(topic, group, context, (_, _, _) -> true, Map::of);
    committer.acknowledgeOffsets(Map.of(0, 10L));
    // The connection closes after the start of the commit request, and before its response.
    try (var client = kafka.createClient()) {
      while (!committer.hasUnansweredCommit()) {
        committer.commitIfDue(client);
        client.pollResponses(100);
      }
    }
    var member =
        getResult(kafka.admin.describeConsumerGroups(List.of(group)).all())
            .get(group)
            .members()
            .stream()
            .filter(each -> each.consumerId().startsWith("weir-2-2-"))
            .findFirst()
            .orElseThrow();
    var delayedCommit =
        OffsetCommitter.createCommitRequest(
            new OffsetCommitRequestData()
                .setGroupId(group)
                .setMemberId(member.consumerId())
                .setGenerationIdOrMemberEpoch(member.memberEpoch().orElseThrow()),
            topic,
            List.of(
                new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(10)));

    committer.forgetCoordinator();
    committer.acknowledgeOffsets(Map.of(0, 50L));
    try (var client = kafka.createClient()) {
      while (fetchOffset(topic) != 50) {
        committer.commitLatest(client);
        client.awaitResponses();
      }
      client.sendRequest(client.findCoordinator(CoordinatorType.GROUP, group), delayedCommit);
    }

    assertThat(fetchOffset(topic)).isEqualTo(50);
  }

  /** Attempt 1 is that of another region, and attempt 2 is the replaced one of the first. */
  @Test
  void excludesAnEarlierAttemptAfterAnotherRegionsCommit() {
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 3, 50) == 50);
    TestKafka.waitUntil("the other region's commit", () -> commitOffset(2, 1, 60) == 60);

    assertThat(commitOffset(2, 2, 10)).isEqualTo(60);
  }

  /** Job 2 has ended, and a restored backup has activated job 1, which keeps committing. */
  @Test
  void commitsTheOffsetsOfAJobThatOutlivesItsSuccessor() throws IOException {
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 1, 50) == 50);

    commitEarlierJobOffsets(0, List.of());

    assertThat(fetchOffset(topic)).isEqualTo(60);
  }

  /** Job 1 has fetched the whole topic before its first acknowledgment. */
  @Test
  void commitsTheBacklogOfAJobThatOutlivesItsSuccessor() throws Exception {
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 1, 0) == 0);
    try (var producer = kafka.createProducer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, "key", "value")).get();
    }
    var context = new ConnectorContext(topic, "id", 1, 9, "source", 1 << 20);
    KafkaSource<String> source = TestReader.createSource(kafka.createSettings(Map.of()), topic);
    try (var backlog = new TestReader(source, context, 0)) {
      assertThat(backlog.readValues(1)).containsExactly("value");

      backlog.reader.acknowledgeOffsets(Map.of(0, 1L));

      TestKafka.waitUntil("the backlog's commit", () -> fetchOffset(topic) == 1);
    }
  }

  /** Job 1 is restored at the end of the topic, beyond the offset of job 2. */
  @Test
  void commitsTheOffsetOfAnIdleJobThatOutlivesItsSuccessor() throws IOException {
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 1, 50) == 50);
    try (var producer = kafka.createProducer(Map.of())) {
      for (int index = 0; index < 60; index++) {
        var _ = producer.send(new ProducerRecord<>(topic, "key", "value"));
      }
    }
    var context = new ConnectorContext(topic, "id", 1, 9, "source", 1 << 20);
    KafkaSource<String> source = TestReader.createSource(kafka.createSettings(Map.of()), topic);
    try (var idle = new TestReader(source, context, 60)) {
      idle.reader.acknowledgeOffsets(Map.of(0, 60L));
      idle.reader.pollRecords(idle);

      TestKafka.waitUntil(
          "the idle job's commit",
          () -> {
            idle.reader.createCommitCallback().run();
            return fetchOffset(topic) == 60;
          });
    }
  }

  /** A paused worker of job 1 learns of the commit of a snapshot from before its pause. */
  @Test
  void keepsASuccessorsOffsetAfterADelayedCommitCallback() throws IOException {
    var context = new ConnectorContext(topic, "id", 1, 9, "source", 1 << 20);
    var paused = new OffsetCommitter(topic, "weir-" + topic, context, (_, _, _) -> true, Map::of);
    paused.acknowledgeOffsets(Map.of(0, 60L));
    Runnable callback = paused.createCommitCallback();
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 1, 50) == 50);
    try (var client = kafka.createClient()) {
      for (int index = 0; index < 3; index++) {
        callback.run();
        paused.commitLatest(client);
        client.awaitResponses();
      }
    }

    assertThat(fetchOffset(topic)).isEqualTo(50);
  }

  /** A paused worker of job 1 receives the acknowledgments of records that it had fetched. */
  @Test
  void keepsASuccessorsOffsetAfterDelayedAcknowledgments() throws IOException {
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 1, 50) == 50);

    commitEarlierJobOffsets(60, List.of());

    assertThat(fetchOffset(topic)).isEqualTo(50);
  }

  /** Job 2 remains a member. If it is running, it repeats its commit before each one of job 1. */
  @ParameterizedTest
  @CsvSource({"true, 50", "false, 60"})
  void keepsTheOffsetOfAMemberOnlyIfItIsRunning(boolean running, long expectedOffset)
      throws IOException {
    TestKafka.waitUntil("the first commit", () -> commitOffset(2, 1, 50) == 50);
    var context = new ConnectorContext(topic, "id", 2, 1, "source", 1 << 20);
    var successor =
        new OffsetCommitter(topic, "weir-" + topic, context, (_, _, _) -> true, Map::of);
    successor.acknowledgeOffsets(Map.of(0, 50L));
    try (var client = kafka.createClient()) {
      successor.commitLatest(client);
      client.awaitResponses();
    }

    commitEarlierJobOffsets(0, running ? List.of(successor) : List.of());

    assertThat(fetchOffset(topic)).isEqualTo(expectedOffset);
  }

  @Test
  void leavesNoMemberInTheGroup() {
    TestKafka.waitUntil("the commit", () -> commitOffset(2, 1, 10) == 10);

    TestKafka.waitUntil(
        "an empty group",
        () ->
            getResult(kafka.admin.describeConsumerGroups(List.of("weir-" + topic)).all())
                .get("weir-" + topic)
                .members()
                .isEmpty());
  }

  @Test
  void givesEachSourceOfOneTopicItsOwnGroup() throws IOException {
    var graph = new Graph();
    KafkaSource<String> source = TestReader.createSource(kafka.createSettings(Map.of()), topic);
    KafkaSink<String> sink = TestSinks.createSink(kafka.createSettings(Map.of()), topic);
    graph.readFrom("first", source).writeTo("first-output", sink);
    graph.readFrom("second", source).writeTo("second-output", sink);

    for (Node node : graph.toLogicalGraph().nodes()) {
      if (node.operation() instanceof Operation.Read<?> read) {
        var context = new ConnectorContext(topic, "id", 1, 1, node.name(), 1 << 20);
        try (SourceReader<?> reader = read.source().createReader(context, () -> {})) {
          reader.addPartition(0, 0);
          reader.acknowledgeOffsets(Map.of(0, 0L));
          startFetching(reader);
          TestKafka.waitUntil("a commit", () -> fetchOffset(topic + "." + node.name()) == 0);
        }
      }
    }
    assertThat(fetchOffset(topic)).isEqualTo(-1);
  }

  @SuppressWarnings("unchecked")
  private void startFetching(SourceReader<?> reader) throws IOException {
    try (var output =
        new TestReader(TestReader.createSource(kafka.createSettings(Map.of()), topic))) {
      ((SourceReader<String>) reader).pollRecords(output);
    }
  }

  /** Commits the offsets 51 to 60 as job 1, which has fetched at least to {@code minReadOffset}. */
  private void commitEarlierJobOffsets(long minReadOffset, List<OffsetCommitter> successors)
      throws IOException {
    var context = new ConnectorContext(topic, "id", 1, 9, "source", 1 << 20);
    var readOffset = new AtomicLong();
    var committer =
        new OffsetCommitter(
            topic, "weir-" + topic, context, (_, _, _) -> true, () -> Map.of(0, readOffset.get()));
    try (var client = kafka.createClient()) {
      for (long offset = 51; offset <= 60; offset++) {
        for (OffsetCommitter successor : successors) {
          successor.commitLatest(client);
          client.awaitResponses();
        }
        readOffset.set(Math.max(minReadOffset, offset));
        committer.acknowledgeOffsets(Map.of(0, offset));
        committer.commitLatest(client);
        client.awaitResponses();
      }
    }
  }

  /** Makes one attempt, and returns the group's offset, or -1. */
  private long commitOffset(long jobSequence, int attempt, long offset) {
    var context = new ConnectorContext(topic, "id", jobSequence, attempt, "source", 1 << 20);
    var committer =
        new OffsetCommitter(topic, "weir-" + topic, context, (_, _, _) -> true, Map::of);
    committer.acknowledgeOffsets(Map.of(0, offset));
    try (var client = kafka.createClient()) {
      committer.finishCommits(client);
      client.awaitResponses();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return fetchOffset(topic);
  }

  private long fetchOffset(String groupSuffix) {
    OffsetAndMetadata stored =
        getResult(
                kafka
                    .admin
                    .listConsumerGroupOffsets("weir-" + groupSuffix)
                    .partitionsToOffsetAndMetadata())
            .get(new TopicPartition(topic, 0));
    return stored == null ? -1 : stored.offset();
  }
}

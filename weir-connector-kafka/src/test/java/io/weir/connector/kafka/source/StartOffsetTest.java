package io.weir.connector.kafka.source;

import static io.weir.api.connector.SourceReader.EARLIEST_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.InvalidPositionException;
import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestReader;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Reads a partition whose start offset at the submission is unknown. */
@Tag("process")
final class StartOffsetTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();

  private final TestKafka kafka = BROKER.getKafka();
  private final String topic = kafka.createTopic(1);

  @BeforeEach
  void writeRecords() {
    try (var producer = kafka.createProducer(Map.of())) {
      for (String value : List.of("a", "b")) {
        var _ = producer.send(new ProducerRecord<>(topic, value));
      }
    }
  }

  /** Release 0.2.0 stores only the topic id of an unread partition, or zero before it connects. */
  @Test
  void detectsRetentionInAnUnreadPartitionOfAnEarlierRelease() throws Exception {
    List<String> identities = List.of(Uuid.ZERO_UUID.toString(), fetchTopicId().toString());
    for (String identity : identities) {
      assertThat(readFirstValue(identity)).isEqualTo("a");
    }

    kafka.deleteRecords(topic, 0, 1);

    for (String identity : identities) {
      assertThatThrownBy(() -> readFirstValue(identity))
          .isInstanceOf(InvalidPositionException.class)
          .hasMessageContaining("removed unread records");
    }
  }

  @Test
  @ExpectedFailure(
      value = "first-records-expire-undetected",
      message = "is out of range: the log has startOffset=1")
  void readsATrimmedLogWhoseLeaderWasSilentAtTheSubmission() throws IOException {
    kafka.deleteRecords(topic, 0, 1);
    try (var leader = new FakeBroker(1)) {
      leader.topicId = fetchTopicId();
      leader.handlers.remove(ApiKeys.LIST_OFFSETS);
      KafkaSettings settings =
          FakeBroker.createSettings(Map.of("kafka.request.timeout.ms", "5000"), leader);
      String identity =
          TestReader.createSource(settings, topic).fetchInitialIdentities().firstEntry().getValue();

      assertThatCode(() -> assertThat(readFirstValue(identity)).isEqualTo("b"))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void fetchesTheStartOffsetFromTheNextLeaderAfterAFailover() throws Exception {
    kafka.deleteRecords(topic, 0, 1);
    try (var formerLeader = new FakeBroker(1);
        var nextLeader = new FakeBroker(2)) {
      formerLeader.topicId = fetchTopicId();
      nextLeader.topicId = formerLeader.topicId;
      nextLeader.setMetadata(1, nextLeader, formerLeader);
      nextLeader.handlers.put(ApiKeys.LIST_OFFSETS, _ -> createOffsetResponse(Errors.NONE, 1));
      formerLeader.handlers.put(
          ApiKeys.LIST_OFFSETS,
          _ -> {
            formerLeader.setMetadata(1, nextLeader, formerLeader);
            return createOffsetResponse(Errors.NOT_LEADER_OR_FOLLOWER, -1);
          });
      KafkaSettings settings = FakeBroker.createSettings(Map.of(), formerLeader);

      String identity =
          TestReader.createSource(settings, topic).fetchInitialIdentities().firstEntry().getValue();

      assertThat(readFirstValue(identity)).isEqualTo("b");
    }
  }

  private ListOffsetsResponseData createOffsetResponse(Errors error, long offset) {
    var partition =
        new ListOffsetsResponseData.ListOffsetsPartitionResponse()
            .setErrorCode(error.code())
            .setOffset(offset);
    return new ListOffsetsResponseData()
        .setTopics(
            List.of(
                new ListOffsetsResponseData.ListOffsetsTopicResponse()
                    .setName(topic)
                    .setPartitions(List.of(partition))));
  }

  /** Offset 0 was deleted before the job was submitted with release 0.2.0. */
  @Test
  @ExpectedFailure(
      value = "upgrade-false-retention",
      message = "is out of range: the log has startOffset=1")
  void readsALogThatWasTrimmedBeforeTheSubmissionWithAnEarlierRelease() throws IOException {
    kafka.deleteRecords(topic, 0, 1);
    String identity = fetchTopicId().toString();

    assertThatCode(() -> assertThat(readFirstValue(identity)).isEqualTo("b"))
        .doesNotThrowAnyException();
  }

  private Uuid fetchTopicId() throws IOException {
    try (var client = kafka.createClient()) {
      return client.fetchLayout(topic).topicId();
    }
  }

  private String readFirstValue(String identity) throws Exception {
    try (var reader =
        new TestReader(TestReader.createSource(kafka.createSettings(Map.of()), topic))) {
      reader.restorePartition(EARLIEST_OFFSET, identity);
      return reader.readValues(1).getFirst();
    }
  }
}

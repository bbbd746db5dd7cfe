package io.weir.connector.kafka.sink;

import static io.weir.connector.kafka.TestSinks.createChunk;
import static io.weir.connector.kafka.TestSinks.createContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.TestKafka;
import io.weir.connector.kafka.TestSinks;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ends transactions while their output partition has no leader, so Kafka writes no marker there.
 */
@Tag("process")
final class SkippedMarkerTest {
  private static final List<String> TOPICS = List.of("committed", "aborted");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesEachTransactionItsOwnOutcome(boolean idsExpire) throws IOException {
    try (var kafka = new TestKafka(1, _ -> createBrokerSettings(idsExpire))) {
      KafkaSettings settings = kafka.createSettings(Map.of());
      KafkaSink<String> committedSink = TestSinks.createSink(settings, "committed");
      KafkaSink<String> abortedSink = TestSinks.createSink(settings, "aborted");
      createTopicsOnSecondBroker(kafka, settings);
      List<byte[]> first = List.of(createChunk(committedSink, 1, List.of("a")));
      List<byte[]> second = List.of(createChunk(committedSink, 1, List.of("b")));

      try (SinkWriter committing = openWriter(committedSink);
          SinkWriter aborting = openWriter(abortedSink)) {
        committing.prepareChunks(first, 1);
        aborting.prepareChunks(first, 1);
        kafka.stopBroker(2);
        committing.publishChunks(first, 1);
        assertThatThrownBy(() -> committing.prepareChunks(second, 2))
            .isInstanceOf(IOException.class);
        assertThatThrownBy(committing::confirmPublication).isInstanceOf(IOException.class);
      }
      var ending =
          new ListTransactionsOptions()
              .filterStates(
                  Set.of(TransactionState.PREPARE_COMMIT, TransactionState.PREPARE_ABORT));
      TestKafka.waitUntil(
          "the coordinator",
          () -> TestKafka.getResult(kafka.admin.listTransactions(ending).all()).isEmpty());
      var ended =
          new ListTransactionsOptions()
              .filterStates(
                  Set.of(TransactionState.COMPLETE_COMMIT, TransactionState.COMPLETE_ABORT));
      TestKafka.waitUntil(
          "the expiry",
          () ->
              !idsExpire
                  || TestKafka.getResult(kafka.admin.listTransactions(ended).all()).isEmpty());
      kafka.startBroker(2);

      // Without a repair, this abort would remove "a", and this commit would reveal "a".
      try (SinkWriter aborting = openWriter(committedSink);
          SinkWriter committing = openWriter(abortedSink)) {
        assertThat(aborting.getPublishedSequence()).isEqualTo(1);
        aborting.prepareChunks(second, 2);
        assertThat(committing.getPublishedSequence()).isZero();
        committing.publishChunks(second, 1);
      }
      assertThat(kafka.readCommitted("committed"))
          .extracting(ConsumerRecord::value)
          .containsExactly("a");
      assertThat(kafka.readCommitted("aborted"))
          .extracting(ConsumerRecord::value)
          .containsExactly("b");
    }
  }

  /** No partition has the marker, so only the runtime knows whether the commit was confirmed. */
  @Test
  void endsAnExpiredTransactionWhoseProgressLacksTheMarkerToo() throws IOException {
    try (var kafka = new TestKafka(1, _ -> createBrokerSettings(true))) {
      KafkaSettings settings = kafka.createSettings(Map.of());
      KafkaSink<String> confirmedSink = TestSinks.createSink(settings, "committed");
      KafkaSink<String> unconfirmedSink = TestSinks.createSink(settings, "aborted");
      createTopicsOnSecondBroker(kafka, settings);
      for (String topic : TOPICS) {
        String progressTopic = TestMarkers.getProgressPartition(topic).topic();
        kafka.deleteTopic(progressTopic);
        createTopicOnSecondBroker(kafka, progressTopic);
      }
      List<byte[]> chunks = List.of(createChunk(confirmedSink, 1, List.of("a")));
      try (SinkWriter confirmed = openWriter(confirmedSink);
          SinkWriter unconfirmed = openWriter(unconfirmedSink)) {
        confirmed.prepareChunks(chunks, 1);
        unconfirmed.prepareChunks(chunks, 1);
        kafka.stopBroker(2);
        confirmed.publishChunks(chunks, 1);
      }
      waitForExpiry(kafka);
      kafka.startBroker(2);

      var claim =
          new ShardClaim() {
            @Override
            public long resolveSequence(SinkProgress current, History history) {
              return current.sequence();
            }

            @Override
            public boolean isPublicationConfirmed(SinkProgress progress) {
              return true;
            }
          };
      try (SinkWriter confirmed =
              TestSinks.retryOpening(
                  () -> confirmedSink.claimShard(createContext(1, 2), 0, claim));
          SinkWriter unconfirmed = openWriter(unconfirmedSink)) {
        assertThat(confirmed.getPublishedSequence()).isEqualTo(1);
        assertThat(unconfirmed.getPublishedSequence()).isZero();
      }
      assertThat(kafka.readCommitted("committed")).hasSize(1);
      assertThat(kafka.readCommitted("aborted")).isEmpty();
    }
  }

  /** A publication that diverts records writes its output before its progress record. */
  @Test
  void abortsAnExpiredTransactionWithoutAProgressRecord() throws IOException {
    try (var kafka = new TestKafka(1, _ -> createBrokerSettings(true))) {
      KafkaSettings settings = kafka.createSettings(Map.of());
      KafkaSink<String> sink = TestSinks.createSink(settings, "aborted");
      createTopicsOnSecondBroker(kafka, settings);
      // A compacted topic refuses the record without a key.
      var policy =
          new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, "aborted");
      TestKafka.getResult(
          kafka.admin.incrementalAlterConfigs(Map.of(resource, List.of(policy))).all());
      // The next writer finds its position recorded, but gets new producer ids.
      waitForExpiry(kafka);
      try (SinkWriter writer = openWriter(sink)) {
        byte[] chunk = createChunk(sink, 1, List.of("key a", "b"));
        assertThatThrownBy(
                () ->
                    writer.publishAcceptedRecords(
                        chunk,
                        1,
                        _ -> {
                          kafka.stopBroker(2);
                          throw new IOException("injected failure");
                        }))
            .hasMessage("injected failure");
      }
      TestKafka.getResult(kafka.admin.fenceProducers(kafka.listTransactionalIds("aborted")).all());
      waitForExpiry(kafka);
      kafka.startBroker(2);

      try (SinkWriter writer = openWriter(sink)) {
        writer.publishChunks(List.of(createChunk(sink, 1, List.of("key c"))), 1);
      }
      assertThat(kafka.readCommitted("aborted"))
          .extracting(ConsumerRecord::value)
          .containsExactly("key c");
    }
  }

  private static void waitForExpiry(TestKafka kafka) {
    TestKafka.waitUntil(
        "the expiry", () -> TestKafka.getResult(kafka.admin.listTransactions().all()).isEmpty());
  }

  private static Map<String, String> createBrokerSettings(boolean idsExpire) {
    return Map.of(
        "broker.session.timeout.ms", "3000",
        "transactional.id.expiration.ms", idsExpire ? "8000" : "600000",
        "transaction.remove.expired.transaction.cleanup.interval.ms", "100");
  }

  /** Leaves the coordinator and the progress topics on the first broker. */
  private static void createTopicsOnSecondBroker(TestKafka kafka, KafkaSettings settings)
      throws IOException {
    for (String topic : TOPICS) {
      TestKafka.getResult(
          kafka.admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all());
      openWriter(TestSinks.createSink(settings, topic)).close();
    }
    TestKafka.getResult(kafka.admin.deleteTopics(TOPICS).all());
    kafka.startBroker(2);
    TOPICS.forEach(topic -> createTopicOnSecondBroker(kafka, topic));
  }

  private static void createTopicOnSecondBroker(TestKafka kafka, String topic) {
    TestKafka.getResult(
        kafka.admin.createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(2))))).all());
    kafka.waitForPartitions(topic, 1);
  }

  private static SinkWriter openWriter(KafkaSink<String> sink) throws IOException {
    return TestSinks.openWriter(sink, createContext(1, 1));
  }
}

package io.weir.connector.kafka.transport;

import static io.weir.connector.kafka.TestKafka.getResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.transport.CheckpointLog;
import io.weir.connector.kafka.KafkaTransport;
import io.weir.connector.kafka.SharedBroker;
import io.weir.connector.kafka.TestKafka;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("process")
final class KafkaCheckpointLogTest {
  @RegisterExtension static final SharedBroker BROKER = new SharedBroker();
  private static final long TIMEOUT_MILLIS = 60_000;

  private final TestKafka kafka = BROKER.getKafka();

  @Test
  void retainsSyncedObjectsUntilTheyAreDeleted() throws IOException {
    var largest = new byte[CheckpointLog.MAX_OBJECT_BYTES];
    new Random(1).nextBytes(largest);
    try (CheckpointLog log = createLog("retained")) {
      log.appendObject("a", new byte[] {1}, TIMEOUT_MILLIS);
      log.appendObject("b", largest, TIMEOUT_MILLIS);
      log.appendObject("c", new byte[] {3}, TIMEOUT_MILLIS);
      log.deleteBefore(1);
      log.close();

      var objects = new LinkedHashMap<String, byte[]>();
      log.readObjects(log.fetchRange().orElseThrow(), objects::put);
      assertThat(objects.keySet()).containsExactly("b", "c");
      assertThat(objects.get("b")).isEqualTo(largest);
      var topic =
          new ConfigResource(
              ConfigResource.Type.TOPIC, KafkaCheckpointLog.getTopicName("retained"));
      var config = getResult(kafka.admin.describeConfigs(List.of(topic)).all()).get(topic);
      assertThat(List.of("retention.ms", "retention.bytes", "flush.messages"))
          .extracting(name -> config.get(name).value())
          .containsExactly("-1", "-1", "1");
    }
  }

  @Test
  void hasEveryObjectOfConcurrentAppendsOnceTheyReturn() throws IOException {
    var random = new Random(2);
    var expected = new HashMap<String, byte[]>();
    try (CheckpointLog log = createLog("concurrent")) {
      for (int objectCount : new int[] {0, 1, 4, 5, 23, 2}) {
        var objects = new HashMap<String, byte[]>();
        for (int index = 0; index < objectCount; index++) {
          var content = new byte[1 + random.nextInt(CheckpointLog.MAX_OBJECT_BYTES)];
          random.nextBytes(content);
          objects.put(objectCount + "-" + index, content);
        }
        log.appendObjects(objects.entrySet().iterator(), TIMEOUT_MILLIS);
        expected.putAll(objects);
        assertThat(log.fetchRange().orElseThrow().endOffset()).isEqualTo(expected.size());
      }

      var actual = new HashMap<String, byte[]>();
      log.readObjects(log.fetchRange().orElseThrow(), actual::put);
      assertThat(actual).containsExactlyInAnyOrderEntriesOf(expected);
    }
  }

  @Test
  void detectsARecreatedTopic() throws IOException {
    try (CheckpointLog log = createLog("recreated")) {
      String logId = log.fetchRange().orElseThrow().logId();
      log.appendObject("a", new byte[] {1}, TIMEOUT_MILLIS);
      log.deleteLog();
      String topic = KafkaCheckpointLog.getTopicName("recreated");
      TestKafka.waitUntil(
          "the deletion of " + topic,
          () -> !getResult(kafka.admin.listTopics().names()).contains(topic));
      assertThat(log.fetchRange()).isEmpty();

      try (CheckpointLog successor = createLog("recreated")) {
        assertThat(successor.fetchRange().orElseThrow().logId()).isNotEqualTo(logId);
      }
      assertThatThrownBy(() -> log.appendObject("b", new byte[] {2}, TIMEOUT_MILLIS))
          .hasMessageContaining("was recreated or truncated");
    }
  }

  /** A new partition's leader refuses requests at first. */
  private CheckpointLog createLog(String regionId) {
    CheckpointLog log = new KafkaTransport().openCheckpointLog(regionId, kafka.getParameters());
    TestKafka.waitUntil(
        "an empty " + log,
        () -> {
          try {
            return log.ensureLog().endOffset() == 0;
          } catch (IOException _) {
            return false;
          }
        });
    return log;
  }
}

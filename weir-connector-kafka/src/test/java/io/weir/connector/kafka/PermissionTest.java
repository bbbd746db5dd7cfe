package io.weir.connector.kafka;

import static io.weir.connector.kafka.TestKafka.getResult;
import static io.weir.connector.kafka.TestKafka.waitUntil;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.apache.kafka.common.config.TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;
import static org.apache.kafka.common.resource.ResourceType.GROUP;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.apache.kafka.common.resource.ResourceType.TRANSACTIONAL_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.SinkWriter;
import io.weir.api.connector.StartPosition;
import io.weir.api.transport.CheckpointLog;
import io.weir.connector.kafka.client.TopicNames;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs each part as a user that has only the permissions which the manual requires. */
@Tag("process")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class PermissionTest {
  private static final String LOGIN = PlainLoginModule.class.getName() + " required ";

  private static TestKafka kafka;

  private final String topic = kafka.createTopic(1);
  private final String progressTopic =
      TopicNames.createName("weir-progress", "job", "sink", "1", topic);
  private final Map<String, String> parameters =
      Map.of(
          "bootstrap-servers",
          "127.0.0.1:" + (kafka.getPort(1) + 1),
          "kafka.security.protocol",
          "SASL_PLAINTEXT",
          "kafka.sasl.mechanism",
          "PLAIN",
          "kafka.sasl.jaas.config",
          LOGIN + "username=weir password=secret;");
  private final KafkaSettings settings = KafkaSettings.fromParameters(parameters);

  @BeforeAll
  static void startBroker() throws IOException {
    kafka =
        new TestKafka(
            1,
            port ->
                Map.of(
                    "listeners",
                    "CONTROLLER://127.0.0.1:%d,PLAINTEXT://127.0.0.1:%d,SASL_PLAINTEXT://127.0.0.1:%d"
                        .formatted(port - 1, port, port + 1),
                    "listener.security.protocol.map",
                    "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT",
                    "sasl.enabled.mechanisms",
                    "PLAIN",
                    "listener.name.sasl_plaintext.plain.sasl.jaas.config",
                    LOGIN + "user_weir=secret;",
                    "authorizer.class.name",
                    StandardAuthorizer.class.getName(),
                    UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG,
                    "true",
                    "super.users",
                    "User:ANONYMOUS"));
  }

  @AfterAll
  static void stopBroker() throws IOException {
    kafka.close();
  }

  @Test
  void startsReadsAndProbesASource() throws Exception {
    String group = "weir-" + TestReader.JOB_NAME;
    grantPermissions(TOPIC, topic, READ);
    grantPermissions(GROUP, group, READ);
    try (var producer = kafka.createProducer(Map.of())) {
      for (long time = 1000; time <= 3000; time += 1000) {
        var _ = producer.send(new ProducerRecord<>(topic, 0, time, "key", Long.toString(time)));
      }
    }
    KafkaSource<String> source = TestReader.createSource(settings, topic);

    source.checkConnection();
    assertThat(source.fetchInitialIdentities()).hasSize(1);
    assertThat(source.fetchStartRanges(StartPosition.atTime(Instant.ofEpochMilli(3000))))
        .extracting(OffsetRange::startOffset)
        .containsExactly(2L);
    assertThat(source.fetchMaxSkippedTime(List.of(2L), Long::parseLong, 0)).isEqualTo(2000);
    try (var reader = new TestReader(source, 0)) {
      reader.reader.requestGapReports(Map.of());
      assertThat(reader.readValues(3)).containsExactly("1000", "2000", "3000");
      assertThat(reader.reader.fetchPartitionCount().join()).isEqualTo(1);
      assertThat(reader.reader.fetchEndOffset(0).join()).isEqualTo(3);
      assertThat(reader.reader.probePartition(0).join().endOffset()).isEqualTo(3);
      reader.reader.acknowledgeOffsets(Map.of(0, 3L));
      waitUntil(
          "the group's offset",
          () ->
              !getResult(
                      kafka.admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
                  .isEmpty());
    }
  }

  @Test
  void createsTheProgressTopicAndPublishes() throws IOException {
    assertPublishesTwice();
    waitForDisabledUncleanElections();
  }

  /** The output's settings are unknown, so it may have disabled the broker's unclean elections. */
  @Test
  void disablesUncleanElectionsOfAProgressTopicWhoseOutputCannotBeDescribed() throws IOException {
    var configuration = Map.of("cleanup.policy", "compact");
    getResult(
        kafka
            .admin
            .createTopics(List.of(new NewTopic(progressTopic, 1, (short) 1).configs(configuration)))
            .all());
    grantPermissions(TOPIC, progressTopic, DESCRIBE_CONFIGS, ALTER_CONFIGS);

    assertPublishesTwice();
    waitForDisabledUncleanElections();
  }

  @Test
  void usesAndDeletesACheckpointLog() throws IOException {
    grantPermissions(TOPIC, "weir-checkpoints.", CREATE, READ, WRITE, DELETE);
    try (CheckpointLog log = new KafkaTransport().openCheckpointLog("region", parameters)) {
      // A new partition's leader refuses requests at first.
      waitUntil("a log", () -> !(catchThrowable(log::ensureLog) instanceof IOException));
      log.appendObject("a", new byte[1], 60_000);
      log.appendObject("b", new byte[1], 60_000);
      log.deleteBefore(1);
      var objects = new HashMap<String, byte[]>();
      log.readObjects(log.fetchRange().orElseThrow(), objects::put);

      assertThat(objects).containsOnlyKeys("b");
      log.deleteLog();
    }
  }

  /** The second attempt recovers the progress of the first. */
  private void assertPublishesTwice() throws IOException {
    grantPermissions(TOPIC, topic, READ, WRITE);
    grantPermissions(TOPIC, "weir-progress.", CREATE, READ, WRITE);
    grantPermissions(TRANSACTIONAL_ID, "weir-progress.", WRITE);
    KafkaSink<String> sink = TestSinks.createSink(settings, topic);
    var expected = new ArrayList<String>();
    for (int attempt = 1; attempt <= 2; attempt++) {
      expected.add("value-" + attempt);
      try (SinkWriter writer = TestSinks.openWriter(sink, TestSinks.createContext(1, attempt))) {
        writer.publishChunks(
            List.of(TestSinks.createChunk(sink, 1, List.of(expected.getLast()))), attempt);
        writer.confirmPublication();
      }
    }
    assertThat(kafka.readCommitted(topic)).extracting(ConsumerRecord::value).isEqualTo(expected);
  }

  private void waitForDisabledUncleanElections() {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, progressTopic);
    waitUntil(
        UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG + "=false",
        () ->
            getResult(kafka.admin.describeConfigs(List.of(resource)).all())
                .get(resource)
                .get(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG)
                .value()
                .equals("false"));
  }

  /** A {@code name} that ends with a point is a prefix. */
  private static void grantPermissions(ResourceType type, String name, AclOperation... operations) {
    var pattern =
        new ResourcePattern(
            type, name, name.endsWith(".") ? PatternType.PREFIXED : PatternType.LITERAL);
    List<AclBinding> bindings =
        Stream.of(operations)
            .map(each -> new AccessControlEntry("User:weir", "*", each, AclPermissionType.ALLOW))
            .map(entry -> new AclBinding(pattern, entry))
            .toList();
    getResult(kafka.admin.createAcls(bindings).all());
    waitUntil(
        "the permissions on " + name,
        () ->
            getResult(kafka.admin.describeAcls(AclBindingFilter.ANY).values())
                .containsAll(bindings));
  }
}

package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.testing.server.TestPorts;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

final class TestProducerTest {
  @Test
  void throwsFromTheFirstSendWithoutABroker() {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            "127.0.0.1:" + TestPorts.reservePorts(),
            "max.block.ms",
            10,
            "enable.idempotence",
            false,
            "enable.metrics.push",
            false);
    try (var producer = new TestProducer(config)) {
      assertThatThrownBy(
              () -> {
                var _ = producer.send(new ProducerRecord<>("readings", new byte[0]));
              })
          .hasMessage("cannot send to topic=readings")
          .hasCauseInstanceOf(TimeoutException.class);
    }
  }
}

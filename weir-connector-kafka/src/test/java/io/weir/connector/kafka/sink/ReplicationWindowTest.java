package io.weir.connector.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplicationWindowTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  private static final int BATCH_BYTES = 128 * 1024;

  @ParameterizedTest
  @CsvSource({"1, 8", "2, 8", "4, 16", "8, 32"})
  void limitsTheWaitsOfEightMebibytes(int shardsPerPartition, int expectedWaitCount) {
    var window = new ReplicationWindow(shardsPerPartition);

    assertThat(IntStream.range(0, 64).filter(_ -> window.addBatch(PARTITION, BATCH_BYTES, false)))
        .hasSize(expectedWaitCount);
  }

  @Test
  void startsAgainAfterAForcedWait() {
    var window = new ReplicationWindow(8);

    assertThat(window.addBatch(PARTITION, BATCH_BYTES, true)).isTrue();
    assertThat(window.addBatch(PARTITION, BATCH_BYTES, false)).isFalse();
    assertThat(window.addBatch(PARTITION, BATCH_BYTES, false)).isTrue();
  }
}

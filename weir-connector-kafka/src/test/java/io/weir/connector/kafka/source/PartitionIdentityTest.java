package io.weir.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.client.BatchSignature;
import org.junit.jupiter.api.Test;

final class PartitionIdentityTest {
  /** A task that has emitted none of the fetched batches stores the identity without a batch. */
  @Test
  void keepsTheStartOffsetWhileBatchesArePrefetched() {
    PartitionIdentity fetched =
        PartitionIdentity.UNKNOWN
            .withStartOffset(3)
            .addBatches(3, 100, new BatchSignature(0, 3, 9, 7, 100))
            .addBatches(10, 200, new BatchSignature(0, 10, 19, 10, 200));

    String storedText = fetched.withLastBatch(null).formatText();

    assertThat(PartitionIdentity.parseText(storedText).startOffset()).isEqualTo(3);
  }
}

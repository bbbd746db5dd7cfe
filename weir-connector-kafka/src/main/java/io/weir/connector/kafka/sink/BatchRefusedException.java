package io.weir.connector.kafka.sink;

import io.weir.connector.kafka.client.BatchFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;

/** Reports that a broker has not appended a batch because of its size or content. */
final class BatchRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean resolvedBySplitting;

  BatchRefusedException(
      TopicPartition partition, ByteBuffer batch, PartitionProduceResponse result) {
    super(
        "topic=%s partition=%d refuses a batch with recordCount=%d and sizeBytes=%d: %s"
            .formatted(
                partition.topic(),
                partition.partition(),
                BatchFormat.getRecordCount(batch),
                batch.limit(),
                describeError(result)));
    resolvedBySplitting =
        isSizeError(Errors.forCode(result.errorCode())) && BatchFormat.getRecordCount(batch) > 1;
  }

  static boolean isRefusal(Errors error) {
    return isSizeError(error)
        || error == Errors.INVALID_RECORD
        || error == Errors.INVALID_TIMESTAMP;
  }

  private static boolean isSizeError(Errors error) {
    return error == Errors.MESSAGE_TOO_LARGE || error == Errors.RECORD_LIST_TOO_LARGE;
  }

  /** Returns true if the broker may accept the same records in smaller batches. */
  boolean isResolvedBySplitting() {
    return resolvedBySplitting;
  }

  private static String describeError(PartitionProduceResponse result) {
    Errors error = Errors.forCode(result.errorCode());
    String message =
        result.recordErrors().isEmpty()
            ? result.errorMessage()
            : result.recordErrors().getFirst().batchIndexErrorMessage();
    return error + ": " + Objects.requireNonNullElse(message, error.message());
  }
}

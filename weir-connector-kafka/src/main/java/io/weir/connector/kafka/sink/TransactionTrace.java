package io.weir.connector.kafka.sink;

import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the epoch milliseconds of the steps of a shard's transactions. {@code
 * benchmarks/deployment/alert-path} reads them.
 */
final class TransactionTrace {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionTrace.class);

  private final TopicPartition progressPartition;

  /** The first write of the open transaction, or 0 if none is open. */
  private long writeMillis;

  private long acknowledgmentMillis;

  /** Describes the transaction whose commit is started and not confirmed, or is empty. */
  private String description = "";

  TransactionTrace(TopicPartition progressPartition) {
    this.progressPartition = progressPartition;
  }

  void recordWrite() {
    writeMillis = writeMillis == 0 ? System.currentTimeMillis() : writeMillis;
  }

  void recordAcknowledgment() {
    acknowledgmentMillis = System.currentTimeMillis();
  }

  void recordCommitStart(Map<Integer, Long> minOffsets) {
    if (LOGGER.isDebugEnabled()) {
      description =
          "minOffsets="
              + minOffsets
              + " writeMillis="
              + writeMillis
              + " acknowledgmentMillis="
              + acknowledgmentMillis
              + " commitStartMillis="
              + System.currentTimeMillis();
    }
    writeMillis = 0;
  }

  void recordCommit() {
    if (!description.isEmpty()) {
      LOGGER.debug("progress={} has committed {}", progressPartition, description);
      description = "";
    }
  }

  void recordAbort() {
    if (writeMillis != 0) {
      LOGGER.debug(
          "progress={} aborts the write of writeMillis={}", progressPartition, writeMillis);
    }
    writeMillis = 0;
  }
}

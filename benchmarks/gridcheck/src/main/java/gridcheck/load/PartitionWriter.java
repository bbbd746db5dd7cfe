package gridcheck.load;

import gridcheck.job.JobParameters;
import gridcheck.workload.Delivery;
import gridcheck.workload.Delivery.Transaction;
import gridcheck.workload.InputRecord;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Writes one partition's schedule to Kafka in order, also across a change of producer. */
final class PartitionWriter {
  private final TopicPartition target;
  private final Integer partition;
  private final PartitionSchedule schedule;
  private final ProducerPool producers;
  private final SendListener listener;
  private Delivery delivery = Delivery.DEFAULT;
  private Producer<byte[], byte[]> producer;
  private boolean inTransaction;
  private long lastSendTimeMs = -1;
  private long logTime;
  private long valueCount;

  PartitionWriter(
      TopicPartition target,
      PartitionSchedule schedule,
      ProducerPool producers,
      SendListener listener) {
    this.target = target;
    this.partition = target.partition();
    this.schedule = schedule;
    this.producers = producers;
    this.listener = listener;
    this.producer = producers.getProducer(delivery);
  }

  /** Sends everything scheduled at or before {@code timeMs}. No transaction stays open. */
  void sendRecordsUntil(long timeMs) {
    for (InputRecord record = schedule.pollRecord(timeMs);
        record != null;
        record = schedule.pollRecord(timeMs)) {
      sendRecord(record);
    }
    endTransaction();
  }

  void sendRecord(InputRecord record) {
    selectProducer(record.delivery());
    if (delivery.transaction() != Transaction.ABORTED) {
      valueCount += record.value() != null && record.value().length > 0 ? 1 : 0;
      long timestamp = JobParameters.clampTimestamp(record.timestampMs());
      if (timestamp > logTime) {
        listener.onLogTimeAdvance(logTime, timestamp, record.sendTimeMs());
        logTime = timestamp;
      }
    }
    producer.send(
        new ProducerRecord<>(
            target.topic(), partition, record.timestampMs(), record.key(), record.value()),
        selectCallback(record.sendTimeMs()));
  }

  long getLogTime() {
    return logTime;
  }

  /** Returns the number of committed records other than heartbeats. */
  long getValueCount() {
    return valueCount;
  }

  private void selectProducer(Delivery nextDelivery) {
    if (!nextDelivery.equals(delivery)) {
      endTransaction();
      producer.flush();
      delivery = nextDelivery;
      producer = producers.getProducer(nextDelivery);
    }
    if (delivery.transaction() != Transaction.NONE && !inTransaction) {
      producer.beginTransaction();
      inTransaction = true;
    }
  }

  private void endTransaction() {
    if (!inTransaction) {
      return;
    }
    inTransaction = false;
    if (delivery.transaction() == Transaction.COMMITTED) {
      producer.commitTransaction();
    } else {
      // Without the flush, the abort would discard the records before they reach the log.
      producer.flush();
      producer.abortTransaction();
    }
  }

  private Callback selectCallback(long sendTimeMs) {
    if (sendTimeMs == lastSendTimeMs) {
      return producers;
    }
    lastSendTimeMs = sendTimeMs;
    return (metadata, exception) -> {
      producers.onCompletion(metadata, exception);
      listener.onAcknowledgment(target, sendTimeMs);
    };
  }
}

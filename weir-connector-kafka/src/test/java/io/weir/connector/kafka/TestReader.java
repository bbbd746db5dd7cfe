package io.weir.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.LogGaps;
import io.weir.api.connector.RetainedOffsets;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Drives a source's reader as the runtime does: it polls again only after a wake-up. */
public final class TestReader implements SourceOutput<String>, AutoCloseable {
  public static final String JOB_NAME = "reader";

  /** A record as either client sees it. */
  public record Entry(int partition, long offset, long timestamp, String key, String value) {
    public static Entry copyRecord(ConsumerRecord<String, String> record) {
      return new Entry(
          record.partition(), record.offset(), record.timestamp(), record.key(), record.value());
    }
  }

  public final SourceReader<String> reader;
  public final List<Entry> entries = new ArrayList<>();
  public final Map<Integer, Long> nextOffsets = new HashMap<>();
  public final Set<Integer> finishedPartitions = new HashSet<>();
  public final List<LogGaps> gaps = new ArrayList<>();
  public RetainedOffsets retainedOffsets = RetainedOffsets.UNKNOWN;
  public long minDeferredTimestamp = Long.MAX_VALUE;
  public int pausedPartition = -1;
  public long skippedOffset = -1;
  private final Semaphore wakeUps = new Semaphore(0);
  private int partitionCount;

  /** Starts partition {@code index} at {@code startOffsets[index]}, and others when they appear. */
  public TestReader(KafkaSource<String> source, long... startOffsets) {
    this(source, new ConnectorContext(JOB_NAME, "id", 1, 1, "source", 256 * 1024), startOffsets);
  }

  public TestReader(KafkaSource<String> source, ConnectorContext context, long... startOffsets) {
    reader = source.createReader(context, wakeUps::release);
    for (long offset : startOffsets) {
      reader.addPartition(partitionCount++, offset);
    }
  }

  public static KafkaSource<String> createSource(KafkaSettings settings, String topic) {
    return new KafkaSource<>(settings, topic, String.class, TestReader::decodeText);
  }

  public void restorePartition(long offset, String logIdentity) throws IOException {
    reader.restorePartition(partitionCount++, offset, logIdentity);
  }

  public void pollUntil(BooleanSupplier condition) throws IOException, InterruptedException {
    while (!condition.getAsBoolean()) {
      if (!reader.pollRecords(this) && !condition.getAsBoolean()) {
        assertThat(wakeUps.tryAcquire(TestKafka.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
            .as("a wake-up after recordCount=%d", entries.size())
            .isTrue();
      }
    }
  }

  public List<String> readValues(int recordCount) throws IOException, InterruptedException {
    pollUntil(() -> entries.size() >= recordCount);
    return entries.stream().map(Entry::value).toList();
  }

  @Override
  public boolean emitRecord(SourceRecord record, Decoder<String> decoder) {
    assertThat(record.offset)
        .isGreaterThanOrEqualTo(nextOffsets.getOrDefault(record.partition, 0L));
    nextOffsets.put(record.partition, record.nextOffset);
    if (record.offset == skippedOffset) {
      return true;
    }
    entries.add(
        new Entry(
            record.partition,
            record.offset,
            record.timestamp,
            decodeText(record.array, record.keyOffset, record.keyLength),
            decodeValue(record, decoder)));
    return entries.size() % 7 != 0;
  }

  @Override
  public boolean shouldDeferRecord(int partition, long timestamp) {
    return timestamp >= minDeferredTimestamp;
  }

  @Override
  public boolean isSkippedRecord(int partition, long offset) {
    return offset == skippedOffset;
  }

  @Override
  public boolean shouldPausePartition(int partition) {
    return partition == pausedPartition;
  }

  @Override
  public void advanceOffset(int partition, long nextOffset) {
    nextOffsets.put(partition, nextOffset);
  }

  @Override
  public void reportGaps(int partition, LogGaps reported) {
    gaps.add(reported);
  }

  @Override
  public void reportRetainedOffsets(int partition, RetainedOffsets offsets) {
    retainedOffsets = offsets;
  }

  @Override
  public void finishPartition(int partition) {
    finishedPartitions.add(partition);
  }

  @Override
  public void updatePartitionCount(int count) {
    while (partitionCount < count) {
      reader.addPartition(partitionCount++, SourceReader.EARLIEST_OFFSET);
    }
  }

  @Override
  public void close() {
    reader.close();
  }

  private static String decodeValue(SourceRecord record, Decoder<String> decoder) {
    try {
      return decoder.decodeValue(record.array, record.valueOffset, record.valueLength);
    } catch (MalformedRecordException exception) {
      throw new AssertionError(exception);
    }
  }

  private static String decodeText(byte[] array, int offset, int length) {
    return length < 0 ? null : new String(array, offset, length, UTF_8);
  }
}

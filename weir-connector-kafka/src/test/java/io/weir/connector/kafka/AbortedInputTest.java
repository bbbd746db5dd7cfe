package io.weir.connector.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The source reads from a broker whose responses omit the aborted transactions. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class AbortedInputTest {
  @AutoClose private final FakeBroker broker = new FakeBroker(1);
  private final List<MemoryRecords> log = new ArrayList<>();

  AbortedInputTest() throws IOException {
    broker.batches = offset -> log.get((int) offset);
  }

  @Test
  @ExpectedFailure("aborted-input-published")
  void skipsAnAbortedTransactionWhoseMarkerIsInALaterFetch() throws Exception {
    appendRecord(1);
    long committedOffset = appendRecord(2);
    appendMarker(1, ControlRecordType.ABORT);
    appendMarker(2, ControlRecordType.COMMIT);
    assertThat(readOffsets(0, log.size())).containsExactly(committedOffset);
  }

  private long appendRecord(long producerId) {
    long offset = log.size();
    var record = new SimpleRecord(0, "value".getBytes(UTF_8));
    log.add(
        MemoryRecords.withTransactionalRecords(
            offset, Compression.NONE, producerId, (short) 0, 0, 0, record));
    return offset;
  }

  private void appendMarker(long producerId, ControlRecordType type) {
    log.add(
        MemoryRecords.withEndTransactionMarker(
            log.size(), 0, 0, producerId, (short) 0, new EndTransactionMarker(type, 0)));
  }

  private List<Long> readOffsets(long startOffset, long endOffset) throws Exception {
    broker.setRecordCount(log.size());
    KafkaSettings settings = FakeBroker.createSettings(Map.of(), broker);
    try (var reader =
        new TestReader(TestReader.createSource(settings, FakeBroker.TOPIC), startOffset)) {
      reader.pollUntil(() -> reader.nextOffsets.getOrDefault(0, 0L) >= endOffset);
      return reader.entries.stream().map(TestReader.Entry::offset).toList();
    }
  }
}

package io.weir.connector.kafka;

import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.io.Decoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes, on the task's thread, what a {@link TopicFetcher} has fetched. */
final class KafkaReader<T> implements SourceReader<T> {
  private final TopicFetcher fetcher;
  private final Decoder<T> decoder;
  private final RecordDecoder records = new RecordDecoder();
  private @Nullable FetchedBatches current;
  private int partitionCount;
  private boolean started;

  KafkaReader(TopicFetcher fetcher, Decoder<T> decoder) {
    this.fetcher = fetcher;
    this.decoder = decoder;
  }

  @Override
  public void addPartition(int partition, long startOffset) {
    fetcher.addPartition(partition, startOffset);
  }

  @Override
  public String getPartitionName(int partition) {
    return fetcher.getTopic();
  }

  @Override
  public boolean pollRecords(SourceOutput<T> output) throws IOException {
    if (!started) {
      started = true;
      fetcher.startThread();
    }
    if (fetcher.getPartitionCount() > partitionCount) {
      partitionCount = fetcher.getPartitionCount();
      output.updatePartitionCount(partitionCount);
    }
    FetchedBatches fetched = current;
    if (fetched == null) {
      fetched = fetcher.pollBatches();
      if (fetched == null) {
        return false;
      }
      current = fetched;
      records.openBatches(fetched);
    }
    if (!output.emitRecords(records::advanceRecord, records.record, decoder)) {
      return true;
    }
    output.advanceOffset(fetched.partition(), fetched.nextOffset());
    if (fetched.finished()) {
      output.finishPartition(fetched.partition());
    }
    current = null;
    return true;
  }

  @Override
  public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {
    fetcher.acknowledgeOffsets(nextOffsets);
  }

  @Override
  public long getLag() {
    return fetcher.getLag();
  }

  @Override
  public void close() {
    fetcher.stopThread();
    try {
      records.closeBatch();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

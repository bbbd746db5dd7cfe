package io.weir.nexmark.job;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.nexmark.model.Event;
import io.weir.nexmark.model.Generator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;

/** A bounded source that computes each event from its partition and offset. */
final class GeneratorSource implements Source<Event> {
  private final long endOffset;

  GeneratorSource(long eventCount) {
    endOffset = Generator.computeEndOffset(eventCount);
  }

  @Override
  public Class<Event> getRecordType() {
    return Event.class;
  }

  @Override
  public int fetchPartitionCount() {
    return Generator.PARTITION_COUNT;
  }

  @Override
  public SourceReader<Event> createReader(ConnectorContext context, Runnable wakeUp) {
    return new Reader();
  }

  private boolean advanceRecord(SourceRecord record) {
    if (record.nextOffset >= endOffset) {
      return false;
    }
    record.offset = record.nextOffset++;
    return true;
  }

  /** Serves its partitions in turn. */
  private final class Reader implements SourceReader<Event> {
    private final ArrayDeque<SourceRecord> positions = new ArrayDeque<>();

    @Override
    public void addPartition(int partition, long startOffset) {
      var record = new SourceRecord();
      record.partition = partition;
      record.nextOffset = Math.max(0, startOffset);
      record.array = new byte[1];
      record.valueLength = 1;
      positions.add(record);
    }

    @Override
    public boolean pollRecords(SourceOutput<Event> output) throws IOException {
      SourceRecord record = positions.poll();
      if (record == null) {
        return false;
      }
      Decoder<Event> decoder = (_, _, _) -> Generator.createEvent(record.partition, record.offset);
      if (output.emitRecords(() -> advanceRecord(record), record, decoder)) {
        output.finishPartition(record.partition);
      } else {
        positions.add(record);
      }
      return true;
    }

    @Override
    public long getLag() {
      return positions.stream().mapToLong(record -> endOffset - record.nextOffset).sum();
    }

    /** The generator retains nothing. */
    @Override
    public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {}

    @Override
    public void close() {}
  }
}

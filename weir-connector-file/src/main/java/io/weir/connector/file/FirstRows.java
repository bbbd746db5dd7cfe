package io.weir.connector.file;

import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceRecord;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import java.io.IOException;
import java.util.function.Predicate;

/** Passes the valid records in the first blocks of files to a visitor, until it returns false. */
final class FirstRows<T extends Record> implements SourceOutput<T> {
  /** The limit for all files, since their rows may all be malformed. */
  private static final int MAX_BLOCK_COUNT = 64;

  private final Predicate<? super T> visitor;
  private boolean continues = true;
  private int blockCount;

  FirstRows(Predicate<? super T> visitor) {
    this.visitor = visitor;
  }

  /** Returns false if no further file needs to be read. */
  boolean scanFile(FilePartition<T> partition) throws IOException {
    var budget = new RecheckBudget();
    var parsers = new ParserCache(0);
    while (continues && !partition.isFinished() && partition.readRows(budget, parsers)) {
      partition.emitRows(this);
      continues &= ++blockCount < MAX_BLOCK_COUNT;
    }
    return continues;
  }

  @Override
  public boolean emitRecord(SourceRecord record, Decoder<T> decoder) {
    try {
      continues =
          visitor.test(decoder.decodeValue(record.array, record.valueOffset, record.valueLength));
    } catch (MalformedRecordException _) {
      // The job rejects this row.
    }
    return continues;
  }

  @Override
  public void advanceOffset(int partition, long nextOffset) {}

  @Override
  public void finishPartition(int partition) {}

  @Override
  public void updatePartitionCount(int partitionCount) {}
}

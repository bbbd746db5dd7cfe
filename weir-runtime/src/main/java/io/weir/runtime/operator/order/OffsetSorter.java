package io.weir.runtime.operator.order;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.state.checkpoint.JobStorage;

/** Sorts any amount of records by offset, on the local disk. They keep their stamps. */
public final class OffsetSorter {
  private static final long MEMORY_BYTES = 512 * 1024;
  private static final Stamp MAX_KEY = new Stamp(Long.MAX_VALUE, 0);
  private static final byte[] NO_KEY = new byte[0];

  private final MergeBuffer buffer;
  private final CurrentRecord header = new CurrentRecord(0);
  private final ByteWriter wrapped = new ByteWriter();

  public OffsetSorter(JobStorage storage) {
    buffer = new MergeBuffer(storage, () -> MEMORY_BYTES);
  }

  /** Adds the record at {@code start}, as the value of one whose stamp is the sort key. */
  public void addRecord(byte[] array, int start) {
    var sortKey = new Stamp(0, Records.getOffset(array, start));
    wrapped.setPosition(0);
    Records.startRecord(wrapped, header, NO_KEY, 0, 0);
    Records.copyRecord(array, start, wrapped);
    Records.finishStampedRecord(wrapped, 0, sortKey);
    buffer.addRecord(wrapped.getArray(), 0, sortKey);
  }

  /** Appends the next records to {@code output}. Returns false if none was left. */
  public boolean releaseRecords(ByteWriter output) {
    buffer.finishRun();
    wrapped.setPosition(0);
    buffer.releaseRecords(MAX_KEY, wrapped);
    var cursor = new RecordCursor(header);
    for (cursor.wrapRange(wrapped.getArray(), 0, wrapped.getPosition()); cursor.advance(); ) {
      ByteReader value = cursor.getValue();
      output.writeBytes(value.getArray(), value.getPosition(), value.getRemaining());
    }
    return wrapped.getPosition() > 0;
  }
}

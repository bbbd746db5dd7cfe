package io.weir.connector.postgres;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides rows into the runs with equal columns that one statement each inserts. */
final class RowBatches {
  private final Iterator<StagedRow> rows;
  private final int maxRowCount;
  private final long maxLength;
  private @Nullable StagedRow nextRow;
  private int takenRowCount;
  private int largestRowCount;

  /** A batch ends with the row at which its JSON reaches {@code maxLength} characters. */
  RowBatches(Iterable<StagedRow> rows, int maxRowCount, long maxLength) {
    this.rows = rows.iterator();
    this.maxRowCount = maxRowCount;
    this.maxLength = maxLength;
    nextRow = this.rows.hasNext() ? this.rows.next() : null;
  }

  boolean hasNext() {
    return nextRow != null;
  }

  /** Returns no rows after the last batch. */
  List<StagedRow> takeBatch() {
    var batch = new ArrayList<StagedRow>();
    long length = 0;
    while (nextRow instanceof StagedRow row
        && batch.size() < maxRowCount
        && length < maxLength
        && (batch.isEmpty() || row.hasColumnsOf(batch.getFirst()))) {
      batch.add(row);
      length += row.json().length();
      nextRow = rows.hasNext() ? rows.next() : null;
    }
    takenRowCount += batch.size();
    largestRowCount = Math.max(largestRowCount, batch.size());
    return batch;
  }

  int getTakenRowCount() {
    return takenRowCount;
  }

  /** Returns the size of the largest batch so far. */
  int getLargestRowCount() {
    return largestRowCount;
  }
}

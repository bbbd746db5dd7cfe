package io.weir.connector.postgres;

/**
 * The number of rows in one statement of a shard. It falls after a timeout, and outlasts the
 * writer, which that closes.
 */
final class StatementLimit {
  private static final int MAX_ROW_COUNT = 1 << 20;

  private volatile int rowCount = MAX_ROW_COUNT;

  int getRowCount() {
    return rowCount;
  }

  void recordTimeout(int statementRowCount) {
    rowCount = Math.max(1, statementRowCount / 4);
  }

  /** Doubles the limit if such a statement would have taken at most half of the timeout. */
  void recordCommit(double millisPerRow, int timeoutMillis) {
    if (4 * millisPerRow * rowCount <= timeoutMillis) {
      rowCount = Math.min(MAX_ROW_COUNT, 2 * rowCount);
    }
  }
}

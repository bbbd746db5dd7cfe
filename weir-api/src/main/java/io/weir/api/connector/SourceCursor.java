package io.weir.api.connector;

import java.io.IOException;

/** Iterates over some records of one partition, for {@link SourceOutput#emitRecords}. */
@FunctionalInterface
public interface SourceCursor {
  /** Loads the next record into the reader's {@link SourceRecord}, or returns false at the end. */
  boolean advanceRecord() throws IOException;
}

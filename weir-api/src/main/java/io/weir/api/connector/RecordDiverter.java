package io.weir.api.connector;

import java.io.IOException;
import java.util.List;

/** Keeps committed records that a destination refuses, for an operator to read. */
@FunctionalInterface
public interface RecordDiverter {
  /**
   * One refused record.
   *
   * @param content the complete record as text, such as a JSON object
   * @param reason the destination's error
   */
  record RefusedRecord(String content, String reason) {}

  /** Durably stores all refused {@code records} of one chunk. */
  void divertRecords(List<RefusedRecord> records) throws IOException;
}

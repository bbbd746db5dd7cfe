package io.weir.api.transport;

import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * A durable log of the checkpoint objects of one region. Blocking, and used by one thread at a
 * time. An IOException is transient. Only {@link #deleteBefore} may remove records.
 */
public interface CheckpointLog extends AutoCloseable {
  int MAX_OBJECT_BYTES = 512 * 1024;

  /**
   * The offsets of the log's records.
   *
   * @param logId differs once the log is recreated, and consists of letters and digits
   */
  record Range(String logId, long startOffset, long endOffset) {}

  /** Creates the log unless it exists, and prepares the next append. */
  Range ensureLog() throws IOException;

  /** Returns nothing if the log does not exist. The range includes every confirmed append. */
  Optional<Range> fetchRange() throws IOException;

  /** Returns once the object is durable. A failed append may still take effect. */
  void appendObject(String name, byte[] content, long timeoutMillis) throws IOException;

  /**
   * Appends contents under their names in any order, and returns once all are durable. {@code
   * timeoutMillis} limits the wait for each next one. After a failure, any of them may take effect.
   * A log whose appends wait for round trips should overlap them.
   */
  default void appendObjects(Iterator<Map.Entry<String, byte[]>> objects, long timeoutMillis)
      throws IOException {
    while (objects.hasNext()) {
      Map.Entry<String, byte[]> object = objects.next();
      appendObject(object.getKey(), object.getValue(), timeoutMillis);
    }
  }

  /** Passes the name and the content of each object in {@code range} to {@code visitor}. */
  void readObjects(Range range, BiConsumer<String, byte[]> visitor) throws IOException;

  void deleteBefore(long offset) throws IOException;

  void deleteLog() throws IOException;

  /** Releases the connections. A later call opens new ones. */
  @Override
  void close();
}

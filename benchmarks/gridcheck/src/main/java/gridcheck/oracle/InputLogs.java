package gridcheck.oracle;

import gridcheck.job.Topic;
import java.util.List;

/** A finite snapshot of the committed records of the input topics. */
public interface InputLogs {
  /** Receives the records of one partition in offset order. */
  interface PartitionHandler {
    void handleRecord(long offset, long timestamp, byte[] key, byte[] value);
  }

  int getPartitionCount(Topic topic);

  /** Returns false for a partition that {@link #readTopic} skips. */
  default boolean includesPartition(Topic topic, int partition) {
    return true;
  }

  /**
   * Passes partition i to {@code handlers.get(i)}, possibly in parallel, and returns when all are
   * read.
   */
  void readTopic(Topic topic, List<? extends PartitionHandler> handlers);
}

package io.weir.runtime.operator;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.Retention;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import java.util.Base64;
import java.util.List;

/**
 * Tracks which of a sink's chunk headers each record in its reorder buffer was encoded for. A sink
 * uses no timestamps, so that field of a record holds the index of an earlier header.
 */
public final class ChunkHeaders {
  /** The index of the header that the running code has. */
  public static final int CURRENT_INDEX = -1;

  private static final long FIRST_MARK = Times.UNKNOWN + 1;

  private final List<String> headers;
  private final int baseIndex;

  public ChunkHeaders(OperatorContext context) {
    String id = context.vertex().id();
    Deployment.Base base = context.deployment().base();
    headers = Retention.listValues(context.deployment().plan(), id, Retention.CHUNK_HEADERS);
    int baseCount =
        base == null ? 0 : Retention.listValues(base.plan(), id, Retention.CHUNK_HEADERS).size();
    // The present builder takes the records of one that had no header.
    boolean changed = baseCount > 0 && baseCount < headers.size();
    baseIndex = changed && !headers.get(baseCount - 1).isEmpty() ? baseCount - 1 : CURRENT_INDEX;
  }

  /** Returns restored {@code records}, marked if the header has changed since they were stored. */
  public byte[] markRecords(byte[] records) {
    if (baseIndex == CURRENT_INDEX) {
      return records;
    }
    byte[] marked = records.clone();
    for (int start = 0; start < marked.length; start += Records.getLength(marked, start)) {
      if (findIndex(Records.getTimestamp(marked, start)) == CURRENT_INDEX) {
        Records.setTimestamp(marked, start, FIRST_MARK + baseIndex);
      }
    }
    return marked;
  }

  /** Returns the index of the header of a record with {@code timestamp}. */
  public int findIndex(long timestamp) {
    return timestamp >= FIRST_MARK && timestamp < FIRST_MARK + headers.size() - 1
        ? (int) (timestamp - FIRST_MARK)
        : CURRENT_INDEX;
  }

  public byte[] getHeader(int index) {
    return Base64.getDecoder().decode(headers.get(index));
  }
}

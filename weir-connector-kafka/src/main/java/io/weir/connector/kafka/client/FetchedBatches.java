package io.weir.connector.kafka.client;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * The committed data batches of one partition in one fetch.
 *
 * @param startOffset the fetch's offset, which may lie inside the first batch
 * @param nextOffset the offset after the last complete batch, including aborted and control batches
 * @param finished true if a bounded read of the partition ends here
 * @param lastBatch the batch before {@code nextOffset}, if the fetch returned it
 */
public record FetchedBatches(
    int partition,
    long startOffset,
    long nextOffset,
    boolean finished,
    int sizeBytes,
    List<ByteBuffer> batches,
    @Nullable BatchSignature lastBatch) {
  /** For a topic that is written without transactions. */
  public static FetchedBatches selectCommitted(
      FetchResponseData.PartitionData data, long startOffset) {
    return selectCommitted(data, startOffset, Long.MAX_VALUE, null);
  }

  /**
   * Omits the batches from {@code endOffset}, which is the boundary of a batch, and from the first
   * one whose outcome {@code transactions} does not know.
   */
  public static FetchedBatches selectCommitted(
      FetchResponseData.PartitionData data,
      long startOffset,
      long endOffset,
      @Nullable TransactionIndex transactions) {
    var aborted =
        new PriorityQueue<>(
            Comparator.comparingLong(FetchResponseData.AbortedTransaction::firstOffset));
    aborted.addAll(Objects.requireNonNullElse(data.abortedTransactions(), List.of()));
    var abortingProducers = new HashSet<Long>();
    var records = (MemoryRecords) FetchResponse.recordsOrFail(data);
    ByteBuffer buffer = records.buffer();
    var batches = new ArrayList<ByteBuffer>();
    long nextOffset = startOffset;
    DefaultRecordBatch lastBatch = null;
    int position = buffer.position();
    List<DefaultRecordBatch> validBatches = listValidBatches(data, startOffset);
    int decidedCount =
        transactions == null
            ? validBatches.size()
            : transactions.addFetch(validBatches, startOffset, data.lastStableOffset());
    for (int index = 0; index < validBatches.size(); index++) {
      DefaultRecordBatch batch = validBatches.get(index);
      if (batch.baseOffset() >= endOffset) {
        nextOffset = Math.max(nextOffset, endOffset);
        break;
      }
      if (index == decidedCount) {
        break;
      }
      while (!aborted.isEmpty() && aborted.element().firstOffset() <= batch.lastOffset()) {
        abortingProducers.add(aborted.remove().producerId());
      }
      boolean isAborted =
          batch.isTransactional()
              && (abortingProducers.contains(batch.producerId())
                  || (transactions != null && transactions.isAborted(batch)));
      if (!batch.isControlBatch() && !isAborted) {
        if (batch.nextOffset() > startOffset) {
          batches.add(buffer.slice(position, batch.sizeInBytes()));
        }
      } else if (TransactionOutcome.parseMarker(batch) == TransactionOutcome.ABORTED) {
        abortingProducers.remove(batch.producerId());
      }
      lastBatch = batch;
      position += batch.sizeInBytes();
      nextOffset = Math.max(nextOffset, batch.nextOffset());
    }
    return new FetchedBatches(
        data.partitionIndex(),
        startOffset,
        nextOffset,
        nextOffset >= endOffset,
        records.sizeInBytes(),
        batches,
        lastBatch == null ? null : BatchSignature.ofBatch(lastBatch));
  }

  /** Returns the batches before a corrupt one, and throws if none passes {@code startOffset}. */
  public static List<DefaultRecordBatch> listValidBatches(
      FetchResponseData.PartitionData data, long startOffset) {
    var batches = new ArrayList<DefaultRecordBatch>();
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      if (!(batch instanceof DefaultRecordBatch defaultBatch)) {
        throw new IllegalStateException(
            "the batch at offset="
                + batch.baseOffset()
                + " has magic="
                + batch.magic()
                + ", and only 2 is supported");
      }
      if (!batch.isValid()) {
        if (!batches.isEmpty() && batches.getLast().nextOffset() > startOffset) {
          break; // The next fetch starts at the corrupt batch, and reports its offset.
        }
        batch.ensureValid();
      }
      batches.add(defaultBatch);
    }
    return batches;
  }

  /** Returns the batch of the record at {@code offset}. */
  public BatchSignature findBatch(long offset) {
    int index = batches.size() - 1;
    while (batches.get(index).getLong(BatchFormat.BASE_OFFSET) > offset) {
      index--;
    }
    return BatchSignature.ofBatch(parseBatch(batches.get(index)));
  }

  /**
   * Returns the timestamp of the first record in the batch at {@code index}, or {@link
   * RecordBatch#NO_TIMESTAMP} if the header does not have it.
   */
  public long getFirstTimestamp(int index) {
    ByteBuffer batch = batches.get(index);
    short attributes = batch.getShort(BatchFormat.ATTRIBUTES);
    if ((attributes & BatchFormat.LOG_APPEND_TIME_FLAG) != 0) {
      return batch.getLong(BatchFormat.MAX_TIMESTAMP);
    }
    return (attributes & BatchFormat.DELETE_HORIZON_FLAG) == 0
        ? batch.getLong(BatchFormat.BASE_TIMESTAMP)
        : RecordBatch.NO_TIMESTAMP;
  }

  /** Returns the first {@code count} batches, at least one. */
  public FetchedBatches takePrefix(int count) {
    List<ByteBuffer> prefix = batches.subList(0, count);
    DefaultRecordBatch last = parseBatch(prefix.getLast());
    return new FetchedBatches(
        partition,
        startOffset,
        last.nextOffset(),
        false,
        sumBytes(prefix),
        prefix,
        BatchSignature.ofBatch(last));
  }

  /** Returns what follows the first {@code count} batches. */
  public FetchedBatches dropPrefix(int count) {
    return dropRecordsBefore(
        count == 0 ? startOffset : BatchFormat.getNextOffset(batches.get(count - 1)));
  }

  /** Returns the records from {@code offset} on, which may lie inside a batch. */
  public FetchedBatches dropRecordsBefore(long offset) {
    int start = 0;
    while (start < batches.size() && BatchFormat.getNextOffset(batches.get(start)) <= offset) {
      start++;
    }
    List<ByteBuffer> rest = new ArrayList<>(batches.subList(start, batches.size()));
    return new FetchedBatches(
        partition, offset, nextOffset, finished, sumBytes(rest), rest, lastBatch);
  }

  /** Returns a copy that stays valid when the response's buffer is reused. */
  public FetchedBatches copyBytes() {
    var copies = new ArrayList<ByteBuffer>(batches.size());
    for (ByteBuffer batch : batches) {
      int start = batch.arrayOffset();
      copies.add(ByteBuffer.wrap(Arrays.copyOfRange(batch.array(), start, start + batch.limit())));
    }
    return new FetchedBatches(
        partition, startOffset, nextOffset, finished, sizeBytes, copies, lastBatch);
  }

  private static int sumBytes(List<ByteBuffer> buffers) {
    int byteCount = 0;
    for (ByteBuffer buffer : buffers) {
      byteCount += buffer.limit();
    }
    return byteCount;
  }

  private static DefaultRecordBatch parseBatch(ByteBuffer bytes) {
    return (DefaultRecordBatch) MemoryRecords.readableRecords(bytes).firstBatch();
  }
}

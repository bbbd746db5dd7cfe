package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.BatchFormat;
import io.weir.connector.kafka.client.ClientThread;
import io.weir.connector.kafka.client.FetchedBatches;
import io.weir.connector.kafka.client.Route;
import io.weir.connector.kafka.client.TopicLayout;
import io.weir.connector.kafka.client.TransactionIndex;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * The fetch position in one partition. Only the fetch thread modifies it, except for the task's
 * flags.
 */
public final class PartitionCursor {
  private static final long UNKNOWN_TIME = -1;

  /** Whether the batch before the offset was compared with the identity in this session. */
  enum Validation {
    PENDING,
    DONE
  }

  final int partition;
  final TombstoneExpiry tombstoneExpiry = new TombstoneExpiry();
  final GapDetector gaps = new GapDetector();
  private final TransactionIndex transactions = new TransactionIndex();
  long offset;
  volatile PartitionIdentity identity;
  Validation validation = Validation.PENDING;
  volatile boolean fetching;

  /** True while the task wants no further records of the partition. */
  volatile boolean paused;

  /** True while the task holds fetched records of the partition that it cannot process yet. */
  volatile boolean deferred;

  /** True while it is {@link #deferred}, and the task has no room for further such records. */
  volatile boolean suspended;

  /** True from the end of {@link #deferred} until the response to the fetch that it has delayed. */
  volatile boolean awaited;

  /** When {@link #deferred} last changed. Only the task uses it. */
  long releaseNanos;

  /** The start of the last fetch. */
  volatile long requestNanos = System.nanoTime();

  /** The transient error of the last fetch, which is repeated at {@link #retryNanos}. */
  @Nullable String failure;

  long retryNanos;
  private int failureCount;

  /** True if the leader does not know the epoch of the last batch, which compaction has removed. */
  boolean epochRemoved;

  /** Like {@link #unfetchedCount}, and also current between fetches. */
  volatile long lag;

  /** False until a broker has returned the end offset. */
  volatile boolean lagKnown;

  /** The number of committed offsets after {@link #offset}. */
  volatile long unfetchedCount;

  /** For a bounded read, the last stable offset before the first fetch. */
  long endOffset = Long.MAX_VALUE;

  /** True if the last response to a fetch had no complete batch. */
  boolean lastFetchWasEmpty;

  /** True if the last fetch was a scan for transaction markers. */
  boolean lastFetchWasScan;

  /**
   * True from a fetch that has failed for a cause within the partition, such as its remote storage,
   * until the end of its backlog. Meanwhile its fetches share a request with no other partition's.
   */
  boolean isolated;

  /** The follower to which the leader of {@link #leaderEpoch} has redirected the fetches. */
  private @Nullable Node preferredReplica;

  /** The consecutive redirections to a broker that the metadata does not list as in sync. */
  private int refusedRedirectionCount;

  private int brokerId = -1;
  private int leaderEpoch = -1;
  private volatile boolean finished;
  private boolean validationRequested;
  private long lastGroupOffset = -1;
  private long time = UNKNOWN_TIME;
  private long fetchSpanMillis;

  public PartitionCursor(int partition, long offset, PartitionIdentity identity) {
    this.partition = partition;
    this.offset = offset;
    this.identity = identity;
    if (identity.endSample() != null) {
      tombstoneExpiry.restoreSample(identity.endSample(), offset, identity.lastBatch() == null);
    }
  }

  /** A follower that has left the in-sync replicas would return no new records. */
  FetchTarget selectTarget(TopicLayout layout) {
    Node broker =
        preferredReplica != null
                && layout.leaderEpochs().get(partition) == leaderEpoch
                && layout.inSyncBrokers().get(partition).contains(preferredReplica)
            ? preferredReplica
            : layout.leaders().get(partition);
    return new FetchTarget(broker, isolated ? Route.ISOLATED : Route.DATA);
  }

  /**
   * Returns true if a failure of the last fetch is due to a follower. One refused redirection is
   * not, since the follower may have rejoined the in-sync replicas after the last metadata.
   */
  boolean dependsOnFollower() {
    return preferredReplica != null || refusedRedirectionCount > 1;
  }

  /** Replicas compact separately, so another one may have batches that the index lacks. */
  void setReplica(Node broker, int epoch) {
    if (epoch != leaderEpoch || broker.id() != brokerId) {
      leaderEpoch = epoch;
      brokerId = broker.id();
      transactions.clearEntries();
    }
    if (!broker.equals(preferredReplica)) {
      preferredReplica = null;
    }
  }

  /** Takes a response in which the leader names another replica instead of returning records. */
  void acceptRedirection(TopicLayout layout, FetchResponseData.PartitionData data)
      throws IOException {
    updateLag(data.lastStableOffset());
    unfetchedCount = lag;
    preferredReplica = layout.findInSyncBroker(partition, data.preferredReadReplica()).orElse(null);
    refusedRedirectionCount = preferredReplica == null ? refusedRedirectionCount + 1 : 0;
    if (preferredReplica == null) {
      throw new IOException(
          "the leader redirects topic=%s partition=%d to brokerId=%d, which is not known to be in sync"
              .formatted(layout.topic(), partition, data.preferredReadReplica()));
    }
  }

  /** Returns true if the offsets in the response to the last fetch show records for it. */
  boolean expectsRecords(FetchResponseData.PartitionData data) {
    return getFetchOffset() < (lastFetchWasScan ? data.highWatermark() : data.lastStableOffset());
  }

  /**
   * Takes a response that lacks the expected records. Returns false if only the batch before the
   * position is missing, which compaction may have removed.
   */
  boolean acceptWithheldRecords(FetchResponseData.PartitionData data) {
    isolated = true;
    updateLag(data.lastStableOffset());
    unfetchedCount = lag;
    return lastFetchWasScan || isInBacklog();
  }

  /** Returns true if the next fetch reads ahead for transaction markers. */
  boolean isScanning() {
    return validation == Validation.DONE && !validationRequested && transactions.isScanning();
  }

  /** A requested validation begins only here, since it changes the offset of the fetch. */
  void startFetch() {
    if (validationRequested) {
      validationRequested = false;
      validation = Validation.PENDING;
    }
    if (validation == Validation.PENDING) {
      transactions.requestValidation(offset);
    }
    lastFetchWasScan = isScanning();
    fetching = true;
    requestNanos = System.nanoTime();
  }

  long getFetchOffset() {
    if (lastFetchWasScan) {
      return transactions.getScanOffset();
    }
    return validation == Validation.PENDING ? Math.max(0, offset - 1) : offset;
  }

  /** With the topic id and the leader epoch, the broker refuses a position of another log. */
  FetchRequest.PartitionData createRequest(int maxBytes) {
    return new FetchRequest.PartitionData(
        identity.topicId(),
        getFetchOffset(),
        FetchRequest.INVALID_LOG_START_OFFSET,
        maxBytes,
        Optional.of(leaderEpoch).filter(epoch -> epoch >= 0),
        epochRemoved || lastFetchWasScan ? Optional.empty() : identity.getLeaderEpoch());
  }

  /** Returns the batches of a fetch, and moves past them. */
  FetchedBatches acceptData(FetchResponseData.PartitionData data) {
    FetchedBatches batches = FetchedBatches.selectCommitted(data, offset, endOffset, transactions);
    if (batches.lastBatch() != null) {
      identity = identity.addBatches(offset, findMaxTimestamp(data, batches), batches.lastBatch());
      epochRemoved = false;
    }
    offset = batches.nextOffset();
    lastFetchWasEmpty = batches.lastBatch() == null;
    // A fetch that only restarts a scan does not clear its error.
    if (offset > batches.startOffset() || batches.finished() || !transactions.isScanning()) {
      clearFailure();
    }
    finished = batches.finished();
    updateLag(data.lastStableOffset());
    unfetchedCount = lag;
    isolated &= isInBacklog() || validation == Validation.PENDING;
    if (!batches.batches().isEmpty()) {
      long endTime =
          Math.clamp(batches.batches().getLast().getLong(BatchFormat.MAX_TIMESTAMP), 0, 1L << 61);
      fetchSpanMillis = time == UNKNOWN_TIME ? 0 : Math.max(0, endTime - time);
      time = endTime;
    }
    return batches;
  }

  /** After any error, the validation of the position determines whether it is permanent. */
  void acceptScan(
      String topic, FetchResponseData.PartitionData data, TransactionIndex.HighWatermarkQuery query)
      throws IOException {
    long fetchOffset = getFetchOffset();
    if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      transactions.clearEntries();
    }
    if (data.errorCode() != Errors.NONE.code()) {
      throw new IOException(
          "cannot read the transaction markers of topic=%s partition=%d at offset=%d: %s"
              .formatted(topic, partition, fetchOffset, Errors.forCode(data.errorCode())));
    }
    long previousOffset = transactions.getNextOffset();
    transactions.addScan(
        FetchedBatches.listValidBatches(data, fetchOffset), data.highWatermark(), query);
    if (transactions.getNextOffset() > previousOffset) {
      clearFailure();
    }
  }

  private void clearFailure() {
    failure = null;
    failureCount = 0;
    refusedRedirectionCount = 0;
  }

  /** A fetch that has blocked the thread for {@code blockedNanos} waits at least as long. */
  void recordFailure(IOException cause, long blockedNanos) {
    failure = String.valueOf(cause.getMessage());
    validation = Validation.PENDING;
    preferredReplica = null;
    long backoffNanos =
        TimeUnit.MILLISECONDS.toNanos(ClientThread.BACKOFF.computeDelayMillis(failureCount++));
    retryNanos = System.nanoTime() + Math.max(backoffNanos, blockedNanos);
  }

  void updateLag(long lastStableOffset) {
    lag = offset < 0 ? 0 : Math.max(0, Math.min(endOffset, lastStableOffset) - offset);
    lagKnown = offset >= 0;
  }

  /** Includes the aborted and control batches that {@code accepted} has passed. */
  private static long findMaxTimestamp(
      FetchResponseData.PartitionData data, FetchedBatches accepted) {
    long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    for (RecordBatch batch : FetchResponse.recordsOrFail(data).batches()) {
      maxTimestamp = Math.max(maxTimestamp, batch.maxTimestamp());
      if (batch.nextOffset() >= accepted.nextOffset()) {
        break;
      }
    }
    return maxTimestamp;
  }

  /** Returns true while the position may belong to another log than the broker's. */
  boolean awaitsValidation() {
    return identity.lastBatch() != null
        && (validationRequested || (validation == Validation.PENDING && !finished));
  }

  /**
   * Returns true if {@code nextOffset} may replace the group's {@code storedOffset}. A decrease of
   * that one requires a validation: a reader that is paused or does not fetch gets no error from a
   * restore of the cluster.
   */
  boolean admitCommit(long storedOffset, long nextOffset) {
    validationRequested |= storedOffset < lastGroupOffset;
    lastGroupOffset = Math.min(storedOffset, nextOffset);
    if (awaitsValidation()) {
      return false;
    }
    identity = identity.withGroupOffset(lastGroupOffset);
    return true;
  }

  boolean isFinished() {
    return finished;
  }

  boolean isInBacklog() {
    return unfetchedCount > 0;
  }

  /** Returns the timestamp of the last batch, which may be misdated, or a negative number. */
  long getTime() {
    return time;
  }

  /** Returns the time that the next fetch is expected to reach, if the partition has a backlog. */
  long estimateNextTime() {
    return isInBacklog() ? time + fetchSpanMillis : Long.MAX_VALUE;
  }
}

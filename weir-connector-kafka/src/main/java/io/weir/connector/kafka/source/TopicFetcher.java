package io.weir.connector.kafka.source;

import io.weir.api.connector.ConnectorContext;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.client.ClientThread;
import io.weir.connector.kafka.client.FetchedBatches;
import io.weir.connector.kafka.client.LogRequests;
import io.weir.connector.kafka.client.TopicLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches some partitions of a topic on its own thread, into a bounded queue, and commits
 * acknowledged offsets.
 */
public final class TopicFetcher {
  /** The first version with topic ids. An older broker gets the topic's name. */
  static final short FETCH_VERSION = 13;

  private static final int MAX_WAIT_MILLIS = 100;

  /** The wait of a fetch that holds back no other partition. */
  private static final int MAX_IDLE_WAIT_MILLIS = 500;

  private static final int MIN_FETCH_BYTES = 32 * 1024;
  private static final int MAX_FETCH_BYTES = 4 * 1024 * 1024;
  private static final long METADATA_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long LEADERLESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final String topic;
  private final boolean bounded;
  private final OffsetCommitter committer;
  private final CursorUpdater updater;
  private final RackPreference rack;

  /** The size of one fetch from all brokers. The task reads one while the next arrives. */
  private final int fetchBytes;

  private final long maxQueuedBytes;
  private final long maxDeferredBytes;
  private final Runnable wakeUp;
  private final ClientThread thread;
  private final List<PartitionCursor> cursors = new CopyOnWriteArrayList<>();
  private final Queue<FetchedBatches> queue = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final FetchPacer pacer = new FetchPacer(cursors);
  private final FetchOrder order = new FetchOrder();
  private final Set<FetchTarget> fetchingTargets = new HashSet<>();
  private volatile int partitionCount;
  private volatile @Nullable RuntimeException failure;

  /** True after a failed fetch, which a change of leader may explain. */
  private boolean needsMetadata;

  /** A batch of the response that the task has read last. */
  private @Nullable ByteBuffer lastBatch;

  public TopicFetcher(
      ClientSettings settings,
      String topic,
      String group,
      boolean bounded,
      boolean readsTombstones,
      ConnectorContext context,
      Runnable wakeUp) {
    this.topic = topic;
    this.bounded = bounded;
    this.committer =
        new OffsetCommitter(topic, group, context, this::admitCommit, this::getReadOffsets);
    this.updater = new CursorUpdater(topic, group, readsTombstones, context.memoryBytes());
    // The end offsets that bound a tombstone's age must be the leader's.
    this.rack = new RackPreference(readsTombstones ? "" : context.replicaZone());
    this.fetchBytes = Math.clamp(context.memoryBytes() / 3, MIN_FETCH_BYTES, MAX_FETCH_BYTES);
    this.maxDeferredBytes = context.memoryBytes();
    this.maxQueuedBytes = fetchBytes / 4 * 3L;
    this.wakeUp = wakeUp;
    this.thread =
        new ClientThread(
            settings,
            "kafka-fetch-" + topic,
            this::fetchUntilStopped,
            exception -> {
              failure = exception;
              wakeUp.run();
            });
  }

  PartitionCursor addPartition(int partition, long startOffset, PartitionIdentity identity) {
    var cursor = new PartitionCursor(partition, startOffset, identity);
    cursors.add(cursor);
    return cursor;
  }

  void startThread() {
    thread.wakeUp();
  }

  void stopThread() {
    thread.requestStop();
  }

  String getTopic() {
    return topic;
  }

  String getStallCause() {
    return thread.getStallCause();
  }

  /** Deferred batches replace the join's buffer of waiting records, so they have its budget. */
  long getMaxDeferredBytes() {
    return maxDeferredBytes;
  }

  int getPartitionCount() {
    return partitionCount;
  }

  /** Returns the number of offsets that {@link #pollBatches} has not returned yet. */
  long getLag() {
    long lag = 0;
    for (PartitionCursor cursor : cursors) {
      lag += cursor.lag;
    }
    for (FetchedBatches fetched : queue) {
      lag += fetched.nextOffset() - fetched.startOffset();
    }
    return lag;
  }

  /** Adds {@link #getLag} by partition. */
  void addLags(Map<Integer, Long> lags) {
    for (PartitionCursor cursor : cursors) {
      if (cursor.lagKnown) {
        lags.merge(cursor.partition, cursor.lag, Long::sum);
      }
    }
    for (FetchedBatches fetched : queue) {
      lags.merge(fetched.partition(), fetched.nextOffset() - fetched.startOffset(), Long::sum);
    }
  }

  /** Like {@link #getLag}, without what Kafka holds behind a deferred record. */
  long getReadableLag() {
    long lag = getLag();
    for (PartitionCursor cursor : cursors) {
      lag -= cursor.suspended ? cursor.lag : 0;
    }
    return Math.max(0, lag);
  }

  void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {
    committer.acknowledgeOffsets(nextOffsets);
  }

  Runnable createCommitCallback() {
    return committer.createCommitCallback();
  }

  void requestGapReports() {
    updater.requestGapReports();
  }

  void requestFairReads() {
    order.requestFairReads();
  }

  void setPartitionLead(Duration lead) {
    order.setPartitionLead(lead);
  }

  void setFetchInterval(Duration interval) {
    if (pacer.setFetchInterval(interval)) {
      thread.endWait();
    }
  }

  /**
   * Takes, by partition, whether the task holds a record that it cannot process yet. If {@code
   * suspends} is true, the further records of those partitions stay in Kafka.
   */
  void updateDeferrals(IntPredicate isDeferred, boolean suspends) {
    if (pacer.updateDeferrals(isDeferred, suspends)) {
      thread.endWait();
    }
  }

  boolean isFetchingReleasedRecords() {
    return pacer.isFetchingReleasedRecords();
  }

  /**
   * Returns the next batches, which are valid until the next call, or null. Throws a permanent
   * failure after everything before it.
   */
  @Nullable FetchedBatches pollBatches() throws IOException {
    RuntimeException permanent = failure;
    FetchedBatches fetched = queue.poll();
    if (fetched == null && permanent != null) {
      throw permanent instanceof UncheckedIOException wrapper
          ? wrapper.getCause()
          : new IOException(permanent.getMessage(), permanent);
    }
    if (fetched != null
        && queuedBytes.getAndAdd(-fetched.sizeBytes()) >= order.limitBytes(maxQueuedBytes)) {
      thread.wakeUp();
    }
    if (fetched != null && !fetched.batches().isEmpty()) {
      releasePreviousResponse(fetched.batches().getFirst());
    }
    return fetched;
  }

  /** The partitions of one response are adjacent in the queue. */
  @SuppressWarnings({"ByteBufferBackingArray", "ReferenceEquality"})
  private void releasePreviousResponse(ByteBuffer nextBatch) {
    if (lastBatch != null && lastBatch.array() != nextBatch.array()) {
      thread.responseBuffers.release(lastBatch);
    }
    lastBatch = nextBatch;
  }

  private void fetchUntilStopped(BrokerClient client) throws IOException {
    fetchingTargets.clear();
    for (PartitionCursor cursor : cursors) {
      cursor.fetching = false;
      cursor.validation = PartitionCursor.Validation.PENDING;
    }
    committer.forgetCoordinator();
    var lagMonitor = new LagMonitor(client);
    while (!thread.isStopped()) {
      // A cursor that is added later needs later metadata.
      List<PartitionCursor> active = List.copyOf(cursors);
      TopicLayout layout = client.fetchLayout(topic);
      needsMetadata = false;
      for (PartitionCursor cursor : active) {
        updater.checkTopicId(client, layout, cursor);
      }
      List<Node> leaders = layout.leaders();
      if (leaders.size() > partitionCount) {
        partitionCount = leaders.size();
        wakeUp.run();
      }
      lagMonitor.startRequests(layout, active);
      int maxBytes = (int) (fetchBytes / countLeaders(leaders));
      thread.responseBuffers.setFetchBytes(maxBytes);
      long intervalNanos =
          leaders.contains(Node.noNode()) ? LEADERLESS_INTERVAL_NANOS : METADATA_INTERVAL_NANOS;
      for (long startNanos = System.nanoTime();
          !thread.isStopped()
              && !needsMetadata
              && cursors.size() == active.size()
              && System.nanoTime() - startNanos < intervalNanos; ) {
        committer.commitIfDue(client);
        client.pollResponses(startFetches(client, layout, selectCursors(active, layout), maxBytes));
      }
      thread.setStallCause(findStallCause(active, leaders));
    }
    committer.finishCommits(client);
    client.awaitResponses();
  }

  private Map<Integer, Long> getReadOffsets() {
    return cursors.stream()
        .collect(Collectors.toMap(cursor -> cursor.partition, cursor -> cursor.offset, Math::max));
  }

  private boolean admitCommit(int partition, long storedOffset, long nextOffset) {
    return cursors.stream()
        .filter(cursor -> cursor.partition == partition)
        .allMatch(cursor -> cursor.admitCommit(storedOffset, nextOffset));
  }

  private String findStallCause(List<PartitionCursor> active, List<Node> leaders) {
    int leaderless = leaders.indexOf(Node.noNode());
    return leaderless >= 0
        ? "topic=" + topic + " partition=" + leaderless + " has no leader"
        : active.stream().flatMap(each -> Stream.ofNullable(each.failure)).findFirst().orElse("");
  }

  /** The other partitions continue, on their own connections or in later fetches. */
  private void recordFailure(List<PartitionCursor> failed, IOException cause, long blockedNanos) {
    if (failed.stream().anyMatch(PartitionCursor::dependsOnFollower)) {
      rack.suspendRack();
    }
    failed.forEach(cursor -> cursor.recordFailure(cause, blockedNanos));
    thread.reportFailure(cause);
    needsMetadata = true;
  }

  private long countLeaders(List<Node> leaders) {
    return Math.max(
        1,
        cursors.stream()
            .filter(cursor -> cursor.partition < leaders.size())
            .map(cursor -> leaders.get(cursor.partition))
            .distinct()
            .count());
  }

  /** Starts the fetches that are due, and returns the milliseconds until the next one is. */
  private long startFetches(
      BrokerClient client,
      TopicLayout layout,
      Map<FetchTarget, List<PartitionCursor>> cursorsByTarget,
      int maxBytes) {
    long waitNanos = TimeUnit.MILLISECONDS.toNanos(MAX_WAIT_MILLIS);
    long nowNanos = System.nanoTime();
    for (Map.Entry<FetchTarget, List<PartitionCursor>> entry : cursorsByTarget.entrySet()) {
      long remainingNanos = pacer.computeRemainingNanos(entry.getKey(), entry.getValue(), nowNanos);
      if (remainingNanos <= 0 || entry.getValue().stream().anyMatch(PartitionCursor::isInBacklog)) {
        pacer.recordFetch(entry.getKey(), nowNanos);
        try {
          startFetch(client, layout, entry.getKey(), entry.getValue(), maxBytes);
        } catch (IOException exception) {
          recordFailure(entry.getValue(), exception, System.nanoTime() - nowNanos);
        }
      } else {
        waitNanos = Math.min(waitNanos, remainingNanos);
      }
    }
    return needsMetadata ? 0 : Math.ceilDiv(waitNanos, 1_000_000);
  }

  private static boolean isAnyAwaited(List<PartitionCursor> selected) {
    return selected.stream().anyMatch(cursor -> cursor.awaited);
  }

  /** Returns the partitions to fetch, by idle target. */
  private Map<FetchTarget, List<PartitionCursor>> selectCursors(
      List<PartitionCursor> active, TopicLayout layout) throws IOException {
    List<Node> leaders = layout.leaders();
    var readable = new ArrayList<PartitionCursor>();
    for (PartitionCursor cursor : active) {
      if (cursor.partition >= leaders.size()) {
        throw new IOException("the broker's metadata lacks partition=" + cursor.partition);
      }
      if (!cursor.isFinished() && !leaders.get(cursor.partition).isEmpty()) {
        readable.add(cursor);
      }
    }
    var cursorsByTarget = new HashMap<FetchTarget, List<PartitionCursor>>();
    boolean hasCapacity = queuedBytes.get() < order.limitBytes(maxQueuedBytes);
    for (PartitionCursor cursor : order.selectCursors(readable, hasCapacity, System.nanoTime())) {
      FetchTarget target = cursor.selectTarget(layout);
      if (!fetchingTargets.contains(target)) {
        cursorsByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(cursor);
      }
    }
    return cursorsByTarget;
  }

  private void startFetch(
      BrokerClient client,
      TopicLayout layout,
      FetchTarget target,
      List<PartitionCursor> due,
      int maxBytes)
      throws IOException {
    due.forEach(
        cursor -> cursor.setReplica(target.broker(), layout.leaderEpochs().get(cursor.partition)));
    List<PartitionCursor> selected = order.selectRequest(target, due);
    // A marker may lie beyond the last stable offset.
    IsolationLevel isolation =
        selected.getFirst().isScanning()
            ? IsolationLevel.READ_UNCOMMITTED
            : IsolationLevel.READ_COMMITTED;
    if (bounded) {
      CursorUpdater.resolveEndOffsets(client, layout, selected);
    }
    for (PartitionCursor cursor : selected) {
      if (updater.resolveStartOffset(client, layout.leaders().get(cursor.partition), cursor)) {
        queue.add(
            new FetchedBatches(
                cursor.partition, cursor.offset, cursor.offset, false, 0, List.of(), null));
        wakeUp.run();
      }
    }
    order.sortCursors(selected);
    var partitions = new LinkedHashMap<TopicPartition, FetchRequest.PartitionData>();
    for (PartitionCursor cursor : selected) {
      cursor.startFetch();
      partitions.put(
          new TopicPartition(topic, cursor.partition),
          cursor.createRequest(order.getPartitionBytes(cursor, maxBytes)));
    }
    fetchingTargets.add(target);
    int waitMillis = selected.size() == cursors.size() ? MAX_IDLE_WAIT_MILLIS : MAX_WAIT_MILLIS;
    if (selected.size() < due.size() || isAnyAwaited(selected)) {
      waitMillis = 0;
    }
    updater.refreshRetentionIfDue(client, target);
    client.startFallibleRequest(
        target.broker(),
        target.route(),
        FetchRequest.Builder.forConsumer(FETCH_VERSION, waitMillis, 1, partitions)
            .isolationLevel(isolation)
            .rackId(rack.getRack())
            .setMaxBytes(maxBytes),
        outcome -> {
          fetchingTargets.remove(target);
          pacer.recordResponse(target, System.nanoTime());
          selected.forEach(cursor -> cursor.fetching = false);
          try {
            acceptResponse(client, layout, target.broker(), selected, outcome.getResponse());
          } catch (IOException exception) {
            isolateSuspect(selected);
            recordFailure(selected, exception, 0);
          } finally {
            boolean awaited = isAnyAwaited(selected);
            selected.forEach(cursor -> cursor.awaited = false);
            if (awaited || !queue.isEmpty()) {
              wakeUp.run();
            }
          }
        });
  }

  /** A read from remote storage may outlast the request's timeout, which names no partition. */
  private static void isolateSuspect(List<PartitionCursor> failed) {
    failed.stream()
        .filter(cursor -> cursor.lag > 0 && FetchOrder.isLate(cursor, System.nanoTime()))
        .findFirst()
        .ifPresent(cursor -> cursor.isolated = true);
  }

  private void acceptResponse(
      BrokerClient client,
      TopicLayout layout,
      Node broker,
      List<PartitionCursor> selected,
      FetchResponse response)
      throws IOException {
    var partitions = new HashMap<Integer, FetchResponseData.PartitionData>();
    LogRequests.getPartitions(response, topic)
        .forEach(data -> partitions.put(data.partitionIndex(), data));
    PartitionCursor withheld = FetchResponses.findWithheld(selected, partitions);
    for (PartitionCursor cursor : selected) {
      FetchResponseData.PartitionData data = partitions.get(cursor.partition);
      if (data == null) {
        continue;
      }
      long startNanos = System.nanoTime();
      try {
        if (cursor.equals(withheld) && cursor.acceptWithheldRecords(data)) {
          updater.acceptWithheldBacklog(client, layout, broker, cursor);
          continue;
        }
        FetchedBatches fetched = updater.acceptData(client, layout, broker, cursor, data);
        if (fetched != null) {
          queuedBytes.addAndGet(fetched.sizeBytes());
          queue.add(fetched);
        }
      } catch (IOException exception) {
        // After a change of the leader, the partition continues with the others of the new one.
        cursor.isolated |=
            !(Errors.forCode(data.errorCode()).exception() instanceof InvalidMetadataException);
        recordFailure(List.of(cursor), exception, System.nanoTime() - startNanos);
      }
    }
  }
}

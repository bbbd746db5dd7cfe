package io.weir.simulation;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.InvalidPositionException.Reason;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.PartitionProbe;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.connector.StartPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** A remote log that a test appends to, replaces, expires, repartitions and disconnects. */
final class ScriptedLog implements Source<ScriptedLog.Item> {
  private static final int POLL_INTERVAL_MILLIS = 20;
  private static final int MAX_RESPONSE_MILLIS = 200;

  record Item(int id, int partition, long timestamp) {}

  boolean reachable = true;

  /** If "", probes have neither an epoch nor retries, as those of a reader's default method. */
  String leaderEpoch = "";

  /** A probe that spans an increment, or follows it, has been retried. */
  int errorCount;

  /** The requests of all readers for the partition count. */
  int requestCount;

  /** The creation time of the commit callback that has run last. */
  long committedSnapshotMillis;

  /** The number of further calls of {@link #fetchOffsetRange} that fail. */
  int rangeFailureCount;

  /** If true, only the partition names are available, as for a directory with a nested file. */
  boolean refusesSubmission;

  /** True if retention before a partition's first read is detected, as with Kafka. */
  boolean checksStartOffsets;

  /** If false, checkpoints have no log identities, as in release 0.1.0. */
  boolean reportsIdentities = true;

  /** If true, only accept-log resets a log identity, as with Kafka's expired tombstones. */
  boolean requiresAcceptLog;

  StartPosition startPosition = StartPosition.earliest();

  /** Runs after each resolution of a start position. */
  Runnable resolutionListener = () -> {};

  /** Runs when a reader is created. */
  Consumer<ConnectorContext> readerListener = _ -> {};

  long clockOffsetMillis;
  int valueBytes = 1;

  /** True if a reader knows the end offsets without a request, as that of a file does. */
  boolean knowsEndOffsets;

  /** The partition that ends with a record which cannot be read yet, or -1. */
  int incompletePartition = -1;

  /** True if the log's own timestamps are those of its items. */
  boolean hasTimestamps;

  /** True if a reader leaves the items unread that a broadcast join defers, as Kafka's does. */
  boolean defersItems;

  /** The ids of the items that are read as heartbeats. */
  final Set<Integer> heartbeatIds = new HashSet<>();

  private final EventQueue queue;
  private final List<List<Item>> partitions = new ArrayList<>();
  private final Map<Integer, Integer> startOffsets = new TreeMap<>();
  private String identity = "log";
  private int itemCount;
  private int truncationOffset = -1;

  ScriptedLog(EventQueue queue) {
    this.queue = queue;
  }

  void addPartition() {
    partitions.add(new ArrayList<>());
  }

  /** Appends an item with the current time. */
  Item appendItem(int partition) {
    var item = new Item(itemCount++, partition, queue.getMillis() + clockOffsetMillis);
    partitions.get(partition).add(item);
    return item;
  }

  /** Replaces the log by another one with the same items. */
  void copyLog() {
    identity += "'";
  }

  void replaceLog() {
    identity += "'";
    partitions.forEach(List::clear);
    startOffsets.clear();
  }

  /** A reader beyond the end of the partition then fails, and resumes at {@code offset}. */
  void truncatePartition(int partition, int offset) {
    truncationOffset = offset;
    partitions.get(partition).subList(offset, partitions.get(partition).size()).clear();
  }

  void expireItems(int partition) {
    startOffsets.put(partition, partitions.get(partition).size());
  }

  @Override
  public Class<Item> getRecordType() {
    return Item.class;
  }

  @Override
  public List<String> fetchPartitionNames() {
    return refusesSubmission ? partitions.stream().map(_ -> "").toList() : List.of();
  }

  @Override
  public int fetchPartitionCount() {
    if (refusesSubmission) {
      throw new IllegalStateException("injected refusal");
    }
    return partitions.size();
  }

  @Override
  public Optional<OffsetRange> fetchOffsetRange(int partition) throws IOException {
    if (rangeFailureCount > 0) {
      rangeFailureCount--;
      throw new IOException("injected outage");
    }
    return Optional.of(
        new OffsetRange(getStartOffset(partition), partitions.get(partition).size()));
  }

  @Override
  public StartPosition getStartPosition() {
    return startPosition;
  }

  @Override
  public List<OffsetRange> fetchStartRanges(StartPosition position) {
    long startMillis =
        switch (position) {
          case StartPosition.Time time -> time.time().toEpochMilli();
          case StartPosition.Latest _ -> Long.MAX_VALUE;
          default -> Long.MIN_VALUE;
        };
    var ranges = new ArrayList<OffsetRange>();
    for (List<Item> items : partitions) {
      long offset = items.stream().takeWhile(item -> item.timestamp() < startMillis).count();
      ranges.add(new OffsetRange(Math.max(offset, getStartOffset(ranges.size())), items.size()));
    }
    resolutionListener.run();
    return ranges;
  }

  @Override
  public long fetchMaxSkippedTime(
      List<Long> offsets, ToLongFunction<? super Item> timeFunction, long latenessMillis) {
    return partitions.stream()
        .flatMap(
            items ->
                items.stream()
                    .limit(items.isEmpty() ? 0 : offsets.get(items.getFirst().partition())))
        .mapToLong(Item::timestamp)
        .reduce(Long.MIN_VALUE, Math::max);
  }

  @Override
  public void checkPosition(
      ConnectorContext context, int partition, long nextOffset, String logIdentity)
      throws InvalidPositionException {
    boolean adoptsLog = logIdentity.isEmpty() || logIdentity.startsWith("@");
    checkOffset(partition, nextOffset, adoptsLog ? identity : logIdentity);
  }

  @Override
  public String createStartIdentity(long startOffset) {
    return checksStartOffsets ? "@" + startOffset : "";
  }

  @Override
  public String mergeRepairedIdentity(
      String previousIdentity, String repairedIdentity, boolean acceptsLog) {
    return requiresAcceptLog && !acceptsLog ? previousIdentity : repairedIdentity;
  }

  @Override
  public SourceReader<Item> createReader(ConnectorContext context, Runnable wakeUp) {
    readerListener.accept(context);
    return new Reader(wakeUp);
  }

  private void checkOffset(int partition, long offset, String logIdentity)
      throws InvalidPositionException {
    if (!logIdentity.equals(identity)) {
      throw new InvalidPositionException(partition, Reason.LOG_CHANGED, "injected replacement");
    }
    if (truncationOffset >= 0 && offset > partitions.get(partition).size()) {
      throw new InvalidPositionException(
          partition, Reason.LOG_CHANGED, truncationOffset, "injected truncation");
    }
    if (offset < getStartOffset(partition)) {
      throw new InvalidPositionException(partition, Reason.RECORDS_REMOVED, "injected retention");
    }
  }

  private int getStartOffset(int partition) {
    return startOffsets.getOrDefault(partition, 0);
  }

  /** Observes the log once it is reachable, and delivers the result later. */
  private <R> CompletableFuture<R> respondLater(Supplier<R> query, CompletableFuture<R> response) {
    if (reachable) {
      R result = query.get();
      queue.scheduleAfterMillis(
          1 + queue.random.nextInt(MAX_RESPONSE_MILLIS), () -> response.complete(result));
    } else {
      queue.scheduleAfterMillis(
          POLL_INTERVAL_MILLIS,
          () -> {
            var _ = respondLater(query, response);
          });
    }
    return response;
  }

  private final class Reader implements SourceReader<Item> {
    private final Runnable wakeUp;
    private final Map<Integer, Integer> offsets = new TreeMap<>();
    private final Map<Integer, String> identities = new TreeMap<>();
    private final Map<Integer, String> startIdentities = new TreeMap<>();
    private final List<CompletableFuture<?>> responses = new ArrayList<>();
    private int reportedErrorCount = errorCount;
    private boolean closed;

    Reader(Runnable wakeUp) {
      this.wakeUp = wakeUp;
      scheduleWakeUp();
    }

    @Override
    public void addPartition(int partition, long startOffset) {
      restorePartition(partition, startOffset, identity);
    }

    @Override
    public void restorePartition(int partition, long startOffset, String logIdentity) {
      if (logIdentity.startsWith("@")) {
        addPartition(partition, Long.parseLong(logIdentity.substring(1)));
        startIdentities.put(partition, logIdentity);
        return;
      }
      offsets.put(partition, startOffset < 0 ? getStartOffset(partition) : (int) startOffset);
      identities.put(partition, logIdentity);
    }

    @Override
    public String getLogIdentity(int partition) {
      return reportsIdentities
          ? startIdentities.getOrDefault(partition, identities.get(partition))
          : "";
    }

    @Override
    public CompletableFuture<Long> fetchEndOffset(int partition) {
      Supplier<Long> query =
          () ->
              (long) partitions.get(partition).size() + (partition == incompletePartition ? 1 : 0);
      return knowsEndOffsets
          ? CompletableFuture.completedFuture(query.get())
          : respondLater(query, createResponse());
    }

    @Override
    public CompletableFuture<PartitionProbe> probePartition(int partition) {
      if (leaderEpoch.isEmpty()) {
        return SourceReader.super.probePartition(partition);
      }
      return fetchEndOffset(partition)
          .thenApply(
              offset -> {
                boolean hasRetried = errorCount > reportedErrorCount;
                reportedErrorCount = errorCount;
                return new PartitionProbe(offset, leaderEpoch, hasRetried);
              });
    }

    @Override
    public CompletableFuture<Integer> fetchPartitionCount() {
      requestCount++;
      return respondLater(partitions::size, createResponse());
    }

    @Override
    public boolean pollRecords(SourceOutput<Item> output) throws InvalidPositionException {
      if (!reachable) {
        return false;
      }
      for (Map.Entry<Integer, Integer> position : offsets.entrySet()) {
        checkOffset(position.getKey(), position.getValue(), identities.get(position.getKey()));
        List<Item> items = partitions.get(position.getKey());
        while (position.getValue() < items.size()
            && !output.shouldPausePartition(position.getKey())) {
          Item item = items.get(position.getValue());
          if (defersItems && output.shouldDeferRecord(position.getKey(), item.timestamp())) {
            break;
          }
          startIdentities.remove(position.getKey());
          var record = new SourceRecord();
          record.partition = position.getKey();
          record.offset = position.setValue(position.getValue() + 1);
          record.nextOffset = position.getValue();
          record.array = new byte[valueBytes];
          record.valueLength = heartbeatIds.contains(item.id()) ? -1 : valueBytes;
          if (hasTimestamps) {
            record.keyLength = -1;
            record.timestamp = item.timestamp();
          }
          if (!output.emitRecord(record, (_, _, _) -> item)) {
            return true;
          }
        }
      }
      return false;
    }

    @Override
    public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {}

    @Override
    public Runnable createCommitCallback() {
      long snapshotMillis = queue.getMillis();
      return () -> committedSnapshotMillis = snapshotMillis;
    }

    @Override
    public void close() {
      closed = true;
      responses.forEach(
          response ->
              response.completeExceptionally(new IllegalStateException("reader is closed")));
    }

    /** As with Kafka, closing the reader fails the result. */
    private <R> CompletableFuture<R> createResponse() {
      var response = new CompletableFuture<R>();
      responses.removeIf(CompletableFuture::isDone);
      responses.add(response);
      return response;
    }

    private void scheduleWakeUp() {
      queue.scheduleAfterMillis(
          POLL_INTERVAL_MILLIS,
          () -> {
            if (!closed) {
              wakeUp.run();
              scheduleWakeUp();
            }
          });
    }
  }
}

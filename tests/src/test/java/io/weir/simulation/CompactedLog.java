package io.weir.simulation;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.KeyDecoder;
import io.weir.api.connector.LogGaps;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.RetainedOffsets;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.connector.StartPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** A keyed log with transactions, from which a test removes records as Kafka would. */
final class CompactedLog implements Source<CompactedLog.Entry> {
  static final int PARTITION_COUNT = 2;

  /** The {@link Entry#id} of a tombstone. */
  static final int TOMBSTONE = -1;

  /** The {@link Entry#id} of an aborted record or a transaction marker, which no reader emits. */
  static final int INVISIBLE = -2;

  /** The {@link Entry#id} of a heartbeat. */
  static final int HEARTBEAT = -3;

  record Entry(int id, int key, long timestamp) {}

  /** All entries, also the removed ones. */
  final List<Entry> history = new ArrayList<>();

  boolean decodesKeys = true;

  /** True if a second read confirms all records, as in a first load of an unchanging log. */
  boolean confirmsRecords;

  /** Stands for the size limit of the {@link RetainedOffsets}. */
  int maxComparedOffsetCount = Integer.MAX_VALUE;

  /** The most records of one fetch. */
  int fetchSize = Integer.MAX_VALUE;

  private final EventQueue queue;
  private final List<TreeMap<Long, Entry>> partitions = List.of(new TreeMap<>(), new TreeMap<>());
  private final long[] startOffsets = new long[PARTITION_COUNT];
  private final long[] endOffsets = new long[PARTITION_COUNT];

  CompactedLog(EventQueue queue) {
    this.queue = queue;
  }

  void appendEntry(int id, int key) {
    var entry = new Entry(id, key, queue.getMillis());
    history.add(entry);
    int partition = key % PARTITION_COUNT;
    partitions.get(partition).put(endOffsets[partition]++, entry);
  }

  /** Cleans a random prefix of each partition, without its last record. */
  void compactLog(boolean expiresTombstones) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      long endOffset = endOffsets[partition] - 1 - queue.random.nextInt(4);
      var cleaned = partitions.get(partition).headMap(endOffset);
      var lastOffsets = new TreeMap<Integer, Long>();
      cleaned.values().removeIf(entry -> entry.id() <= INVISIBLE);
      cleaned.forEach((offset, entry) -> lastOffsets.put(entry.key(), offset));
      cleaned.keySet().retainAll(lastOffsets.values());
      cleaned.values().removeIf(entry -> expiresTombstones && entry.id() == TOMBSTONE);
    }
  }

  /** Removes all entries of {@code key} except the last one. */
  void compactKey(int key) {
    TreeMap<Long, Entry> entries = partitions.get(key % PARTITION_COUNT);
    List<Long> offsets =
        entries.keySet().stream().filter(offset -> entries.get(offset).key() == key).toList();
    offsets.subList(0, offsets.size() - 1).forEach(entries::remove);
  }

  /** Removes a random prefix. With {@code keepsKeys}, each key keeps its last record. */
  void truncateLog(boolean keepsKeys) {
    int partition = queue.random.nextInt(PARTITION_COUNT);
    TreeMap<Long, Entry> entries = partitions.get(partition);
    for (int count = queue.random.nextInt(8); count > 0 && entries.size() > 1; count--) {
      int key = entries.firstEntry().getValue().key();
      if (keepsKeys
          && entries.values().stream()
              .skip(1)
              .noneMatch(entry -> entry.key() == key && entry.id() >= TOMBSTONE)) {
        return;
      }
      startOffsets[partition] = entries.pollFirstEntry().getKey() + 1;
    }
  }

  @Override
  public Class<Entry> getRecordType() {
    return Entry.class;
  }

  @Override
  public KeyDecoder<Integer> getKeyDecoder() {
    return decodesKeys
        ? new KeyDecoder<>(Integer.class, (array, offset, _) -> (int) array[offset])
        : null;
  }

  @Override
  public int fetchPartitionCount() {
    return PARTITION_COUNT;
  }

  /** Supports only the earliest offsets. */
  @Override
  public List<OffsetRange> fetchStartRanges(StartPosition position) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(partition -> new OffsetRange(startOffsets[partition], endOffsets[partition]))
        .toList();
  }

  /** The timestamps ascend, so the first retained ones bound those of the removed entries. */
  @Override
  public long fetchMaxSkippedTime(
      List<Long> offsets, ToLongFunction<? super Entry> timeFunction, long latenessMillis) {
    return IntStream.range(0, PARTITION_COUNT)
        .filter(partition -> offsets.get(partition) > 0)
        .mapToLong(partition -> partitions.get(partition).firstEntry().getValue().timestamp())
        .reduce(Long.MIN_VALUE, Math::max);
  }

  @Override
  public SourceReader<Entry> createReader(ConnectorContext context, Runnable wakeUp) {
    return new Reader(wakeUp);
  }

  private final class Reader implements SourceReader<Entry> {
    private final Runnable wakeUp;
    private final Map<Integer, Long> offsets = new TreeMap<>();
    private final Map<Integer, LogGaps> openGaps = new TreeMap<>();
    private boolean reportsGaps;
    private boolean due;
    private boolean closed;

    Reader(Runnable wakeUp) {
      this.wakeUp = wakeUp;
      scheduleFetch();
    }

    @Override
    public void addPartition(int partition, long startOffset) {
      offsets.put(partition, Math.max(startOffset, startOffsets[partition]));
    }

    @Override
    public void requestGapReports(Map<Integer, LogGaps> earlierGaps) {
      openGaps.putAll(earlierGaps);
      reportsGaps = true;
    }

    @Override
    public boolean pollRecords(SourceOutput<Entry> output) {
      if (!due) {
        return false;
      }
      due = false;
      for (int partition : offsets.keySet()) {
        if (!output.shouldPausePartition(partition) && !fetchEntries(partition, output)) {
          break;
        }
      }
      return false;
    }

    @Override
    public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {}

    @Override
    public void close() {
      closed = true;
    }

    private boolean fetchEntries(int partition, SourceOutput<Entry> output) {
      long startOffset = offsets.get(partition);
      var fetched =
          partitions.get(partition).tailMap(startOffset).entrySet().stream()
              .limit(fetchSize)
              .toList();
      if (reportsGaps && !fetched.isEmpty()) {
        reportGaps(partition, startOffset, fetched.getLast().getKey(), output);
      }
      for (Map.Entry<Long, Entry> stored : fetched) {
        Entry entry = stored.getValue();
        offsets.put(partition, stored.getKey() + 1);
        if (entry.id() == INVISIBLE) {
          output.advanceOffset(partition, stored.getKey() + 1);
          continue;
        }
        var record = new SourceRecord();
        record.partition = partition;
        record.offset = stored.getKey();
        record.nextOffset = record.offset + 1;
        record.timestamp = entry.timestamp();
        record.array = new byte[] {(byte) entry.key()};
        record.keyLength = entry.id() == HEARTBEAT ? -1 : 1;
        record.valueLength = entry.id() < 0 ? -1 : 1;
        if (!output.emitRecord(record, (_, _, _) -> entry)) {
          return false;
        }
      }
      return true;
    }

    private void reportGaps(
        int partition, long startOffset, long lastOffset, SourceOutput<Entry> output) {
      long firstOffset = startOffset == startOffsets[partition] ? 0 : startOffset;
      List<Long> missing = new ArrayList<>();
      for (long offset = firstOffset; offset < lastOffset; offset++) {
        if (!partitions.get(partition).containsKey(offset)) {
          missing.add(offset);
        }
      }
      if (confirmsRecords) {
        firstOffset = 0;
      }
      if (!missing.isEmpty()) {
        var gaps =
            new LogGaps(
                missing.getFirst(),
                missing.getLast(),
                endOffsets[partition],
                firstOffset,
                findUniqueEndOffset(partition));
        openGaps.put(partition, gaps);
        output.reportGaps(partition, gaps);
      }
      if (openGaps.get(partition) instanceof LogGaps gaps && lastOffset + 1 >= gaps.endOffset()) {
        openGaps.remove(partition);
        reportRetainedOffsets(partition, gaps.intactOffset(), output);
      }
    }

    private void reportRetainedOffsets(int partition, long endOffset, SourceOutput<Entry> output) {
      long startOffset = Math.max(startOffsets[partition], endOffset - maxComparedOffsetCount);
      if (endOffset > startOffset) {
        var builder = new RetainedOffsets.Builder(startOffset, RetainedOffsets.MAX_BYTES);
        partitions
            .get(partition)
            .subMap(startOffset, endOffset)
            .keySet()
            .forEach(builder::addOffset);
        output.reportRetainedOffsets(
            partition,
            new RetainedOffsets(
                startOffset,
                endOffset,
                startOffset > startOffsets[partition],
                builder.buildOffsets(endOffset).blocks()));
      }
    }

    private long findUniqueEndOffset(int partition) {
      var keys = new HashSet<Integer>();
      for (Map.Entry<Long, Entry> stored : partitions.get(partition).entrySet()) {
        if (stored.getValue().id() >= TOMBSTONE && !keys.add(stored.getValue().key())) {
          return stored.getKey();
        }
      }
      return endOffsets[partition];
    }

    private void scheduleFetch() {
      queue.scheduleAfterMillis(
          1 + queue.random.nextInt(60),
          () -> {
            if (!closed) {
              due = true;
              wakeUp.run();
              scheduleFetch();
            }
          });
    }
  }
}

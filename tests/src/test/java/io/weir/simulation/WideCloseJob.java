package io.weir.simulation;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.IncrementalWriter;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.function.KeyedContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.io.ByteWriter;
import io.weir.api.state.ListSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

/**
 * Counts each key's records in speculated windows, between a live source and a sink with the delays
 * of Kafka. The sink checks that each result is right, committed and published once.
 */
final class WideCloseJob implements Job {
  static final int WINDOW_MILLIS = 10_000;
  static final int LATENESS_MILLIS = 4000;
  private static final int SPECULATION_MILLIS = 3600;
  private static final ListSpec<Long> HISTORY = new ListSpec<>("history", Long.class, 4);

  /** The window's index, the key, the count and the length of the padding. */
  private static final int RESULT_BYTES = 4 * Integer.BYTES;

  /** A chunk has one byte for this many bytes of padding. */
  private static final int COMPRESSION_FACTOR = 6;

  /** The time in which the destination takes the results of one close, on all shards at once. */
  private static final long CLOSE_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

  /** A source is busy for this share of the time, so it requests a checkpoint every 2 s. */
  private static final double SOURCE_BUSY_SHARE = 0.4;

  record Reading(int key, long timestamp) {}

  record Result(int windowIndex, int key, int count) {}

  /** By key, the bytes that follow a result before its compression. */
  IntUnaryOperator paddingBytes;

  /** The lead of the speculation, or 0 for none. */
  int speculationMillis = SPECULATION_MILLIS;

  /** Each key that is a multiple of this takes a millisecond to fire. 0 applies to none. */
  int keysPerFiringMilli;

  /** The reader of this partition fetches nothing. */
  int stalledPartition = -1;

  private final EventQueue queue;
  private final DelayModel delays;
  private final CommitHistory commits;
  private final WideCloseScenario.Shape shape;
  private final Map<Integer, SinkProgress> progressByShard = new HashMap<>();
  private final Map<Integer, Integer> publishedCounts = new HashMap<>();
  private final Map<Integer, BitSet> publishedKeysByWindow = new HashMap<>();
  private final Map<Integer, Long> publicationMillisByWindow = new HashMap<>();

  /** By window index and partition, when its first record at or after the due time was read. */
  private final Map<List<Integer>, Long> crossingMillis = new HashMap<>();

  WideCloseJob(
      EventQueue queue, DelayModel delays, CommitHistory commits, WideCloseScenario.Shape shape) {
    this.queue = queue;
    this.delays = delays;
    this.commits = commits;
    this.shape = shape;
    paddingBytes = _ -> shape.paddingBytes();
  }

  /** Returns the log time that closes the window, which is also the virtual time. */
  static long getDueMillis(int windowIndex) {
    return (windowIndex + 1L) * WINDOW_MILLIS + LATENESS_MILLIS;
  }

  /** Returns when the window's last result became visible, or null. */
  Long findPublicationMillis(int windowIndex) {
    return publicationMillisByWindow.get(windowIndex);
  }

  /** Returns when the last partition has read a record that closes the window. */
  long getCrossingMillis(int windowIndex) {
    return crossingMillis.entrySet().stream()
        .filter(entry -> entry.getKey().getFirst() == windowIndex)
        .mapToLong(Map.Entry::getValue)
        .max()
        .orElseThrow();
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    SourceStream<Reading> readings =
        graph.readFrom(
            "readings",
            new LiveSource(),
            EventTime.withinLogTime(
                    Reading::timestamp, Duration.ofMillis(LATENESS_MILLIS), Duration.ZERO)
                .withFixedPartitions()
                .withoutJumpConfirmation());
    readings.getRejects().discard();
    readings
        .keyBy(Integer.class, Reading::key)
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
        .aggregate(Aggregation.count())
        .process(
            "score",
            Result.class,
            WindowFunction.withSpeculation(Duration.ofMillis(speculationMillis), this::emitResult),
            HISTORY)
        .writeTo("windows", new DelayedSink());
  }

  private void emitResult(Window window, Long count, KeyedContext<Integer, Result> context) {
    if (keysPerFiringMilli > 0 && context.getKey() % keysPerFiringMilli == 0) {
      queue.addBusyMillis(1);
    }
    context.getState(HISTORY, 0).add(count);
    context.emit(
        new Result((int) (window.start() / WINDOW_MILLIS), context.getKey(), count.intValue()));
  }

  /** The records of all partitions are numbered in the order of their times. */
  private Reading createReading(int partition, long offset) {
    long index = offset * shape.sourceCount() + partition;
    return new Reading(
        (int) (index % shape.keyCount()), index * WINDOW_MILLIS / shape.countRecordsPerWindow());
  }

  private final class LiveSource implements Source<Reading> {
    @Override
    public Class<Reading> getRecordType() {
      return Reading.class;
    }

    @Override
    public int fetchPartitionCount() {
      return shape.sourceCount();
    }

    @Override
    public SourceReader<Reading> createReader(ConnectorContext context, Runnable wakeUp) {
      return new LiveReader(wakeUp);
    }
  }

  /** Each fetch returns the records that the brokers have replicated. */
  private final class LiveReader implements SourceReader<Reading> {
    private final Runnable wakeUp;
    private final Map<Integer, Long> offsets = new TreeMap<>();
    private long fetchIntervalMillis = 20;
    private long fetchedMillis;
    private boolean fetching;
    private double busyMillis;

    LiveReader(Runnable wakeUp) {
      this.wakeUp = wakeUp;
    }

    @Override
    public void addPartition(int partition, long startOffset) {
      offsets.put(partition, Math.max(0, startOffset));
    }

    @Override
    public void setFetchInterval(Duration interval) {
      fetchIntervalMillis = interval.toMillis();
    }

    @Override
    public boolean pollRecords(SourceOutput<Reading> output) {
      for (int partition : offsets.keySet()) {
        if (readPartition(partition, output)) {
          return true;
        }
      }
      if (!fetching) {
        fetching = true;
        queue.scheduleAfterMillis(Math.max(1, fetchIntervalMillis), this::completeFetch);
      }
      return false;
    }

    @Override
    public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {}

    @Override
    public void close() {}

    private void completeFetch() {
      fetching = false;
      if (!offsets.containsKey(stalledPartition)) {
        fetchedMillis = Math.max(fetchedMillis, queue.getMillis() - queue.random.nextInt(25, 46));
      }
      wakeUp.run();
    }

    /** Returns true if it has ended before the last fetched record. */
    private boolean readPartition(int partition, SourceOutput<Reading> output) {
      for (long offset = offsets.get(partition); ; offset++) {
        Reading reading = createReading(partition, offset);
        if (reading.timestamp() >= fetchedMillis
            || output.shouldPausePartition(partition)
            || output.shouldDeferRecord(partition, reading.timestamp())) {
          return false;
        }
        offsets.put(partition, offset + 1);
        recordCrossing(partition, offset, reading);
        var record = new SourceRecord();
        record.partition = partition;
        record.offset = offset;
        record.nextOffset = offset + 1;
        record.timestamp = reading.timestamp();
        record.logAppendTime = true;
        record.array = new byte[1];
        record.valueLength = 1;
        busyMillis +=
            SOURCE_BUSY_SHARE * WINDOW_MILLIS * shape.sourceCount() / shape.countRecordsPerWindow();
        if (!output.emitRecord(record, (_, _, _) -> reading)) {
          return true;
        }
        if (busyMillis >= 2) {
          queue.addBusyMillis((long) busyMillis);
          busyMillis %= 1;
          return true;
        }
      }
    }

    private void recordCrossing(int partition, long offset, Reading reading) {
      int windowIndex = (int) ((reading.timestamp() - LATENESS_MILLIS) / WINDOW_MILLIS) - 1;
      if (windowIndex >= 0
          && createReading(partition, offset - 1).timestamp() < getDueMillis(windowIndex)) {
        crossingMillis.put(List.of(windowIndex, partition), queue.getMillis());
      }
    }
  }

  private final class DelayedSink implements Sink<Result> {
    @Override
    public int getShardCount() {
      return shape.shardCount();
    }

    @Override
    public int fetchPartitionCount() {
      return 1;
    }

    @Override
    public SinkEncoder<Result> createEncoder() {
      return (result, output) -> {
        int length = paddingBytes.applyAsInt(result.key());
        output.writeBytes(
            ByteBuffer.allocate(RESULT_BYTES + length)
                .putInt(result.windowIndex())
                .putInt(result.key())
                .putInt(result.count())
                .putInt(length / COMPRESSION_FACTOR)
                .array());
        return result.key();
      };
    }

    /** A chunk ends with the event count at which it was finished. */
    @Override
    public ChunkBuilder createChunkBuilder(int partitionCount) {
      var chunk = new ByteWriter();
      return new ChunkBuilder() {
        @Override
        public void addRecord(byte[] array, int offset, int length) {
          chunk.writeBytes(
              array, offset, RESULT_BYTES + (length - RESULT_BYTES) / COMPRESSION_FACTOR);
        }

        @Override
        public byte[] finishChunk() {
          chunk.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(queue.getEventCount()).array());
          byte[] bytes = chunk.toByteArray();
          chunk.setPosition(0);
          return bytes;
        }
      };
    }

    @Override
    public SinkWriter claimShard(ConnectorContext context, int shardIndex, ShardClaim claim)
        throws IOException {
      delays.sleepNanos(3 * drawReplicationNanos());
      SinkProgress previous = progressByShard.get(shardIndex);
      var progress =
          new SinkProgress(
              context.jobSequence(),
              context.attempt(),
              claim.resolveSequence(previous, _ -> previous),
              claim.createMetadata());
      progressByShard.put(shardIndex, progress);
      return new DelayedWriter(shardIndex, progress);
    }
  }

  private long drawReplicationNanos() {
    return delays.drawNanos(35, 100);
  }

  private final class DelayedWriter implements IncrementalWriter {
    private final int shardIndex;
    private final List<byte[]> written = new ArrayList<>();
    private SinkProgress progress;

    DelayedWriter(int shardIndex, SinkProgress claimed) {
      this.shardIndex = shardIndex;
      progress = claimed;
    }

    @Override
    public long getPublishedSequence() {
      return progress.sequence();
    }

    @Override
    public boolean appendChunks(List<byte[]> chunks, long lastSequence, Duration timeout) {
      writeChunks(chunks);
      return true;
    }

    @Override
    public void discardChunks() {
      delays.sleepNanos(drawReplicationNanos());
      written.clear();
    }

    @Override
    public void announceChunk(byte[] chunk, long sequence) {}

    @Override
    public void announceCommit(long sequence) {}

    @Override
    public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
      if (written.isEmpty()) {
        writeChunks(chunks);
      }
      // The end of the transaction, and then its markers.
      delays.sleepNanos(drawReplicationNanos() + drawReplicationNanos());
      if (progressByShard.get(shardIndex).attempt() != progress.attempt()) {
        throw new IOException("another writer has opened");
      }
      written.forEach(WideCloseJob.this::checkChunk);
      int count = Math.min(written.size(), chunks.size());
      progress = progress.withSequence(progress.sequence() + written.size());
      progressByShard.put(shardIndex, progress);
      written.clear();
      if (count < chunks.size()) {
        publishChunks(chunks.subList(count, chunks.size()), lastSequence);
      }
    }

    @Override
    public void close() {}

    private void writeChunks(List<byte[]> chunks) {
      written.addAll(chunks);
      long resultCount = chunks.stream().mapToLong(chunk -> parseChunk(chunk).size()).sum();
      if (resultCount > 0) {
        delays.sleepNanos(
            drawReplicationNanos()
                + CLOSE_WRITE_NANOS * resultCount * shape.shardCount() / shape.keyCount());
      }
    }
  }

  private static List<Result> parseChunk(byte[] chunk) {
    var results = new ArrayList<Result>();
    ByteBuffer buffer = ByteBuffer.wrap(chunk);
    while (buffer.remaining() > Long.BYTES) {
      results.add(new Result(buffer.getInt(), buffer.getInt(), buffer.getInt()));
      int paddingLength = buffer.getInt();
      buffer.position(buffer.position() + paddingLength);
    }
    return results;
  }

  private void checkChunk(byte[] chunk) {
    if (ByteBuffer.wrap(chunk).getLong(chunk.length - Long.BYTES)
        > commits.getCommittedEventCount()) {
      queue.reportViolation(
          "P2: a chunk is visible, and was staged after committed checkpoint="
              + commits.getCommittedId());
    }
    for (Result result : parseChunk(chunk)) {
      BitSet keys = publishedKeysByWindow.computeIfAbsent(result.windowIndex(), _ -> new BitSet());
      if (keys.get(result.key())
          || result.count() != shape.recordsPerKey()
          || queue.getMillis() < getDueMillis(result.windowIndex())) {
        queue.reportViolation("P2: " + result + " is a duplicate, wrong or early");
      }
      keys.set(result.key());
      if (publishedCounts.merge(result.windowIndex(), 1, Integer::sum) == shape.keyCount()) {
        publicationMillisByWindow.put(result.windowIndex(), queue.getMillis());
      }
    }
  }
}

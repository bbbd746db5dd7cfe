package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.CoGroupFunction;
import io.weir.api.function.JoinFunction;
import io.weir.api.function.KeyedContext;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.protocol.format.FormatVersion;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.operator.window.SegmentMerge.SegmentRecords;
import io.weir.runtime.plan.StateCatalog;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.keyed.EntryBatch;
import io.weir.state.memory.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Panes with the records of one or two ports. */
abstract sealed class RecordPanes implements Panes {
  /** One call for each key, with the records of both ports. */
  static final class Grouped extends RecordPanes {
    private final CoGroupFunction<Object, Object, Object, Object> function;

    Grouped(KeyedSetup setup, Operation.GroupWindows<Object, Object, Object, Object> operation) {
      super(setup, operation.windows());
      function = operation.function();
    }

    @Override
    long prepareCalls(StateKey key) {
      return 1;
    }

    @Override
    public void callFunction(Window window, long callIndex, KeyedContext<Object, Object> context) {
      List<Object> left = decodeRecords(0, loaded.get(0));
      List<Object> right = ports.size() == 1 ? new ArrayList<>() : decodeRecords(1, loaded.get(1));
      loaded.forEach(List::clear);
      function.processWindow(window, left, right, context);
    }
  }

  /** One call for each pair, so that a key with many pairs spans slices and checkpoints. */
  static final class Joined extends RecordPanes {
    private static final long MERGE_BUFFER_BYTES = Runtime.getRuntime().maxMemory() / 128;

    private final JoinFunction<Object, Object, Object> function;
    private final List<RecordSegments> segments;
    private final JobStorage storage;

    /** By port, the loaded key's references to its segments. */
    private final List<List<byte[]>> references = List.of(new ArrayList<>(), new ArrayList<>());

    private @Nullable Side left;
    private @Nullable Side right;

    /** One key's records on one port. */
    private interface Side {
      long getRecordCount();

      /** Returns true once {@link #getRecord} can return that record. */
      default boolean seekRecord(long recordIndex) {
        return true;
      }

      Object getRecord(long recordIndex);

      default void releaseBlobs() {}
    }

    /** The records of a key's own lists and of its segments, in one order. */
    private final class MergedSide implements Side {
      final Codec<Object> codec;
      final SegmentMerge merge;
      long decodedIndex = -1;
      @Nullable Object decodedRecord;

      MergedSide(int port, StateKey key, List<byte[]> references) {
        codec = ports.get(port).codec;
        var ownRecords =
            new SegmentRecords(
                new SortedRecords(loaded.get(port), codec, _ -> {}),
                loaded.get(port).stream().mapToLong(list -> list.length).sum());
        merge =
            new SegmentMerge(
                references.size() + 1,
                index ->
                    index == 0 ? ownRecords : readRecords(port, key, references.get(index - 1)),
                storage::createBlob,
                MERGE_BUFFER_BYTES);
      }

      @Override
      public long getRecordCount() {
        return merge.countRecords();
      }

      @Override
      public boolean seekRecord(long recordIndex) {
        return merge.seekRecord(recordIndex);
      }

      @Override
      public Object getRecord(long recordIndex) {
        if (recordIndex != decodedIndex) {
          decodedRecord = codec.fromBytes(merge.getValue());
          decodedIndex = recordIndex;
        }
        return requireNonNull(decodedRecord);
      }

      @Override
      public void releaseBlobs() {
        merge.releaseBlobs();
      }

      private SegmentRecords readRecords(int port, StateKey key, byte[] reference) {
        ByteReader list = segments.get(port).readSegment(key, reference);
        byte[] bytes = list.readBytes(list.getRemaining());
        return new SegmentRecords(new SortedSegment(bytes), bytes.length);
      }
    }

    /**
     * The records of a key without segments. If one of its segments has format 4, they all follow,
     * one after the other, since a stored call index can refer to that order.
     */
    private final class ConcatenatedSide implements Side {
      final int port;
      final StateKey key;
      final List<byte[]> references;
      final List<Object> ownRecords;

      /** The index of each segment's first record. */
      final long[] starts;

      long recordCount;
      int blockIndex = -1;
      List<Object> block = List.of();

      ConcatenatedSide(int port, StateKey key, List<byte[]> references) {
        this.port = port;
        this.key = key;
        this.references = references;
        ownRecords = decodeRecords(port, loaded.get(port));
        starts = new long[references.size()];
        recordCount = ownRecords.size();
        for (int index = 0; index < starts.length; index++) {
          starts[index] = recordCount;
          byte[] segment = readSegment(index);
          recordCount += Entry.countElements(segment, 0, segment.length);
        }
      }

      @Override
      public long getRecordCount() {
        return recordCount;
      }

      @Override
      public Object getRecord(long recordIndex) {
        if (recordIndex < ownRecords.size()) {
          return ownRecords.get((int) recordIndex);
        }
        if (blockIndex < 0
            || recordIndex < starts[blockIndex]
            || recordIndex >= starts[blockIndex] + block.size()) {
          int found = Arrays.binarySearch(starts, recordIndex);
          blockIndex = found >= 0 ? found : -found - 2;
          block = decodeRecords(port, List.of(readSegment(blockIndex)));
        }
        return block.get((int) (recordIndex - starts[blockIndex]));
      }

      private byte[] readSegment(int index) {
        byte[] reference = references.get(index);
        var elements = new ByteWriter();
        ports
            .get(port)
            .visitRecords(
                segments.get(port).readSegment(key, reference),
                (timestamp, input) -> {
                  if (RecordSegments.isOrdered(reference)) {
                    var _ = input.readVarInt();
                  }
                  writeElement(timestamp, input, elements);
                });
        return elements.toByteArray();
      }
    }

    Joined(KeyedSetup setup, Operation.JoinWindows<Object, Object, Object> operation) {
      super(setup, operation.windows());
      function = operation.function();
      storage = setup.context().storage();
      segments =
          List.of(
              new RecordSegments(setup, 0, ports.get(0)),
              new RecordSegments(setup, 1, ports.get(1)));
    }

    @Override
    void storeRecord(
        int port, long pane, StateKey key, long timestamp, ByteReader value, int valueLength) {
      segments.get(port).appendRecord(pane, key, timestamp, value, valueLength);
    }

    @Override
    public void removePanesBelow(long limit) {
      super.removePanesBelow(limit);
      segments.forEach(port -> port.removePanesBelow(limit));
    }

    @Override
    public void releaseKey() {
      super.releaseKey();
      references.forEach(List::clear);
      if (left != null) {
        left.releaseBlobs();
      }
      if (right != null) {
        right.releaseBlobs();
      }
      left = null;
      right = null;
    }

    @Override
    byte[] copyRecords(int port, ByteReader list) {
      var records = new ByteWriter(list.getRemaining());
      ports
          .get(port)
          .visitRecords(
              list,
              (timestamp, value) -> {
                if (timestamp == RecordSegments.REFERENCE) {
                  references.get(port).add(value.readBytes(value.getRemaining()));
                } else {
                  writeElement(timestamp, value, records);
                }
              });
      return records.toByteArray();
    }

    @Override
    long prepareCalls(StateKey key) {
      if (loaded.get(0).isEmpty() || loaded.get(1).isEmpty()) {
        return 0;
      }
      left = createSide(0, key);
      right = createSide(1, key);
      loaded.forEach(List::clear);
      return Math.multiplyExact(left.getRecordCount(), right.getRecordCount());
    }

    @Override
    public boolean prepareCall(long callIndex) {
      long rightCount = requireNonNull(right).getRecordCount();
      return requireNonNull(left).seekRecord(callIndex / rightCount)
          && right.seekRecord(callIndex % rightCount);
    }

    @Override
    public void callFunction(Window window, long callIndex, KeyedContext<Object, Object> context) {
      long rightCount = requireNonNull(right).getRecordCount();
      function.joinRecords(
          requireNonNull(left).getRecord(callIndex / rightCount),
          right.getRecord(callIndex % rightCount),
          context);
    }

    private Side createSide(int port, StateKey key) {
      List<byte[]> sorted = references.get(port);
      sorted.sort(Arrays::compare);
      return !sorted.isEmpty() && sorted.stream().allMatch(RecordSegments::isOrdered)
          ? new MergedSide(port, key, sorted)
          : new ConcatenatedSide(port, key, sorted);
    }

    private static void writeElement(long timestamp, ByteReader value, ByteWriter list) {
      list.writeVarInt(Long.BYTES + value.getRemaining());
      list.writeLong(timestamp);
      list.writeBytes(value.getArray(), value.getPosition(), value.getRemaining());
    }
  }

  /** For all panes and ports of a key. A call holds its lists once encoded and once decoded. */
  private static final long MAX_LOADED_BYTES =
      Math.min(Integer.MAX_VALUE, Runtime.getRuntime().maxMemory() / 4);

  /** What an element counts toward that limit beside its encoding, since it becomes an object. */
  private static final int ELEMENT_OVERHEAD_BYTES = 12;

  private static final int MAX_PRINTED_KEY_LENGTH = 100;

  final List<RecordLists> ports;

  /** By port, the parts of the current key's lists. */
  final List<List<byte[]>> loaded = List.of(new ArrayList<>(), new ArrayList<>());

  private final KeyedSetup setup;
  private long loadedBytes;
  private long loadedElementCount;
  private ByteWriter buffer = new ByteWriter();
  private final ByteReader reader = new ByteReader();

  RecordPanes(KeyedSetup setup, Windows.Aligned windows) {
    this.setup = setup;
    ports =
        IntStream.range(0, setup.getPortCount())
            .mapToObj(
                port ->
                    new RecordLists(
                        setup,
                        port,
                        name -> PaneTable.openWindows(setup, name, Integer.MAX_VALUE, windows)))
            .toList();
  }

  @Override
  public final List<PaneTable> getTables() {
    return ports.stream().map(lists -> lists.table).toList();
  }

  @Override
  public final void storeRecords(int port, PaneBatch batch) {
    EntryBatch entries = batch.entries;
    long pane = batch.getPane();
    ports.get(port).table.unpacked.prefetchMemory(pane, entries.hashes, entries.getCount());
    // Format 4 would give the same call index another pair of records.
    boolean storesPositions = FormatVersion.isActive(5);
    while (entries.advance()) {
      ByteReader value = entries.getValue();
      buffer.setPosition(0);
      buffer.writeBytes(value.getArray(), value.getPosition(), value.getRemaining());
      if (storesPositions) {
        batch.writePosition(buffer);
      }
      reader.wrapRange(buffer.getArray(), 0, buffer.getPosition());
      storeRecord(port, pane, entries.getKey(), batch.getTimestamp(), reader, value.getRemaining());
    }
    buffer = ScratchBuffers.recycleBuffer(buffer);
    ScratchBuffers.releaseArray(reader);
  }

  void storeRecord(
      int port, long pane, StateKey key, long timestamp, ByteReader value, int valueLength) {
    ports.get(port).appendRecord(pane, key, timestamp, value);
  }

  @Override
  public final void storeEntry(int port, long pane, StateKey key, ByteReader list) {
    RecordLists lists = ports.get(port);
    lists.visitRecords(list, (timestamp, value) -> lists.appendRecord(pane, key, timestamp, value));
  }

  @Override
  public void releaseKey() {
    loaded.forEach(List::clear);
    loadedBytes = 0;
    loadedElementCount = 0;
  }

  @Override
  public final void loadEntry(int port, StateKey key, ByteReader list) {
    loadedBytes += list.getRemaining();
    loadedElementCount +=
        Entry.countElements(
            list.getArray(), list.getPosition(), list.getPosition() + list.getRemaining());
    long sizeBytes = loadedBytes + ELEMENT_OVERHEAD_BYTES * loadedElementCount;
    if (sizeBytes > MAX_LOADED_BYTES) {
      loaded.forEach(List::clear);
      throw new IllegalStateException(
          "cannot read a list of key=%s in the window with endMillis=%d, with at least elementCount=%d and sizeBytes=%d: with %d bytes more for each element, it exceeds maxReadBytes=%d, a quarter of the heap up to 2 GiB; raise --worker-memory, or aggregate the records"
              .formatted(
                  describeKey(key),
                  setup.context().record().timestamp + 1,
                  loadedElementCount,
                  loadedBytes,
                  ELEMENT_OVERHEAD_BYTES,
                  MAX_LOADED_BYTES));
    }
    LargeValueBudget.extendReservation((int) sizeBytes);
    loaded.get(port).add(copyRecords(port, list));
  }

  @Override
  public final long finishKey(StateKey key) {
    LargeValueBudget.finishExtension();
    return prepareCalls(key);
  }

  /** Like {@link #finishKey}. */
  abstract long prepareCalls(StateKey key);

  /** Returns the elements of {@code list} that are records. */
  byte[] copyRecords(int port, ByteReader list) {
    return list.readBytes(list.getRemaining());
  }

  final List<Object> decodeRecords(int port, List<byte[]> lists) {
    return SortedRecords.decodeLists(lists, ports.get(port).codec);
  }

  private String describeKey(StateKey key) {
    String text =
        Codecs.forType(StateCatalog.getKey(setup.node(), 0).type())
            .readValue(new ByteReader().wrapRange(key.array, key.offset, key.length))
            .toString();
    return text.substring(0, Math.min(text.length(), MAX_PRINTED_KEY_LENGTH));
  }
}

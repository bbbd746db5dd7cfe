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
import io.weir.protocol.format.FormatVersion;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.operator.window.SegmentMerge.EncodedRecord;
import io.weir.state.ScratchBuffers;
import io.weir.state.StateKey;
import io.weir.state.keyed.EntryBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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
    public long finishKey(StateKey key) {
      return 1;
    }

    @Override
    public void callFunction(Window window, long callIndex, KeyedContext<Object, Object> context) {
      function.processWindow(
          window, decodeRecords(0, loaded.get(0)), decodeRecords(1, loaded.get(1)), context);
    }
  }

  /** One call for each pair, so that a key with many pairs spans slices and checkpoints. */
  static final class Joined extends RecordPanes {
    private static final long MERGE_BUFFER_BYTES = Runtime.getRuntime().maxMemory() / 128;

    private final JoinFunction<Object, Object, Object> function;
    private final List<RecordSegments> segments;
    private @Nullable Side left;
    private @Nullable Side right;

    /** One key's records on one port. */
    private interface Side {
      long getRecordCount();

      Object getRecord(long recordIndex);
    }

    /** The records of a key's own lists and of its segments, in one order. */
    private final class MergedSide implements Side {
      final Codec<Object> codec;
      final SegmentMerge merge;
      final long recordCount;
      long decodedIndex = -1;
      @Nullable Object decodedRecord;

      MergedSide(int port, StateKey key, List<Element> ownElements, List<Element> references) {
        codec = ports.get(port).codec;
        List<EncodedRecord> ownRecords =
            ownElements.stream().map(this::splitElement).sorted(EncodedRecord.ORDER).toList();
        merge =
            new SegmentMerge(
                references.size() + 1,
                index ->
                    index == 0 ? ownRecords : readRecords(port, key, references.get(index - 1)),
                MERGE_BUFFER_BYTES);
        recordCount = merge.countRecords();
      }

      @Override
      public long getRecordCount() {
        return recordCount;
      }

      @Override
      public Object getRecord(long recordIndex) {
        if (recordIndex != decodedIndex) {
          decodedRecord = codec.fromBytes(merge.readValue(recordIndex));
          decodedIndex = recordIndex;
        }
        return requireNonNull(decodedRecord);
      }

      private EncodedRecord splitElement(Element element) {
        var input = new ByteReader(element.value());
        var _ = codec.readValue(input);
        byte[] value = Arrays.copyOf(element.value(), input.getPosition());
        return new EncodedRecord(element.timestamp(), input.readBytes(input.getRemaining()), value);
      }

      private List<EncodedRecord> readRecords(int port, StateKey key, Element reference) {
        ByteReader list = segments.get(port).readSegment(key, reference.value());
        return new SortedSegment(list.readBytes(list.getRemaining()));
      }
    }

    /**
     * The records of a key without segments. If one of its segments has format 4, they all follow,
     * one after the other, since a stored call index can refer to that order.
     */
    private final class ConcatenatedSide implements Side {
      final int port;
      final StateKey key;
      final List<Element> references;
      final List<Object> ownRecords;

      /** The index of each segment's first record. */
      final long[] starts;

      long recordCount;
      int blockIndex = -1;
      List<Object> block = List.of();

      ConcatenatedSide(
          int port, StateKey key, List<Element> ownElements, List<Element> references) {
        this.port = port;
        this.key = key;
        this.references = references;
        ownRecords = decodeRecords(port, ownElements);
        starts = new long[references.size()];
        recordCount = ownRecords.size();
        for (int index = 0; index < starts.length; index++) {
          starts[index] = recordCount;
          recordCount += readSegment(index).size();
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
          block = decodeRecords(port, readSegment(blockIndex));
        }
        return block.get((int) (recordIndex - starts[blockIndex]));
      }

      private List<Element> readSegment(int index) {
        byte[] reference = references.get(index).value();
        var elements = new ArrayList<Element>();
        ports
            .get(port)
            .visitRecords(
                segments.get(port).readSegment(key, reference),
                (timestamp, input) -> {
                  if (RecordSegments.isOrdered(reference)) {
                    var _ = input.readVarInt();
                  }
                  elements.add(new Element(timestamp, input.readBytes(input.getRemaining())));
                });
        return elements;
      }
    }

    Joined(KeyedSetup setup, Operation.JoinWindows<Object, Object, Object> operation) {
      super(setup, operation.windows());
      function = operation.function();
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
    public void startKey() {
      super.startKey();
      left = null;
      right = null;
    }

    @Override
    public long finishKey(StateKey key) {
      if (loaded.get(0).isEmpty() || loaded.get(1).isEmpty()) {
        return 0;
      }
      left = createSide(0, key);
      right = createSide(1, key);
      return Math.multiplyExact(left.getRecordCount(), right.getRecordCount());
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
      Map<Boolean, List<Element>> groups =
          loaded.get(port).stream()
              .collect(
                  Collectors.partitioningBy(
                      element -> element.timestamp() == RecordSegments.REFERENCE));
      List<Element> references =
          requireNonNull(groups.get(true)).stream().sorted(REFERENCE_ORDER).toList();
      List<Element> ownElements = requireNonNull(groups.get(false));
      return !references.isEmpty()
              && references.stream().allMatch(element -> RecordSegments.isOrdered(element.value()))
          ? new MergedSide(port, key, ownElements, references)
          : new ConcatenatedSide(port, key, ownElements, references);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Element(long timestamp, byte[] value) {}

  /** The element's position follows {@code valueLength} bytes. Format 4 has stored none. */
  private record DecodedElement(Element element, Object value, int valueLength) {
    /** Independent of the order of arrival. The value decides only between equal positions. */
    int compareOrder(DecodedElement other) {
      if (element.timestamp() != other.element.timestamp()) {
        return Long.compare(element.timestamp(), other.element.timestamp());
      }
      byte[] left = element.value();
      byte[] right = other.element.value();
      int order =
          Arrays.compareUnsigned(
              left, valueLength, left.length, right, other.valueLength, right.length);
      return order != 0 ? order : Arrays.compare(left, right);
    }
  }

  private static final Comparator<Element> REFERENCE_ORDER =
      Comparator.comparing(Element::value, Arrays::compare);

  final List<RecordLists> ports;
  final List<List<Element>> loaded = List.of(new ArrayList<>(), new ArrayList<>());
  private ByteWriter buffer = new ByteWriter();
  private final ByteReader reader = new ByteReader();

  RecordPanes(KeyedSetup setup, Windows.Aligned windows) {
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
  public void startKey() {
    loaded.forEach(List::clear);
  }

  @Override
  public final void loadEntry(int port, ByteReader list) {
    List<Element> elements = loaded.get(port);
    ports
        .get(port)
        .visitRecords(
            list,
            (timestamp, value) ->
                elements.add(new Element(timestamp, value.readBytes(value.getRemaining()))));
  }

  final List<Object> decodeRecords(int port, List<Element> elements) {
    var decoded = new ArrayList<DecodedElement>(elements.size());
    for (Element element : elements) {
      var input = new ByteReader(element.value());
      Object value = ports.get(port).codec.readValue(input);
      decoded.add(new DecodedElement(element, value, input.getPosition()));
    }
    decoded.sort(DecodedElement::compareOrder);
    var records = new ArrayList<>(decoded.size());
    decoded.forEach(element -> records.add(element.value()));
    return records;
  }
}

package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.CoGroupFunction;
import io.weir.api.function.JoinFunction;
import io.weir.api.function.KeyedContext;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.state.StateKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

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
    public long finishKey() {
      return 1;
    }

    @Override
    public void callFunction(Window window, long callIndex, KeyedContext<Object, Object> context) {
      function.processWindow(window, decodeRecords(0), decodeRecords(1), context);
    }
  }

  /** One call for each pair, so that a key with many pairs spans slices and checkpoints. */
  static final class Joined extends RecordPanes {
    private final JoinFunction<Object, Object, Object> function;
    private List<Object> left = List.of();
    private List<Object> right = List.of();

    Joined(KeyedSetup setup, Operation.JoinWindows<Object, Object, Object> operation) {
      super(setup, operation.windows());
      function = operation.function();
    }

    @Override
    public long finishKey() {
      boolean matches = hasRecords(0) && hasRecords(1);
      left = matches ? decodeRecords(0) : List.of();
      right = matches ? decodeRecords(1) : List.of();
      return (long) left.size() * right.size();
    }

    @Override
    public void callFunction(Window window, long callIndex, KeyedContext<Object, Object> context) {
      function.joinRecords(
          left.get((int) (callIndex / right.size())),
          right.get((int) (callIndex % right.size())),
          context);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Element(long timestamp, byte[] value) {}

  /** Independent of the order of arrival. */
  private static final Comparator<Element> ORDER =
      (left, right) ->
          left.timestamp() != right.timestamp()
              ? Long.compare(left.timestamp(), right.timestamp())
              : Arrays.compare(left.value(), right.value());

  private final List<RecordLists> ports;
  private final List<List<Element>> loaded = List.of(new ArrayList<>(), new ArrayList<>());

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
  public final void storeRecord(
      int port, long pane, StateKey key, long timestamp, ByteReader value) {
    ports.get(port).appendRecord(pane, key, timestamp, value);
  }

  @Override
  public final void storeEntry(int port, long pane, StateKey key, ByteReader list) {
    RecordLists lists = ports.get(port);
    lists.visitRecords(list, (timestamp, value) -> lists.appendRecord(pane, key, timestamp, value));
  }

  @Override
  public final void startKey() {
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

  final boolean hasRecords(int port) {
    return !loaded.get(port).isEmpty();
  }

  final List<Object> decodeRecords(int port) {
    List<Element> elements = loaded.get(port);
    elements.sort(ORDER);
    var records = new ArrayList<>(elements.size());
    for (Element element : elements) {
      records.add(ports.get(port).codec.fromBytes(element.value()));
    }
    return records;
  }
}

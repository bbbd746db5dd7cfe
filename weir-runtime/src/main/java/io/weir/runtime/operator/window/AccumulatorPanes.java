package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.api.function.KeyedContext;
import io.weir.api.function.WindowFunction;
import io.weir.api.graph.Operation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.Codec;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.MergeOperator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Panes with one accumulator for each key. */
final class AccumulatorPanes implements Panes {
  private final PaneTable table;
  private final Codec<Object> codec;
  private final BinaryOperator<Object> mergeAccumulators;
  private final WindowFunction<Object, Object, Object> function;
  private final MergeOperator merger;
  private @Nullable Object accumulator;

  AccumulatorPanes(
      KeyedSetup setup,
      Windows.Aligned windows,
      Operation.AggregateWindows<Object, Object, Object> operation) {
    String name = windows instanceof Windows.Sliding ? "panes" : "windows";
    table = PaneTable.openWindows(setup, name, KeyedStore.NO_LIST, windows);
    codec = setup.createValueCodec(0);
    mergeAccumulators = operation.aggregation().mergeAccumulators();
    merger = new AccumulatorMerger(codec, operation.aggregation());
    function = operation.function();
  }

  @Override
  public List<PaneTable> getTables() {
    return List.of(table);
  }

  @Override
  public void storeRecords(int port, PaneBatch batch) {
    table.mergeValues(batch.getPane(), batch.entries, merger);
  }

  @Override
  public void storeEntry(int port, long pane, StateKey key, ByteReader value) {
    table.mergeValue(pane, key, value, merger);
  }

  @Override
  public OptionalLong getPrefetchNamespace(Window window) {
    return function.getPrefetchNamespace(window);
  }

  /** Calls the function for a key that has only the entry {@code value} in {@code window}. */
  void fireEntry(Window window, ByteReader value, KeyedContext<Object, Object> context) {
    function.processWindow(window, codec.readValue(value), context);
  }

  @Override
  public void releaseKey() {
    accumulator = null;
  }

  @Override
  public void loadEntry(int port, StateKey key, ByteReader value) {
    Object addition = codec.readValue(value);
    accumulator =
        accumulator == null
            ? addition
            : AccumulatorMerger.mergeObjects(mergeAccumulators, accumulator, addition);
  }

  @Override
  public long finishKey(StateKey key) {
    return 1;
  }

  @Override
  public void callFunction(Window window, long callIndex, KeyedContext<Object, Object> context) {
    function.processWindow(window, requireNonNull(accumulator), context);
  }
}

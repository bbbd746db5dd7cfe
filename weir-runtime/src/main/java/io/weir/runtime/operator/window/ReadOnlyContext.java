package io.weir.runtime.operator.window;

import io.weir.api.OutputTag;
import io.weir.api.function.KeyedContext;
import io.weir.api.state.ListSpec;
import io.weir.api.state.ListState;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.api.state.StateSpec;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The context of an early function. Its calls depend on arrival order, so it writes no state. */
record ReadOnlyContext(KeyedContext<Object, Object> context)
    implements KeyedContext<Object, Object> {
  @Override
  public <V> ValueState<V> getState(ValueSpec<V> spec, long namespace) {
    ValueState<V> state = context.getState(spec, namespace);
    return new ValueState<>() {
      @Override
      public @Nullable V get() {
        return state.get();
      }

      @Override
      public void set(V value) {
        throw createRefusal(spec);
      }

      @Override
      public void clear() {
        throw createRefusal(spec);
      }
    };
  }

  @Override
  public <V> ListState<V> getState(ListSpec<V> spec, long namespace) {
    ListState<V> state = context.getState(spec, namespace);
    return new ListState<>() {
      @Override
      public List<V> get() {
        return state.get();
      }

      @Override
      public void add(V element) {
        throw createRefusal(spec);
      }

      @Override
      public void clear() {
        throw createRefusal(spec);
      }
    };
  }

  @Override
  public <M, V> MapState<M, V> getState(MapSpec<M, V> spec, long namespace) {
    MapState<M, V> state = context.getState(spec, namespace);
    return new MapState<>() {
      @Override
      public @Nullable V get(M key) {
        return state.get(key);
      }

      @Override
      public int size() {
        return state.size();
      }

      @Override
      public Map<M, V> toMap() {
        return state.toMap();
      }

      @Override
      public void put(M key, V value) {
        throw createRefusal(spec);
      }

      @Override
      public void remove(M key) {
        throw createRefusal(spec);
      }

      @Override
      public void clear() {
        throw createRefusal(spec);
      }
    };
  }

  @Override
  public Object getKey() {
    return context.getKey();
  }

  @Override
  public void emit(Object result) {
    context.emit(result);
  }

  @Override
  public <S> void emit(OutputTag<S> tag, S result) {
    context.emit(tag, result);
  }

  @Override
  public long getTimestamp() {
    return context.getTimestamp();
  }

  @Override
  public int getPartition() {
    return context.getPartition();
  }

  @Override
  public long getOffset() {
    return context.getOffset();
  }

  @Override
  public int getTaskIndex() {
    return context.getTaskIndex();
  }

  private static IllegalStateException createRefusal(StateSpec spec) {
    return new IllegalStateException(
        "earlyFunction cannot write state %s, since its calls depend on the arrival order: write it in finalFunction"
            .formatted(spec.name()));
  }
}

package io.weir.runtime.operator.keyed;

import io.weir.api.function.KeyedContext;
import io.weir.api.graph.Node;
import io.weir.api.io.ByteReader;
import io.weir.api.io.Codec;
import io.weir.api.state.ListSpec;
import io.weir.api.state.ListState;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.api.state.StateSpec;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.codec.Codecs;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.plan.StateCatalog;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The context of a keyed function: its outputs, its current key and that key's declared state. */
public class KeyedEmitter extends Emitter implements KeyedContext<Object, Object> {
  private static final int DELETIONS_PER_CALL = 16;

  private final Codec<?> keyCodec;
  private final ClearedMaps[] clearedMaps;
  private final StateAccess<?>[] accesses;
  private final ByteReader keyReader = new ByteReader();
  private StateKey key = new StateKey();

  public KeyedEmitter(
      OperatorContext context,
      Node node,
      List<StateSpec> specs,
      KeyedStore store,
      Targets targets) {
    super(context.record(), targets);
    this.keyCodec = Codecs.forType(StateCatalog.getKey(node, 0).type());
    this.accesses =
        specs.stream()
            .map(spec -> createAccess(context, store, spec))
            .toArray(StateAccess<?>[]::new);
    for (String name : StateCatalog.listDroppedStates(context.vertex())) {
      store.getTable(name, KeyedStore.NO_LIST).removeNamespacesBelow(StateTable.NO_NAMESPACE);
      store
          .getTable(ClearedMaps.getTableName(name), KeyedStore.NO_LIST)
          .removeNamespacesBelow(StateTable.NO_NAMESPACE);
    }
    this.clearedMaps =
        Arrays.stream(accesses)
            .filter(access -> access.spec instanceof MapSpec)
            .map(StateAccess::getClearedMaps)
            .toArray(ClearedMaps[]::new);
  }

  /** Sets the key for the next call of the function, and deletes a part of any cleared maps. */
  public final void setKey(StateKey key) {
    this.key = key;
    for (ClearedMaps maps : clearedMaps) {
      maps.deleteMappings(DELETIONS_PER_CALL);
    }
  }

  /** Sends the writes of all states, which must not be maps, to {@code writes}, or ends that. */
  public final void deferWrites(@Nullable DeferredWrites writes) {
    for (int index = 0; index < accesses.length; index++) {
      accesses[index].deferWrites(writes, index);
    }
  }

  /** Applies what {@link DeferredWrites#finishCall} has written for {@code callKey}. */
  public final void applyWrites(StateKey callKey, ByteReader writes) {
    DeferredWrites.applyCall(writes, callKey, accesses);
  }

  final StateKey getKeyBytes() {
    return key;
  }

  /** Calls {@link StateTable#prefetchEntries} for each state, and returns true if all do. */
  final boolean prefetchState(long[] hashes, int count) {
    boolean ready = true;
    for (StateAccess<?> access : accesses) {
      ready &= access.table.prefetchEntries(0, hashes, count);
    }
    return ready;
  }

  /** Calls {@link StateTable#prefetchMemory} for each state. */
  final void prefetchMemory(long[] hashes, int count) {
    for (StateAccess<?> access : accesses) {
      access.table.prefetchMemory(0, hashes, count);
    }
  }

  /** Calls {@link StateTable#prefetchNamespace} for each state. */
  public final void prefetchNamespace(long namespace) {
    for (StateAccess<?> access : accesses) {
      access.table.prefetchNamespace(namespace);
    }
  }

  @Override
  public final Object getKey() {
    return keyCodec.readValue(keyReader.wrapRange(key.array, key.offset, key.length));
  }

  @Override
  public final <V> ValueState<V> getState(ValueSpec<V> spec, long namespace) {
    return this.<V>getAccess(spec, namespace).createValueState(namespace, key);
  }

  @Override
  public final <V> ListState<V> getState(ListSpec<V> spec, long namespace) {
    return this.<V>getAccess(spec, namespace).createListState(namespace, key);
  }

  @Override
  public final <M, V> MapState<M, V> getState(MapSpec<M, V> spec, long namespace) {
    return this.<V>getAccess(spec, namespace).createMapState(namespace, key);
  }

  @SuppressWarnings("unchecked")
  private <V> StateAccess<V> getAccess(StateSpec spec, long namespace) {
    if (namespace == StateTable.NO_NAMESPACE) {
      throw new IllegalArgumentException(
          "namespace=" + namespace + " of state " + spec.name() + " is reserved");
    }
    return (StateAccess<V>) findAccess(spec);
  }

  /** Specs are usually constants, which spares the comparison of their components. */
  @SuppressWarnings("ReferenceEquality")
  private StateAccess<?> findAccess(StateSpec spec) {
    for (StateAccess<?> access : accesses) {
      if (access.spec == spec) {
        return access;
      }
    }
    for (StateAccess<?> access : accesses) {
      if (access.spec.equals(spec)) {
        return access;
      }
    }
    throw new IllegalArgumentException(
        "state " + spec.name() + " is not declared: pass it to process() after the function");
  }

  private static StateAccess<?> createAccess(
      OperatorContext context, KeyedStore store, StateSpec spec) {
    String name = StateCatalog.getStateName(spec);
    return new StateAccess<>(
        store,
        name,
        StateCatalog.createCodec(context.vertex(), name, spec.valueType()),
        spec,
        context.record());
  }
}

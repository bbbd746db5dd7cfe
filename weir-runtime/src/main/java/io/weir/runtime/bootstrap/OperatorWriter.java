package io.weir.runtime.bootstrap;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.api.state.ListSpec;
import io.weir.api.state.StateSpec;
import io.weir.api.state.StateWriter;
import io.weir.api.state.ValueSpec;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.runtime.plan.StateCatalog;
import io.weir.runtime.record.Times;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import io.weir.state.keyed.BulkLoader;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.Manifest;
import io.weir.state.keyed.StateTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes one operator's initial state, and routes it to the loaders of its tasks. */
final class OperatorWriter<K> implements StateWriter<K> {
  private record Table(String name, int maxListLength, Codec<?> codec) {}

  final JobPlan.Vertex vertex;
  final List<BulkLoader> loaders;
  private final Codec<K> keyCodec;
  private final Runnable writeListener;
  private final Map<StateSpec, Table> tables = new HashMap<>();
  private final ByteWriter keyBytes = new ByteWriter();
  private final ByteWriter value = new ByteWriter();
  private final ByteWriter elementBytes = new ByteWriter();
  private final StateKey stateKey = new StateKey();
  private long timestamp = Times.UNKNOWN;

  OperatorWriter(
      JobPlan.Vertex vertex, Codec<K> keyCodec, List<BulkLoader> loaders, Runnable writeListener) {
    this.vertex = vertex;
    this.keyCodec = keyCodec;
    this.loaders = loaders;
    this.writeListener = writeListener;
  }

  @Override
  public void setTimestamp(long timestamp) {
    this.timestamp = timestamp;
  }

  @Override
  public <V> void setValue(ValueSpec<V> spec, long namespace, K key, V newValue) {
    Table table = openTable(spec, KeyedStore.NO_LIST);
    encodeValue(spec, table, newValue, value);
    writeEntry(table, namespace, key);
  }

  @Override
  public <V> void addElements(ListSpec<V> spec, long namespace, K key, List<V> elements) {
    Table table = openTable(spec, spec.maxLength());
    value.setPosition(0);
    for (V element : elements) {
      encodeValue(spec, table, element, elementBytes);
      value.writeVarInt(elementBytes.getPosition());
      value.writeBytes(elementBytes.getArray(), 0, elementBytes.getPosition());
    }
    if (!elements.isEmpty()) {
      writeEntry(table, namespace, key);
    }
  }

  private Table openTable(StateSpec spec, int maxListLength) {
    return tables.computeIfAbsent(
        spec,
        _ -> {
          StateCatalog.checkDeclared(vertex, spec);
          String name = StateCatalog.getStateName(spec);
          if (spec.timeToLive() != null) {
            loaders.forEach(loader -> loader.enableExpiry(name));
          }
          return new Table(
              name, maxListLength, StateCatalog.createCodec(vertex, name, spec.valueType()));
        });
  }

  @SuppressWarnings("unchecked")
  private <V> void encodeValue(StateSpec spec, Table table, V source, ByteWriter output) {
    output.setPosition(0);
    if (spec.timeToLive() != null) {
      if (timestamp == Times.UNKNOWN) {
        throw new IllegalStateException(
            "state " + spec.name() + " has a time-to-live: call setTimestamp before writing it");
      }
      output.writeLong(Times.addMillis(timestamp, spec.timeToLive().toMillis()));
    }
    ((Codec<V>) table.codec()).writeValue(requireNonNull(source, "value is null"), output);
  }

  private void writeEntry(Table table, long namespace, K key) {
    if (namespace == StateTable.NO_NAMESPACE) {
      throw new IllegalArgumentException("namespace=" + namespace + " is reserved");
    }
    keyBytes.setPosition(0);
    keyCodec.writeValue(requireNonNull(key, "key is null"), keyBytes);
    long hash = KeyHash.computeHash(keyBytes.getArray(), 0, keyBytes.getPosition());
    loaders
        .get(KeyGroupRange.getTaskIndex(hash, loaders.size()))
        .writeEntry(
            new Manifest.NamespaceId(table.name(), table.maxListLength(), namespace),
            stateKey.wrapRange(hash, keyBytes.getArray(), 0, keyBytes.getPosition()),
            value);
    writeListener.run();
  }
}

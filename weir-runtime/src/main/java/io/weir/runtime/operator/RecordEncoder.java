package io.weir.runtime.operator;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.Input;
import io.weir.api.graph.Key;
import io.weir.api.graph.Node;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.codec.HeapSizes;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.plan.StateCatalog;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.ResultPath;
import io.weir.runtime.record.VersionedCodec;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Writes the records of a keyed input in their binary form. */
public final class RecordEncoder {
  private final Function<Object, Object> keyFunction;
  private final Codec<Object> keyCodec;
  private final VersionedCodec<Object> valueCodec;
  private final boolean immutableTypes;
  private final Class<?> keyType;
  private final Class<?> valueType;
  private final CurrentRecord record;
  private final boolean stamped;
  private final ByteWriter keyBytes = new ByteWriter();
  private final StateKey key = new StateKey();

  /**
   * Creates the encoder of {@code input} of {@code consumer}, which runs in {@code vertex}. If
   * {@code stamped}, records keep their stamps.
   */
  @SuppressWarnings("unchecked")
  public RecordEncoder(
      JobPlan.Vertex vertex, Node consumer, Input input, CurrentRecord record, boolean stamped) {
    var inputKey = (Key<Object, Object>) requireNonNull(input.key());
    this.keyFunction = (Function<Object, Object>) inputKey.function();
    this.keyCodec = Codecs.forType(inputKey.type());
    this.valueCodec = createValueCodec(vertex, consumer, input.port());
    this.valueType = StateCatalog.getInputType(consumer, input.port());
    this.immutableTypes = Codecs.isImmutable(inputKey.type()) && Codecs.isImmutable(valueType);
    this.keyType = inputKey.type();
    this.record = record;
    this.stamped = stamped;
  }

  /** Returns the codec of the values that {@code port} of {@code consumer} receives. */
  @SuppressWarnings("unchecked")
  public static VersionedCodec<Object> createValueCodec(
      JobPlan.Vertex vertex, Node consumer, int port) {
    return StateCatalog.createCodec(
        vertex,
        StateCatalog.getInputName(consumer, port),
        (Class<Object>) StateCatalog.getInputType(consumer, port));
  }

  public Function<Object, Object> getKeyFunction() {
    return keyFunction;
  }

  public VersionedCodec<Object> getValueCodec() {
    return valueCodec;
  }

  /**
   * Returns a batch for results of {@link #selectKey}. Its capacity is 1 for mutable keys or
   * values, since a function may reuse an array or a collection once it has emitted it.
   */
  public KeyBatch createKeyBatch(Scheduler scheduler) {
    return new KeyBatch(keyCodec, immutableTypes ? KeyBatch.MAX_SIZE : 1, scheduler);
  }

  /** Returns the heap of a key in a {@link #createKeyBatch batch}, or 0 if that holds none. */
  public ToLongFunction<Object> getKeySizeEstimator() {
    return immutableTypes ? HeapSizes.getEstimator(keyType) : _ -> 0;
  }

  /** Like {@link #getKeySizeEstimator}, for a value. */
  public ToLongFunction<Object> getValueSizeEstimator() {
    return immutableTypes ? HeapSizes.getEstimator(valueType) : _ -> 0;
  }

  /** Returns the key of {@code value}, valid until the next call. */
  public StateKey encodeKey(Object value) {
    return encodeSelectedKey(selectKey(value));
  }

  public Object selectKey(Object value) {
    return requireNonNull(keyFunction.apply(value), "key is null");
  }

  /** Returns a result of {@link #selectKey} as bytes, valid until the next call. */
  public StateKey encodeSelectedKey(Object selectedKey) {
    keyBytes.setPosition(0);
    keyCodec.writeValue(selectedKey, keyBytes);
    byte[] array = keyBytes.getArray();
    int length = keyBytes.getPosition();
    return key.wrapRange(KeyHash.computeHash(array, 0, length), array, 0, length);
  }

  /** Appends a record with the last encoded key. A null {@code value} has no bytes. */
  public void writeRecord(@Nullable Object value, ByteWriter output) {
    int start = Records.startRecord(output, record, key.array, key.offset, key.length);
    if (value != null) {
      valueCodec.writeValue(value, output);
    }
    ResultPath path = record.getResultPath();
    if (!path.isEmpty()) {
      path.writeTo(output);
    }
    if (stamped) {
      Records.finishStampedRecord(output, start, record.getStamp());
    } else {
      Records.finishRecord(output, start);
    }
    if (!path.isEmpty()) {
      Records.markResultPath(output.getArray(), start);
    }
  }
}

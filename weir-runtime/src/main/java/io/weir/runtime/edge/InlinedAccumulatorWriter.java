package io.weir.runtime.edge;

import static java.util.Objects.requireNonNull;

import io.weir.api.Aggregation;
import io.weir.api.function.RecordContext;
import io.weir.api.io.ByteWriter;
import io.weir.codec.Codecs;
import io.weir.codec.StringForm;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.operator.ClassCopies;
import io.weir.runtime.operator.RecordEncoder;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.VersionedCodec;
import io.weir.state.KeyHash;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A template for {@link ClassCopies}. Each copy inlines one edge's functions and codecs, so an
 * accumulator that is not combined goes into its batch without being allocated.
 */
final class InlinedAccumulatorWriter implements AccumulatorWriter {
  private final WindowEdge edge;
  private final CurrentRecord record;
  private final Function<Object, Object> keyFunction;
  private final BiFunction<Object, RecordContext, Object> createAccumulator;
  private final BiFunction<Object, ByteWriter, ?> keyWriter;
  private final BiFunction<Object, ByteWriter, ?> valueWriter;
  private final VersionedCodec<Object> valueCodec;
  private final ToLongFunction<Object> keySizeEstimator;
  private final ToLongFunction<Object> valueSizeEstimator;
  private final ByteWriter keyBytes = new ByteWriter();

  InlinedAccumulatorWriter(
      WindowEdge edge,
      CurrentRecord record,
      RecordEncoder encoder,
      Class<?> keyType,
      Aggregation<Object, Object> aggregation) {
    this.edge = edge;
    this.record = record;
    keyFunction = encoder.getKeyFunction();
    createAccumulator = aggregation.createAccumulator();
    keyWriter = Codecs.getWriter(keyType);
    valueWriter = Codecs.getWriter(aggregation.type());
    valueCodec = encoder.getValueCodec();
    keySizeEstimator = encoder.getKeySizeEstimator();
    valueSizeEstimator = encoder.getValueSizeEstimator();
  }

  @Override
  public void writeRecord(Object value) {
    Object key = requireNonNull(keyFunction.apply(value), "key is null");
    // With one call before the branch, the accumulator would escape on both paths.
    if (edge.isCombining()) {
      combineAccumulator(key, createAccumulator.apply(value, record));
    } else {
      writeAccumulator(key, createAccumulator.apply(value, record));
    }
  }

  @Override
  public void combineAccumulator(Object key, Object accumulator) {
    edge.combineAccumulator(
        key,
        accumulator,
        keySizeEstimator.applyAsLong(key) + valueSizeEstimator.applyAsLong(accumulator));
  }

  @Override
  public void writeAccumulator(Object key, Object accumulator) {
    long hash = computeKeyHash(key);
    OutputChannel channel = edge.selectChannel(hash);
    ByteWriter batch = channel.getBatch();
    int start = Records.startKey(batch, record);
    var _ = keyWriter.apply(key, batch);
    Records.finishKey(batch, start);
    valueCodec.writeSchemaIndex(batch);
    var _ = valueWriter.apply(accumulator, batch);
    Records.finishRecord(batch, start);
    edge.finishRecord(channel);
    edge.sampleKey(hash);
  }

  /** A load from a string's fresh encoding would span two stores, and wait for all earlier ones. */
  private long computeKeyHash(Object key) {
    byte[] latin1 = key instanceof String text ? StringForm.getShortBytes(text) : null;
    if (latin1 != null && latin1.length >= Long.BYTES) {
      return KeyHash.computePrefixedHash(StringForm.createShortHeader(latin1), latin1);
    }
    keyBytes.setPosition(0);
    var _ = keyWriter.apply(key, keyBytes);
    return KeyHash.computeHash(keyBytes.getArray(), 0, keyBytes.getPosition());
  }
}

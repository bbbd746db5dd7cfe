package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.api.Aggregation;
import io.weir.api.graph.MergeException;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.EncodedValueMerger;
import io.weir.codec.ValueView;
import io.weir.runtime.record.VersionedCodec;
import io.weir.state.keyed.MergeOperator;
import java.util.function.BinaryOperator;

/** Merges accumulators in the form of {@link VersionedCodec}, in place if their type allows it. */
final class AccumulatorMerger implements MergeOperator {
  private static final ClassValue<EncodedValueMerger> MERGERS =
      new ClassValue<>() {
        @Override
        protected EncodedValueMerger computeValue(Class<?> type) {
          return EncodedValueMerger.compileMerger(type);
        }
      };

  private final Codec<Object> codec;
  private final BinaryOperator<Object> mergeAccumulators;
  private final EncodedValueMerger merger;

  /** The first byte that {@code codec} writes. No byte has the initial value. */
  private int currentSchema = Integer.MAX_VALUE;

  AccumulatorMerger(Codec<Object> codec, Aggregation<?, Object> aggregation) {
    this.codec = codec;
    this.mergeAccumulators = aggregation.mergeAccumulators();
    this.merger = MERGERS.get(aggregation.type());
  }

  /** Calls {@code mergeAccumulators}, and throws its failure as a {@link MergeException}. */
  static Object mergeObjects(BinaryOperator<Object> mergeAccumulators, Object left, Object right) {
    try {
      return requireNonNull(mergeAccumulators.apply(left, right), "accumulator is null");
    } catch (RuntimeException | AssertionError failure) {
      throw new MergeException(failure);
    }
  }

  @Override
  public boolean mergeInPlace(ValueView stored, byte[] array, int start) {
    try {
      return array[start] == currentSchema
          && stored.getByte(0) == currentSchema
          && merger.mergeEncoded(stored, 1, array, start + 1, mergeAccumulators);
    } catch (RuntimeException | AssertionError failure) {
      throw new MergeException(failure);
    }
  }

  @Override
  public void mergeValues(ByteWriter stored, ByteReader addition) {
    byte[] array = stored.getArray();
    Object value = codec.readValue(new ByteReader(array).wrapRange(array, 0, stored.getPosition()));
    Object merged = mergeObjects(mergeAccumulators, value, codec.readValue(addition));
    stored.setPosition(0);
    codec.writeValue(merged, stored);
    currentSchema = stored.getArray()[0];
  }
}

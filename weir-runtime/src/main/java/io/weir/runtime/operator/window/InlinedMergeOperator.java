package io.weir.runtime.operator.window;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.codec.Handles;
import io.weir.codec.InPlaceMerger;
import io.weir.runtime.record.VersionedCodec;
import io.weir.state.keyed.MergeOperator;
import java.lang.invoke.MethodHandles;
import java.util.function.BinaryOperator;

/**
 * Merges accumulators in the form of {@link VersionedCodec}. {@link AccumulatorPanes} copies this
 * template for each type, which lets the JIT compiler inline the codec and the merge function, and
 * omit the objects between them.
 */
final class InlinedMergeOperator implements MergeOperator {
  @SuppressWarnings("unchecked")
  private static final Class<Object> TYPE =
      Handles.loadClassData(MethodHandles.lookup(), Class.class);

  private static final Codec<Object> CODEC = Codecs.forType(TYPE);
  private static final InPlaceMerger IN_PLACE = InPlaceMerger.compileMerger(TYPE);

  private final Codec<Object> versionedCodec;
  private final BinaryOperator<Object> mergeAccumulators;

  /** The first byte that {@code versionedCodec} writes. No byte has the initial value. */
  private int currentSchema = Integer.MAX_VALUE;

  InlinedMergeOperator(Codec<Object> versionedCodec, BinaryOperator<Object> mergeAccumulators) {
    this.versionedCodec = versionedCodec;
    this.mergeAccumulators = mergeAccumulators;
  }

  @Override
  public void mergeValues(ByteWriter stored, ByteReader encodedAddition) {
    byte[] array = stored.getArray();
    if (array[0] != currentSchema
        || encodedAddition.getArray()[encodedAddition.getPosition()] != currentSchema) {
      mergeAnySchemas(stored, encodedAddition);
      return;
    }
    encodedAddition.skipBytes(1);
    Object addition = CODEC.readValue(encodedAddition);
    if (!IN_PLACE.mergeValue(array, 1, addition, mergeAccumulators)) {
      Object value =
          CODEC.readValue(new ByteReader(array).wrapRange(array, 1, stored.getPosition() - 1));
      stored.setPosition(1);
      CODEC.writeValue(mergeAccumulators.apply(value, addition), stored);
    }
  }

  private void mergeAnySchemas(ByteWriter stored, ByteReader encodedAddition) {
    Object value =
        versionedCodec.readValue(
            new ByteReader().wrapRange(stored.getArray(), 0, stored.getPosition()));
    Object merged = mergeAccumulators.apply(value, versionedCodec.readValue(encodedAddition));
    stored.setPosition(0);
    versionedCodec.writeValue(merged, stored);
    currentSchema = stored.getArray()[0];
  }
}

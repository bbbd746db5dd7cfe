package io.weir.runtime.combine;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.codec.Handles;
import io.weir.codec.InPlaceMerger;
import java.lang.invoke.MethodHandles;
import java.util.function.BinaryOperator;

/** The template that {@link EncodedMerger} copies. */
final class InlinedMerger implements EncodedMerger {
  @SuppressWarnings("unchecked")
  private static final Class<Object> TYPE =
      Handles.loadClassData(MethodHandles.lookup(), Class.class);

  private static final Codec<Object> CODEC = Codecs.forType(TYPE);
  private static final InPlaceMerger IN_PLACE = InPlaceMerger.compileMerger(TYPE);

  private final BinaryOperator<Object> mergeAccumulators;

  InlinedMerger(BinaryOperator<Object> mergeAccumulators) {
    this.mergeAccumulators = mergeAccumulators;
  }

  /** The first byte is the schema index of {@link VersionedCodec}. */
  @Override
  public boolean mergeAccumulator(
      byte[] array, int start, int length, Object addition, ByteWriter resized) {
    return IN_PLACE.mergeValue(array, start + 1, addition, mergeAccumulators)
        || mergeDecoded(array, start, length, addition, resized);
  }

  private boolean mergeDecoded(
      byte[] array, int start, int length, Object addition, ByteWriter resized) {
    var stored = new ByteReader(array).wrapRange(array, start, length);
    resized.setPosition(0);
    resized.writeByte(stored.readByte());
    CODEC.writeValue(mergeAccumulators.apply(CODEC.readValue(stored), addition), resized);
    if (resized.getPosition() != length) {
      return false;
    }
    System.arraycopy(resized.getArray(), 0, array, start, length);
    return true;
  }
}

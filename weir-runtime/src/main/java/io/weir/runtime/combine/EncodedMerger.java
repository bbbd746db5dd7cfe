package io.weir.runtime.combine;

import io.weir.api.Aggregation;
import io.weir.api.io.ByteWriter;
import io.weir.codec.Handles;
import java.lang.invoke.MethodHandles;

/** Merges an accumulator into an encoded one of the current schema. */
interface EncodedMerger {
  /**
   * A copy of {@link InlinedMerger} for each accumulator type, which lets the JIT compiler inline
   * the codec and the merge function, and omit the objects between them.
   */
  ClassValue<Class<?>> CLASSES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> type) {
          return Handles.copyClass(MethodHandles.lookup(), InlinedMerger.class, type);
        }
      };

  static EncodedMerger createMerger(Aggregation<?, Object> aggregation) {
    return (EncodedMerger)
        Handles.callConstructor(CLASSES.get(aggregation.type()), aggregation.mergeAccumulators());
  }

  /**
   * Merges {@code addition} into the accumulator in a range of {@code array}. Returns false if the
   * result has another length, and is therefore the content of {@code resized} instead.
   */
  boolean mergeAccumulator(
      byte[] array, int start, int length, Object addition, ByteWriter resized);
}

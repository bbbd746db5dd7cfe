package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.codec.ValueView;

/** Combines the encoded values of one key for {@link StateTable#mergeValues}. */
public interface MergeOperator {
  /** Replaces the content of {@code stored} with its combination with {@code addition}. */
  void mergeValues(ByteWriter stored, ByteReader addition);

  /**
   * Like {@link #mergeValues}, without a copy, for the addition at {@code start} of {@code array}.
   * Returns false and changes nothing if that is not possible, as for a result of another length.
   */
  default boolean mergeInPlace(ValueView stored, byte[] array, int start) {
    return false;
  }
}

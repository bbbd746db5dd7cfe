package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;

/** Combines the encoded values of one key for {@link StateTable#mergeValues}. */
public interface MergeOperator {
  /** Replaces the content of {@code stored} with its combination with {@code addition}. */
  void mergeValues(ByteWriter stored, ByteReader addition);
}

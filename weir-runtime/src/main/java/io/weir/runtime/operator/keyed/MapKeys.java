package io.weir.runtime.operator.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.state.StateKey;

/**
 * Builds the keys of one generation of an {@link IndexedMapState}. The generation 0 is implicit, so
 * its keys are those of release 0.1.0. A result is valid until the next call.
 */
final class MapKeys {
  private static final byte BY_MAP_KEY = 0;
  private static final byte BY_INDEX = 1;
  private static final byte HAS_GENERATION = 2;

  private final StateKey ownerKey;
  private final int generation;
  private final DerivedKey derivedKey = new DerivedKey();

  MapKeys(StateKey ownerKey, int generation) {
    this.ownerKey = ownerKey;
    this.generation = generation;
  }

  /** Returns the buffer for the encoded map key, which {@link #finishKey} follows. */
  ByteWriter startEntryKey() {
    return startKey(BY_MAP_KEY);
  }

  StateKey finishKey() {
    return derivedKey.finishKey();
  }

  StateKey createIndexKey(int index) {
    startKey(BY_INDEX).writeInt(index);
    return finishKey();
  }

  private ByteWriter startKey(int kind) {
    ByteWriter suffix = derivedKey.startKey(ownerKey);
    if (generation == 0) {
      suffix.writeByte(kind);
    } else {
      suffix.writeByte(kind | HAS_GENERATION);
      suffix.writeInt(generation);
    }
    return suffix;
  }
}

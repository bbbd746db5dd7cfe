package io.weir.runtime.operator.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;

/** Builds a key from a record's key and a suffix. It stays in the key group of the record's key. */
public final class DerivedKey {
  private static final long KEY_GROUP_MASK = -1L << (Long.SIZE - KeyGroupRange.GROUP_BITS);

  private final ByteWriter bytes = new ByteWriter();
  private final StateKey key = new StateKey();
  private long baseHash;

  /** Starts a key, and returns the buffer to append the suffix to. */
  public ByteWriter startKey(StateKey base) {
    baseHash = base.hash;
    bytes.setPosition(0);
    bytes.writeBytes(base.array, base.offset, base.length);
    return bytes;
  }

  /** Turns a derived key whose suffix is one long into its base, and returns that long. */
  public static long removeLongSuffix(StateKey key) {
    key.length -= Long.BYTES;
    key.hash = KeyHash.computeHash(key.array, key.offset, key.length);
    return Bytes.getLong(key.array, key.offset + key.length);
  }

  /** Returns a view that is valid until the next {@link #startKey}. */
  public StateKey finishKey() {
    long hash =
        (baseHash & KEY_GROUP_MASK)
            | (KeyHash.computeHash(bytes.getArray(), 0, bytes.getPosition()) & ~KEY_GROUP_MASK);
    return key.wrapRange(hash, bytes.getArray(), 0, bytes.getPosition());
  }
}

package io.weir.runtime.operator;

import io.weir.api.io.Bytes;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;

/**
 * Packs an encoded key into two words. They identify a key of up to 15 bytes, and hold only the
 * hash of a longer one. The first byte is passed separately from the rest, so that a string can be
 * packed from its own array.
 */
public final class KeyWords {
  static final int MAX_REST_BYTES = 14;

  /** The high word of a key that its words do not identify. */
  public static final long UNPACKED = -1;

  private KeyWords() {}

  public static long getLowWord(StateKey key) {
    return isPackable(key.length)
        ? packLowWord(key.array, key.offset + 1, key.length - 1)
        : key.hash;
  }

  public static long getHighWord(StateKey key) {
    return isPackable(key.length)
        ? packHighWord(key.array[key.offset], key.array, key.offset + 1, key.length - 1)
        : UNPACKED;
  }

  public static int computeHash(StateKey key) {
    return computeHash(getLowWord(key), getHighWord(key));
  }

  public static int computeHash(long lowWord, long highWord) {
    return (int) KeyHash.mixWords(lowWord, highWord);
  }

  static boolean isPackable(int keyLength) {
    return keyLength >= 1 && keyLength <= 1 + MAX_REST_BYTES;
  }

  /** Returns the first 8 bytes of the rest, or all of a shorter one. */
  static long packLowWord(byte[] array, int restStart, int restLength) {
    if (restLength >= Long.BYTES) {
      return Bytes.getLong(array, restStart);
    }
    return KeyHash.packShortRange(array, restStart, restLength);
  }

  /** Returns the first byte, the length of the rest, and its last 6 bytes if it has at least 8. */
  static long packHighWord(byte first, byte[] array, int restStart, int restLength) {
    long word = ((first & 0xFFL) << Byte.SIZE) | restLength;
    return restLength >= Long.BYTES
        ? word | (Bytes.getLong(array, restStart + restLength - Long.BYTES) & ~0xFFFFL)
        : word;
  }
}

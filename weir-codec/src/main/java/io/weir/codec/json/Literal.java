package io.weir.codec.json;

import io.weir.api.io.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Fixed text whose first 16 bytes are also held as two words. The JIT compiler folds the components
 * of a constant record, so a short literal compiles to two stores or two comparisons.
 */
@SuppressWarnings("ArrayRecordComponent")
record Literal(byte[] bytes, int length, long firstWord, long secondWord) {
  private static final int WORD_PAIR_BYTES = 2 * Long.BYTES;

  static Literal encodeText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return new Literal(
        bytes, bytes.length, Words.loadWord(bytes, 0), Words.loadWord(bytes, Long.BYTES));
  }

  /** Compares with the {@code length} bytes from {@code offset}, which must exist. */
  boolean matchesBytes(byte[] array, int offset) {
    if (length <= Long.BYTES) {
      return (Words.loadWord(array, offset) ^ firstWord) << (Long.SIZE - Byte.SIZE * length) == 0;
    }
    return Bytes.getLong(array, offset) == firstWord
        && (length <= WORD_PAIR_BYTES
            ? (Words.loadWord(array, offset + Long.BYTES) ^ secondWord)
                    << (Byte.SIZE * (WORD_PAIR_BYTES - length))
                == 0
            : Arrays.equals(array, offset, offset + length, bytes, 0, length));
  }
}

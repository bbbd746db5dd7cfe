package io.weir.codec;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Conversions between strings and bytes that are quick for short ASCII text. */
public final class Utf8 {
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** Reads a string's own array. Null unless {@code java.lang} is open, as it is in a worker. */
  private static final @Nullable VarHandle STRING_BYTES = findStringBytes();

  private Utf8() {}

  /** Appends the result of {@link #encodeText}. */
  public static void writeText(String text, ByteWriter output) {
    int start = output.getPosition();
    if (writeLowBytes(text, output) > 0x7F) {
      output.setPosition(start);
      output.writeBytes(encodeText(text));
    }
  }

  /**
   * Returns {@code text} as UTF-8.
   *
   * @throws IllegalArgumentException at an unpaired surrogate, which {@link String#getBytes} would
   *     replace with a question mark
   */
  public static byte[] encodeText(String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(
            "a string contains the unpaired surrogate U+%04X, which UTF-8 cannot encode"
                .formatted(codePoint));
      }
      index += Character.charCount(codePoint);
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Returns the string of Latin-1 bytes. This constructor is small enough to be inlined, unlike
   * that with a charset.
   */
  @SuppressWarnings("deprecation")
  public static String createLatin1String(byte[] array, int offset, int length) {
    return new String(array, 0, offset, length);
  }

  /**
   * Appends one byte per character, and returns a value that is at most 0x7F for ASCII text. The
   * bytes are Latin-1 if the result is at most 0xFF, and undefined otherwise.
   */
  public static int writeLowBytes(String text, ByteWriter output) {
    int length = text.length();
    byte[] array = output.reserveBytes(length);
    int position = output.getPosition();
    output.setPosition(position + length);
    byte[] latin1 = getLatin1Bytes(text);
    if (latin1 != null) {
      return (copyBytes(latin1, array, position) & HIGH_BITS) == 0 ? 0x7F : 0xFF;
    }
    int union = 0;
    for (int index = 0; index < length; index++) {
      char character = text.charAt(index);
      union |= character;
      array[position + index] = (byte) character;
    }
    return union;
  }

  /** Returns the string's own array if it is accessible and has one byte for each character. */
  static byte @Nullable [] getLatin1Bytes(String text) {
    if (STRING_BYTES == null) {
      return null;
    }
    byte[] bytes = (byte[]) STRING_BYTES.get(text);
    return bytes.length == text.length() ? bytes : null;
  }

  /** Copies by overlapping words, and returns their bitwise or. */
  static long copyBytes(byte[] source, byte[] target, int position) {
    int length = source.length;
    long union = 0;
    if (length >= Long.BYTES) {
      int last = length - Long.BYTES;
      union = copyWord(source, 0, target, position) | copyWord(source, last, target, position);
      for (int index = Long.BYTES; index < last; index += Long.BYTES) {
        union |= copyWord(source, index, target, position);
      }
    } else if (length >= Integer.BYTES) {
      int head = Bytes.getInt(source, 0);
      int tail = Bytes.getInt(source, length - Integer.BYTES);
      Bytes.putInt(target, position, head);
      Bytes.putInt(target, position + length - Integer.BYTES, tail);
      union = head | tail;
    } else {
      for (int index = 0; index < length; index++) {
        target[position + index] = source[index];
        union |= source[index];
      }
    }
    return union;
  }

  private static long copyWord(byte[] source, int index, byte[] target, int position) {
    long word = Bytes.getLong(source, index);
    Bytes.putLong(target, position + index, word);
    return word;
  }

  private static @Nullable VarHandle findStringBytes() {
    try {
      return MethodHandles.privateLookupIn(String.class, MethodHandles.lookup())
          .findVarHandle(String.class, "value", byte[].class);
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }
}

package io.weir.runtime.operator;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Codec;
import io.weir.codec.StringForm;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Packs several keys into {@link KeyWords} and hashes them, in one loop.
 *
 * <p>Large batches overlap more cache misses. A batch ends with the record that exceeds {@link
 * #MAX_HELD_BYTES}. Its size also falls while it takes long, which would otherwise delay markers.
 */
public final class KeyBatch {
  public static final int MAX_SIZE = 128;
  private static final long MAX_HELD_BYTES = 64 * 1024;
  private static final long MAX_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Codec<Object> codec;
  private final Scheduler scheduler;
  private final Object[] keys;
  private final int[] starts;
  private final int[] ends;
  private final int[] hashes;
  private final long[] lowWords;
  private final long[] highWords;
  private final ByteWriter bytes = new ByteWriter();
  private final StateKey view = new StateKey();
  private int count;
  private int sizeLimit = 1;
  private long startNanos;
  private long heldBytes;

  public KeyBatch(Codec<Object> codec, int capacity, Scheduler scheduler) {
    this.codec = codec;
    this.scheduler = scheduler;
    keys = new Object[capacity];
    starts = new int[capacity];
    ends = new int[capacity];
    hashes = new int[capacity];
    lowWords = new long[capacity];
    highWords = new long[capacity];
  }

  public int getCount() {
    return count;
  }

  /**
   * Adds {@code key} at the index {@link #getCount}, and returns true if the batch is full.
   *
   * @param heapBytes those of the key, and of what the caller holds for it
   */
  public boolean addKey(Object key, long heapBytes) {
    if (count == 0) {
      startNanos = scheduler.getNanoTime();
    }
    keys[count++] = key;
    heldBytes += heapBytes;
    return count == sizeLimit || heldBytes > MAX_HELD_BYTES;
  }

  /** Empties the batch after its records have been processed. */
  public void finishBatch() {
    if (count > 0) {
      boolean slow = scheduler.getNanoTime() - startNanos > MAX_BATCH_NANOS;
      sizeLimit = Math.clamp(slow ? sizeLimit / 4 : 2L * sizeLimit, 1, keys.length);
      Arrays.fill(keys, 0, count, null);
      count = 0;
      heldBytes = 0;
    }
  }

  /** Packs the keys, and returns the hashes of their words. */
  public int[] packKeys() {
    bytes.setPosition(0);
    for (int index = 0; index < count; index++) {
      byte[] rest = keys[index] instanceof String text ? StringForm.getShortBytes(text) : null;
      long lowWord;
      long highWord;
      if (rest != null && rest.length <= KeyWords.MAX_REST_BYTES) {
        lowWord = KeyWords.packLowWord(rest, 0, rest.length);
        highWord = KeyWords.packHighWord(StringForm.createShortHeader(rest), rest, 0, rest.length);
      } else {
        StateKey key = encodeKey(index);
        lowWord = KeyWords.getLowWord(key);
        highWord = KeyWords.getHighWord(key);
      }
      lowWords[index] = lowWord;
      highWords[index] = highWord;
      hashes[index] = KeyWords.computeHash(lowWord, highWord);
    }
    return hashes;
  }

  public long getLowWord(int index) {
    return lowWords[index];
  }

  public long getHighWord(int index) {
    return highWords[index];
  }

  /** Returns true if a range of {@code array} is the encoded form of a packed key. */
  public boolean matchesKey(int index, byte[] array, int start, int length) {
    if (KeyWords.isPackable(length)) {
      return lowWords[index] == KeyWords.packLowWord(array, start + 1, length - 1)
          && highWords[index] == KeyWords.packHighWord(array[start], array, start + 1, length - 1);
    }
    return highWords[index] == KeyWords.UNPACKED
        && ends[index] - starts[index] == length
        && Bytes.equalRanges(array, start, bytes.getArray(), starts[index], length);
  }

  /** Returns the encoded form of a packed key, valid until the next call. */
  public StateKey getKey(int index) {
    return highWords[index] == KeyWords.UNPACKED
        ? view.wrapRange(
            lowWords[index], bytes.getArray(), starts[index], ends[index] - starts[index])
        : encodeKey(index);
  }

  private StateKey encodeKey(int index) {
    int start = bytes.getPosition();
    codec.writeValue(keys[index], bytes);
    starts[index] = start;
    ends[index] = bytes.getPosition();
    int length = ends[index] - start;
    return view.wrapRange(
        KeyHash.computeHash(bytes.getArray(), start, length), bytes.getArray(), start, length);
  }
}

package io.weir.runtime.record;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import java.util.Arrays;

/**
 * Orders the results of one input record. For each task on a result's way, it has the operator's
 * index and a sequence number. Paths compare lexicographically, which is the order of emission. A
 * result without an input record starts with a {@linkplain #createRoot root}.
 *
 * <pre>
 * int elementCount, long[] elements, int elementCount
 * </pre>
 */
public final class ResultPath implements Comparable<ResultPath> {
  public static final ResultPath EMPTY = new ResultPath(new long[0]);

  /** The operator index of every window and interval join. */
  public static final int AGGREGATION_INDEX = 0;

  /** Above every sequence number, which a stored path without a root has at that index. */
  private static final long MIN_ROOT_RANK = Long.MAX_VALUE - Integer.MAX_VALUE;

  private final long[] elements;

  private ResultPath(long[] elements) {
    this.elements = elements;
  }

  /**
   * Returns the common prefix of one key's results that have no input record. A function's timers
   * run after its records of that log time, so roots ascend with {@code statefulDepth}, which is 0
   * for a window or an interval join. Two operators of one depth have different roots, since their
   * sequence numbers depend on timing.
   */
  public static ResultPath createRoot(int statefulDepth, String operatorName, long keyHash) {
    long hash = keyHash ^ operatorName.hashCode();
    return new ResultPath(new long[] {AGGREGATION_INDEX, MIN_ROOT_RANK + statefulDepth, hash});
  }

  public static ResultPath readFrom(ByteReader input) {
    var elements = new long[input.readInt()];
    Arrays.setAll(elements, _ -> input.readLong());
    input.skipBytes(Integer.BYTES);
    return new ResultPath(elements);
  }

  /** Returns the byte count of the path that ends at the index {@code end}. */
  static int getLengthBefore(byte[] array, int end) {
    return 2 * Integer.BYTES + Bytes.getInt(array, end - Integer.BYTES) * Long.BYTES;
  }

  public void writeTo(ByteWriter output) {
    output.writeInt(elements.length);
    for (long element : elements) {
      output.writeLong(element);
    }
    output.writeInt(elements.length);
  }

  public boolean isEmpty() {
    return elements.length == 0;
  }

  /**
   * Returns false for the path of a record without an origin that was emitted before its job had
   * paths. Its first number is that of a later task, and does not compare with those of others.
   */
  public boolean startsAtAggregation() {
    return !isEmpty() && elements[0] == AGGREGATION_INDEX;
  }

  /** Returns true if the path extends a result of {@link #createRoot}. */
  public boolean hasRoot() {
    return startsAtAggregation() && elements[1] >= MIN_ROOT_RANK;
  }

  public ResultPath createChild(int operatorIndex, long sequenceNumber) {
    long[] child = Arrays.copyOf(elements, elements.length + 2);
    child[elements.length] = operatorIndex;
    child[elements.length + 1] = sequenceNumber;
    return new ResultPath(child);
  }

  /** Replaces the last sequence number. This path must not be empty. */
  public ResultPath createSibling(long sequenceNumber) {
    long[] sibling = elements.clone();
    sibling[elements.length - 1] = sequenceNumber;
    return new ResultPath(sibling);
  }

  public long estimateHeapBytes() {
    return isEmpty() ? 0 : 32 + (long) elements.length * Long.BYTES;
  }

  @Override
  public int compareTo(ResultPath other) {
    return Arrays.compare(elements, other.elements);
  }

  /** Returns {@code first}, followed by the elements. */
  long[] prependElement(long first) {
    var result = new long[elements.length + 1];
    result[0] = first;
    System.arraycopy(elements, 0, result, 1, elements.length);
    return result;
  }
}

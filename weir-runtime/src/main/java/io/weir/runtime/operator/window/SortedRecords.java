package io.weir.runtime.operator.window;

import io.weir.api.io.ByteReader;
import io.weir.api.io.Bytes;
import io.weir.api.io.Codec;
import io.weir.runtime.operator.window.SegmentMerge.EncodedRecord;
import io.weir.state.memory.Entry;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The elements of several {@link RecordLists lists} in {@link EncodedRecord#ORDER}, which does not
 * depend on their arrival. It indexes the lists without an object for each element.
 */
final class SortedRecords extends AbstractList<EncodedRecord> {
  private final byte[][] arrays;

  // For each element: the index of its value, that of its position (none in format 4), and its end.
  private final int[] valueStarts;
  private final int[] positionStarts;
  private final int[] ends;

  /** The indexes of the elements, in their order. */
  private final int[] order;

  /** Only decoding finds the end of a value. {@code values} receives them in the lists' order. */
  SortedRecords(List<byte[]> lists, Codec<Object> codec, Consumer<Object> values) {
    int count = 0;
    for (byte[] list : lists) {
      count += Entry.countElements(list, 0, list.length);
    }
    arrays = new byte[count][];
    valueStarts = new int[count];
    positionStarts = new int[count];
    ends = new int[count];
    order = new int[count];
    int index = 0;
    var value = new ByteReader();
    for (byte[] list : lists) {
      for (var input = new ByteReader(list); input.getRemaining() > 0; index++) {
        int valueStart = input.skipBytes(input.readVarInt()) + Long.BYTES;
        values.accept(
            codec.readValue(value.wrapRange(list, valueStart, input.getPosition() - valueStart)));
        arrays[index] = list;
        valueStarts[index] = valueStart;
        positionStarts[index] = value.getPosition();
        ends[index] = input.getPosition();
        order[index] = index;
      }
    }
    sortRange(0, count, new int[count / 2]);
  }

  /** Returns the values of the elements of {@code lists} in their order, as a mutable list. */
  static List<Object> decodeLists(List<byte[]> lists, Codec<Object> codec) {
    var values = new ArrayList<>();
    int[] order = new SortedRecords(lists, codec, values::add).order;
    var sortedValues = new ArrayList<>(order.length);
    for (int index : order) {
      sortedValues.add(values.get(index));
    }
    return sortedValues;
  }

  @Override
  public int size() {
    return order.length;
  }

  @Override
  public EncodedRecord get(int rank) {
    int index = order[rank];
    return new EncodedRecord(
        getTimestamp(index),
        Arrays.copyOfRange(arrays[index], positionStarts[index], ends[index]),
        Arrays.copyOfRange(arrays[index], valueStarts[index], positionStarts[index]));
  }

  /** A merge sort, since the library has none for an {@code int[]} with a comparator. */
  private void sortRange(int start, int end, int[] buffer) {
    if (end - start < 2) {
      return;
    }
    int middle = (start + end) >>> 1;
    sortRange(start, middle, buffer);
    sortRange(middle, end, buffer);
    if (compareElements(order[middle - 1], order[middle]) <= 0) {
      return;
    }
    int leftCount = middle - start;
    System.arraycopy(order, start, buffer, 0, leftCount);
    for (int left = 0, right = middle, target = start; left < leftCount; target++) {
      order[target] =
          right < end && compareElements(order[right], buffer[left]) < 0
              ? order[right++]
              : buffer[left++];
    }
  }

  private int compareElements(int left, int right) {
    int result = Long.compare(getTimestamp(left), getTimestamp(right));
    if (result == 0) {
      result =
          Arrays.compareUnsigned(
              arrays[left],
              positionStarts[left],
              ends[left],
              arrays[right],
              positionStarts[right],
              ends[right]);
    }
    return result != 0
        ? result
        : Arrays.compare(
            arrays[left],
            valueStarts[left],
            positionStarts[left],
            arrays[right],
            valueStarts[right],
            positionStarts[right]);
  }

  private long getTimestamp(int index) {
    return Bytes.getLong(arrays[index], valueStarts[index] - Long.BYTES);
  }
}

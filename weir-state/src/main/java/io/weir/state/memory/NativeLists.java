package io.weir.state.memory;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import org.agrona.collections.IntArrayList;

/** Trims and splits the list of a memory table's entry without copying all of it to the heap. */
public final class NativeLists {
  private NativeLists() {}

  /** Drops the oldest elements of the entry at {@code address} beyond {@code maxLength}. */
  public static void trimList(long address, int maxLength) {
    long start = NativeEntry.getValueAddress(address);
    long end = start + NativeEntry.getValueLength(address);
    int count = 0;
    for (long element = start; element < end; element = skipElement(element)) {
      count++;
    }
    long kept = start;
    for (; count > maxLength; count--) {
      kept = skipElement(kept);
    }
    NativeMemory.moveBytes(kept, (int) (end - kept), start);
    NativeEntry.setKindAndLength(address, NativeEntry.getKind(address), (int) (end - kept));
  }

  /** Returns the offsets in the value at which its parts start, and then its length. */
  public static IntArrayList findPartOffsets(long address) {
    long start = NativeEntry.getValueAddress(address);
    int length = NativeEntry.getValueLength(address);
    var offsets = new IntArrayList();
    for (int offset = 0; offset < length; offset = (int) (skipElement(start + offset) - start)) {
      if (offset == 0 || offset - offsets.getInt(offsets.size() - 1) >= Entry.LIST_PART_BYTES) {
        offsets.addInt(offset);
      }
    }
    offsets.addInt(length);
    return offsets;
  }

  /** Writes an entry with the elements between two offsets in the value. */
  public static void copyPart(long address, int startOffset, int endOffset, ByteWriter output) {
    long value = NativeEntry.getValueAddress(address);
    int position = output.getPosition();
    NativeEntry.copyPrefix(address, 0, output);
    NativeMemory.readBytes(value + startOffset, endOffset - startOffset, output);
    Bytes.putInt(output.getArray(), position + Entry.VALUE_LENGTH, endOffset - startOffset);
    if (startOffset > 0) {
      output.getArray()[position + Entry.KIND] = Entry.APPEND;
    }
  }

  /** Returns the address after an element, which starts with its length as a varint. */
  private static long skipElement(long element) {
    long address = element;
    int length = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = NativeMemory.getByte(address++);
      length |= (next & 0x7F) << shift;
      if (next >= 0) {
        return address + length;
      }
    }
  }
}

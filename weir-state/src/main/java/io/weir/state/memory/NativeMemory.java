package io.weir.state.memory;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** Allocates, accounts for and accesses a worker's off-heap state memory. */
@SuppressWarnings("restricted")
public final class NativeMemory {
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  /**
   * True in a node. An access to a segment inlines hundreds of bytecodes, which slows compilation
   * and exhausts the inlining budget (journal/nexmark.md). A JVM that runs a job's tests needs no
   * option.
   */
  private static final boolean UNCHECKED =
      Object.class.getModule().isOpen("jdk.internal.misc", NativeMemory.class.getModule());

  private static final long ARRAY_BASE_OFFSET =
      UNCHECKED ? UnsafeApi.arrayBaseOffset(byte[].class) : 0;

  /**
   * The JVM's vector copy also loads the cache line after a range, which no prefetch has loaded.
   */
  private static final int MAX_WORD_COPY_BYTES = 256;

  private static final int COPY_STEP_BYTES = 4 * Long.BYTES;
  private static final long MIN_UNDO_LIMIT_BYTES = 4 * 1024 * 1024;

  private final long maxBudgetBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong coldBytes = new AtomicLong();
  private final AtomicLong undoBytes = new AtomicLong();
  private final AtomicLong transientBytes = new AtomicLong();
  private final HeapBudget heap;
  private volatile long budgetBytes;

  public NativeMemory(long budgetBytes) {
    this.maxBudgetBytes = budgetBytes;
    this.budgetBytes = budgetBytes;
    this.heap = new HeapBudget(budgetBytes);
  }

  public HeapBudget getHeapBudget() {
    return heap;
  }

  /** Returns the allocator's free pages to the system, if it is that of glibc. */
  public static void releaseFreePages() {
    NativeAllocator.releaseFreePages();
  }

  /** Sets the budget, to at least half and at most all of the initial one. */
  public void limitBudget(long limitBytes) {
    budgetBytes = Math.clamp(limitBytes, maxBudgetBytes / 2, maxBudgetBytes);
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the part of {@link #getUsedBytes} that {@link TransientBytes} have. */
  public long getTransientBytes() {
    return transientBytes.get();
  }

  /** Returns true if tables should move to files. That includes any use beyond the budget. */
  public boolean isUnderPressure() {
    return countTableBytes() > budgetBytes / 4 * 3;
  }

  /** Accounts for tables that can leave memory without slowing any lookup. */
  public void addColdBytes(long delta) {
    coldBytes.addAndGet(delta);
  }

  /** Returns true if the eviction of all cold tables would end the pressure, with a margin. */
  public boolean fitsHotTables() {
    return countTableBytes() - coldBytes.get() <= budgetBytes / 8 * 5;
  }

  /** Returns true if tables must move to files, even those that are about to be dropped. */
  public boolean isNearlyFull() {
    return usedBytes.get() > budgetBytes / 16 * 15;
  }

  /** Accounts for before-images. Returns the ratio of all of them to their share of the budget. */
  double addUndoBytes(long delta) {
    return (double) undoBytes.addAndGet(delta) / Math.max(MIN_UNDO_LIMIT_BYTES, budgetBytes / 4);
  }

  /** Returns false if {@link TransientBytes} must not take {@code byteCount} more. */
  boolean tryReserveTransientBytes(int byteCount) {
    if (transientBytes.addAndGet(byteCount) <= budgetBytes / 4
        && usedBytes.get() + byteCount <= budgetBytes / 16 * 15) {
      return true;
    }
    releaseTransientBytes(byteCount);
    return false;
  }

  void releaseTransientBytes(int byteCount) {
    transientBytes.addAndGet(-byteCount);
  }

  /** Includes the transient bytes beyond their share, which a lowered budget can leave. */
  private long countTableBytes() {
    return usedBytes.get() - Math.min(transientBytes.get(), budgetBytes / 4);
  }

  long allocateBytes(long byteCount) {
    long address = NativeAllocator.allocateBlock(byteCount);
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate byteCount=" + byteCount + " of state memory");
    }
    usedBytes.addAndGet(byteCount);
    return address;
  }

  void freeBytes(long address, long byteCount) {
    NativeAllocator.freeBlock(address, byteCount);
    usedBytes.addAndGet(-byteCount);
  }

  static void fillBytes(long address, long byteCount, byte value) {
    ADDRESS_SPACE.asSlice(address, byteCount).fill(value);
  }

  static long getLong(long address) {
    return UNCHECKED
        ? UnsafeApi.getLongUnaligned(null, address)
        : ADDRESS_SPACE.get(ValueLayout.JAVA_LONG_UNALIGNED, address);
  }

  static void putLong(long address, long value) {
    if (UNCHECKED) {
      UnsafeApi.putLongUnaligned(null, address, value);
    } else {
      ADDRESS_SPACE.set(ValueLayout.JAVA_LONG_UNALIGNED, address, value);
    }
  }

  static int getInt(long address) {
    return UNCHECKED
        ? UnsafeApi.getIntUnaligned(null, address)
        : ADDRESS_SPACE.get(ValueLayout.JAVA_INT_UNALIGNED, address);
  }

  static void putInt(long address, int value) {
    if (UNCHECKED) {
      UnsafeApi.putIntUnaligned(null, address, value);
    } else {
      ADDRESS_SPACE.set(ValueLayout.JAVA_INT_UNALIGNED, address, value);
    }
  }

  static byte getByte(long address) {
    return UNCHECKED
        ? UnsafeApi.getByte(null, address)
        : ADDRESS_SPACE.get(ValueLayout.JAVA_BYTE, address);
  }

  static void putByte(long address, byte value) {
    if (UNCHECKED) {
      UnsafeApi.putByte(null, address, value);
    } else {
      ADDRESS_SPACE.set(ValueLayout.JAVA_BYTE, address, value);
    }
  }

  static boolean equalBytes(long address, byte[] array, int offset, int length) {
    if (length < Integer.BYTES) {
      int difference = 0;
      for (int index = 0; index < length; index++) {
        difference |= getByte(address + index) ^ array[offset + index];
      }
      return difference == 0;
    }
    if (length < Long.BYTES) {
      int last = length - Integer.BYTES;
      return ((getInt(address) ^ Bytes.getInt(array, offset))
              | (getInt(address + last) ^ Bytes.getInt(array, offset + last)))
          == 0;
    }
    int last = length - Long.BYTES;
    long difference =
        (getLong(address) ^ Bytes.getLong(array, offset))
            | (getLong(address + last) ^ Bytes.getLong(array, offset + last));
    for (int index = Long.BYTES; index < last; index += Long.BYTES) {
      difference |= getLong(address + index) ^ Bytes.getLong(array, offset + index);
    }
    return difference == 0;
  }

  static void writeBytes(byte[] array, int offset, int length, long address) {
    if (UNCHECKED) {
      copyRange(array, computeObjectOffset(array, offset, length), null, address, length);
    } else {
      MemorySegment.copy(array, offset, ADDRESS_SPACE, ValueLayout.JAVA_BYTE, address, length);
    }
  }

  static void copyBytes(long source, int length, long target) {
    if (UNCHECKED) {
      copyRange(null, source, null, target, length);
    } else {
      moveBytes(source, length, target);
    }
  }

  /** Copies between ranges that may overlap. */
  static void moveBytes(long source, int length, long target) {
    MemorySegment.copy(ADDRESS_SPACE, source, ADDRESS_SPACE, target, length);
  }

  static void readBytes(long address, int length, ByteWriter output) {
    readBytes(address, length, output.reserveBytes(length), output.getPosition());
    output.setPosition(output.getPosition() + length);
  }

  static void readBytes(long address, int length, byte[] array, int offset) {
    if (UNCHECKED) {
      copyRange(null, address, array, computeObjectOffset(array, offset, length), length);
    } else {
      MemorySegment.copy(ADDRESS_SPACE, ValueLayout.JAVA_BYTE, address, array, offset, length);
    }
  }

  /** Copies between ranges that do not overlap. The offset in a null array is an address. */
  private static void copyRange(
      byte @Nullable [] source,
      long sourceOffset,
      byte @Nullable [] target,
      long targetOffset,
      int length) {
    if (length < Long.BYTES || length > MAX_WORD_COPY_BYTES) {
      UnsafeApi.copyMemory(source, sourceOffset, target, targetOffset, length);
      return;
    }
    int last = length - Long.BYTES;
    int position = 0;
    for (; position + COPY_STEP_BYTES < length; position += COPY_STEP_BYTES) {
      copyWord(source, sourceOffset, target, targetOffset, position);
      copyWord(source, sourceOffset, target, targetOffset, position + Long.BYTES);
      copyWord(source, sourceOffset, target, targetOffset, position + 2 * Long.BYTES);
      copyWord(source, sourceOffset, target, targetOffset, position + 3 * Long.BYTES);
    }
    if (position + 2 * Long.BYTES < length) {
      copyWord(source, sourceOffset, target, targetOffset, position);
      copyWord(source, sourceOffset, target, targetOffset, position + Long.BYTES);
      position += 2 * Long.BYTES;
    }
    if (position < last) {
      copyWord(source, sourceOffset, target, targetOffset, position);
    }
    copyWord(source, sourceOffset, target, targetOffset, last);
  }

  private static void copyWord(
      byte @Nullable [] source,
      long sourceOffset,
      byte @Nullable [] target,
      long targetOffset,
      int position) {
    UnsafeApi.putLongUnaligned(
        target,
        targetOffset + position,
        UnsafeApi.getLongUnaligned(source, sourceOffset + position));
  }

  /** Checks a range of {@code array}, and returns its distance from the object's header. */
  private static long computeObjectOffset(byte[] array, int offset, int length) {
    return ARRAY_BASE_OFFSET + Objects.checkFromIndexSize(offset, length, array.length);
  }
}

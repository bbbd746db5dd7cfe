package io.weir.state.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/**
 * Allocates off-heap memory through the C library, because closing a shared arena stops every
 * thread and a table moves between threads.
 *
 * <p>On Linux, a block of at least a huge page is an aligned mapping of its own. Most of what
 * malloc returns has small pages, with which each random access also misses the TLB.
 */
@SuppressWarnings("restricted")
final class NativeAllocator {
  static final int HUGE_PAGE_BYTES = 2 * 1024 * 1024;

  /** A multiple of the small page size of every architecture. */
  private static final int MAPPING_UNIT_BYTES = 64 * 1024;

  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final long MAP_FAILED = -1;
  private static final int MADV_HUGEPAGE = 14;
  private static final long MIN_MAPPED_BYTES =
      "Linux".equals(System.getProperty("os.name")) ? HUGE_PAGE_BYTES : Long.MAX_VALUE;

  private static final MethodHandle MALLOC =
      findFunction("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = findProcedure("free", JAVA_LONG);

  /** Linked on first use, which a small worker never pays for. */
  private static final class Mappings {
    static final MethodHandle MMAP =
        findFunction(
            "mmap",
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    static final MethodHandle MUNMAP = findProcedure("munmap", JAVA_LONG, JAVA_LONG);
    static final MethodHandle MADVISE = findProcedure("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);

    private Mappings() {}
  }

  private NativeAllocator() {}

  /** Returns 0 if the system has no memory. */
  static long allocateBlock(long byteCount) {
    try {
      return byteCount < MIN_MAPPED_BYTES
          ? (long) MALLOC.invokeExact(byteCount)
          : mapBlock(roundUp(byteCount, MAPPING_UNIT_BYTES));
    } catch (Throwable failure) {
      throw new LinkageError("cannot allocate byteCount=" + byteCount, failure);
    }
  }

  static void freeBlock(long address, long byteCount) {
    try {
      if (byteCount < MIN_MAPPED_BYTES) {
        FREE.invokeExact(address);
      } else {
        Mappings.MUNMAP.invokeExact(address, roundUp(byteCount, MAPPING_UNIT_BYTES));
      }
    } catch (Throwable failure) {
      throw new LinkageError("cannot free byteCount=" + byteCount, failure);
    }
  }

  /** Returns the free pages of malloc to the system, if it is that of glibc. */
  static void releaseFreePages() {
    if (Linker.nativeLinker().defaultLookup().find("malloc_trim").isPresent()) {
      try {
        findProcedure("malloc_trim", JAVA_LONG).invokeExact(0L);
      } catch (Throwable failure) {
        throw new LinkageError("malloc_trim failed", failure);
      }
    }
  }

  /** Maps one huge page more, and unmaps what lies outside the aligned block. */
  private static long mapBlock(long byteCount) throws Throwable {
    long start =
        (long)
            Mappings.MMAP.invokeExact(
                0L, byteCount + HUGE_PAGE_BYTES, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
    if (start == MAP_FAILED) {
      return 0;
    }
    long address = roundUp(start + 1, HUGE_PAGE_BYTES);
    Mappings.MUNMAP.invokeExact(start, address - start);
    if (address < start + HUGE_PAGE_BYTES) {
      Mappings.MUNMAP.invokeExact(address + byteCount, start + HUGE_PAGE_BYTES - address);
    }
    Mappings.MADVISE.invokeExact(address, byteCount, MADV_HUGEPAGE);
    return address;
  }

  private static long roundUp(long value, long unit) {
    return Math.ceilDiv(value, unit) * unit;
  }

  private static MethodHandle findProcedure(String name, MemoryLayout... parameters) {
    return findFunction(name, FunctionDescriptor.ofVoid(parameters));
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(Linker.nativeLinker().defaultLookup().findOrThrow(name), descriptor);
  }
}

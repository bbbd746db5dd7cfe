package io.weir.state.memory;

import java.util.Arrays;

/**
 * Allocates consecutive {@link NativeEntry entries} in off-heap pages, which are freed together. A
 * <i>reference</i> is an entry's page index and offset, and has fewer bits than its address.
 */
final class EntryPages {
  /** Every page has this many spare bytes at its end, which a prefetch may load. */
  static final int PADDING_BYTES = 128;

  /** A larger page has only one entry. */
  private static final int MAX_PAGE_BYTES = NativeAllocator.HUGE_PAGE_BYTES;

  private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(MAX_PAGE_BYTES);
  private static final int MIN_PAGE_BYTES = 256;
  private static final long[] NO_PAGES = new long[0];

  private final NativeMemory memory;
  private long[] starts = NO_PAGES;
  private long[] sizes = NO_PAGES;

  /** The end of each page's entries, except for the last page. */
  private long[] ends = NO_PAGES;

  private int pageCount;
  private long freeAddress;
  private long pageEnd;
  private long sizeBytes;

  EntryPages(NativeMemory memory) {
    this.memory = memory;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  int getPageCount() {
    return pageCount;
  }

  long getPageStart(int page) {
    return starts[page];
  }

  /** Returns the address after the last entry of {@code page}. */
  long getPageEnd(int page) {
    return page == pageCount - 1 ? freeAddress : ends[page];
  }

  long getAddress(long reference) {
    return starts[(int) (reference >>> OFFSET_BITS)] + (reference & (MAX_PAGE_BYTES - 1));
  }

  /** {@code address} is the latest result of {@link #allocateBytes}. */
  long getReference(long address) {
    return (long) (pageCount - 1) << OFFSET_BITS | (address - starts[pageCount - 1]);
  }

  /** Returns an address. */
  long allocateBytes(long byteCount) {
    if (byteCount > pageEnd - freeAddress) {
      addPage(
          Math.max(
              byteCount + PADDING_BYTES,
              Math.clamp(sizeBytes / 4, MIN_PAGE_BYTES, MAX_PAGE_BYTES)));
    }
    freeAddress += byteCount;
    return freeAddress - byteCount;
  }

  void freePages() {
    for (int page = 0; page < pageCount; page++) {
      memory.freeBytes(starts[page], sizes[page]);
    }
    pageCount = 0;
    pageEnd = freeAddress;
    sizeBytes = 0;
  }

  private void addPage(long pageBytes) {
    if (pageCount == starts.length) {
      starts = Arrays.copyOf(starts, 2 * pageCount + 1);
      sizes = Arrays.copyOf(sizes, starts.length);
      ends = Arrays.copyOf(ends, starts.length);
    }
    if (pageCount > 0) {
      ends[pageCount - 1] = freeAddress;
    }
    freeAddress = memory.allocateBytes(pageBytes);
    pageEnd = freeAddress + pageBytes - PADDING_BYTES;
    sizeBytes += pageBytes;
    starts[pageCount] = freeAddress;
    sizes[pageCount++] = pageBytes;
  }
}

package io.weir.connector.file;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Limits the heap of a reader's parsers. The least recently read files release theirs. */
final class ParserCache {
  /** The objects of a header's columns are this much larger than its text. */
  private static final int BYTES_PER_HEADER_BYTE = 64;

  private static final int PARSER_BYTES = 1024;

  private final long maxBytes;
  private final SequencedMap<FilePartition<?>, Long> sizes = new LinkedHashMap<>();
  private long byteCount;

  ParserCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Records that {@code partition} has just used a parser. It keeps that in any case. */
  void addParser(FilePartition<?> partition, int headerLength) {
    removeParser(partition);
    long sizeBytes = PARSER_BYTES + (long) BYTES_PER_HEADER_BYTE * headerLength;
    sizes.put(partition, sizeBytes);
    byteCount += sizeBytes;
    while (byteCount > maxBytes && sizes.size() > 1) {
      FilePartition<?> oldest = sizes.firstEntry().getKey();
      removeParser(oldest);
      oldest.releaseParser();
    }
  }

  boolean containsParser(FilePartition<?> partition) {
    return sizes.containsKey(partition);
  }

  void removeParser(FilePartition<?> partition) {
    Long sizeBytes = sizes.remove(partition);
    byteCount -= sizeBytes == null ? 0 : sizeBytes;
  }
}

package io.weir.codec.json;

import org.jspecify.annotations.Nullable;

/** Decodes the documents that a {@link CompactReader} accepts, and returns null for all others. */
interface CompactDecoder {
  @Nullable Object decodeDocument(byte[] array, int start, int end);
}

package io.weir.codec.json;

import org.jspecify.annotations.Nullable;

/** Like a {@link CompactDecoder}, for an object inside a document. */
interface NestedDecoder {
  /** Reads the object at the position of {@code reader}, or returns null and leaves it there. */
  @Nullable Object decodeObject(JsonReader reader);
}

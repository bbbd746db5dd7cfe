package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.runtime.operator.OutputCapture;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.TransientBytes;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The speculative results of the keys after {@code previousKey} through {@code lastKey} in one
 * window. Its calls are in key order, and each has this form:
 *
 * <pre>long hash, varint keyLength, key, varint target + 2, the call's deferred writes</pre>
 */
final class Segment {
  /** Null for the first keys of the window. */
  final @Nullable StoredKey previousKey;

  /** The last key that has been read so far. */
  @Nullable StoredKey lastKey;

  /** The keys that have had records since their calls, and possibly others. */
  LongHashSet changedHashes = new LongHashSet();

  /** Null while a {@link SegmentBuilder} has the calls. */
  @Nullable TransientBytes calls;

  final List<OutputCapture.Part> parts = new ArrayList<>();

  Segment(@Nullable StoredKey previousKey) {
    this.previousKey = previousKey;
    lastKey = previousKey;
  }

  StoredKey getLastKey() {
    return requireNonNull(lastKey);
  }

  void releaseBytes() {
    if (calls != null) {
      calls.releaseBytes();
    }
    parts.forEach(part -> part.bytes().releaseBytes());
  }
}

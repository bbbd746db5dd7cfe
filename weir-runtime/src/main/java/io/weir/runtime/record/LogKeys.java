package io.weir.runtime.record;

import io.weir.state.KeyHash;
import java.util.Collections;
import java.util.List;

/**
 * The keys that a partition's log had after a {@link VersionGap}.
 *
 * @param startOffset the {@link OrderedOffsets ordered offset} from which they are complete
 * @param hashes the sorted {@link #computeHash} of each
 */
public record LogKeys(long startOffset, List<Integer> hashes) {
  /** Covers no offset. */
  public static final LogKeys UNKNOWN = new LogKeys(Long.MAX_VALUE, List.of());

  public static int computeHash(byte[] array, int offset, int length) {
    return (int) KeyHash.computeHash(array, offset, length);
  }

  public boolean containsHash(int hash) {
    return Collections.binarySearch(hashes, hash) >= 0;
  }
}

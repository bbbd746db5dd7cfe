package io.weir.runtime.task;

import io.weir.protocol.format.FormatVersion;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;

/**
 * The input that a task has consumed in its last second of activity. Its successor grants windows
 * for as much, which would otherwise take several round trips on each channel. See
 * journal/drain-limit.md.
 *
 * @param codeHash of the job's code digest, since other code can be slower
 */
record StoredDrainLimit(long byteCount, int codeHash) {
  private static final String SECTION = "drain-limit";
  private static final int FORMAT_VERSION = 5;

  /** Returns 0 for a rescaled task, and for another {@code codeHash}. */
  static long restoreLimitBytes(RestoredState restored, int codeHash) {
    return restored.readSections(SECTION, StoredDrainLimit.class).stream()
        .map(RestoredState.Section::value)
        .filter(limit -> !restored.isRescaled() && limit.codeHash == codeHash)
        .mapToLong(StoredDrainLimit::byteCount)
        .findFirst()
        .orElse(0);
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    if (byteCount > 0 && FormatVersion.isActive(FORMAT_VERSION)) {
      snapshot.putSection(SECTION, StoredDrainLimit.class, this);
    }
  }
}

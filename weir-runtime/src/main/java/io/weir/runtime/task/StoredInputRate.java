package io.weir.runtime.task;

import io.weir.protocol.format.FormatVersion;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;

/**
 * The rate at which a task has consumed input while it was active. It bounds the input that its
 * successor queues while the state loads.
 *
 * @param bytesPerSecond negative if it is unknown
 */
record StoredInputRate(long bytesPerSecond) {
  private static final String SECTION = "input-rate";
  private static final int FORMAT_VERSION = 5;
  private static final int RESERVE_SECONDS = 3;

  /** The rate of a rescaled task is unknown. */
  static StoredInputRate restoreRate(RestoredState restored) {
    return restored.readSections(SECTION, StoredInputRate.class).stream()
        .filter(_ -> !restored.isRescaled())
        .map(RestoredState.Section::value)
        .findFirst()
        .orElse(new StoredInputRate(-1));
  }

  long limitReserveBytes(long reserveBytes) {
    return bytesPerSecond < 0
        ? reserveBytes
        : Math.min(reserveBytes, RESERVE_SECONDS * bytesPerSecond);
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    if (bytesPerSecond >= 0 && FormatVersion.isActive(FORMAT_VERSION)) {
      snapshot.putSection(SECTION, StoredInputRate.class, this);
    }
  }
}

package io.weir.state;

/**
 * Immutable bytes that a checkpoint writes once and later checkpoints refer to. Thread-safe. A blob
 * in memory needs no release; a spilled one holds disk space until each reference is released.
 */
public interface Blob {
  int getLength();

  /** Returns the bytes, which the caller must not modify. Blocks if they are not in memory. */
  byte[] readBytes();

  /** Returns true if both are one blob, or were read from the same range of a stored object. */
  default boolean hasLocationOf(Blob other) {
    return equals(other);
  }

  /**
   * Declares that this new blob equals the bytes of {@code source} from the index {@code start}. If
   * {@code source} is stored, checkpoints then refer to that range and do not write this blob. It
   * must replace {@code source} in the next checkpoint, since the range may be deleted otherwise.
   */
  default void shareStoredRange(Blob source, int start) {}

  /** Moves the bytes from memory to local disk or, if that fails, with the next checkpoint. */
  void spillBytes();

  /**
   * Makes a later {@link #spillBytes} keep the bytes on local disk until the last release, although
   * a checkpoint has stored them.
   */
  default void keepSpillFile() {}

  /** Returns false if {@link #readBytes} would wait for the store. */
  default boolean isLocal() {
    return true;
  }

  /** Adds a reference to the one that the creator holds. */
  void retainBlob();

  void releaseBlob();
}

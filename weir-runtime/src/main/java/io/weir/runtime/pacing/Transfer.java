package io.weir.runtime.pacing;

/** The total bytes of concurrent writes or publications, and the time that the slowest took. */
public record Transfer(long byteCount, long nanos) {
  /** The identity of both combinations. */
  public static final Transfer NONE = new Transfer(0, 0);

  public Transfer mergeWith(Transfer concurrent) {
    return new Transfer(byteCount + concurrent.byteCount, Math.max(nanos, concurrent.nanos));
  }

  public Transfer appendTransfer(Transfer next) {
    return new Transfer(byteCount + next.byteCount, nanos + next.nanos);
  }
}

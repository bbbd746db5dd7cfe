package io.weir.runtime.operator.async;

import org.jspecify.annotations.Nullable;

/** The attempts to obtain the result of the record at {@code position} of {@code segment}. */
final class Call {
  final InputSegment segment;
  final int position;
  long startNanos;
  int failureCount;

  /** When the next attempt starts, while none runs. */
  long retryNanos;

  @Nullable Throwable lastFailure;

  /** Null before the call has ended, and after the result was emitted. */
  @Nullable Object result;

  int resultBytes = ResultSizes.UNKNOWN;

  Call(InputSegment segment, int position) {
    this.segment = segment;
    this.position = position;
  }
}

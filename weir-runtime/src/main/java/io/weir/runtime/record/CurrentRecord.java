package io.weir.runtime.record;

import io.weir.api.function.RecordContext;
import org.jspecify.annotations.Nullable;

/** The metadata of the record that a task is processing. */
public class CurrentRecord implements RecordContext {
  private final int taskIndex;

  /** The input partition, as {@link Origins} encodes it. */
  public int origin = Origins.NONE;

  /** Without an origin, -1 or a sequence number that orders only the versions of a join. */
  public long offset = -1;

  public long timestamp;

  /**
   * At least the time that the task has announced, and at most the stream's lateness above the
   * timestamp.
   */
  public long logTime;

  private Stamp stamp = Stamp.NONE;
  private ResultPath resultPath = ResultPath.EMPTY;
  private @Nullable Failure failure;

  private record Failure(RuntimeException exception, int origin, long offset) {}

  public CurrentRecord(int taskIndex) {
    this.taskIndex = taskIndex;
  }

  public void copyFrom(CurrentRecord other) {
    origin = other.origin;
    offset = other.offset;
    timestamp = other.timestamp;
    logTime = other.logTime;
    setStamp(other.stamp);
    setResultPath(other.resultPath);
  }

  /** Describes a result of a window or a timer. Its log time precedes the end of the input. */
  public void setDerived(long timestamp, long logTime) {
    this.origin = Origins.NONE;
    this.offset = -1;
    this.timestamp = timestamp;
    this.logTime = Math.min(logTime, Times.END - 1);
    setStamp(Stamp.NONE);
    setResultPath(ResultPath.EMPTY);
  }

  /** Keeps the first failure that user code can catch, with the position of this record. */
  public final void keepFailure(RuntimeException exception) {
    if (failure == null) {
      failure = new Failure(exception, origin, offset);
    }
  }

  public final boolean hasKeptFailure() {
    return failure != null;
  }

  /** Throws the kept failure, if any, and returns to its position. */
  public final void throwKeptFailure() {
    if (failure instanceof Failure kept) {
      origin = kept.origin();
      offset = kept.offset();
      throw kept.exception();
    }
  }

  public final void discardKeptFailure() {
    failure = null;
  }

  public final Stamp getStamp() {
    return stamp;
  }

  /** A job without stamps only compares, which spares each record the GC's write barrier. */
  @SuppressWarnings("ReferenceEquality")
  public final void setStamp(Stamp newStamp) {
    if (stamp != newStamp) {
      stamp = newStamp;
    }
  }

  public final ResultPath getResultPath() {
    return resultPath;
  }

  /** Avoids the write barrier like {@link #setStamp}. */
  @SuppressWarnings("ReferenceEquality")
  public final void setResultPath(ResultPath newPath) {
    if (resultPath != newPath) {
      resultPath = newPath;
    }
  }

  @Override
  public long getTimestamp() {
    return timestamp;
  }

  @Override
  public int getPartition() {
    return Origins.getPartition(origin);
  }

  @Override
  public long getOffset() {
    return origin == Origins.NONE ? -1 : OrderedOffsets.getLogOffset(offset);
  }

  @Override
  public int getTaskIndex() {
    return taskIndex;
  }
}

package io.weir.runtime.record;

import java.util.ArrayDeque;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The wall-clock times whose records are still in a backlog, oldest first. It keeps about {@link
 * #RESOLUTION} of them across a constant backlog, and logarithmically more while that grows.
 */
public final class PendingMarks<T> {
  private static final int RESOLUTION = 16;

  private final ArrayDeque<T> marks = new ArrayDeque<>();
  private final ToLongFunction<T> timeFunction;

  public PendingMarks(ToLongFunction<T> timeFunction) {
    this.timeFunction = timeFunction;
  }

  /** Ignores a {@code mark} that is too near to the last one. */
  public void addMark(T mark) {
    if (!marks.isEmpty()) {
      double millis = (double) timeFunction.applyAsLong(mark);
      double spanMillis = millis - (double) timeFunction.applyAsLong(marks.getFirst());
      double stepMillis = millis - (double) timeFunction.applyAsLong(marks.getLast());
      if (stepMillis <= Math.max(0, spanMillis / RESOLUTION)) {
        return;
      }
    }
    marks.add(mark);
  }

  public @Nullable T getOldestMark() {
    return marks.peek();
  }

  public void removeOldestMark() {
    marks.remove();
  }

  public void clearMarks() {
    marks.clear();
  }
}

package io.weir.state.checkpoint;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Owns the spill files of an operator or a task under construction, which nothing can close if that
 * construction fails. It covers the blobs that its thread both creates and spills.
 */
public final class SpillScope {
  private static final ScopedValue<SpillScope> CURRENT = ScopedValue.newInstance();

  private final List<StoredBlob> spilledBlobs = new ArrayList<>();

  private SpillScope() {}

  /** Calls {@code constructor}. If that throws, the blobs that it has spilled become unreadable. */
  public static <T, X extends Throwable> T callConstructor(ScopedValue.CallableOp<T, X> constructor)
      throws X {
    var scope = new SpillScope();
    try {
      return ScopedValue.where(CURRENT, scope).call(constructor);
    } catch (Throwable failure) {
      scope.spilledBlobs.forEach(StoredBlob::discardSpilledBytes);
      throw failure;
    } finally {
      scope.spilledBlobs.clear();
    }
  }

  static @Nullable SpillScope findCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** Takes a blob of this scope that is about to be spilled. */
  void addBlob(StoredBlob blob) {
    if (equals(findCurrent())) {
      spilledBlobs.add(blob);
    }
  }
}

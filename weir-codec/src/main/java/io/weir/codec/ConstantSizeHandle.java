package io.weir.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.function.ToLongFunction;

/** Like {@link ConstantHandle}, for the estimators of {@link HeapSizes}, which must not box. */
final class ConstantSizeHandle implements ToLongFunction<Object> {
  private static final MethodHandle HANDLE =
      Handles.loadClassData(MethodHandles.lookup(), MethodHandle.class);

  @Override
  public long applyAsLong(Object value) {
    try {
      return (long) HANDLE.invokeExact(value);
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}

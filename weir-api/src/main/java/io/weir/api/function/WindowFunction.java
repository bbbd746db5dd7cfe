package io.weir.api.function;

import io.weir.api.Window;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/** Turns a closed window's accumulator into results. */
@FunctionalInterface
public interface WindowFunction<K, A, R> {
  void processWindow(Window window, A accumulator, KeyedContext<K, R> context);

  /**
   * Returns the namespace of the declared states that {@link #processWindow} reads for {@code
   * window}. Workers download it before a tumbling window closes. It is a hint, and changes no
   * result.
   */
  default OptionalLong getPrefetchNamespace(Window window) {
    return OptionalLong.empty();
  }

  /**
   * Returns {@code function} with {@code namespaceFunction} as its {@link #getPrefetchNamespace}.
   */
  static <K, A, R> WindowFunction<K, A, R> withPrefetch(
      ToLongFunction<Window> namespaceFunction, WindowFunction<K, A, R> function) {
    return new WindowFunction<>() {
      @Override
      public void processWindow(Window window, A accumulator, KeyedContext<K, R> context) {
        function.processWindow(window, accumulator, context);
      }

      @Override
      public OptionalLong getPrefetchNamespace(Window window) {
        return OptionalLong.of(namespaceFunction.applyAsLong(window));
      }
    };
  }
}

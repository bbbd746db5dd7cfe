package io.weir.api.function;

import io.weir.api.Window;
import java.time.Duration;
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
   * Returns how long before the watermark closes a window this function may be called for it, or
   * zero. Such a call can see an accumulator that still lacks a late record. Its results and state
   * changes are kept until the close, and are replaced by those of another call if the key has got
   * a further record. So this function, the operators after it and their sinks' encoders must have
   * no side effects.
   *
   * <p>It is a hint, and changes no result. It shortens the close of a tumbling or calendar window
   * that declares no map state, and whose results go directly to keyed sinks. It is zero by
   * default, since Weir cannot know about side effects: see journal/speculative-firing.md.
   */
  default Duration getSpeculationLead() {
    return Duration.ZERO;
  }

  /** Returns {@code function} with {@code lead} as its {@link #getSpeculationLead}. */
  static <K, A, R> WindowFunction<K, A, R> withSpeculation(
      Duration lead, WindowFunction<K, A, R> function) {
    if (lead.isNegative()) {
      throw new IllegalArgumentException("lead=" + lead + " is negative");
    }
    return new WindowFunction<>() {
      @Override
      public void processWindow(Window window, A accumulator, KeyedContext<K, R> context) {
        function.processWindow(window, accumulator, context);
      }

      @Override
      public OptionalLong getPrefetchNamespace(Window window) {
        return function.getPrefetchNamespace(window);
      }

      @Override
      public Duration getSpeculationLead() {
        return lead;
      }
    };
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

      @Override
      public Duration getSpeculationLead() {
        return function.getSpeculationLead();
      }
    };
  }
}

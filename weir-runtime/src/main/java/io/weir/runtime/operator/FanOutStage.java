package io.weir.runtime.operator;

import java.util.function.Consumer;

/** Passes each record to two consumers: a template for {@link ClassCopies}. */
final class FanOutStage implements Consumer<Object> {
  private final Consumer<Object> first;
  private final Consumer<Object> second;

  FanOutStage(Consumer<Object> first, Consumer<Object> second) {
    this.first = first;
    this.second = second;
  }

  @Override
  public void accept(Object value) {
    first.accept(value);
    second.accept(value);
  }
}

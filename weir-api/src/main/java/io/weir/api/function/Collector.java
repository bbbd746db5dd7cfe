package io.weir.api.function;

import io.weir.api.OutputTag;

/**
 * Receives a function's results, which inherit the timestamp and input position of the record in
 * process. An exception from {@code emit} belongs to a later operator, and fails the job even if
 * the function catches it.
 */
public interface Collector<R> extends RecordContext {
  void emit(R result);

  /** Emits to a side output. It is an error if nothing consumes {@code tag}. */
  <S> void emit(OutputTag<S> tag, S result);
}

package io.weir.runtime.operator;

import static java.util.Objects.requireNonNull;

import io.weir.api.function.FlatMapFunction;
import io.weir.api.graph.Operation;
import io.weir.runtime.record.CurrentRecord;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A map, filter or flat-map: a template for {@link ClassCopies}. */
final class FusedStage extends Emitter implements Consumer<Object> {
  private final @Nullable Function<Object, Object> mapper;
  private final @Nullable Predicate<Object> predicate;
  private final @Nullable FlatMapFunction<Object, Object> flatMapper;
  private final Consumer<Object> next;

  @SuppressWarnings("unchecked")
  FusedStage(Operation.Stateless operation, CurrentRecord record, Targets targets) {
    super(record, targets);
    Object function = operation.function();
    mapper = operation instanceof Operation.Convert ? (Function<Object, Object>) function : null;
    predicate = operation instanceof Operation.Filter ? (Predicate<Object>) function : null;
    flatMapper =
        operation instanceof Operation.FlatMap ? (FlatMapFunction<Object, Object>) function : null;
    next = targets.main();
  }

  @Override
  public void accept(Object value) {
    try {
      if (flatMapper != null) {
        flatMapper.processRecord(value, this);
      } else if (mapper != null) {
        emit(mapper.apply(value));
      } else if (requireNonNull(predicate).test(value)) {
        next.accept(value);
      }
    } catch (RuntimeException failure) {
      throw OperatorException.attribute(getOperatorName(), failure);
    }
  }

  /** Overridden so that each copy has this call site of its own. */
  @Override
  public void emit(Object result) {
    requireNonNull(result, "result is null");
    try {
      next.accept(result);
    } catch (Throwable failure) {
      keepFailure(failure);
      throw failure;
    }
  }
}

package io.weir.runtime.operator;

import static java.util.Objects.requireNonNull;

import io.weir.api.OutputTag;
import io.weir.api.function.Collector;
import io.weir.runtime.record.CurrentRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Passes an operator's results to the consumers of its main and side outputs. */
public class Emitter implements Collector<Object> {
  /** The consumers of one operator's outputs. */
  public record Targets(
      String operatorName, Consumer<Object> main, Map<OutputTag<?>, Consumer<Object>> sideOutputs) {
    /** Returns targets with {@code wrapper} applied to the consumer of each output. */
    public Targets wrapConsumers(UnaryOperator<Consumer<Object>> wrapper) {
      var wrapped = new HashMap<OutputTag<?>, Consumer<Object>>(sideOutputs);
      wrapped.replaceAll((_, consumer) -> wrapper.apply(consumer));
      return new Targets(operatorName, wrapper.apply(main), wrapped);
    }
  }

  private final CurrentRecord record;
  private final Targets targets;
  private final Consumer<Object> main;

  public Emitter(CurrentRecord record, Targets targets) {
    this.record = record;
    this.targets = targets;
    this.main = targets.main();
  }

  @Override
  public void emit(Object result) {
    requireNonNull(result, "result is null");
    try {
      main.accept(result);
    } catch (Throwable failure) {
      keepFailure(failure);
      throw failure;
    }
  }

  @Override
  public final <S> void emit(OutputTag<S> tag, S result) {
    Consumer<Object> consumer = targets.sideOutputs().get(tag);
    if (consumer == null) {
      throw new IllegalStateException(
          "nothing consumes side output "
              + tag.name()
              + ": use getSideOutput(tag), with discard() to drop it");
    }
    requireNonNull(result, "result is null");
    try {
      consumer.accept(result);
    } catch (Throwable failure) {
      keepFailure(failure);
      throw failure;
    }
  }

  /** A consumer that has failed is in no defined state, even if the function catches that. */
  protected final void keepFailure(Throwable failure) {
    record.keepFailure(OperatorException.attribute(getOperatorName(), failure));
  }

  public final boolean hasSideOutput(OutputTag<?> tag) {
    return targets.sideOutputs().containsKey(tag);
  }

  public final Targets getTargets() {
    return targets;
  }

  public final String getOperatorName() {
    return targets.operatorName();
  }

  @Override
  public final long getTimestamp() {
    return record.getTimestamp();
  }

  @Override
  public final int getPartition() {
    return record.getPartition();
  }

  @Override
  public final long getOffset() {
    return record.getOffset();
  }

  @Override
  public final int getTaskIndex() {
    return record.getTaskIndex();
  }
}

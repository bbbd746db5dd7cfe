package io.weir.runtime.operator;

import io.weir.api.graph.Operation;
import io.weir.runtime.record.CurrentRecord;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.function.Consumer;

/** Runs stateless operators as direct calls. */
public final class Stages {
  private static final ClassCopies FUSED_STAGES =
      new ClassCopies(MethodHandles.lookup(), FusedStage.class);
  private static final ClassCopies FAN_OUT_STAGES =
      new ClassCopies(MethodHandles.lookup(), FanOutStage.class);

  private Stages() {}

  @SuppressWarnings("unchecked")
  public static Consumer<Object> createStage(
      Operation.Stateless operation, CurrentRecord record, Emitter.Targets targets) {
    return (Consumer<Object>)
        FUSED_STAGES.createInstance(
            List.of(operation.function().getClass(), targets.main().getClass()),
            operation,
            record,
            targets);
  }

  /** Returns a consumer that calls each of {@code consumers}. */
  public static Consumer<Object> combineConsumers(List<Consumer<Object>> consumers) {
    return consumers.stream().reduce(Stages::createFanOut).orElse(_ -> {});
  }

  @SuppressWarnings("unchecked")
  private static Consumer<Object> createFanOut(Consumer<Object> first, Consumer<Object> second) {
    return (Consumer<Object>)
        FAN_OUT_STAGES.createInstance(List.of(first.getClass(), second.getClass()), first, second);
  }
}

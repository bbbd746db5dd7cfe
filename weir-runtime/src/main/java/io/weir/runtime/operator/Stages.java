package io.weir.runtime.operator;

import io.weir.api.graph.Operation;
import io.weir.codec.Handles;
import io.weir.runtime.record.CurrentRecord;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.function.Consumer;

/** Runs stateless operators as direct calls. */
public final class Stages {
  /**
   * A copy of {@link FusedStage} for each function class. The JIT compiler has one type profile for
   * each call site, so it inlines a chain of functions only if their stages share no code.
   */
  private static final ClassValue<Class<?>> STAGE_CLASSES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> functionClass) {
          return Handles.copyClass(
              MethodHandles.lookup(), FusedStage.class, functionClass.getName());
        }
      };

  private Stages() {}

  @SuppressWarnings("unchecked")
  public static Consumer<Object> createStage(
      Operation.Stateless operation, CurrentRecord record, Emitter.Targets targets) {
    return (Consumer<Object>)
        Handles.callConstructor(
            STAGE_CLASSES.get(operation.function().getClass()), operation, record, targets);
  }

  /** Returns a consumer that calls each of {@code consumers}. */
  public static Consumer<Object> combineConsumers(List<Consumer<Object>> consumers) {
    return consumers.stream().reduce(Consumer::andThen).orElse(_ -> {});
  }
}

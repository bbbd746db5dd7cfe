package io.weir.runtime.operator.order;

import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.CurrentRecord;
import java.util.function.Consumer;

/**
 * Gives the results of a window or an interval join ascending sequence numbers in place of offsets.
 * Of the versions with one log time, a temporal join then keeps the last emitted one, whichever
 * tasks they pass. It stores nothing, since the numbers start with the attempt.
 */
public final class ResultSequencer {
  private static final int COUNTER_BITS = 40;

  private final CurrentRecord current;
  private long nextNumber;

  public ResultSequencer(OperatorContext context) {
    current = context.record();
    nextNumber = (long) context.deployment().attempt() << COUNTER_BITS;
  }

  public Consumer<Object> wrapConsumer(Consumer<Object> consumer) {
    return value -> {
      long offset = current.offset;
      current.offset = nextNumber++;
      try {
        consumer.accept(value);
      } finally {
        current.offset = offset;
      }
    };
  }
}

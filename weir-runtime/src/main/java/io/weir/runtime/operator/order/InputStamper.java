package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.function.Consumer;

/**
 * Stamps the results of a process function that receives its records in stamp order. A result keeps
 * the position of its input record, and that of a timer follows the task's previous result.
 */
public final class InputStamper extends Stamper {
  private static final String SECTION = "stamp";

  /** The stored form. */
  @SuppressWarnings("ArrayRecordComponent")
  record State(byte[] nextStamp) {}

  private final OperatorContext context;
  private final int depth;
  private Stamp nextStamp = Stamp.NONE;

  /** {@code depth} counts the stateful operators on the longest path that ends with this one. */
  public InputStamper(OperatorContext context, int depth) {
    this.context = context;
    this.depth = depth;
  }

  @Override
  public void updateFrontier(Frontier frontier) {
    advanceToInput(frontier.getStamp());
    frontier.setStamp(nextStamp);
  }

  @Override
  public void restoreSnapshot() {
    for (RestoredState.Section<State> section :
        context.restored().readSections(SECTION, State.class)) {
      byte[] bytes = section.value().nextStamp();
      advanceTo(Stamp.readBefore(bytes, bytes.length));
    }
  }

  @Override
  public void writeSnapshot(SnapshotWriter snapshot) {
    var bytes = new ByteWriter();
    nextStamp.writeTo(bytes);
    snapshot.putSection(SECTION, State.class, new State(bytes.toByteArray()));
  }

  @Override
  Consumer<Object> wrapConsumer(Consumer<Object> consumer) {
    CurrentRecord current = context.record();
    return value -> {
      Stamp inputStamp = current.getStamp();
      advanceToInput(inputStamp);
      current.setStamp(nextStamp);
      nextStamp = nextStamp.createNextSibling();
      try {
        consumer.accept(value);
      } finally {
        current.setStamp(inputStamp);
      }
    };
  }

  private void advanceToInput(Stamp inputStamp) {
    advanceTo(inputStamp.createFirstChild(depth));
  }

  private void advanceTo(Stamp stamp) {
    if (nextStamp.isBefore(stamp)) {
      nextStamp = stamp;
    }
  }
}

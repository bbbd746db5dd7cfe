package io.weir.runtime.operator.order;

import io.weir.runtime.operator.Emitter;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.function.Consumer;

/** Gives the results of a task's first operator strictly ascending {@link Stamp}s. */
public abstract sealed class Stamper permits ClockStamper, InputStamper {
  /** Returns targets that stamp each result before {@code targets} receive it. */
  public final Emitter.Targets wrapTargets(Emitter.Targets targets) {
    return targets.wrapConsumers(this::wrapConsumer);
  }

  /** Turns the stamp of the operator's unprocessed input into that of its next result. */
  public abstract void updateFrontier(Frontier frontier);

  /** Runs, possibly several times, after the last result before a checkpoint's marker. */
  public void finishRound(long checkpointId) {}

  /** Runs when the operator is restored. */
  public void restoreSnapshot() {}

  public void writeSnapshot(SnapshotWriter snapshot) {}

  abstract Consumer<Object> wrapConsumer(Consumer<Object> consumer);
}

package io.weir.runtime.operator;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.OperatorDescription;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.Comparator;

/**
 * Keeps an update that raises the lateness from reopening closed windows: a source or a process
 * function emits no timestamp behind the watermark that it announced before. A stored form.
 *
 * @param minTimestamp that watermark, or {@link Times#UNKNOWN} if the lateness was never raised
 */
public record TimestampFloor(long latenessMillis, long minTimestamp) {
  private static final String SECTION = "timestamp-floor";

  /** Returns the floor of a task whose restored snapshots have announced {@code outputTime}. */
  public static TimestampFloor restoreFloor(
      OperatorContext context, long outputTime, long latenessMillis) {
    TimestampFloor stored =
        context.restored().readSections(SECTION, TimestampFloor.class).stream()
            .map(RestoredState.Section::value)
            .min(Comparator.comparingLong(TimestampFloor::minTimestamp))
            .orElseGet(
                () -> new TimestampFloor(findBaseLateness(context, latenessMillis), Times.UNKNOWN));
    long watermark =
        latenessMillis > stored.latenessMillis && feedsEventTimeOperator(context)
            ? Times.subtractMillis(Math.min(outputTime, Times.END - 1), stored.latenessMillis)
            : Times.UNKNOWN;
    // The floor exceeds the output time only after an operator has reset that.
    return new TimestampFloor(
        latenessMillis, Math.min(outputTime, Math.max(stored.minTimestamp, watermark)));
  }

  public void writeSnapshot(SnapshotWriter snapshot) {
    snapshot.putSection(SECTION, TimestampFloor.class, this);
  }

  /** A snapshot of format version 1 lacks the section. */
  private static long findBaseLateness(OperatorContext context, long defaultMillis) {
    Deployment.Base base = context.deployment().base();
    return switch (base == null ? null : base.plan().findOperator(context.vertex().id())) {
      case OperatorDescription.Source source -> source.latenessMillis();
      case OperatorDescription.Keyed keyed -> keyed.ports().getFirst().latenessMillis();
      case null, default -> defaultMillis;
    };
  }

  private static boolean feedsEventTimeOperator(OperatorContext context) {
    return context.deployment().plan().operators().stream()
        .anyMatch(
            operator ->
                operator instanceof OperatorDescription.Keyed keyed
                    && keyed.usesEventTime()
                    && keyed.ports().stream()
                        .anyMatch(port -> port.upstreamIds().contains(context.vertex().id())));
  }
}

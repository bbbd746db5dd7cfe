package io.weir.runtime.operator;

import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.OperatorDescription;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.runtime.upgrade.UnknownLateness;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an update that raises the lateness from reopening closed windows: a source or a process
 * function emits no timestamp behind the watermark that it announced before. An inserted function
 * starts at the watermark of its consumers. A stored form.
 *
 * @param minTimestamp that watermark, or {@link Times#UNKNOWN} if no update has needed one
 * @param unknownLateness null unless that watermark may have been higher
 */
public record TimestampFloor(
    long latenessMillis, long minTimestamp, @Nullable UnknownLateness unknownLateness) {
  private static final String SECTION = "timestamp-floor";

  /** Returns the floor of a task whose restored snapshots have announced {@code outputTime}. */
  public static TimestampFloor restoreFloor(
      OperatorContext context, long outputTime, long latenessMillis) {
    TimestampFloor stored =
        context.restored().readSections(SECTION, TimestampFloor.class).stream()
            .map(RestoredState.Section::value)
            .min(Comparator.comparingLong(TimestampFloor::minTimestamp))
            .orElseGet(
                () ->
                    new TimestampFloor(
                        findBaseLateness(context, latenessMillis),
                        context.restored().getDownstreamWatermarks().minTimestamp(),
                        null));
    long watermark =
        latenessMillis > stored.latenessMillis && feedsEventTimeOperator(context)
            ? Times.subtractMillis(Math.min(outputTime, Times.END - 1), stored.latenessMillis)
            : Times.UNKNOWN;
    UnknownLateness unknown = stored.unknownLateness;
    if (unknown != null
        && UnknownLateness.parseDeclarations(context.deployment().job().parameters())
                .get(context.vertex().id())
            instanceof Long declaredMillis) {
      watermark = Math.max(watermark, Times.subtractMillis(unknown.logTime(), declaredMillis));
      unknown = null;
    } else if (unknown != null && outputTime < unknown.logTime()) {
      unknown = null; // A repair has reset the time, and so accepts repeated windows.
    }
    // The floor exceeds the output time only after an operator has reset that.
    return new TimestampFloor(
        latenessMillis, Math.min(outputTime, Math.max(stored.minTimestamp, watermark)), unknown);
  }

  /** Returns the lowest timestamp that is known to be in no closed window. */
  public long findMinSafeTimestamp() {
    return unknownLateness == null
        ? minTimestamp
        : Math.max(minTimestamp, unknownLateness.maxClosedTime());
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

  /** All copies of a shared source must reject the same records, whatever each of them feeds. */
  private static boolean feedsEventTimeOperator(OperatorContext context) {
    return context.isSharedSource()
        || context.deployment().plan().operators().stream()
            .anyMatch(
                operator ->
                    operator instanceof OperatorDescription.Keyed keyed
                        && keyed.usesEventTime()
                        && keyed.ports().stream()
                            .anyMatch(port -> port.upstreamIds().contains(context.vertex().id())));
  }
}

package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.api.Window;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.OutputCapture;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.runtime.pacing.SpeculationRule;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The results of one window of one pane, computed before its close. See
 * journal/speculative-firing.md.
 *
 * <p>They are only a cache: no checkpoint has them, and no state or channel changes before the
 * close. A result depends on its key's accumulator and declared state. The window is the earliest
 * unfired one, so that state is constant, and each record for the pane marks its key as changed.
 *
 * <p>The segments cover the pane's first keys without a gap. After the close, each is repaired if
 * it has changed keys, and is then released in one step, which equals the firing of its keys.
 * {@link DrainingFiring} continues after the last.
 */
final class SpeculativeFiring {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpeculativeFiring.class);

  /** With this many random changes per part, the repairs cost as much as the other parts save. */
  private static final int MAX_CHANGES_PER_PART = 2;

  /** Applies in addition, so that a few changes do not end a speculation at its start. */
  private static final int MIN_CHANGE_LIMIT = 64;

  final Window window;
  private final OperatorContext context;
  private final SpeculationRule rule;
  private final StateTable table;
  private final KeyedEmitter functionContext;
  private final OutputCapture.Edges edges;
  private final SegmentBuilder builder;
  private final CallReader releasedCalls = new CallReader();
  private final List<Segment> segments = new ArrayList<>();
  private boolean growing;
  private long resumeNanos;
  private long busyNanos;
  private long partCount;
  private long changeCount;

  /** {@code remainingMillis} is the distance from the watermark to the end of {@code window}. */
  SpeculativeFiring(
      KeyedSetup setup,
      Window window,
      long remainingMillis,
      AccumulatorPanes panes,
      KeyedEmitter functionContext,
      OutputCapture.Edges edges) {
    this.window = window;
    context = setup.context();
    resumeNanos = context.scheduler().getNanoTime();
    rule = new SpeculationRule(resumeNanos, remainingMillis, context.getTaskIndex());
    this.functionContext = functionContext;
    this.edges = edges;
    table = panes.getTables().getFirst().unpacked;
    builder = new SegmentBuilder(setup, window, panes, functionContext, edges);
    // After a restore, the watermark can be behind a window that has fired in part.
    growing = !table.isPolled(window.start());
    scheduleStep(0);
  }

  /** Takes one step before the close, and returns false if none was due. */
  boolean computeNext() {
    if (!growing) {
      return false;
    }
    long stepStartNanos = context.scheduler().getNanoTime();
    if (stepStartNanos - resumeNanos < 0) {
      return false;
    }
    if (builder.getSegment() == null) {
      segments.add(new Segment(segments.isEmpty() ? null : segments.getLast().lastKey));
      builder.startSegment(segments.getLast());
    }
    runBuilder();
    busyNanos += context.scheduler().getNanoTime() - stepStartNanos;
    if (growing) {
      scheduleStep(getLastOrder(segments.size() - 1) / 0x1p63);
    } else {
      logEnd("speculated");
    }
    return true;
  }

  /** Takes one step after the close, and returns false if no segment was left. */
  boolean releaseNext() {
    if (growing) {
      growing = false;
      logEnd("interrupted");
    }
    if (segments.isEmpty()) {
      return false;
    }
    if (builder.getSegment() != null) {
      runBuilder();
    } else if (segments.getFirst().changedHashes.isEmpty()) {
      releaseSegment(segments.removeFirst());
    } else {
      builder.startSegment(segments.getFirst());
    }
    return true;
  }

  /** Must precede the write of records with these {@code hashes} to the window's pane. */
  void recordChanges(long[] hashes, int count) {
    closeCursor();
    for (int index = 0; index < count && !segments.isEmpty(); index++) {
      recordChange(hashes[index]);
    }
    if (changeCount > MIN_CHANGE_LIMIT + MAX_CHANGES_PER_PART * partCount && !segments.isEmpty()) {
      LOGGER.debug(
          "changeCount={} ends the speculation on {} with partCount={}",
          changeCount,
          window,
          partCount);
      discardSegments(0);
    }
  }

  /** Must precede a snapshot. */
  void closeCursor() {
    builder.closeCursor();
  }

  /** Frees the segments from {@code firstIndex} on, and computes no further ones. */
  void discardSegments(int firstIndex) {
    List<Segment> discarded = segments.subList(firstIndex, segments.size());
    discarded.forEach(Segment::releaseBytes);
    discarded.clear();
    growing = false;
  }

  /** The {@code outcome} is interrupted if the window has closed before the last step. */
  private void logEnd(String outcome) {
    LOGGER.debug(
        "vertex={} {} task={} leadMillis={} elapsedMicros={} busyMicros={} segmentCount={} partCount={}",
        context.vertex().id(),
        outcome,
        context.getTaskIndex(),
        rule.remainingMillis(),
        TimeUnit.NANOSECONDS.toMicros(context.scheduler().getNanoTime() - rule.startNanos()),
        TimeUnit.NANOSECONDS.toMicros(busyNanos),
        segments.size(),
        partCount);
  }

  private void scheduleStep(double keyShare) {
    resumeNanos = rule.computeResumeNanos(keyShare);
    long delayNanos = resumeNanos - context.scheduler().getNanoTime();
    if (delayNanos > 0) {
      context.scheduler().scheduleAction(delayNanos, context.wakeUp());
    }
  }

  private void runBuilder() {
    Segment segment = requireNonNull(builder.getSegment());
    SegmentBuilder.Progress progress = builder.runStep();
    if (progress == SegmentBuilder.Progress.FINISHED) {
      partCount += segment.parts.size();
    } else if (progress == SegmentBuilder.Progress.FAILED) {
      discardSegments(segments.indexOf(segment));
    }
  }

  /** Keys with the order of a segment's last key can also lie in the following segments. */
  private void recordChange(long hash) {
    long order = Entry.toOrder(hash);
    int low = 0;
    for (int high = segments.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getLastOrder(middle) < order) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (int index = low;
        index < segments.size() && (index == low || getLastOrder(index - 1) == order);
        index++) {
      changeCount += segments.get(index).changedHashes.add(hash) ? 1 : 0;
    }
  }

  private long getLastOrder(int segmentIndex) {
    return Entry.toOrder(segments.get(segmentIndex).getLastKey().hash());
  }

  private void releaseSegment(Segment segment) {
    try {
      table.removeEntriesThrough(window.start(), segment.getLastKey());
      releasedCalls.takeCalls(requireNonNull(segment.calls));
      while (releasedCalls.advance()) {
        functionContext.applyWrites(releasedCalls.key, releasedCalls.writes);
      }
      segment.parts.forEach(edges::sendPart);
    } finally {
      segment.releaseBytes();
    }
  }
}

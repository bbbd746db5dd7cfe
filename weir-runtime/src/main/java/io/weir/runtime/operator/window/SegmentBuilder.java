package io.weir.runtime.operator.window;

import static java.util.Objects.requireNonNull;

import io.weir.api.Window;
import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.operator.OutputCapture;
import io.weir.runtime.operator.keyed.DeferredWrites;
import io.weir.runtime.operator.keyed.KeyedEmitter;
import io.weir.runtime.operator.keyed.KeyedSetup;
import io.weir.state.file.StoredKey;
import io.weir.state.keyed.StateTable;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import io.weir.state.memory.TransientBytes;
import java.util.BitSet;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes one {@link Segment} of a window at a time, in short steps that change no state and send
 * nothing.
 *
 * <p>A part cannot lose a single record. So the repair of a segment drops the parts of each target
 * that a changed key has emitted to, and repeats the calls of all keys with that target.
 */
final class SegmentBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentBuilder.class);

  /** Gives 64 partitions batches that compress well. A release takes a few milliseconds. */
  private static final int MAX_SEGMENT_BYTES = 4 * 1024 * 1024;

  private static final int MAX_CALL_COUNT = 32 * 1024;
  private static final int CALLS_PER_STEP = 2 * PaneBatch.CAPACITY;

  /** Beyond this multiple of a segment's size, a large call or repair fails. */
  private static final int MAX_OVERRUN_FACTOR = 4;

  /** The result of a step. */
  enum Progress {
    UNFINISHED,
    FINISHED,
    /** The segment is unusable: it has no key, a call has failed, or memory is short. */
    FAILED
  }

  private final KeyedSetup setup;
  private final Window window;
  private final AccumulatorPanes panes;
  private final StateTable table;
  private final KeyedEmitter functionContext;
  private final int segmentBytes;
  private final OutputCapture capture;
  private final DeferredWrites writes;
  private final ByteWriter calls = new ByteWriter();
  private final ByteWriter packed = new ByteWriter();
  private final ByteReader accumulator = new ByteReader();
  private @Nullable Segment segment;
  private @Nullable EntryCursor cursor;

  /** The last key of the previous step. */
  private @Nullable StoredKey position;

  private int lastCallStart;
  private int callCount;
  private boolean packing;

  /** The earlier calls of a segment that is being repaired. */
  private final CallReader oldCalls = new CallReader();

  private boolean repairing;
  private LongHashSet staleHashes = new LongHashSet();
  private final BitSet droppedTargets = new BitSet();
  private boolean dropsAllTargets;

  SegmentBuilder(
      KeyedSetup setup,
      Window window,
      AccumulatorPanes panes,
      KeyedEmitter functionContext,
      OutputCapture.Edges edges) {
    this.setup = setup;
    this.window = window;
    this.panes = panes;
    this.functionContext = functionContext;
    table = panes.getTables().getFirst().unpacked;
    segmentBytes = Math.clamp(setup.context().memoryBytes() / 2, 1, MAX_SEGMENT_BYTES);
    capture = new OutputCapture(edges, MAX_OVERRUN_FACTOR * segmentBytes);
    writes = new DeferredWrites(MAX_OVERRUN_FACTOR * segmentBytes);
  }

  /** Returns the segment that needs further steps, or null. */
  @Nullable Segment getSegment() {
    return segment;
  }

  /** Starts to compute a new segment, or to repair a finished one. */
  void startSegment(Segment next) {
    segment = next;
    position = next.previousKey;
    cursor = null;
    capture.clearRecords();
    writes.clearWrites();
    calls.setPosition(0);
    callCount = 0;
    packing = false;
    repairing = next.calls != null;
    if (next.calls != null) {
      oldCalls.takeCalls(next.calls);
      next.calls = null;
      dropStaleParts(next);
      oldCalls.rewindCalls();
      oldCalls.advance();
    }
  }

  /** Must precede a snapshot, and any change of the window's pane. */
  void closeCursor() {
    cursor = null;
  }

  Progress runStep() {
    Segment current = requireNonNull(segment);
    Progress progress = packing ? packPart(current) : runCalls(current);
    segment = progress == Progress.UNFINISHED ? current : null;
    return progress;
  }

  private void dropStaleParts(Segment repaired) {
    staleHashes = repaired.changedHashes;
    repaired.changedHashes = new LongHashSet();
    droppedTargets.clear();
    dropsAllTargets = false;
    while (oldCalls.advance()) {
      // Such a call links its targets, which this does not record.
      dropsAllTargets |= oldCalls.getTarget() == OutputCapture.SEVERAL_TARGETS;
      if (oldCalls.getTarget() >= 0 && staleHashes.contains(oldCalls.key.hash)) {
        droppedTargets.set(oldCalls.getTarget());
      }
    }
    repaired.parts.stream()
        .filter(part -> isDropped(part.target()))
        .forEach(part -> part.bytes().releaseBytes());
    repaired.parts.removeIf(part -> isDropped(part.target()));
  }

  private boolean isDropped(int target) {
    return dropsAllTargets || (target >= 0 && droppedTargets.get(target));
  }

  private Progress runCalls(Segment current) {
    // Only a failure of the following calls may be discarded.
    setup.context().record().throwKeptFailure();
    setup.context().record().setDerived(window.end() - 1, window.end() - 1);
    capture.startCapture();
    functionContext.deferWrites(writes);
    int firstCallCount = callCount;
    try {
      do {
        packing = !addCall();
      } while (!packing
          && callCount - firstCallCount < CALLS_PER_STEP
          && !setup.context().signals().isUrgent());
      setup.context().record().throwKeptFailure();
    } catch (OutOfMemoryError failure) {
      throw failure;
    } catch (RuntimeException | Error failure) {
      // The accumulator may be incomplete, and a failed read has changed no state. The close
      // repeats the call, and reports its failure.
      LOGGER.debug("a speculative call of {} has failed with {}", window, failure.getClass());
      setup.context().record().discardKeptFailure();
      return Progress.FAILED;
    } finally {
      functionContext.deferWrites(null);
      capture.stopCapture();
    }
    if (callCount > firstCallCount) {
      position = CallReader.copyKey(calls, lastCallStart);
      current.lastKey = repairing ? current.lastKey : position;
    }
    return callCount > 0 ? Progress.UNFINISHED : Progress.FAILED;
  }

  /** Adds the call of the next key, if there is one. Returns false at the end of the segment. */
  private boolean addCall() {
    if (cursor == null) {
      cursor = openCursor();
    }
    Entry entry = cursor.readEntry();
    if (entry == null) {
      return false;
    }
    lastCallStart = calls.getPosition();
    boolean hasOldCall = repairing && Entry.compareKeys(entry.key, oldCalls.key) == 0;
    if (hasOldCall && !isDropped(oldCalls.getTarget()) && !staleHashes.contains(entry.key.hash)) {
      oldCalls.copyCall(calls);
    } else {
      callFunction(entry);
    }
    callCount++;
    if (repairing) {
      // A pane loses no key, so the segment ends with its last old call.
      return !hasOldCall || oldCalls.advance();
    }
    return callCount < MAX_CALL_COUNT
        && capture.getByteCount() + calls.getPosition() < segmentBytes;
  }

  /** Only a step's first call opens a cursor, so {@link #position} is current. */
  private EntryCursor openCursor() {
    return table.openCursor(window.start(), position == null ? null : position.toStateKey());
  }

  private void callFunction(Entry entry) {
    functionContext.setKey(entry.key);
    accumulator.wrapRange(entry.key.array, entry.getValueOffset(), entry.valueLength);
    panes.fireEntry(window, accumulator, functionContext);
    if (!capture.isComplete() || !writes.isComplete()) {
      throw new IllegalStateException("the results of a call exceed the size of a segment");
    }
    CallReader.writeHeader(entry.key, capture.takeTarget(), calls);
    writes.finishCall(calls);
  }

  private Progress packPart(Segment current) {
    int target = capture.findUnpackedTarget();
    if (target == OutputCapture.NO_TARGET) {
      current.calls = setup.store().tryCopyBytes(calls);
      return current.calls == null ? Progress.FAILED : Progress.FINISHED;
    }
    packed.setPosition(0);
    int recordCount = capture.packRecords(packed);
    TransientBytes bytes = setup.store().tryCopyBytes(packed);
    if (bytes == null) {
      return Progress.FAILED;
    }
    current.parts.add(new OutputCapture.Part(target, recordCount, bytes));
    return Progress.UNFINISHED;
  }
}

package io.weir.runtime.operator.async;

import io.weir.api.graph.Node;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.Repair;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.SnapshotSections;
import io.weir.state.SnapshotSections.HeldRecords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The records whose results have not been emitted, in their order of arrival. The first ones have
 * calls. Further ones come from a checkpoint, or have emptied the channels for one, and can spill.
 */
final class PendingInputs {
  private static final int MAX_SEGMENT_BYTES = 16 * 1024;

  private final OperatorContext context;
  private final List<Repair> skips;
  private final ArrayDeque<InputSegment> segments = new ArrayDeque<>();

  /** The last of {@code segments}, from the first record without a call. */
  private final ArrayDeque<InputSegment> unstartedSegments = new ArrayDeque<>();

  /** The content of the last segment while that takes further records. */
  private @Nullable ByteWriter openRecords;

  private long byteCount;

  /** {@code restoreRule} adapts each restored array of records. */
  PendingInputs(OperatorContext context, Node node, UnaryOperator<byte[]> restoreRule) {
    this.context = context;
    skips = SkippedCalls.listRepairs(context.deployment());
    for (RestoredState.Section<HeldRecords> section :
        context.restored().readSections(SnapshotSections.PENDING_CALLS, HeldRecords.class)) {
      for (int index : section.value().recordBlobs()) {
        restoreRecords(node, restoreRule.apply(section.blobs().get(index).readBytes()));
      }
    }
  }

  void addRecord(byte[] array, int start) {
    if (openRecords != null && openRecords.getPosition() >= MAX_SEGMENT_BYTES) {
      closeSegment();
    }
    if (openRecords == null) {
      openRecords = new ByteWriter();
      segments.add(new InputSegment());
    }
    InputSegment segment = segments.getLast();
    if (!segment.hasUnstartedRecord()) {
      unstartedSegments.add(segment);
    }
    Records.copyRecord(array, start, openRecords);
    segment.setRecords(openRecords);
    byteCount += Records.getLength(array, start);
  }

  boolean hasUnstartedRecord() {
    return !unstartedSegments.isEmpty();
  }

  /** Returns the call of the first record that had none. */
  Call startRecord() {
    InputSegment segment = unstartedSegments.getFirst();
    var call = new Call(segment, segment.startRecord());
    if (!segment.hasUnstartedRecord()) {
      unstartedSegments.removeFirst();
    }
    return call;
  }

  /** Removes the first record, which has a call, and returns its length. */
  int removeFirst() {
    InputSegment segment = segments.getFirst();
    int recordBytes = segment.removeFirst();
    byteCount -= recordBytes;
    if (segment.isEmpty()) {
      segments.removeFirst().releaseBlob();
      if (segments.isEmpty()) {
        openRecords = null;
      }
    }
    return recordBytes;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns a lower bound on the records' log times. */
  long getMinLogTime() {
    long minLogTime = Times.END;
    for (InputSegment segment : segments) {
      minLogTime = Math.min(minLogTime, segment.getMinLogTime());
    }
    return minLogTime;
  }

  void limitFrontier(Frontier frontier) {
    segments.forEach(segment -> frontier.limitTo(segment.getMinPositions()));
  }

  /** Makes the next results of {@link #getMinLogTime} and {@link #limitFrontier} exact. */
  void resetBounds() {
    if (!segments.isEmpty()) {
      segments.getFirst().resetBounds();
    }
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    closeSegment();
    var blobIndexes = new ArrayList<Integer>();
    segments.forEach(
        segment -> blobIndexes.add(segment.addToSnapshot(snapshot, context.storage())));
    snapshot.putSection(
        SnapshotSections.PENDING_CALLS, HeldRecords.class, new HeldRecords(blobIndexes));
  }

  void releaseBlobs() {
    segments.forEach(InputSegment::releaseBlob);
  }

  private void closeSegment() {
    if (openRecords != null && byteCount > context.memoryBytes()) {
      segments.getLast().spillRecords(context.storage());
    }
    openRecords = null;
  }

  private void restoreRecords(Node node, byte[] records) {
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      if (!SkippedCalls.dropsInput(skips, node, records, start)
          && (!context.restored().isRescaled()
              || context.getKeyGroups().containsHash(Records.computeKeyHash(records, start)))) {
        addRecord(records, start);
      }
    }
  }
}

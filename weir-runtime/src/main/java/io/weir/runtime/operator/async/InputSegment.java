package io.weir.runtime.operator.async;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Consecutive records of {@link PendingInputs}, with lower bounds on their positions and times. */
final class InputSegment {
  /** The bounds are computed again once this fraction of the remaining bytes has left. */
  private static final int RESCAN_DIVISOR = 8;

  /** Null while the records are spilled. */
  private byte @Nullable [] array;

  private int length;

  /** The position of the first record that has not been removed. */
  private int firstPosition;

  /** The position of the first record without a call. */
  private int unstartedPosition;

  /** The records from {@code blobPosition} on. */
  private @Nullable Blob blob;

  private int blobPosition;

  private Frontier minPositions = new Frontier();
  private long minLogTime = Times.END;

  /** The range that the bounds cover. */
  private int scanStart;

  private int scanEnd;

  /** Takes the present content of {@code records}, which has only grown since the last call. */
  void setRecords(ByteWriter records) {
    array = records.getArray();
    length = records.getPosition();
  }

  /** Blocks if the records are spilled. */
  byte[] getArray() {
    if (array == null) {
      array = LargeValueBudget.readBlob(requireNonNull(blob));
    }
    return array;
  }

  boolean isEmpty() {
    return firstPosition == length;
  }

  boolean hasUnstartedRecord() {
    return unstartedPosition < length;
  }

  /** Returns the position of the record that now has a call. */
  int startRecord() {
    int position = unstartedPosition;
    unstartedPosition += Records.getLength(getArray(), position);
    return position;
  }

  /** Returns the length of the removed record. */
  int removeFirst() {
    int recordBytes = Records.getLength(getArray(), firstPosition);
    firstPosition += recordBytes;
    return recordBytes;
  }

  long getMinLogTime() {
    updateBounds();
    return minLogTime;
  }

  Frontier getMinPositions() {
    updateBounds();
    return minPositions;
  }

  /** Makes the bounds exact. */
  void resetBounds() {
    if (scanStart < firstPosition) {
      minPositions = new Frontier();
      minLogTime = Times.END;
      scanStart = firstPosition;
      scanEnd = firstPosition;
    }
  }

  /** Moves the records to disk, unless one has a call. No record may be added afterwards. */
  void spillRecords(JobStorage storage) {
    if (unstartedPosition == 0) {
      updateBounds();
      getBlob(storage).spillBytes();
      array = null;
    }
  }

  /** Returns the index of the remaining records' blob. No record may be added afterwards. */
  int addToSnapshot(SnapshotWriter snapshot, JobStorage storage) {
    return snapshot.addBlob(getBlob(storage));
  }

  void releaseBlob() {
    if (blob != null) {
      blob.releaseBlob();
      blob = null;
    }
  }

  private Blob getBlob(JobStorage storage) {
    if (blob == null || blobPosition != firstPosition) {
      byte[] remaining = Arrays.copyOfRange(getArray(), firstPosition, length);
      releaseBlob();
      blob = storage.createBlob(remaining);
      blobPosition = firstPosition;
    }
    return blob;
  }

  private void updateBounds() {
    if (firstPosition - scanStart >= (length - firstPosition) / RESCAN_DIVISOR) {
      resetBounds();
    }
    if (scanEnd < length) {
      byte[] records = getArray();
      minPositions.lowerToRecords(records, scanEnd, length);
      for (; scanEnd < length; scanEnd += Records.getLength(records, scanEnd)) {
        minLogTime = Math.min(minLogTime, Records.getLogTime(records, scanEnd));
      }
    }
  }
}

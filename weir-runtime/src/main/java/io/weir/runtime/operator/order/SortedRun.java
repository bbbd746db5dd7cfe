package io.weir.runtime.operator.order;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Records in stamp order, in memory or on local disk. Runs compare by their next record. */
final class SortedRun implements Comparable<SortedRun> {
  private record Spill(Blob blob, Frontier minOffsets) {}

  /** Ascends with the arrival of the runs, and orders records with equal stamps. */
  final long sequence;

  /** A lower bound on the log times of the remaining records. */
  final long minLogTime;

  private byte @Nullable [] records;
  private @Nullable Spill spill;
  private int position;
  private int positionAtEviction;
  private Stamp nextStamp;

  SortedRun(long sequence, byte[] records) {
    this.sequence = sequence;
    this.records = records;
    minLogTime = Records.findMinLogTime(records);
    nextStamp = Records.getStamp(records, 0);
  }

  Stamp getNextStamp() {
    return nextStamp;
  }

  boolean isSpilled() {
    return spill != null;
  }

  /** Moves the next record to {@code output}. Returns false if it was the last. */
  boolean moveRecord(ByteWriter output) {
    byte[] array = loadRecords();
    Records.copyRecord(array, position, output);
    position += Records.getLength(array, position);
    if (position == array.length) {
      releaseBlob();
      return false;
    }
    nextStamp = Records.getStamp(array, position);
    return true;
  }

  void spillRecords(JobStorage storage) {
    var minOffsets = new Frontier();
    lowerFrontier(minOffsets);
    spill = new Spill(storage.createBlob(loadRecords()), minOffsets);
    spill.blob().spillBytes();
    records = null;
  }

  /** Frees the memory of a spilled run that has not advanced since the previous call. */
  void evictIfUnused() {
    if (spill != null && position == positionAtEviction) {
      records = null;
    }
    positionAtEviction = position;
  }

  void lowerFrontier(Frontier frontier) {
    if (spill != null) {
      frontier.lowerTo(spill.minOffsets());
    } else {
      frontier.lowerToRecords(loadRecords(), position, loadRecords().length);
    }
  }

  void copyRemainingRecords(ByteWriter output) {
    byte[] array = loadRecords();
    output.writeBytes(array, position, array.length - position);
  }

  /** Adds the remaining records of a spilled run, and returns their blob index. */
  int addToSnapshot(SnapshotWriter snapshot, JobStorage storage) {
    if (position > 0) {
      // A stored blob stays readable only while each checkpoint refers to it.
      records = Arrays.copyOfRange(loadRecords(), position, loadRecords().length);
      position = 0;
      releaseBlob();
      spillRecords(storage);
    }
    return snapshot.addBlob(requireNonNull(spill).blob());
  }

  void releaseBlob() {
    if (spill != null) {
      spill.blob().releaseBlob();
    }
  }

  @Override
  public int compareTo(SortedRun other) {
    int comparison = nextStamp.compareTo(other.nextStamp);
    return comparison != 0 ? comparison : Long.compare(sequence, other.sequence);
  }

  byte[] loadRecords() {
    if (records == null) {
      records = requireNonNull(spill).blob().readBytes();
    }
    return records;
  }
}

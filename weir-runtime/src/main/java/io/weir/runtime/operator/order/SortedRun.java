package io.weir.runtime.operator.order;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Records in stamp order, in memory or on local disk. Runs compare by their next record. */
final class SortedRun implements Comparable<SortedRun> {
  /** Ascends with the arrival of the runs, and orders records with equal stamps. */
  final long sequence;

  private int tier;
  private long minLogTime;
  private byte @Nullable [] records;

  /** Has the same bytes as {@code records}, from the first snapshot or spill on. */
  private @Nullable Blob blob;

  /** Null unless the run is spilled. */
  private @Nullable Frontier minOffsets;

  private int length;
  private int position;
  private int positionAtEviction;
  private Stamp nextStamp;

  SortedRun(long sequence, int tier, byte[] records) {
    this.sequence = sequence;
    this.tier = tier;
    this.records = records;
    length = records.length;
    minLogTime = Records.findMinLogTime(records);
    nextStamp = Records.getStamp(records, 0);
  }

  /** See {@link MergeTiers}. */
  int getTier() {
    return tier;
  }

  void setTier(int tier) {
    this.tier = tier;
  }

  /** Returns a lower bound on the log times of the remaining records. */
  long getMinLogTime() {
    return minLogTime;
  }

  int getRemainingBytes() {
    return length - position;
  }

  Stamp getNextStamp() {
    return nextStamp;
  }

  boolean isSpilled() {
    return minOffsets != null;
  }

  /** Moves the next record to {@code output}. Returns false if it was the last. */
  boolean moveRecord(ByteWriter output) {
    byte[] array = loadRecords();
    Records.copyRecord(array, position, output);
    position += Records.getLength(array, position);
    if (position == array.length) {
      releaseBlob();
      records = null;
      return false;
    }
    nextStamp = Records.getStamp(array, position);
    return true;
  }

  void spillRecords(JobStorage storage) {
    var offsets = new Frontier();
    lowerFrontier(offsets);
    updateBlob(storage).spillBytes();
    minOffsets = offsets;
    tier = MergeTiers.FINAL_TIER;
    records = null;
  }

  /** Frees the memory of a spilled run that has not advanced since the previous call. */
  void evictIfUnused() {
    if (isSpilled() && position == positionAtEviction) {
      records = null;
    }
    positionAtEviction = position;
  }

  void lowerFrontier(Frontier frontier) {
    if (minOffsets != null) {
      frontier.lowerTo(minOffsets);
    } else {
      frontier.lowerToRecords(loadRecords(), position, loadRecords().length);
    }
  }

  /** Returns a blob of the remaining records, which shares the stored bytes of its predecessor. */
  Blob updateBlob(JobStorage storage) {
    if (blob != null && position == 0) {
      return blob;
    }
    boolean evicted = records == null;
    byte[] remaining = loadRecords();
    if (position > 0) {
      remaining = Arrays.copyOfRange(remaining, position, remaining.length);
      minLogTime = Records.findMinLogTime(remaining);
    }
    Blob updated = storage.createBlob(remaining);
    if (blob != null) {
      updated.shareStoredRange(blob, position);
      blob.releaseBlob();
    }
    blob = updated;
    records = evicted ? null : remaining;
    positionAtEviction -= position;
    length = remaining.length;
    position = 0;
    if (isSpilled()) {
      var offsets = new Frontier();
      offsets.lowerToRecords(remaining, 0, remaining.length);
      minOffsets = offsets;
      updated.spillBytes();
    }
    return updated;
  }

  void releaseBlob() {
    if (blob != null) {
      blob.releaseBlob();
    }
  }

  @Override
  public int compareTo(SortedRun other) {
    int comparison = nextStamp.compareTo(other.nextStamp);
    return comparison != 0 ? comparison : Long.compare(sequence, other.sequence);
  }

  byte[] loadRecords() {
    if (records == null) {
      LargeValueBudget.reserveBytes(length);
      records = requireNonNull(blob).readBytes();
    }
    return records;
  }
}

package io.weir.runtime.operator.order;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.Records;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Divides the records of a buffer in memory into blobs for a checkpoint, and reuses those of the
 * previous checkpoint as far as the buffer still has their records, in the same order.
 */
public final class RecordSegments {
  private record Segment(Blob blob, int tier) {}

  private final JobStorage storage;
  private final MergeTiers tiers = new MergeTiers(MergeTiers.MAX_CHUNK_BYTES);
  private List<Segment> segments = List.of();

  public RecordSegments(JobStorage storage) {
    this.storage = storage;
  }

  /**
   * Returns blobs whose concatenation equals {@code held}. The next snapshot must have all those of
   * the last call.
   */
  public List<Blob> updateBlobs(ByteWriter held) {
    var updated = new ArrayList<Segment>();
    int position = 0;
    for (Segment segment : segments) {
      position = addRemainder(segment, held, position, updated);
    }
    if (position < held.getPosition()) {
      byte[] added = Arrays.copyOfRange(held.getArray(), position, held.getPosition());
      int tier = tiers.selectNextTier(MergeTiers.INPUT_TIER, added.length);
      updated.add(new Segment(storage.createBlob(added), tier));
    }
    segments =
        tiers
            .findGroups(updated, Segment::tier, segment -> segment.blob().getLength(), false)
            .stream()
            .map(this::mergeGroup)
            .toList();
    return segments.stream().map(Segment::blob).toList();
  }

  /**
   * Starts from the stored bytes of {@code source}, which are {@code records}. The next snapshot
   * must have the result of {@link #updateBlobs} in its place.
   */
  void startFromBlob(Blob source, byte[] records) {
    Blob copy = storage.createBlob(records);
    copy.shareStoredRange(source, 0);
    segments =
        List.of(new Segment(copy, tiers.selectNextTier(MergeTiers.INPUT_TIER, records.length)));
  }

  /** A rollback can turn a blob into a chunk with a spill file. */
  public void releaseBlobs() {
    segments.forEach(segment -> segment.blob().releaseBlob());
    segments = List.of();
  }

  /**
   * Adds the records of {@code segment} that {@code held} has from {@code start} on, and returns
   * their end.
   */
  private int addRemainder(Segment segment, ByteWriter held, int start, List<Segment> output) {
    byte[] records = segment.blob().readBytes();
    if (matchesRange(records, 0, records.length, held, start)) {
      output.add(segment);
      return start + records.length;
    }
    int end = start;
    int rangeStart = 0;
    for (int position = 0, length; position < records.length; position += length) {
      length = Records.getLength(records, position);
      if (matchesRange(records, position, length, held, end)) {
        end += length;
      } else {
        // A segment can fall into many short ranges, which must be merged again.
        int tier = tiers.selectNextTier(MergeTiers.INPUT_TIER, position - rangeStart);
        addRange(segment.blob(), rangeStart, position, tier, output);
        rangeStart = position + length;
      }
    }
    addRange(segment.blob(), rangeStart, records.length, segment.tier(), output);
    segment.blob().releaseBlob();
    return end;
  }

  private void addRange(Blob source, int start, int end, int tier, List<Segment> output) {
    if (start < end) {
      Blob range = storage.createBlob(Arrays.copyOfRange(source.readBytes(), start, end));
      range.shareStoredRange(source, start);
      output.add(new Segment(range, tier));
    }
  }

  private static boolean matchesRange(
      byte[] records, int position, int length, ByteWriter held, int start) {
    return length <= held.getPosition() - start
        && Arrays.equals(
            records, position, position + length, held.getArray(), start, start + length);
  }

  private Segment mergeGroup(List<Segment> group) {
    if (group.size() == 1) {
      return group.getFirst();
    }
    var records = new ByteWriter();
    for (Segment segment : group) {
      records.writeBytes(segment.blob().readBytes(), 0, segment.blob().getLength());
      segment.blob().releaseBlob();
    }
    return new Segment(
        storage.createBlob(records.toByteArray()),
        tiers.selectNextTier(group.getFirst().tier(), records.getPosition()));
  }
}

package io.weir.api.connector;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * The offsets that a partition's log still had once its {@link LogGaps} were missing.
 *
 * @param startOffset nothing is known about the offsets before it
 * @param endOffset all offsets from it on count as retained
 * @param truncated true if the log has offsets before {@code startOffset} that exceeded the size
 *     limit. A join then fails each lookup of a version before it.
 * @param blocks ascending
 */
public record RetainedOffsets(
    long startOffset, long endOffset, boolean truncated, List<Block> blocks) {
  /** The limit of all partitions of a source, since a checkpoint sends them to each worker. */
  public static final int MAX_BYTES = 4 << 20;

  /** Covers no offset. */
  public static final RetainedOffsets UNKNOWN =
      new RetainedOffsets(Long.MAX_VALUE, Long.MAX_VALUE, false, List.of());

  /**
   * Ranges of retained offsets from {@code firstOffset} on.
   *
   * @param lengths varints: for each range, the missing offsets before it, and its own
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Block(long firstOffset, byte[] lengths) {
    boolean containsOffset(long offset) {
      var reader = new ByteReader(lengths);
      long rangeEnd = firstOffset;
      while (reader.getRemaining() > 0) {
        long rangeStart = rangeEnd + reader.readVarInt();
        rangeEnd = rangeStart + reader.readVarInt();
        if (offset < rangeEnd) {
          return offset >= rangeStart;
        }
      }
      return false;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Block block
          && firstOffset == block.firstOffset
          && Arrays.equals(lengths, block.lengths);
    }

    @Override
    public int hashCode() {
      return Long.hashCode(firstOffset);
    }
  }

  /** Returns true if the log is known to have lost the record at {@code offset}. */
  public boolean lacksOffset(long offset) {
    if (offset < startOffset || offset >= endOffset) {
      return false;
    }
    int index =
        Collections.binarySearch(
            blocks, new Block(offset, new byte[0]), Comparator.comparingLong(Block::firstOffset));
    return index == -1 || (index < 0 && !blocks.get(-index - 2).containsOffset(offset));
  }

  /** Returns the same ranges, with {@code offsetCount} added to each offset. */
  public RetainedOffsets shiftOffsets(long offsetCount) {
    return new RetainedOffsets(
        startOffset + offsetCount,
        endOffset + offsetCount,
        truncated,
        blocks.stream()
            .map(block -> new Block(block.firstOffset + offsetCount, block.lengths))
            .toList());
  }

  /** Collects ascending offsets, in about 3 bytes for each range of consecutive ones. */
  public static final class Builder {
    private static final int BLOCK_BYTES = 256;

    /** The heap of a {@link Block} besides its lengths. */
    private static final int BLOCK_OVERHEAD_BYTES = 48;

    private final long startOffset;
    private final long maxBytes;
    private final Deque<Block> blocks = new ArrayDeque<>();
    private long byteCount;
    private boolean truncated;
    private ByteWriter lengths = new ByteWriter();
    private long blockOffset;

    // The last range, whose length has yet to be written. It is empty before a block's first.
    private long rangeStart;
    private long rangeEnd;

    /** Beyond {@code maxBytes}, it drops the earliest offsets, except for one block. */
    public Builder(long startOffset, long maxBytes) {
      this.startOffset = startOffset;
      this.maxBytes = maxBytes;
    }

    public void addOffset(long offset) {
      if (lengths.getPosition() >= BLOCK_BYTES || offset - blockOffset >= Integer.MAX_VALUE) {
        closeBlock();
      }
      if (rangeStart == rangeEnd) {
        blockOffset = offset;
        lengths.writeVarInt(0);
        rangeStart = offset;
      } else if (offset > rangeEnd) {
        lengths.writeVarInt((int) (rangeEnd - rangeStart));
        lengths.writeVarInt((int) (offset - rangeEnd));
        rangeStart = offset;
      }
      rangeEnd = offset + 1;
    }

    /** {@code endOffset} must exceed all added offsets. */
    public RetainedOffsets buildOffsets(long endOffset) {
      closeBlock();
      return new RetainedOffsets(
          truncated ? blocks.getFirst().firstOffset : startOffset,
          endOffset,
          truncated,
          List.copyOf(blocks));
    }

    private void closeBlock() {
      if (rangeStart == rangeEnd) {
        return;
      }
      lengths.writeVarInt((int) (rangeEnd - rangeStart));
      blocks.add(new Block(blockOffset, lengths.toByteArray()));
      byteCount += lengths.getPosition() + BLOCK_OVERHEAD_BYTES;
      while (byteCount > maxBytes && blocks.size() > 1) {
        byteCount -= blocks.removeFirst().lengths.length + BLOCK_OVERHEAD_BYTES;
        truncated = true;
      }
      lengths = new ByteWriter();
      rangeStart = rangeEnd;
    }
  }
}

package io.weir.runtime.channel;

import io.weir.api.io.Bytes;
import io.weir.runtime.record.Times;

/**
 * Checks that the fragments on one channel continue each other, before their frame is read.
 *
 * <p>A FRAGMENT has only its frame's length. Release 0.4.0 and its predecessors could restore a
 * combiner's frames ahead of the last fragments of another frame, join the two, and store any stage
 * of that. The combiner's frames have an unknown time, so their header shows within the other
 * frame.
 */
final class FrameSequenceCheck {
  private final ChannelId channel;

  /** The bytes of the incomplete frame, or 0 between frames. */
  private int receivedLength;

  // The incomplete frame, as its first fragment describes it.
  private int totalLength;
  private boolean checked;
  private int frameChecksum;

  FrameSequenceCheck(ChannelId channel) {
    this.channel = channel;
  }

  /** Returns the length of the frame that {@code fragment} completes, or 0 if it needs more. */
  int addFragment(byte[] fragment) {
    if (receivedLength == 0) {
      totalLength = Fragments.getTotalLength(fragment);
      checked = Fragments.isChecked(fragment);
      frameChecksum = checked ? Fragments.getFrameChecksum(fragment) : 0;
    }
    int start = Fragments.getPayloadStart(fragment);
    int length = fragment.length - start;
    if (Fragments.getTotalLength(fragment) != totalLength
        || length > totalLength - receivedLength
        || Fragments.isChecked(fragment) != checked
        || !continuesFrame(fragment, start)) {
      throw createFailure(
          "a fragment with length=%d and totalLength=%d does not continue the frame with totalLength=%d at offset=%d"
              .formatted(length, Fragments.getTotalLength(fragment), totalLength, receivedLength));
    }
    receivedLength = (receivedLength + length) % totalLength;
    return receivedLength == 0 ? totalLength : 0;
  }

  /** Checks the frame that the latest fragment has completed. */
  void checkJoinedFrame(byte[] frame) {
    if (checked && Frames.computeChecksum(frame) != frameChecksum) {
      throw createFailure("the joined frame with length=" + frame.length + " has another checksum");
    }
  }

  /**
   * Checks a frame that is about to be read. One between two FRAGMENTs is intact, and has only
   * accumulators, which merge in any order.
   */
  void checkWholeFrame(byte[] frame) {
    if (receivedLength > 0 && checked) {
      throw createFailure(
          "a frame interrupts the one with totalLength=%d at offset=%d"
              .formatted(totalLength, receivedLength));
    }
    if (!Frames.hasDataHeader(channel, frame, 0)) {
      throw createFailure("a frame with length=" + frame.length + " has no header");
    }
  }

  /** Checks the first whole frame of a checkpoint, which an earlier attempt may have joined. */
  void checkRestoredFrame(byte[] frame) {
    for (int start = Frames.RECORDS; start < frame.length; start++) {
      if (hasCombinerHeader(frame, start)) {
        throw createFailure("a frame has the start of another at offset=" + start);
      }
    }
  }

  private boolean continuesFrame(byte[] fragment, int start) {
    if (checked) {
      return Fragments.getOffset(fragment) == receivedLength
          && Fragments.getFrameChecksum(fragment) == frameChecksum;
    }
    return receivedLength == 0 || !hasCombinerHeader(fragment, start);
  }

  private boolean hasCombinerHeader(byte[] array, int start) {
    return Frames.hasDataHeader(channel, array, start)
        && Bytes.getLong(array, start + Frames.JOB_SEQUENCE) == channel.jobSequence()
        && Bytes.getLong(array, start + Frames.TIME) == Times.UNKNOWN;
  }

  private IllegalStateException createFailure(String reason) {
    return new IllegalStateException(
        "the channel from task=%d to task=%d is corrupt, since %s. The checkpoint cannot be continued: repeat its input with `weir job rewind`, or replace the job by `weir job submit --savepoint` from an earlier savepoint"
            .formatted(channel.sourceTask(), channel.targetTask(), reason));
  }
}

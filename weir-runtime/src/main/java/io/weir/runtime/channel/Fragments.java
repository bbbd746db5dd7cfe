package io.weir.runtime.channel;

import io.weir.api.io.Bytes;
import io.weir.protocol.format.FormatVersion;
import io.weir.state.file.Checksums;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Splits frames, and reads the headers of their fragments. Checkpoints and edge logs store
 * fragments, so a cluster writes the FRAGMENT type until it has format version 5.
 */
final class Fragments {
  private static final int CHECKED_FORMAT_VERSION = 5;

  private static final int TOTAL_LENGTH = Frames.BODY;
  private static final int OFFSET = TOTAL_LENGTH + Integer.BYTES;
  private static final int FRAME_CHECKSUM = OFFSET + Integer.BYTES;

  private Fragments() {}

  static boolean isFragment(byte[] frame) {
    return Frames.getType(frame) == Frames.FRAGMENT || isChecked(frame);
  }

  /** Returns true for a fragment that has its offset and its frame's checksum. */
  static boolean isChecked(byte[] frame) {
    return Frames.getType(frame) == Frames.CHECKED_FRAGMENT;
  }

  /** Returns the array index at which the bytes of the fragment's frame begin. */
  static int getPayloadStart(byte[] fragment) {
    return getPayloadStart(isChecked(fragment));
  }

  static int getTotalLength(byte[] fragment) {
    return Bytes.getInt(fragment, TOTAL_LENGTH);
  }

  /** Requires {@link #isChecked}. */
  static int getOffset(byte[] fragment) {
    return Bytes.getInt(fragment, OFFSET);
  }

  /** Requires {@link #isChecked}. */
  static int getFrameChecksum(byte[] fragment) {
    return Bytes.getInt(fragment, FRAME_CHECKSUM);
  }

  /**
   * Splits a DATA frame or a fragment into fragments of at most {@code maxLength} bytes. The parts
   * of a fragment have its type.
   */
  static List<byte[]> splitFrame(ChannelId channel, byte[] frame, int maxLength) {
    var fragments = new ArrayList<byte[]>();
    splitFrame(channel, frame, frame.length, maxLength, fragments::add);
    return fragments;
  }

  /** Splits the first {@code frameLength} bytes of {@code frame}, one fragment at a time. */
  static void splitFrame(
      ChannelId channel, byte[] frame, int frameLength, int maxLength, Consumer<byte[]> output) {
    boolean isFragment = isFragment(frame);
    boolean checked =
        isFragment ? isChecked(frame) : FormatVersion.isActive(CHECKED_FORMAT_VERSION);
    byte type = checked ? Frames.CHECKED_FRAGMENT : Frames.FRAGMENT;
    int payloadStart = getPayloadStart(checked);
    int start = isFragment ? payloadStart : 0;
    int totalLength = isFragment ? getTotalLength(frame) : frameLength;
    int firstOffset = 0;
    int checksum = 0;
    if (checked) {
      firstOffset = isFragment ? getOffset(frame) : 0;
      checksum =
          isFragment ? getFrameChecksum(frame) : Checksums.computeChecksum(frame, 0, frameLength);
    }
    for (int position = start; position < frameLength; ) {
      int length = Math.min(maxLength - payloadStart, frameLength - position);
      byte[] fragment = Frames.createFrame(channel, type, payloadStart + length);
      Bytes.putInt(fragment, TOTAL_LENGTH, totalLength);
      if (checked) {
        Bytes.putInt(fragment, OFFSET, firstOffset + position - start);
        Bytes.putInt(fragment, FRAME_CHECKSUM, checksum);
      }
      System.arraycopy(frame, position, fragment, payloadStart, length);
      output.accept(fragment);
      position += length;
    }
  }

  private static int getPayloadStart(boolean checked) {
    return checked ? FRAME_CHECKSUM + Integer.BYTES : OFFSET;
  }
}

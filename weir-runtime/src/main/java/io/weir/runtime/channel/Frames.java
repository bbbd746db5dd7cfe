package io.weir.runtime.channel;

import io.weir.api.io.Bytes;
import io.weir.protocol.net.Network;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The messages between the workers of a job. Frames are immutable once sent.
 *
 * <pre>
 * header:    byte protocol, byte type, short edge, int attempt, long jobSequence, int sourceTask, int targetTask
 * DATA:      long time, int recordsEnd, records, frontier entries (none if unchanged)
 * FRAGMENT:  int totalLength, the next bytes of a DATA frame
 * CHECKED_FRAGMENT: int totalLength, int offset, int CRC-32C of the DATA frame, its bytes from that offset
 * REFERENCE: long position and int length of a DATA frame or a fragment in the edge's log
 * MARKER:    long checkpointId, long alignmentNanos
 * GRANT:     long cumulative credit limit, int windowBytes
 * CONTROL:   a message of the checkpoint tree
 * BUNDLE:    frames of one edge, each after its int length
 * COMPRESSED: a DATA frame on a network link or in a checkpoint, at the same credit; see {@link FrameCompressor}
 * </pre>
 *
 * The progress in a DATA frame applies after its records.
 */
public final class Frames {
  public static final byte DATA = 0;
  public static final byte FRAGMENT = 1;
  public static final byte REFERENCE = 2;
  public static final byte MARKER = 3;
  public static final byte GRANT = 4;
  public static final byte CONTROL = 5;
  public static final byte BUNDLE = 6;
  public static final byte COMPRESSED = 7;
  public static final byte CHECKED_FRAGMENT = 8;

  public static final int BODY = 24;
  static final int TIME = BODY;
  static final int RECORDS_END = TIME + Long.BYTES;
  static final int RECORDS = RECORDS_END + Integer.BYTES;

  /** The credit that a frame costs beyond its length, for the objects that hold it. */
  static final int OVERHEAD_BYTES = 64;

  /** A bit of the type, which lets a frame wait for a tick. See {@link FrameDeferral}. */
  private static final byte DEFERRED_FLAG = 0x40;

  /** A bit of the type, which declares that the sender has half of its window left. */
  private static final byte SPARE_CREDIT_FLAG = 0x20;

  private static final byte FLAGS = DEFERRED_FLAG | SPARE_CREDIT_FLAG;

  private static final int TYPE = 1;
  private static final int EDGE = 2;
  private static final int ATTEMPT = 4;
  static final int JOB_SEQUENCE = 8;
  private static final int SOURCE_TASK = 16;
  private static final int TARGET_TASK = 20;

  private Frames() {}

  /** Returns a frame of {@code length} bytes with only its header set. */
  public static byte[] createFrame(ChannelId channel, byte type, int length) {
    var frame = new byte[length];
    writeHeader(channel, type, frame);
    return frame;
  }

  public static byte getType(byte[] frame) {
    return (byte) (frame[TYPE] & ~FLAGS);
  }

  public static boolean isDeferred(byte[] frame) {
    return (frame[TYPE] & DEFERRED_FLAG) != 0;
  }

  static void markDeferred(byte[] frame) {
    frame[TYPE] |= DEFERRED_FLAG;
  }

  static boolean hasSpareCredit(byte[] frame) {
    return (frame[TYPE] & SPARE_CREDIT_FLAG) != 0;
  }

  static void markSpareCredit(byte[] frame) {
    frame[TYPE] |= SPARE_CREDIT_FLAG;
  }

  /** Returns the length of a frame, or for a COMPRESSED one that of its header and records. */
  public static int getExpandedLength(byte[] frame) {
    return getType(frame) == COMPRESSED ? Bytes.getInt(frame, RECORDS_END) : frame.length;
  }

  public static int getEdgeIndex(byte[] frame) {
    return Bytes.getShort(frame, EDGE);
  }

  public static int getAttempt(byte[] frame) {
    return Bytes.getInt(frame, ATTEMPT);
  }

  public static long getJobSequence(byte[] frame) {
    return Bytes.getLong(frame, JOB_SEQUENCE);
  }

  public static int getSourceTask(byte[] frame) {
    return Bytes.getInt(frame, SOURCE_TASK);
  }

  public static int getTargetTask(byte[] frame) {
    return Bytes.getInt(frame, TARGET_TASK);
  }

  public static byte[] createGrant(ChannelId channel, long creditLimit, int windowBytes) {
    byte[] frame = createFrame(channel, GRANT, BODY + Long.BYTES + Integer.BYTES);
    Bytes.putLong(frame, BODY, creditLimit);
    Bytes.putInt(frame, BODY + Long.BYTES, windowBytes);
    return frame;
  }

  static void writeHeader(ChannelId channel, byte type, byte[] frame) {
    frame[0] = Network.JOB_PROTOCOL;
    frame[TYPE] = type;
    Bytes.putShort(frame, EDGE, (short) channel.edgeIndex());
    Bytes.putInt(frame, ATTEMPT, channel.attempt());
    Bytes.putLong(frame, JOB_SEQUENCE, channel.jobSequence());
    Bytes.putInt(frame, SOURCE_TASK, channel.sourceTask());
    Bytes.putInt(frame, TARGET_TASK, channel.targetTask());
  }

  static void setType(byte[] frame, byte type) {
    frame[TYPE] = (byte) (type | (frame[TYPE] & FLAGS));
  }

  static byte[] copyHeader(byte[] frame, byte type) {
    byte[] header = Arrays.copyOf(frame, BODY);
    header[TYPE] = type;
    return header;
  }

  static int getCost(int frameLength) {
    return frameLength + OVERHEAD_BYTES;
  }

  /** Returns the CRC-32C of {@code frame}. */
  static int computeChecksum(byte[] frame) {
    var checksum = new CRC32C();
    checksum.update(frame);
    return (int) checksum.getValue();
  }

  /**
   * Returns true if {@code array} has the header of a DATA frame between the tasks of {@code
   * channel} at {@code start}. A stored frame can be from another attempt, edge index or job.
   */
  static boolean hasDataHeader(ChannelId channel, byte[] array, int start) {
    return array.length - start >= RECORDS
        && array[start] == Network.JOB_PROTOCOL
        && (array[start + TYPE] & ~FLAGS) == DATA
        && Bytes.getInt(array, start + SOURCE_TASK) == channel.sourceTask()
        && Bytes.getInt(array, start + TARGET_TASK) == channel.targetTask()
        && Bytes.getInt(array, start + RECORDS_END) >= RECORDS;
  }
}

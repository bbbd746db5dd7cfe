package io.weir.runtime.channel;

import io.weir.api.io.Bytes;

/**
 * Separates the records of a checkpoint from later ones.
 *
 * @param alignmentNanos how long a task waits for its inputs to align before it records channel
 *     state
 * @param minIntervalNanos the least time between the starts of this checkpoint and the previous one
 * @param budgetBytes the output that the tasks of a vertex may fire before their next snapshots
 * @param awaitsClose true if a task also fires its closed windows and drains its output within the
 *     alignment time
 */
public record Marker(
    long checkpointId,
    long alignmentNanos,
    long minIntervalNanos,
    long budgetBytes,
    boolean awaitsClose) {
  /** The alignment time of a checkpoint that must have empty channels. */
  public static final long UNLIMITED_ALIGNMENT = Long.MAX_VALUE;

  public Marker(long checkpointId, long alignmentNanos, long minIntervalNanos, long budgetBytes) {
    this(checkpointId, alignmentNanos, minIntervalNanos, budgetBytes, false);
  }

  public static Marker readFrom(byte[] frame) {
    return new Marker(
        Bytes.getLong(frame, Frames.BODY),
        Bytes.getLong(frame, Frames.BODY + Long.BYTES),
        Bytes.getLong(frame, Frames.BODY + 2 * Long.BYTES),
        Bytes.getLong(frame, Frames.BODY + 3 * Long.BYTES),
        frame[Frames.BODY + 4 * Long.BYTES] != 0);
  }

  public boolean requiresEmptyChannels() {
    return alignmentNanos == UNLIMITED_ALIGNMENT;
  }

  public Marker withAlignmentNanos(long nanos) {
    return new Marker(checkpointId, nanos, minIntervalNanos, budgetBytes, awaitsClose);
  }

  /** Returns the marker of a close, for which a task waits up to {@code timeoutNanos} longer. */
  public Marker withCloseTimeout(long timeoutNanos) {
    return new Marker(
        checkpointId, alignmentNanos + timeoutNanos, minIntervalNanos, budgetBytes, true);
  }

  byte[] toFrame(ChannelId channel) {
    byte[] frame = Frames.createFrame(channel, Frames.MARKER, Frames.BODY + 4 * Long.BYTES + 1);
    Bytes.putLong(frame, Frames.BODY, checkpointId);
    Bytes.putLong(frame, Frames.BODY + Long.BYTES, alignmentNanos);
    Bytes.putLong(frame, Frames.BODY + 2 * Long.BYTES, minIntervalNanos);
    Bytes.putLong(frame, Frames.BODY + 3 * Long.BYTES, budgetBytes);
    frame[Frames.BODY + 4 * Long.BYTES] = (byte) (awaitsClose ? 1 : 0);
    return frame;
  }
}

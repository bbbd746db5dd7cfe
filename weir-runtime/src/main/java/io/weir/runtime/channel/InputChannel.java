package io.weir.runtime.channel;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.state.Blob;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a channel: its queue, the position of a marker in it, and the progress
 * consumed so far.
 */
public final class InputChannel {
  private static final int NO_MARKER = -1;

  private final ChannelContext context;
  private final CreditWindow.Share share;
  private final CreditAccount credit;
  private final FrameQueue queue;
  private final FrameQueue fragments;
  private final FrameSequenceCheck sequenceCheck;
  private final RecordingBudget recordingBudget;
  private int framesBeforeMarker = NO_MARKER;
  private @Nullable List<Blob> recordedFrames;
  private byte @Nullable [] openFrame;
  private int position;

  /** True from a restore until the first whole frame is opened. */
  private boolean restored;

  private long time = Times.UNKNOWN;
  private Frontier frontier = new Frontier();

  public InputChannel(
      ChannelContext context, CreditWindow window, RecordingBudget recordingBudget) {
    this.recordingBudget = recordingBudget;
    this.context = context;
    this.share = window.new Share();
    this.credit = new CreditAccount(context);
    this.queue = new FrameQueue(context.storage());
    this.fragments = new FrameQueue(context.storage());
    this.sequenceCheck = new FrameSequenceCheck(context.id());
  }

  /** Sends the first grant. The sender has no credit before it. */
  public void openChannel() {
    returnCredit(0);
  }

  public void acceptFrame(byte[] bytes) {
    var frame = new QueuedFrame(FrameCompressor.decompressFrame(bytes));
    frame.creditBytes = credit.chargeFrame(frame.getBytes());
    if (share.reserveFrame(frame.creditBytes + LogReferences.getBatchLength(frame.getBytes()))) {
      returnCredit(frame.creditBytes);
      frame.creditBytes = 0;
    }
    queue.addLast(frame);
    if (recordedFrames != null) {
      recordedFrames.add(frame.retainBlob(context.storage()));
      recordingBudget.addFrame(recordedFrames.getLast());
    }
  }

  /**
   * Ends the recording if the task has taken its snapshot, and otherwise holds back later frames
   * until it does.
   */
  public void acceptMarker() {
    if (recordedFrames == null) {
      framesBeforeMarker = queue.getFrameCount();
    }
    recordedFrames = null;
  }

  /** Takes back credit that was granted while the task was much faster. */
  public void revokeExcessCredit() {
    credit.limitWindow(computeMaxWindowBytes());
  }

  /** Returns true if everything before the marker has been consumed. */
  public boolean isAligned() {
    return framesBeforeMarker == 0;
  }

  public boolean hasFrames() {
    return !queue.isEmpty();
  }

  /** Returns the unconsumed frames before the marker. The list grows until the marker arrives. */
  public ChannelState captureState() {
    var frames = new ArrayList<Blob>();
    fragments.captureFrames(fragments.getFrameCount(), frames);
    queue.captureFrames(
        framesBeforeMarker == NO_MARKER ? queue.getFrameCount() : framesBeforeMarker, frames);
    recordedFrames = framesBeforeMarker == NO_MARKER ? frames : null;
    framesBeforeMarker = NO_MARKER;
    return new ChannelState(frames, position);
  }

  /** Queues a checkpoint's frames. They cost no credit. */
  public void restoreState(ChannelState state) {
    state.frames().forEach(blob -> queue.addLast(new QueuedFrame(blob)));
    position = state.position();
    restored = true;
  }

  /**
   * Points {@code cursor} at the unprocessed records of the first frame. Returns false if no whole
   * frame is available, or the channel pauses until its marker.
   */
  public boolean openRecords(RecordCursor cursor) {
    while (openFrame == null) {
      byte[] frame =
          queue.isEmpty()
                  || isAligned()
                  || (recordedFrames != null && recordingBudget.isExhausted())
              ? null
              : LogReferences.resolveFirstFrame(context, queue, share.getWindowBytes());
      if (frame == null) {
        return false;
      }
      if (Fragments.isFragment(frame)) {
        collectFragment(frame);
      } else {
        sequenceCheck.checkWholeFrame(frame);
        if (restored) {
          sequenceCheck.checkRestoredFrame(frame);
          restored = false;
        }
        openFrame = frame;
      }
    }
    LargeValueBudget.reserveBytes(openFrame.length);
    cursor.wrapRange(
        openFrame, Math.max(position, Frames.RECORDS), Bytes.getInt(openFrame, Frames.RECORDS_END));
    return true;
  }

  /**
   * Stores how far {@code cursor} came. Returns true if that completes the frame, whose progress
   * then applies.
   */
  public boolean closeRecords(RecordCursor cursor) {
    share.addConsumedBytes(cursor.getPosition() - position);
    position = cursor.getPosition();
    if (cursor.hasNext()) {
      if (Records.getLength(cursor.getArray(), position) > Records.LARGE_RECORD_BYTES) {
        // The reservation ends with this action, and the task may not continue for long.
        cursor.releaseArray();
        openFrame = null;
        queue.getFirst().spillBytes(context.storage());
      }
      return false;
    }
    byte[] frame = cursor.getArray();
    cursor.releaseArray();
    time = Math.max(time, Bytes.getLong(frame, Frames.TIME));
    if (position < frame.length) {
      frontier =
          Frontier.readFrom(new ByteReader().wrapRange(frame, position, frame.length - position));
    }
    openFrame = null;
    position = 0;
    removeFirstFrame();
    return true;
  }

  public long getTime() {
    return time;
  }

  public Frontier getFrontier() {
    return frontier;
  }

  public void releaseFrames() {
    queue.releaseFrames();
    fragments.releaseFrames();
  }

  /**
   * Moves a fragment out of the queue, which returns its credit, and queues the frame that it
   * completes.
   */
  private void collectFragment(byte[] fragment) {
    int totalLength = sequenceCheck.addFragment(fragment);
    // Otherwise the window would shrink to its minimum during a large record.
    share.addConsumedBytes(fragment.length);
    removeFirstFrame();
    var queued = new QueuedFrame(fragment);
    fragments.addLast(queued);
    if (totalLength == 0) {
      fragments.spillBeyondWindow(queued, fragments.getByteCount(), share.getWindowBytes());
      return;
    }
    LargeValueBudget.reserveBytes(totalLength);
    var frame = new ByteWriter(totalLength);
    while (!fragments.isEmpty()) {
      byte[] part = fragments.takeFirst();
      int start = Fragments.getPayloadStart(part);
      frame.writeBytes(part, start, part.length - start);
    }
    sequenceCheck.checkJoinedFrame(frame.getArray());
    queue.addFirst(new QueuedFrame(frame.getArray()));
    if (framesBeforeMarker != NO_MARKER) {
      framesBeforeMarker++;
    }
  }

  private void removeFirstFrame() {
    returnCredit(queue.getFirst().creditBytes);
    queue.takeFirst();
    if (framesBeforeMarker != NO_MARKER) {
      framesBeforeMarker--;
    }
  }

  private void returnCredit(int creditBytes) {
    credit.returnCredit(creditBytes, Math.min(share.getWindowBytes(), computeMaxWindowBytes()));
  }

  private int computeMaxWindowBytes() {
    int limitBytes = share.getDrainLimitBytes();
    return context.log() == null ? limitBytes : LogReferences.computeWindowBytes(limitBytes);
  }
}

package io.weir.runtime.channel;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the markers of one edge, and the small frames just before them, as one BUNDLE frame. The
 * peer then wakes once per checkpoint instead of twice per channel. Not thread-safe.
 */
public final class BundlingLink implements Link {
  /** Copying a larger frame costs more than a message of its own. */
  private static final int MAX_FRAME_BYTES = 4096;

  private static final int MAX_BUNDLE_BYTES = 64 * 1024;

  private final Link link;
  private boolean open;
  private @Nullable ByteWriter bundle;

  public BundlingLink(Link link) {
    this.link = link;
  }

  /** Returns the frames in a BUNDLE frame. */
  public static List<byte[]> splitBundle(byte[] bundle) {
    var frames = new ArrayList<byte[]>();
    for (int position = Frames.BODY; position < bundle.length; ) {
      int start = position + Integer.BYTES;
      position = start + Bytes.getInt(bundle, position);
      frames.add(Arrays.copyOfRange(bundle, start, position));
    }
    return frames;
  }

  /** Holds frames back until {@link #closeBundle} or {@link #flushMessages}. */
  public void openBundle() {
    open = true;
  }

  public void closeBundle() {
    if (open) {
      open = false;
      flushMessages();
    }
  }

  @Override
  public NodeAddress getPeer() {
    return link.getPeer();
  }

  @Override
  public String getTransportName() {
    return link.getTransportName();
  }

  @Override
  public void sendMessage(byte[] frame) {
    if (open) {
      bufferMessage(frame);
    } else {
      link.sendMessage(frame);
    }
  }

  @Override
  public void bufferMessage(byte[] frame) {
    if (!open || frame.length > MAX_FRAME_BYTES) {
      bufferBundle();
      link.bufferMessage(frame);
      return;
    }
    if (bundle == null) {
      bundle = new ByteWriter();
      bundle.writeBytes(Frames.copyHeader(frame, Frames.BUNDLE));
    }
    bundle.writeInt(frame.length);
    bundle.writeBytes(frame);
    if (bundle.getPosition() >= MAX_BUNDLE_BYTES) {
      bufferBundle();
    }
  }

  @Override
  public void flushMessages() {
    bufferBundle();
    link.flushMessages();
  }

  private void bufferBundle() {
    if (bundle != null) {
      link.bufferMessage(bundle.toByteArray());
      bundle = null;
    }
  }
}

package io.weir.network;

import io.weir.api.transport.ByteStream;
import io.weir.network.transport.MemoryStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frames of a length and that many bytes over one stream. Callers hold its lock, and only {@link
 * #appendFrames} and the queuing methods may be called outside the network thread.
 */
abstract class Connection {
  static final int MAX_MESSAGE_BYTES = 16 * 1024 * 1024;
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
  private static final int MAX_HANDSHAKE_BYTES = 4096;

  /** From this size, a frame is read from a {@link MemoryStream} straight into its array. */
  private static final int UNBUFFERED_READ_BYTES = 1024;

  final EventLoop loop;

  private final ByteStream stream;
  private final Object lock;
  private final SelectionKey key;
  private final ByteBuffer lengthBuffer = ByteBuffer.allocate(Integer.BYTES);
  private final ArrayDeque<byte[]> outgoing = new ArrayDeque<>(2);

  /** The bytes of the first outgoing frame, with its length, that have been written. */
  private int writtenBytes;

  private int incomingLength;
  private int incomingLengthBytes;
  private byte @Nullable [] incoming;
  private int incomingPosition;
  private boolean closed;
  private boolean receivedSinceTick;
  boolean authenticated;

  Connection(EventLoop loop, ByteStream stream, Object lock) throws IOException {
    this.lock = lock;
    this.loop = loop;
    this.stream = stream;
    this.key =
        loop.registerChannel(
            stream.getChannel(), stream.getInterestOps(false), this::handleReadiness);
  }

  abstract void handleFrame(byte[] frame) throws IOException;

  abstract void handleClose(Exception cause);

  /** Returns true if bytes have arrived since the last call. */
  final boolean takeReceiveActivity() {
    boolean received = receivedSinceTick;
    receivedSinceTick = false;
    return received;
  }

  final boolean hasPartialFrame() {
    return incoming != null;
  }

  final void queueFrame(byte[] frame) {
    outgoing.add(frame);
  }

  final void queueHandshake(Handshake message) {
    queueFrame(Handshake.CODEC.toBytes(message));
  }

  final boolean hasMemoryStream() {
    return stream instanceof MemoryStream;
  }

  final void flushFrames() {
    try {
      if (hasMemoryStream()) {
        appendFrames(true);
      } else {
        writeFrames();
      }
      if (!closed) {
        key.interestOps(stream.getInterestOps(!outgoing.isEmpty()));
      }
    } catch (IOException exception) {
      closeConnection(exception);
    }
  }

  /**
   * Copies the queued frames into the {@link MemoryStream}. The network thread continues with those
   * that do not fit, when the reader has made space.
   */
  final void appendFrames(boolean wakeReader) throws IOException {
    var memory = (MemoryStream) stream;
    for (boolean complete = true; complete && !closed && !outgoing.isEmpty(); ) {
      byte[] frame = outgoing.getFirst();
      ByteBuffer part =
          writtenBytes < Integer.BYTES
              ? lengthBuffer.putInt(0, frame.length).position(writtenBytes)
              : ByteBuffer.wrap(frame).position(writtenBytes - Integer.BYTES);
      removeWrittenFrames(memory.appendBytes(part));
      complete = !part.hasRemaining();
    }
    if (wakeReader && !closed) {
      memory.wakeReader();
    }
  }

  final void closeConnection(Exception cause) {
    if (!closed) {
      closed = true;
      try {
        stream.close();
      } catch (IOException exception) {
        LOGGER.debug("a stream failed to close", exception);
      }
      handleClose(cause);
    }
  }

  static Handshake decodeHandshake(byte[] frame) throws IOException {
    try {
      return Handshake.CODEC.fromBytes(frame);
    } catch (RuntimeException exception) {
      throw new IOException("malformed handshake: " + exception.getMessage(), exception);
    }
  }

  private void writeFrames() throws IOException {
    for (boolean complete = true; complete && !closed && !outgoing.isEmpty(); ) {
      ByteBuffer buffer = fillBuffer();
      removeWrittenFrames(stream.write(buffer));
      complete = !buffer.hasRemaining();
    }
  }

  private void removeWrittenFrames(int byteCount) {
    writtenBytes += byteCount;
    while (!outgoing.isEmpty() && writtenBytes >= Integer.BYTES + outgoing.getFirst().length) {
      writtenBytes -= Integer.BYTES + outgoing.removeFirst().length;
    }
  }

  private void handleReadiness() {
    synchronized (lock) {
      try {
        for (boolean filled = true; filled && !closed; ) {
          byte[] frame = incoming;
          filled =
              frame != null
                      && frame.length - incomingPosition >= UNBUFFERED_READ_BYTES
                      && hasMemoryStream()
                  ? readIntoFrame(frame)
                  : readIntoBuffer();
        }
        flushFrames();
      } catch (IOException exception) {
        closeConnection(exception);
      }
    }
  }

  private boolean readIntoFrame(byte[] frame) throws IOException {
    ByteBuffer target = ByteBuffer.wrap(frame).position(incomingPosition);
    boolean filled = readBytes(target);
    advanceFrame(frame, target.position());
    return filled;
  }

  private boolean readIntoBuffer() throws IOException {
    ByteBuffer buffer = loop.readBuffer.clear();
    boolean filled = readBytes(hasMemoryStream() ? buffer.limit(UNBUFFERED_READ_BYTES) : buffer);
    parseFrames(buffer.flip());
    return filled;
  }

  /** Returns true if the read has filled {@code target}. */
  private boolean readBytes(ByteBuffer target) throws IOException {
    int count = stream.read(target);
    if (count < 0) {
      throw new EOFException("closed by the peer");
    }
    receivedSinceTick |= count > 0;
    return !target.hasRemaining();
  }

  private void parseFrames(ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining() && !closed) {
      if (incoming == null) {
        incomingLength = incomingLength << Byte.SIZE | (buffer.get() & 0xFF);
        if (++incomingLengthBytes < Integer.BYTES) {
          continue;
        }
        int limitBytes = authenticated ? MAX_MESSAGE_BYTES : MAX_HANDSHAKE_BYTES;
        if (incomingLength < 0 || incomingLength > limitBytes) {
          throw new IOException("frameLength=" + incomingLength + " is outside 0.." + limitBytes);
        }
        incoming = FrameArrays.allocateArray(incomingLength);
        incomingLengthBytes = 0;
        incomingPosition = 0;
      }
      byte[] frame = incoming;
      int count = Math.min(buffer.remaining(), frame.length - incomingPosition);
      buffer.get(frame, incomingPosition, count);
      advanceFrame(frame, incomingPosition + count);
    }
  }

  private void advanceFrame(byte[] frame, int position) throws IOException {
    incomingPosition = position;
    if (position == frame.length) {
      incoming = null;
      handleFrame(frame);
    }
  }

  private ByteBuffer fillBuffer() {
    ByteBuffer buffer = loop.writeBuffer.clear();
    int skippedBytes = writtenBytes;
    for (Iterator<byte[]> frames = outgoing.iterator();
        frames.hasNext() && buffer.remaining() >= Integer.BYTES;
        skippedBytes = 0) {
      byte[] frame = frames.next();
      for (; skippedBytes < Integer.BYTES; skippedBytes++) {
        buffer.put((byte) (frame.length >>> ((Integer.BYTES - 1 - skippedBytes) * Byte.SIZE)));
      }
      int start = skippedBytes - Integer.BYTES;
      buffer.put(frame, start, Math.min(buffer.remaining(), frame.length - start));
    }
    return buffer.flip();
  }
}

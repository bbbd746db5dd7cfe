package io.weir.store;

import com.sun.nio.file.ExtendedOpenOption;
import io.weir.api.store.ObjectContent;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes the whole blocks of a large object with direct I/O. Few objects are ever read, and growing
 * the page cache can take longer than the disk does. See journal/write-path.md.
 */
final class DirectFileWriter implements WritableByteChannel {
  private static final int BLOCK_BYTES = 4096;

  /**
   * Smaller objects, such as the deltas of a steady load, stay in the page cache for a recovery.
   */
  private static final int MIN_OBJECT_BYTES = 4 * 1024 * 1024;

  /** A checkpoint waits behind this much of each state file that is written to the same disk. */
  private static final int BUFFER_BYTES = 2 * 1024 * 1024;

  private final Path file;
  private final FileChannel bufferedChannel;
  private final ByteBuffer buffer;

  /** The position in the file of the start of {@code buffer}. */
  private long bufferOffset;

  private DirectFileWriter(Path file, FileChannel bufferedChannel, ByteBuffer buffer) {
    this.file = file;
    this.bufferedChannel = bufferedChannel;
    this.buffer = buffer;
  }

  /** Fills the empty {@code file}, which is open as {@code channel}. The caller must sync it. */
  static void writeContent(ObjectContent content, Path file, FileChannel channel)
      throws IOException {
    if (content.getSizeBytes() < MIN_OBJECT_BYTES) {
      content.writeTo(channel);
      return;
    }
    try (var arena = Arena.ofConfined()) {
      var writer =
          new DirectFileWriter(
              file, channel, arena.allocate(BUFFER_BYTES, BLOCK_BYTES).asByteBuffer());
      content.writeTo(writer);
      writer.flushBuffer();
    }
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    int byteCount = source.remaining();
    while (source.hasRemaining()) {
      int length = Math.min(source.remaining(), buffer.remaining());
      buffer.put(source.slice(source.position(), length));
      source.position(source.position() + length);
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
    }
    return byteCount;
  }

  @Override
  public boolean isOpen() {
    return bufferedChannel.isOpen();
  }

  @Override
  public void close() {}

  private void flushBuffer() throws IOException {
    int length = buffer.position();
    buffer.flip().limit(length & -BLOCK_BYTES);
    if (buffer.hasRemaining()) {
      try (var direct =
          FileChannel.open(file, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT)) {
        writeBuffer(direct);
      } catch (IOException | UnsupportedOperationException _) {
        // The file system lacks direct I/O for this block size, or this write fails too.
        buffer.position(0);
        writeBuffer(bufferedChannel);
        bufferedChannel.force(false);
      }
    }
    buffer.limit(length);
    writeBuffer(bufferedChannel);
    buffer.clear();
    bufferOffset += length;
  }

  private void writeBuffer(FileChannel channel) throws IOException {
    while (buffer.hasRemaining()) {
      channel.write(buffer, bufferOffset + buffer.position());
    }
  }
}

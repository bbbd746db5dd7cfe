package io.weir.state.file;

import io.weir.api.io.ByteWriter;
import io.weir.api.store.ObjectContent;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.StateKey;
import io.weir.state.cache.DiskCache;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Writes runs into a local file, which is then uploaded. The manifest that refers to them carries
 * the format version.
 *
 * <pre>for each run: (entries, summary) for each segment, index</pre>
 */
public final class RunFileWriter implements Closeable, ObjectContent {
  private static final int BLOCK_BYTES = 2048;
  private static final int SEGMENT_BYTES = Entry.LIST_PART_BYTES;

  private final String name;
  final Path localFile;
  private final DiskCache disk;
  private final int segmentBytes;
  private final FileChannel channel;
  private final CRC32C fileChecksum = new CRC32C();
  private long sizeBytes;

  /** Segments shrink with a very small {@code memoryBytes}, since a reader holds one. */
  RunFileWriter(String name, DiskCache disk, long memoryBytes) throws IOException {
    this.disk = disk;
    this.name = name;
    segmentBytes = Math.clamp(memoryBytes / 64, 1, SEGMENT_BYTES);
    localFile = disk.createFile("run-");
    channel = FileChannel.open(localFile, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  public String getName() {
    return name;
  }

  /** Appends a run, and returns null if {@code entries} has none. */
  public @Nullable Run writeRun(EntryCursor entries, KeyGroupRange range) throws IOException {
    return new RunEncoder().writeRun(entries, range);
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Verifies the local file, so that a damaged disk cannot corrupt the store. */
  @Override
  public void writeTo(WritableByteChannel target) throws IOException {
    var buffer = ByteBuffer.allocate((int) Math.min(SEGMENT_BYTES, sizeBytes));
    var uploadChecksum = new CRC32C();
    for (long position = 0; position < sizeBytes; ) {
      int byteCount = channel.read(buffer.clear(), position);
      uploadChecksum.update(buffer.array(), 0, buffer.position());
      position += byteCount;
      if (byteCount < 0
          || (position >= sizeBytes && uploadChecksum.getValue() != fileChecksum.getValue())) {
        throw new IOException("local file " + localFile + " is corrupt");
      }
      for (buffer.flip(); buffer.hasRemaining(); ) {
        target.write(buffer);
      }
    }
  }

  /**
   * Reads what has been written. A damaged file has no other copy, so its failure must not look
   * like a transient store error.
   */
  byte[] readExtent(Extent extent) {
    var bytes = new byte[extent.length()];
    try {
      DiskCache.readFully(channel, extent.offset(), bytes);
      Checksums.verifyChecksum(bytes, 0, bytes.length, extent.checksum(), localFile.toString());
      return bytes;
    } catch (IOException exception) {
      throw new IllegalStateException("cannot read " + extent + " of " + localFile, exception);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(localFile);
  }

  private Extent writeExtent(byte[] array, int length) throws IOException {
    var extent = new Extent(sizeBytes, length, Checksums.computeChecksum(array, 0, length));
    fileChecksum.update(array, 0, length);
    try {
      for (var bytes = ByteBuffer.wrap(array, 0, length); bytes.hasRemaining(); ) {
        sizeBytes += channel.write(bytes);
      }
    } catch (IOException exception) {
      disk.releaseSpace();
      throw exception;
    }
    return extent;
  }

  /** Owns the buffers of one run, so that a spill file, which stays open, retains none. */
  private final class RunEncoder {
    private final ByteWriter segment = new ByteWriter();
    private final ByteWriter blocks = new ByteWriter();
    private final LongArrayList hashes = new LongArrayList();
    private final Entry writtenEntry = new Entry();
    private @Nullable Entry nextEntry;

    @Nullable Run writeRun(EntryCursor entries, KeyGroupRange range) throws IOException {
      var segments = new ArrayList<RunIndex.Segment>();
      long dataBytes = 0;
      long entryCount = 0;
      long lastOrder = -1;
      for (nextEntry = entries.readEntry(); nextEntry != null; ) {
        segment.setPosition(0);
        blocks.setPosition(0);
        hashes.clear();
        boolean continuesList = false;
        while (nextEntry != null && !continuesList && segment.getPosition() < segmentBytes) {
          continuesList = appendBlock(nextEntry, entries);
        }
        byte[] summary = SegmentSummary.encodeSummary(blocks, hashes);
        segments.add(
            new RunIndex.Segment(
                Math.max(Entry.toOrder(hashes.getLong(0)), Math.incrementExact(lastOrder)),
                writeExtent(segment.getArray(), segment.getPosition()),
                writeExtent(summary, summary.length)));
        dataBytes += segment.getPosition();
        entryCount += hashes.size();
        lastOrder = Entry.toOrder(hashes.getLong(hashes.size() - 1));
      }
      if (segments.isEmpty()) {
        return null;
      }
      byte[] index = RunIndex.CODEC.toBytes(new RunIndex(segments));
      return new Run(
          name,
          writeExtent(index, index.length),
          dataBytes,
          entryCount,
          Run.NO_EXPIRY,
          range,
          null);
    }

    /**
     * Keeps entries of equal order in one block, unless they are parts of one list. Returns true if
     * the next entry is such a part, which must start a segment.
     */
    private boolean appendBlock(Entry first, EntryCursor entries) {
      int start = segment.getPosition();
      int limit = start + Math.min(BLOCK_BYTES, segmentBytes / 4);
      long firstOrder = Entry.toOrder(first.key.hash);
      Entry entry = first;
      long order;
      boolean continuesList;
      do {
        order = Entry.toOrder(entry.key.hash);
        hashes.addLong(entry.key.hash);
        int entryStart = segment.getPosition();
        entry.copyEntry(segment);
        entry = entries.readEntry();
        continuesList = entry != null && hasKeyAt(entryStart, entry.key);
      } while (entry != null
          && !continuesList
          && (segment.getPosition() < limit || Entry.toOrder(entry.key.hash) == order));
      nextEntry = entry;
      int end = segment.getPosition();
      SegmentSummary.writeBlock(
          firstOrder,
          end,
          Checksums.computeChecksum(segment.getArray(), start, end - start),
          blocks);
      return continuesList;
    }

    private boolean hasKeyAt(int entryStart, StateKey key) {
      writtenEntry.wrapEntry(segment.getArray(), entryStart);
      return Entry.compareKeys(writtenEntry.key, key) == 0;
    }
  }
}

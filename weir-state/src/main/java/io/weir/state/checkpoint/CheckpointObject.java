package io.weir.state.checkpoint;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Codec;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.codec.Codecs;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.Blob;
import io.weir.state.CheckpointPart;
import io.weir.state.KeyedSnapshot;
import io.weir.state.TaskSnapshot;
import io.weir.state.file.Checksums;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One worker's object of one checkpoint, or its part of a {@link MergedObject}.
 *
 * <pre>int formatVersion, long indexOffset, int indexLength, int indexChecksum, int headerChecksum,
 * new blobs, index</pre>
 */
final class CheckpointObject implements ObjectContent, CheckpointPart {
  static final Codec<Index> INDEX_CODEC = Codecs.forType(Index.class);
  private static final int FORMAT_VERSION = 1;
  static final int HEADER_BYTES = 24;
  private static final int HEADER_INDEX_OFFSET = 4;
  private static final int HEADER_CHECKSUM = 20;
  private static final int WRITE_BYTES = 256 * 1024;

  /** Takes a delta in one request. */
  private static final int READ_BYTES = 1280 * 1024;

  /** The stored form of the snapshots. */
  record Index(List<TaskEntry> tasks) {
    Index mapLocations(UnaryOperator<BlobLocation> mapper) {
      return new Index(tasks.stream().map(task -> task.mapLocations(mapper)).toList());
    }

    /** Returns the locations in the order in which an object allocates those of its new blobs. */
    List<BlobLocation> listLocations() {
      var locations = new ArrayList<BlobLocation>();
      for (TaskEntry task : tasks) {
        locations.addAll(task.blobs());
        if (task.keyedState() instanceof KeyedEntry keyed) {
          locations.add(keyed.manifest());
          locations.addAll(keyed.deltas());
        }
      }
      return locations;
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record TaskEntry(
      int vertexIndex,
      int taskIndex,
      byte[] metadata,
      List<BlobLocation> blobs,
      @Nullable KeyedEntry keyedState) {
    TaskEntry mapLocations(UnaryOperator<BlobLocation> mapper) {
      return new TaskEntry(
          vertexIndex,
          taskIndex,
          metadata,
          blobs.stream().map(mapper).toList(),
          keyedState == null
              ? null
              : new KeyedEntry(
                  keyedState.range(),
                  mapper.apply(keyedState.manifest()),
                  keyedState.deltas().stream().map(mapper).toList(),
                  keyedState.pendingFiles()));
    }
  }

  record KeyedEntry(
      KeyGroupRange range,
      BlobLocation manifest,
      List<BlobLocation> deltas,
      List<String> pendingFiles) {}

  /** {@code blobSection} is empty unless it was read with the index. */
  @SuppressWarnings("ArrayRecordComponent")
  record Tail(Index index, byte[] blobSection) {
    /** Returns the bytes at a {@code location} in this object, or null unless they are intact. */
    byte @Nullable [] findBlob(BlobLocation location) {
      if (location.offset() - HEADER_BYTES + location.length() > blobSection.length) {
        return null;
      }
      int start = (int) location.offset() - HEADER_BYTES;
      return Checksums.computeChecksum(blobSection, start, location.length()) == location.checksum()
          ? Arrays.copyOfRange(blobSection, start, start + location.length())
          : null;
    }
  }

  private final long checkpointId;
  private final int objectIndex;
  private final Map<StoredBlob, BlobLocation> newBlobs = new LinkedHashMap<>();
  private final Index index;
  private volatile byte @Nullable [] encodedIndex;
  private long indexOffset = HEADER_BYTES;

  CheckpointObject(long checkpointId, int objectIndex, List<TaskSnapshot> snapshots) {
    this.checkpointId = checkpointId;
    this.objectIndex = objectIndex;
    index = new Index(snapshots.stream().map(this::describeTask).toList());
  }

  private CheckpointObject(CheckpointObject whole, Map<StoredBlob, BlobLocation> otherLocations) {
    checkpointId = whole.checkpointId;
    objectIndex = whole.objectIndex;
    var movedLocations = new HashMap<BlobLocation, BlobLocation>();
    whole.newBlobs.forEach(
        (blob, location) -> {
          BlobLocation other = otherLocations.get(blob);
          movedLocations.put(
              location,
              other != null ? other : newBlobs.computeIfAbsent(blob, this::allocateLocation));
        });
    index = whole.index.mapLocations(location -> movedLocations.getOrDefault(location, location));
  }

  /** Empty blobs share one location, so that no object depends on which of them are identical. */
  static BlobLocation createLocation(
      long checkpointId, int objectIndex, long offset, int length, int checksum) {
    return new BlobLocation(
        checkpointId, objectIndex, length == 0 ? HEADER_BYTES : offset, length, checksum);
  }

  /** Returns an object without tasks. It holds all {@code blobs}, even those already stored. */
  static CheckpointObject createStripe(long checkpointId, int objectIndex, List<StoredBlob> blobs) {
    var stripe = new CheckpointObject(checkpointId, objectIndex, List.of());
    blobs.forEach(blob -> stripe.newBlobs.computeIfAbsent(blob, stripe::allocateLocation));
    return stripe;
  }

  static Index readIndex(ObjectStore store, String name) throws IOException {
    return readTail(store, name, 0).index();
  }

  /**
   * Reads the index, and in the same request the blobs if they have at most {@code maxBlobBytes}.
   */
  static Tail readTail(ObjectStore store, String name, int maxBlobBytes) throws IOException {
    var bytes = new byte[HEADER_BYTES];
    store.readRange(name, 0, ByteBuffer.wrap(bytes));
    Checksums.verifyChecksum(bytes, 0, HEADER_CHECKSUM, Bytes.getInt(bytes, HEADER_CHECKSUM), name);
    var header = new ByteReader(bytes);
    int version = header.readInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "object "
              + name
              + " has formatVersion="
              + version
              + ", and this release reads "
              + FORMAT_VERSION);
    }
    long indexOffset = header.readLong();
    int indexLength = header.readInt();
    int blobBytes =
        indexOffset - HEADER_BYTES <= maxBlobBytes ? (int) indexOffset - HEADER_BYTES : 0;
    byte[] range = readRange(store, name, indexOffset - blobBytes, blobBytes + indexLength);
    Checksums.verifyChecksum(range, blobBytes, indexLength, header.readInt(), name);
    return new Tail(
        INDEX_CODEC.readValue(new ByteReader().wrapRange(range, blobBytes, indexLength)),
        Arrays.copyOf(range, blobBytes));
  }

  /** Returns the index of an object in memory. */
  static Index parseIndex(byte[] object) {
    int offset = getBlobSection(object).limit();
    return INDEX_CODEC.readValue(
        new ByteReader().wrapRange(object, offset, object.length - offset));
  }

  /** Returns the blobs of an object in memory. */
  static ByteBuffer getBlobSection(byte[] object) {
    int indexOffset = Math.toIntExact(Bytes.getLong(object, HEADER_INDEX_OFFSET));
    return ByteBuffer.wrap(object, HEADER_BYTES, indexOffset - HEADER_BYTES);
  }

  static byte[] readRange(ObjectStore store, String name, long offset, int length)
      throws IOException {
    var bytes = new byte[length];
    for (int position = 0; position < length; position += READ_BYTES) {
      store.readRange(
          name,
          offset + position,
          ByteBuffer.wrap(bytes, position, Math.min(READ_BYTES, length - position)));
    }
    return bytes;
  }

  /** Returns this object without the blobs of {@code otherLocations}, to which it refers. */
  CheckpointObject omitBlobs(Map<StoredBlob, BlobLocation> otherLocations) {
    return new CheckpointObject(this, otherLocations);
  }

  Set<StoredBlob> listNewBlobs() {
    return newBlobs.keySet();
  }

  BlobLocation locateNewBlob(StoredBlob blob) {
    return requireNonNull(newBlobs.get(blob));
  }

  long getBlobBytes() {
    return indexOffset - HEADER_BYTES;
  }

  @Override
  public long getSizeBytes() {
    return indexOffset + encodeIndex().length;
  }

  @Override
  public void writeTo(WritableByteChannel channel) throws IOException {
    writeHeader(indexOffset, encodeIndex(), channel);
    for (StoredBlob blob : newBlobs.keySet()) {
      blob.writeTo(channel);
    }
    writeBytes(ByteBuffer.wrap(encodeIndex()), channel);
  }

  @Override
  public byte[] toBytes() throws IOException {
    var output = new ByteArrayOutputStream(Math.toIntExact(getSizeBytes()));
    writeTo(Channels.newChannel(output));
    return output.toByteArray();
  }

  @Override
  public void markStored(long displacementBytes) {
    newBlobs.forEach((blob, location) -> blob.markStored(location.moveBy(displacementBytes)));
  }

  /** Writes the object, gives its new blobs their locations, and returns its size in bytes. */
  long storeObject(ObjectStore store, String jobId) throws IOException {
    store.putObject(StoreLayout.getCheckpointObject(jobId, checkpointId, objectIndex), this);
    markStored(0);
    return getSizeBytes();
  }

  static void writeHeader(long indexOffset, byte[] index, WritableByteChannel channel)
      throws IOException {
    writeBytes(ByteBuffer.wrap(encodeHeader(indexOffset, index)), channel);
  }

  static byte[] encodeHeader(long indexOffset, byte[] index) {
    var header = new ByteWriter();
    header.writeInt(FORMAT_VERSION);
    header.writeLong(indexOffset);
    header.writeInt(index.length);
    header.writeInt(Checksums.computeChecksum(index, 0, index.length));
    header.writeInt(Checksums.computeChecksum(header.getArray(), 0, HEADER_CHECKSUM));
    return header.toByteArray();
  }

  /** Writes in pieces, because the JDK copies each through a direct buffer of its size. */
  static void writeBytes(ByteBuffer bytes, WritableByteChannel channel) throws IOException {
    for (int position = bytes.position(); position < bytes.limit(); ) {
      position +=
          channel.write(bytes.slice(position, Math.min(WRITE_BYTES, bytes.limit() - position)));
    }
  }

  private byte[] encodeIndex() {
    byte[] encoded = encodedIndex;
    if (encoded == null) {
      encoded = INDEX_CODEC.toBytes(index);
      encodedIndex = encoded;
    }
    return encoded;
  }

  private TaskEntry describeTask(TaskSnapshot snapshot) {
    KeyedSnapshot keyed = snapshot.keyedState();
    return new TaskEntry(
        snapshot.vertexIndex(),
        snapshot.taskIndex(),
        snapshot.metadata(),
        locateBlobs(snapshot.blobs()),
        keyed == null
            ? null
            : new KeyedEntry(
                keyed.range(),
                locateBlob(keyed.manifest()),
                locateBlobs(keyed.deltas()),
                keyed.pendingFiles()));
  }

  private List<BlobLocation> locateBlobs(List<Blob> blobs) {
    return blobs.stream().map(this::locateBlob).toList();
  }

  private BlobLocation locateBlob(Blob blob) {
    BlobLocation stored = ((StoredBlob) blob).getLocation();
    return stored != null
        ? stored
        : newBlobs.computeIfAbsent((StoredBlob) blob, this::allocateLocation);
  }

  private BlobLocation allocateLocation(StoredBlob blob) {
    indexOffset += blob.getLength();
    return createLocation(
        checkpointId,
        objectIndex,
        indexOffset - blob.getLength(),
        blob.getLength(),
        blob.computeChecksum());
  }
}

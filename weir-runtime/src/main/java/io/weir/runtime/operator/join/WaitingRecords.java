package io.weir.runtime.operator.join;

import io.weir.api.io.ByteWriter;
import io.weir.runtime.channel.LargeValueBudget;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.ResidentBlobs;
import io.weir.runtime.operator.order.RecordSegments;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Records that wait for a log time, in order of arrival. Within a partition, log time decreases
 * only after a refuted jump. Otherwise, releasing all records below a time keeps its order.
 *
 * <p>Records are kept in immutable chunks, which a checkpoint writes once and which spill to disk.
 * Small neighbors are merged, since each checkpoint lists all chunks. A task with little memory
 * seals small chunks, may combine them once to {@code CHUNK_BYTES}, and splits the result when a
 * pass reaches it.
 */
final class WaitingRecords {
  private static final int CHUNK_BYTES = 256 * 1024;
  private static final int MIN_CHUNK_BYTES = 16 * 1024;

  /** Each of the three writers grows to twice a chunk's size. */
  private static final int CHUNKS_PER_BUDGET = 16;

  /** A chunk that was combined or restored, or a part of one, is not {@code isCombinable}. */
  private record Chunk(
      Blob blob,
      long minLogTime,
      Frontier minOffsets,
      RecordPosition latestRecord,
      boolean isCombinable) {}

  /** A range of {@code source} that begins at the index {@code start}. */
  private record SourceRange(Blob source, int start) {}

  private final OperatorContext context;
  private final boolean keepsOrder;
  private final long chunkBytes;
  private final ResidentBlobs resident;
  private ByteWriter tail = new ByteWriter();
  private ByteWriter released = new ByteWriter();
  private ByteWriter kept = new ByteWriter();

  /** The index that the first record of {@code kept} had in its chunk. */
  private int firstKeptStart;

  /** The chunks that the current pass has examined, which precede those that it has not. */
  private final ArrayDeque<Chunk> examined = new ArrayDeque<>();

  private final ArrayDeque<Chunk> unexamined = new ArrayDeque<>();

  private final RecordSegments tailSegments;
  private final CombiningRule combiningRule = new CombiningRule(CHUNK_BYTES);

  /** The chunks since the last snapshot that remain of another, and can share its stored bytes. */
  private final Map<Blob, SourceRange> rangesByBlob = new HashMap<>();

  /**
   * These share no bytes, since the write of an earlier attempt can still change their location.
   */
  private final Set<Blob> restoredBlobs = new HashSet<>();

  private @Nullable Frontier chunkOffsets;
  private long sealedBytes;
  private boolean tailExamined;

  /**
   * If the order is kept, the origins of the records that this pass has left or that followed it.
   */
  private final IntHashSet blockedOrigins = new IntHashSet();

  private long passMinLogTime;
  private long minLogTime = Times.END;

  /** If {@code keepsOrder}, a record also waits for the earlier ones of its partition. */
  WaitingRecords(OperatorContext context, boolean keepsOrder) {
    this.keepsOrder = keepsOrder;
    this.context = context;
    this.tailSegments = new RecordSegments(context.storage());
    this.resident = new ResidentBlobs(context.memoryLimit());
    this.chunkBytes =
        Math.min(
            context.memoryBytes(),
            Math.clamp(context.memoryBytes() / CHUNKS_PER_BUDGET, MIN_CHUNK_BYTES, CHUNK_BYTES));
  }

  /** Returns the buffer to append a record to, outside a pass. */
  ByteWriter getTail() {
    if (tail.getPosition() >= chunkBytes) {
      sealTail();
    }
    return tail;
  }

  long getByteCount() {
    return sealedBytes + tail.getPosition();
  }

  /** Makes the later records of {@code origin} wait behind one that is appended outside a pass. */
  void blockOrigin(int origin, long logTime) {
    blockOrigin(origin);
    minLogTime = Math.min(minLogTime, logTime);
  }

  private void blockOrigin(int origin) {
    if (keepsOrder) {
      blockedOrigins.add(origin);
    }
  }

  boolean isBlocked(int origin) {
    return !blockedOrigins.isEmpty() && blockedOrigins.contains(origin);
  }

  /** Returns a lower bound on the log times of the records that wait for an earlier record. */
  long getMinLogTime() {
    return minLogTime;
  }

  /** Returns the first record with the highest log time, or {@link RecordPosition#NONE}. */
  RecordPosition findLatestRecord() {
    return Stream.concat(
            listChunks().stream().map(Chunk::latestRecord),
            Stream.of(RecordPosition.findLatestRecord(tail.getArray(), tail.getPosition())))
        .max(Comparator.comparingLong(RecordPosition::logTime))
        .orElseThrow();
  }

  /** Starts a pass over all records. */
  void startPass() {
    unexamined.addAll(examined);
    examined.clear();
    tailExamined = false;
    blockedOrigins.clear();
    passMinLogTime = Times.END;
  }

  /**
   * Removes the next records below {@code logTime} and points {@code cursor} at them. Returns false
   * at the end of the pass.
   */
  boolean releaseRecords(long logTime, RecordCursor cursor) {
    while (!unexamined.isEmpty() && skipChunk(unexamined.getFirst(), logTime)) {
      examined.add(unexamined.removeFirst());
    }
    released = clearWriter(released);
    kept = clearWriter(kept);
    boolean hasMore = !unexamined.isEmpty() || !tailExamined;
    if (!unexamined.isEmpty()) {
      releaseFromFirstChunk(logTime);
    } else if (!tailExamined) {
      tailExamined = true;
      releaseFromTail(logTime);
    } else {
      minLogTime = passMinLogTime;
    }
    cursor.wrapRange(released.getArray(), 0, released.getPosition());
    return hasMore;
  }

  /** Returns true, and accounts for its records, if {@code chunk} has none to release. */
  private boolean skipChunk(Chunk chunk, long logTime) {
    if (chunk.minLogTime() < logTime
        && (!keepsOrder || chunk.minOffsets().anyEntryMatches((origin, _) -> !isBlocked(origin)))) {
      return false;
    }
    if (keepsOrder) {
      chunk.minOffsets().forEachEntry((origin, _) -> blockOrigin(origin));
    }
    passMinLogTime = Math.min(passMinLogTime, chunk.minLogTime());
    return true;
  }

  /** A chunk whose read fails stays listed, so that {@link #releaseBlobs} finds it. */
  private void releaseFromFirstChunk(long logTime) {
    Blob blob = unexamined.getFirst().blob();
    LargeValueBudget.reserveBytes(blob.getLength());
    byte[] records = blob.readBytes();
    if (splitFirstChunk(records)) {
      return;
    }
    Chunk chunk = unexamined.removeFirst();
    int suffixStart = splitRecords(records, records.length, logTime);
    if (released.getPosition() == 0) {
      examined.add(chunk);
      return;
    }
    SourceRange range = findSourceRange(chunk);
    int suffixBytes = range == null ? 0 : records.length - suffixStart;
    dropChunk(chunk);
    if (kept.getPosition() > suffixBytes) {
      byte[] prefix = Arrays.copyOf(kept.getArray(), kept.getPosition() - suffixBytes);
      int prefixEnd = firstKeptStart + prefix.length;
      if (!canMerge(prefix)
          && Arrays.equals(prefix, 0, prefix.length, records, firstKeptStart, prefixEnd)) {
        examined.add(copyRange(records, firstKeptStart, prefixEnd, range, chunk.isCombinable()));
      } else {
        appendRecords(prefix, chunk.isCombinable());
      }
    }
    if (suffixBytes > 0) {
      examined.add(copyRange(records, suffixStart, records.length, range, chunk.isCombinable()));
    }
  }

  /**
   * Replaces the first chunk, which has {@code records}, by parts of doubling sizes if it exceeds
   * the writers. Returns false if it stays whole, as does one with a large record.
   */
  private boolean splitFirstChunk(byte[] records) {
    if (records.length <= 2 * chunkBytes || records.length > 2 * CHUNK_BYTES) {
      return false;
    }
    var starts = new ArrayList<>(List.of(0));
    for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
      if (start - starts.getLast() >= Math.max(chunkBytes, Math.max(1, starts.getLast()))) {
        starts.add(start);
      }
    }
    if (starts.size() == 1) {
      return false;
    }
    Chunk chunk = unexamined.removeFirst();
    SourceRange range = findSourceRange(chunk);
    dropChunk(chunk);
    int end = records.length;
    for (int start : starts.reversed()) {
      unexamined.addFirst(copyRange(records, start, end, range, chunk.isCombinable()));
      end = start;
    }
    return true;
  }

  /** Returns the bytes that the parts of {@code chunk} can share, or null if it was restored. */
  private @Nullable SourceRange findSourceRange(Chunk chunk) {
    return restoredBlobs.contains(chunk.blob())
        ? null
        : rangesByBlob.getOrDefault(chunk.blob(), new SourceRange(chunk.blob(), 0));
  }

  /** Returns a chunk of a part of {@code records}, which equal the bytes of {@code range}. */
  private Chunk copyRange(
      byte[] records, int start, int end, @Nullable SourceRange range, boolean isCombinable) {
    byte[] part = Arrays.copyOfRange(records, start, end);
    Blob blob = context.storage().createBlob(part);
    if (range != null) {
      rangesByBlob.put(blob, new SourceRange(range.source(), range.start() + start));
    }
    return registerChunk(blob, part, isCombinable);
  }

  private void releaseFromTail(long logTime) {
    splitRecords(tail.getArray(), tail.getPosition(), logTime);
    ByteWriter previous = tail;
    tail = kept;
    kept = previous;
  }

  /** Copies each record to {@code released} or {@code kept}. Returns the last released end. */
  private int splitRecords(byte[] records, int end, long logTime) {
    int lastReleasedEnd = 0;
    for (int start = 0; start < end; start += Records.getLength(records, start)) {
      int origin = Records.getOrigin(records, start);
      long recordTime = Records.getLogTime(records, start);
      if (recordTime < logTime && !isBlocked(origin)) {
        lastReleasedEnd = start + Records.getLength(records, start);
        Records.copyRecord(records, start, released);
      } else {
        firstKeptStart = kept.getPosition() == 0 ? start : firstKeptStart;
        blockOrigin(origin);
        passMinLogTime = Math.min(passMinLogTime, recordTime);
        Records.copyRecord(records, start, kept);
      }
    }
    return lastReleasedEnd;
  }

  /** Returns the lowest waiting offset of each origin, and the lowest stamp. */
  Frontier computeMinOffsets() {
    Frontier sealed = chunkOffsets;
    if (sealed == null) {
      sealed = new Frontier();
      for (Chunk chunk : listChunks()) {
        sealed.lowerTo(chunk.minOffsets());
      }
      chunkOffsets = sealed;
    }
    var result = new Frontier();
    result.lowerTo(sealed);
    result.lowerToRecords(tail.getArray(), 0, tail.getPosition());
    return result;
  }

  /** Adds the records to {@code snapshot}, and their blob indexes to {@code blobIndexes}. */
  void writeRecords(SnapshotWriter snapshot, List<Integer> blobIndexes) {
    rangesByBlob.forEach((blob, range) -> blob.shareStoredRange(range.source(), range.start()));
    rangesByBlob.clear();
    combiningRule.countSnapshot();
    resident.spillExcess();
    listChunks().forEach(chunk -> blobIndexes.add(snapshot.addBlob(chunk.blob())));
    tailSegments.updateBlobs(tail).forEach(blob -> blobIndexes.add(snapshot.addBlob(blob)));
  }

  /** Appends a restored chunk, without copying it unless it is merged. */
  void restoreChunk(Blob blob, byte[] records) {
    if (canMerge(records)) {
      appendRecords(records, false);
    } else {
      blob.retainBlob();
      restoredBlobs.add(blob);
      examined.add(registerChunk(blob, records, false));
    }
  }

  void releaseBlobs() {
    listChunks().forEach(chunk -> chunk.blob().releaseBlob());
    tailSegments.releaseBlobs();
  }

  private List<Chunk> listChunks() {
    var chunks = new ArrayList<>(examined);
    chunks.addAll(unexamined);
    return chunks;
  }

  private void sealTail() {
    if (tail.getPosition() > 0) {
      byte[] records = tail.toByteArray();
      tail = clearWriter(tail);
      tailSegments.releaseBlobs();
      combineLastChunks();
      appendRecords(records, combiningRule.addChunk(records.length, sealedBytes));
    }
  }

  /** Replaces the combinable chunks at the end by one, once they have {@code CHUNK_BYTES}. */
  private void combineLastChunks() {
    var group = new ArrayDeque<Chunk>();
    int groupBytes = 0;
    for (var chunks = examined.descendingIterator(); groupBytes < CHUNK_BYTES; ) {
      Chunk chunk = chunks.hasNext() ? chunks.next() : null;
      if (chunk == null || !chunk.isCombinable()) {
        return;
      }
      group.addFirst(chunk);
      groupBytes += chunk.blob().getLength();
    }
    var buffer = ByteBuffer.allocate(groupBytes);
    group.forEach(chunk -> buffer.put(chunk.blob().readBytes()));
    group.forEach(_ -> dropChunk(examined.removeLast()));
    byte[] records = buffer.array();
    examined.add(registerChunk(context.storage().createBlob(records), records, false));
  }

  private boolean canMerge(byte[] records) {
    return !examined.isEmpty()
        && examined.getLast().blob().getLength() + records.length <= chunkBytes / 2;
  }

  private void appendRecords(byte[] records, boolean isCombinable) {
    byte[] merged = records;
    boolean staysCombinable = isCombinable;
    if (canMerge(records)) {
      staysCombinable &= examined.getLast().isCombinable();
      var writer = new ByteWriter();
      writer.writeBytes(examined.getLast().blob().readBytes());
      writer.writeBytes(records);
      dropChunk(examined.removeLast());
      merged = writer.toByteArray();
    }
    examined.add(registerChunk(context.storage().createBlob(merged), merged, staysCombinable));
  }

  /** Returns an empty writer, without the capacity that a large record has left. */
  private static ByteWriter clearWriter(ByteWriter writer) {
    writer.setPosition(0);
    return writer.getArray().length > 4 * CHUNK_BYTES ? new ByteWriter() : writer;
  }

  /** Accounts for a chunk, which the caller must list. */
  private Chunk registerChunk(Blob blob, byte[] records, boolean isCombinable) {
    if (isCombinable) {
      // Combining must not wait for the store.
      blob.keepSpillFile();
    }
    var minOffsets = new Frontier();
    minOffsets.lowerToRecords(records, 0, records.length);
    resident.addBlob(blob);
    sealedBytes += records.length;
    chunkOffsets = null;
    return new Chunk(
        blob,
        Records.findMinLogTime(records),
        minOffsets,
        RecordPosition.findLatestRecord(records, records.length),
        isCombinable);
  }

  private void dropChunk(Chunk chunk) {
    sealedBytes -= chunk.blob().getLength();
    resident.removeBlob(chunk.blob());
    rangesByBlob.remove(chunk.blob());
    restoredBlobs.remove(chunk.blob());
    chunkOffsets = null;
    chunk.blob().releaseBlob();
  }
}

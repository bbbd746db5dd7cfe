package io.weir.runtime.operator.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.source.TimeJumpFilter.Entry;
import io.weir.runtime.record.Frontier;
import io.weir.runtime.record.Origins;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The held records that do not fit the heap. A run has stubs in their place. Once decided, they
 * leave one at a time, so that backpressure applies.
 */
final class SpilledHeldRecords {
  private static final String SECTION = "time-jump-batches";

  /** An earlier form of {@link #SECTION}, in which each blob is one {@link HeldRecord}. */
  private static final String RECORD_SECTION = "time-jump-spills";

  /** The content of a blob: records of one partition, in offset order. A stored form. */
  record Batch(List<HeldRecord> records) {}

  /** Identifies a record by its ordered offset. A stored form. */
  record RecordId(int partition, long offset) {}

  /** The decision for the remaining records of a partition through {@code id}. A stored form. */
  record DecidedRecord(RecordId id, long time, long logTime) {}

  /** The first record of a blob that is not emitted yet. */
  record StoredRecord(RecordId id, int blobIndex) {}

  /** The stored form. {@code schema} is that of the records' values. */
  record State(String schema, List<StoredRecord> records, List<DecidedRecord> decided) {}

  private final OperatorContext context;
  private final Class<Object> recordType;
  private final Codec<Batch> codec = Codecs.forType(Batch.class);

  /** By the first record that is not emitted yet. A partition emits its records in offset order. */
  private final NavigableMap<RecordId, Blob> blobs =
      new TreeMap<>(
          Comparator.comparingInt(RecordId::partition).thenComparingLong(RecordId::offset));

  private final Queue<DecidedRecord> decided = new ArrayDeque<>();

  /** The last partly emitted blob, and its remaining records. */
  private @Nullable Blob cachedBlob;

  private Queue<HeldRecord> cachedRecords = new ArrayDeque<>();

  SpilledHeldRecords(OperatorContext context, Class<Object> recordType) {
    this.context = context;
    this.recordType = recordType;
    restoreSections(SECTION, bytes -> codec.fromBytes(bytes).records());
    restoreSections(
        RECORD_SECTION, bytes -> List.of(Codecs.forType(HeldRecord.class).fromBytes(bytes)));
  }

  /** Takes records in offset order, which their run must replace with stubs. */
  void spillRecords(int partition, List<HeldRecord> records) {
    if (!records.isEmpty()) {
      storeRecords(partition, records).spillBytes();
    }
  }

  /** Queues a decided record and returns true, unless it can be emitted at once. */
  boolean queueRecord(int partition, Entry entry, long logTime) {
    HeldRecord record = requireNonNull(entry.record());
    var id = new RecordId(partition, record.offset());
    if (!record.isStub()) {
      if (decided.isEmpty()) {
        return false;
      }
      storeRecords(partition, List.of(record));
    }
    decided.add(new DecidedRecord(id, entry.time(), logTime));
    return true;
  }

  boolean hasDecidedRecords() {
    return !decided.isEmpty();
  }

  /** Returns the next record of the oldest decision, or null if a repair has discarded it. */
  @Nullable DecidedRecord removeDecidedRecord() {
    DecidedRecord decision = decided.element();
    RecordId id = findFirstRecord(decision.id());
    if (id.equals(decision.id())) {
      decided.remove();
    }
    return blobs.containsKey(id)
        ? new DecidedRecord(id, decision.time(), decision.logTime())
        : null;
  }

  HeldRecord removeRecord(RecordId id) {
    Blob blob = requireNonNull(blobs.remove(id));
    Queue<HeldRecord> records = blob.equals(cachedBlob) ? cachedRecords : readRecords(id, blob);
    HeldRecord record = records.remove();
    if (records.isEmpty()) {
      blob.releaseBlob();
    } else {
      blobs.put(new RecordId(id.partition(), records.element().offset()), blob);
      cachedBlob = blob;
      cachedRecords = records;
    }
    return record;
  }

  /** Returns the ordered offset of the first record of {@code partition}, or Long.MAX_VALUE. */
  long findFirstOffset(int partition) {
    return selectBlobs(partition).keySet().stream()
        .mapToLong(RecordId::offset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void clearPartition(int partition) {
    selectBlobs(partition).values().forEach(Blob::releaseBlob);
    selectBlobs(partition).clear();
    decided.removeIf(decision -> decision.id().partition() == partition);
  }

  private Map<RecordId, Blob> selectBlobs(int partition) {
    return blobs.subMap(
        new RecordId(partition, Long.MIN_VALUE), new RecordId(partition, Long.MAX_VALUE));
  }

  /** Returns true if it has discarded the record with that ordered offset. */
  boolean discardRecord(int partition, long orderedOffset) {
    for (RecordId id : List.copyOf(blobs.keySet())) {
      if (id.partition() == partition && id.offset() <= orderedOffset) {
        Queue<HeldRecord> records = readRecords(id, requireNonNull(blobs.get(id)));
        if (records.removeIf(record -> record.offset() == orderedOffset)) {
          requireNonNull(blobs.remove(id)).releaseBlob();
          spillRecords(partition, List.copyOf(records));
          return true;
        }
      }
    }
    return false;
  }

  void updateFrontier(Frontier frontier) {
    for (DecidedRecord record : decided) {
      frontier.lowerOffset(
          Origins.createOrigin(
              Origins.computeSourceCode(context.vertex().id()), record.id().partition()),
          findFirstRecord(record.id()).offset());
    }
  }

  void writeSnapshot(SnapshotWriter snapshot) {
    if (!blobs.isEmpty()) {
      var records = new ArrayList<StoredRecord>();
      blobs.forEach((id, blob) -> records.add(new StoredRecord(id, snapshot.addBlob(blob))));
      snapshot.putSection(
          SECTION,
          State.class,
          new State(Codecs.getSchema(recordType), records, List.copyOf(decided)));
    }
  }

  void releaseBlobs() {
    blobs.values().forEach(Blob::releaseBlob);
    blobs.clear();
  }

  /** Returns the partition's first remaining record before {@code lastId}, or else that. */
  private RecordId findFirstRecord(RecordId lastId) {
    var earlierBlobs = blobs.subMap(new RecordId(lastId.partition(), Long.MIN_VALUE), lastId);
    return earlierBlobs.isEmpty() ? lastId : earlierBlobs.firstKey();
  }

  private void restoreSections(String name, Function<byte[], List<HeldRecord>> decoder) {
    for (RestoredState.Section<State> section :
        context.restored().readSections(name, State.class)) {
      for (StoredRecord stored : section.value().records()) {
        int partition = stored.id().partition();
        if (context.ownsPartition(partition)) {
          UnaryOperator<HeldRecord> migration =
              StoredTimeJumps.createMigration(
                  context.vertex().id(),
                  section.value().schema(),
                  recordType,
                  context.deployment().job().parameters());
          spillRecords(
              partition,
              decoder.apply(section.blobs().get(stored.blobIndex()).readBytes()).stream()
                  .filter(record -> record.offset() >= stored.id().offset())
                  .map(migration)
                  .toList());
        }
      }
      section.value().decided().stream()
          .filter(record -> context.ownsPartition(record.id().partition()))
          .forEach(decided::add);
    }
  }

  private Queue<HeldRecord> readRecords(RecordId firstId, Blob blob) {
    var records = new ArrayDeque<>(codec.fromBytes(blob.readBytes()).records());
    records.removeIf(record -> record.offset() < firstId.offset());
    return records;
  }

  private Blob storeRecords(int partition, List<HeldRecord> records) {
    Blob blob = context.storage().createBlob(codec.toBytes(new Batch(records)));
    blobs.put(new RecordId(partition, records.getFirst().offset()), blob);
    return blob;
  }
}

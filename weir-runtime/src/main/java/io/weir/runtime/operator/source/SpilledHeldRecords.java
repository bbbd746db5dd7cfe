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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The held records that do not fit the heap. A run has stubs in their place. Once decided, they
 * leave one at a time, so that backpressure applies.
 */
final class SpilledHeldRecords {
  private static final String SECTION = "time-jump-spills";

  /** Identifies a record by its ordered offset. A stored form. */
  record RecordId(int partition, long offset) {}

  /** A record whose log time is decided. A stored form. */
  record DecidedRecord(RecordId id, long time, long logTime) {}

  record StoredRecord(RecordId id, int blobIndex) {}

  /** The stored form. {@code schema} is that of the records' values. */
  record State(String schema, List<StoredRecord> records, List<DecidedRecord> decided) {}

  private final OperatorContext context;
  private final Class<Object> recordType;
  private final Codec<HeldRecord> codec = Codecs.forType(HeldRecord.class);
  private final Map<RecordId, Blob> blobs = new LinkedHashMap<>();
  private final Queue<DecidedRecord> decided = new ArrayDeque<>();

  SpilledHeldRecords(OperatorContext context, Class<Object> recordType) {
    this.context = context;
    this.recordType = recordType;
    for (RestoredState.Section<State> section :
        context.restored().readSections(SECTION, State.class)) {
      for (StoredRecord stored : section.value().records()) {
        int partition = stored.id().partition();
        if (context.ownsPartition(partition)) {
          HeldRecord record = codec.fromBytes(section.blobs().get(stored.blobIndex()).readBytes());
          spillRecord(
              partition,
              StoredTimeJumps.createMigration(
                      partition,
                      section.value().schema(),
                      recordType,
                      context.deployment().job().parameters())
                  .apply(record));
        }
      }
      section.value().decided().stream()
          .filter(record -> context.ownsPartition(record.id().partition()))
          .forEach(decided::add);
    }
  }

  /** Returns the stub of {@code record}. */
  HeldRecord spillRecord(int partition, HeldRecord record) {
    storeRecord(partition, record).spillBytes();
    return new HeldRecord(record.offset(), -1, -1, new byte[0], null, null);
  }

  /** Queues a decided record and returns true, unless it can be emitted at once. */
  boolean queueRecord(int partition, Entry entry, long logTime) {
    HeldRecord record = requireNonNull(entry.record());
    var id = new RecordId(partition, record.offset());
    if (!blobs.containsKey(id)) {
      if (decided.isEmpty()) {
        return false;
      }
      storeRecord(partition, record);
    }
    decided.add(new DecidedRecord(id, entry.time(), logTime));
    return true;
  }

  boolean hasDecidedRecords() {
    return !decided.isEmpty();
  }

  DecidedRecord removeDecidedRecord() {
    return decided.remove();
  }

  HeldRecord removeRecord(RecordId id) {
    Blob blob = requireNonNull(blobs.remove(id));
    HeldRecord record = codec.fromBytes(blob.readBytes());
    blob.releaseBlob();
    return record;
  }

  /** Returns true if it has discarded the record with that ordered offset. */
  boolean discardRecord(int partition, long orderedOffset) {
    var id = new RecordId(partition, orderedOffset);
    Blob blob = blobs.remove(id);
    if (blob == null) {
      return false;
    }
    blob.releaseBlob();
    decided.removeIf(record -> record.id().equals(id));
    return true;
  }

  void updateFrontier(Frontier frontier) {
    for (DecidedRecord record : decided) {
      frontier.lowerOffset(
          Origins.createOrigin(
              Origins.computeSourceCode(context.vertex().id()), record.id().partition()),
          record.id().offset());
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

  private Blob storeRecord(int partition, HeldRecord record) {
    Blob blob = context.storage().createBlob(codec.toBytes(record));
    blobs.put(new RecordId(partition, record.offset()), blob);
    return blob;
  }
}

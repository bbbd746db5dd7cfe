package io.weir.runtime.operator.source;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.RejectedRecord;
import io.weir.api.connector.KeyDecoder;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceRecord;
import io.weir.api.graph.Operation;
import io.weir.codec.Codecs;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.source.SpilledHeldRecords.RecordId;
import io.weir.runtime.plan.SourceAlignment;
import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.StoredPositions;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Held records leave the heap within the task's limit, and return once and in order. */
final class SpilledHeldRecordsTest {
  private static final int MEMORY_BYTES = 1 << 20;

  private final List<Object> values = new ArrayList<>();
  private final JobStorage storage =
      createStub(
          JobStorage.class,
          Map.of("createBlob", (InvocationHandler) (_, _, arguments) -> createBlob(arguments[0])));

  @ParameterizedTest
  @ValueSource(ints = {2, 16})
  void limitsTheHeapOfAllPartitions(int partitionCount) {
    SourceSetup setup = createSetup(List.of());
    SourceEmitter emitter = SourceEmitter.createEmitter(setup);
    var settings = JumpSettings.deriveSettings(setup, emitter::emitHeldRecord);
    List<SourcePartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new StoredPositions.Position(index, 0, 0, false))
            .map(position -> new PartitionStart(position, "", OffsetAdjustment.NONE))
            .map(start -> new SourcePartition(1, start, settings, 0))
            .toList();
    var random = new Random(partitionCount);
    var record = new SourceRecord();
    record.array = new byte[1_500];
    record.timestamp = 3_600_000;
    for (int index = 0; index < 900 * partitionCount; index++) {
      record.partition = index % partitionCount;
      record.offset = index / partitionCount;
      record.nextOffset = record.offset + 1;
      record.valueLength = 1 + random.nextInt(record.array.length);
      String value = Long.toString(900L * record.partition + record.offset);
      emitter.emitRecord(partitions.get(record.partition), record, (_, _, _) -> value);
    }
    assertThat(
            partitions.stream()
                .flatMap(partition -> partition.jumps.getRun().stream())
                .mapToLong(entry -> entry.record().bytes().length)
                .sum())
        .isLessThan(MEMORY_BYTES);

    partitions.forEach(partition -> partition.jumps.confirmAllJumps());
    while (emitter.spilled.hasDecidedRecords()) {
      emitter.emitSpilledRecord(partitions::get);
    }
    assertThat(values)
        .isEqualTo(IntStream.range(0, 900 * partitionCount).mapToObj(Integer::toString).toList());
  }

  /** Offset 0 is a jump, odd offsets are tombstones, and the other values are late. */
  @Test
  void holdsManyDeletionsAndLateRecordsInFewEntries() {
    long logTime = 3_600_000;
    var rejects = new ArrayList<Object>();
    var deletionTimes = new ArrayList<Long>();
    var context = createSetup(List.of()).context();
    @SuppressWarnings("unchecked")
    Source<Object> source =
        createStub(
            Source.class,
            Map.of(
                "getRecordType",
                Long.class,
                "getKeyDecoder",
                new KeyDecoder<>(String.class, (_, _, _) -> "key")));
    var setup =
        new SourceSetup(
            context,
            new Operation.Read<>(
                source, EventTime.withBoundedDisorder(value -> (Long) value, Duration.ZERO)),
            new SourceRules(
                300_000,
                true,
                false,
                false,
                true,
                List.of(),
                true,
                new SourceAlignment("source", Set.of(), Set.of())),
            new Emitter.Targets("source", values::add, Map.of(RejectedRecord.TAG, rejects::add)),
            _ -> deletionTimes.add(context.record().logTime));
    SourceEmitter emitter = SourceEmitter.createEmitter(setup);
    var partition =
        new SourcePartition(
            1,
            new PartitionStart(
                new StoredPositions.Position(0, 0, logTime, false), "", OffsetAdjustment.NONE),
            JumpSettings.deriveSettings(setup, emitter::emitHeldRecord),
            0);
    var record = new SourceRecord();
    record.array = new byte[1];
    record.keyLength = 1;
    for (; record.offset <= 20_000; record.offset++) {
      record.valueLength = record.offset % 2 == 0 ? 1 : -1;
      emitter.emitRecord(
          partition, record, (_, _, _) -> record.offset == 0 ? 10 * logTime : record.offset);
    }
    assertThat(deletionTimes).isEmpty();
    assertThat(partition.jumps.getRun()).hasSize(3);

    assertThat(emitter.spilled.discardRecord(0, 20_000)).isTrue();
    partition.jumps.confirmAllJumps();
    while (emitter.spilled.hasDecidedRecords()) {
      emitter.emitSpilledRecord(_ -> partition);
    }
    assertThat(deletionTimes).hasSize(10_000).containsOnly(10 * logTime);
    assertThat(rejects)
        .hasSize(9_999)
        .map(RejectedRecord.class::cast)
        .allMatch(reject -> reject.detail().startsWith("timestamp=" + reject.offset() + " "));
  }

  @Test
  void restoresAndDiscardsOnlyTheRemainderOfABatch() {
    SpilledHeldRecords spilled = SourceEmitter.createEmitter(createSetup(List.of())).spilled;
    spilled.spillRecords(
        0, IntStream.range(0, 4).mapToObj(SpilledHeldRecordsTest::createRecord).toList());
    assertNextRecord(spilled, 0);
    var snapshot = new SnapshotWriter(1, storage);
    spilled.writeSnapshot(snapshot);

    SpilledHeldRecords restored = restoreSnapshot(snapshot);
    assertThat(restored.discardRecord(0, 0)).isFalse();
    assertThat(restored.discardRecord(0, 2)).isTrue();
    assertNextRecord(restored, 1);
    assertNextRecord(restored, 3);
  }

  @Test
  void restoresTheEarlierFormWithOneRecordPerBlob() {
    var snapshot = new SnapshotWriter(1, storage);
    int blobIndex =
        snapshot.adoptBlob(createBlob(Codecs.forType(HeldRecord.class).toBytes(createRecord(7))));
    snapshot.putSection(
        "time-jump-spills",
        SpilledHeldRecords.State.class,
        new SpilledHeldRecords.State(
            Codecs.getSchema(String.class),
            List.of(new SpilledHeldRecords.StoredRecord(new RecordId(0, 7), blobIndex)),
            List.of()));
    assertNextRecord(restoreSnapshot(snapshot), 7);
  }

  private static void assertNextRecord(SpilledHeldRecords spilled, int offset) {
    assertThat(spilled.removeRecord(new RecordId(0, offset)))
        .usingRecursiveComparison()
        .isEqualTo(createRecord(offset));
  }

  private SpilledHeldRecords restoreSnapshot(SnapshotWriter snapshot) {
    return SourceEmitter.createEmitter(createSetup(List.of(snapshot.finishSnapshot(0, 0, null))))
        .spilled;
  }

  @SuppressWarnings("unchecked")
  private SourceSetup createSetup(List<TaskSnapshot> snapshots) {
    return new SourceSetup(
        TestTasks.createContext(
            new RestoredState(snapshots, false),
            storage,
            createStub(Scheduler.class, Map.of()),
            MEMORY_BYTES),
        new Operation.Read<>(
            (Source<Object>) (Source<?>) TestTasks.createSource(), EventTime.ofLogTime()),
        new SourceRules(
            300_000,
            true,
            false,
            false,
            false,
            List.of(),
            false,
            new SourceAlignment("source", Set.of(), Set.of())),
        new Emitter.Targets("source", values::add, Map.of()),
        _ -> {});
  }

  private static HeldRecord createRecord(int offset) {
    return new HeldRecord(offset, -1, 1, new byte[] {(byte) offset}, null, "malformed");
  }

  private static Blob createBlob(Object bytes) {
    return createStub(
        Blob.class,
        Map.of(
            "readBytes",
            bytes,
            "equals",
            (InvocationHandler) (proxy, _, arguments) -> proxy == arguments[0]));
  }
}

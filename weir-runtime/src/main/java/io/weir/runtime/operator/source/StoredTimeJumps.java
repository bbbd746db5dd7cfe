package io.weir.runtime.operator.source;

import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.runtime.operator.source.TimeJumpFilter.Entry;
import io.weir.runtime.record.OrderedOffsets;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.runtime.upgrade.RetentionRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Stores and restores the histories and undecided runs of a source task's {@link TimeJumpFilter}s.
 */
final class StoredTimeJumps {
  private static final String SECTION = "time-jumps";
  private static final String HISTORY_SECTION = "time-steps";
  private static final String EVIDENCE_SECTION = "time-evidence";

  /** The stored form of the histories. */
  record Histories(List<PartitionHistory> partitions) {}

  record PartitionHistory(int partition, StepHistory history) {}

  /** The stored form of the filters' evidence, by partition. */
  record EvidenceState(Map<Integer, JumpLimits.Evidence> partitions) {}

  /** The stored form. {@code schema} is that of the held values, or "" if there are none. */
  record State(String schema, List<Run> runs) {}

  /** The stored form of one partition's run. */
  record Run(int partition, List<Entry> entries) {}

  private final Class<Object> recordType;
  private final List<PartitionHistory> restoredHistories;

  private final Map<Integer, JumpLimits.Evidence> restoredEvidence = new TreeMap<>();

  /** A task cannot emit while it is being built, so these wait for its first poll. */
  private final List<Run> restoredRuns = new ArrayList<>();

  StoredTimeJumps(
      Class<Object> recordType,
      RestoredState restored,
      IntPredicate ownsPartition,
      String sourceId,
      Map<String, String> jobParameters) {
    this.recordType = recordType;
    restoredHistories =
        restored.readSections(HISTORY_SECTION, Histories.class).stream()
            .flatMap(section -> section.value().partitions().stream())
            .filter(stored -> ownsPartition.test(stored.partition()))
            .collect(Collectors.toCollection(ArrayList::new));
    restored
        .readSections(EVIDENCE_SECTION, EvidenceState.class)
        .forEach(section -> restoredEvidence.putAll(section.value().partitions()));
    restoredEvidence.keySet().removeIf(partition -> !ownsPartition.test(partition));
    for (RestoredState.Section<State> section : restored.readSections(SECTION, State.class)) {
      String schema = section.value().schema();
      section.value().runs().stream()
          .filter(run -> ownsPartition.test(run.partition()))
          .forEach(
              run ->
                  restoredRuns.add(
                      schema.isEmpty() ? run : migrateRun(run, schema, sourceId, jobParameters)));
    }
  }

  /** Returns, by partition, the log's offset of the first record that {@code state} holds. */
  static Map<Integer, Long> readFirstHeldOffsets(RestoredState state) {
    var offsets = new TreeMap<Integer, Long>();
    for (RestoredState.Section<State> section : state.readSections(SECTION, State.class)) {
      for (Run run : section.value().runs()) {
        for (Entry entry : run.entries()) {
          if (entry.record() != null) {
            offsets.putIfAbsent(
                run.partition(), OrderedOffsets.getLogOffset(entry.record().offset()));
          }
        }
      }
    }
    return offsets;
  }

  void restoreHistories(IntFunction<SourcePartition> getPartition) {
    restoredHistories.forEach(
        stored -> getPartition.apply(stored.partition()).jumps.restoreHistory(stored.history()));

    restoredEvidence.forEach(
        (partition, evidence) ->
            getPartition.apply(partition).jumps.limits.restoreEvidence(evidence));
  }

  /**
   * Returns true if it has discarded the restored record with that ordered offset. Its time stays
   * in the run, so the other records keep their log times.
   */
  boolean discardRecord(int partition, long orderedOffset) {
    for (int runIndex = 0; runIndex < restoredRuns.size(); runIndex++) {
      Run run = restoredRuns.get(runIndex);
      for (int index = 0; run.partition() == partition && index < run.entries().size(); index++) {
        Entry entry = run.entries().get(index);
        if (entry.record() != null && entry.record().offset() == orderedOffset) {
          if (entry.time() == TimeJumpFilter.NO_TIME && entry.record().isStub()) {
            // It may also represent the spilled records before it.
            return false;
          }
          var entries = new ArrayList<>(run.entries());
          entries.set(index, new Entry(entry.time(), null));
          restoredRuns.set(runIndex, new Run(partition, entries));
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the ordered offset of the first restored record, or Long.MAX_VALUE. */
  long findFirstOffset(int partition) {
    return restoredRuns.stream()
        .filter(run -> run.partition() == partition)
        .flatMap(run -> run.entries().stream())
        .mapToLong(entry -> entry.record() == null ? Long.MAX_VALUE : entry.record().offset())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Must precede {@link #restoreHistories}. */
  void clearPartition(int partition) {
    restoredHistories.removeIf(stored -> stored.partition() == partition);
    restoredEvidence.remove(partition);
    restoredRuns.removeIf(run -> run.partition() == partition);
  }

  boolean hasRestoredRuns() {
    return !restoredRuns.isEmpty();
  }

  /** Passes the restored entries to their filters, which emit them if the settings have changed. */
  void replayRuns(IntFunction<SourcePartition> getPartition) {
    for (Run run : restoredRuns) {
      getPartition.apply(run.partition()).jumps.restoreRun(run.entries());
    }
    restoredRuns.clear();
  }

  void writeRuns(List<SourcePartition> partitions, SnapshotWriter snapshot) {
    List<PartitionHistory> histories =
        partitions.stream()
            .filter(partition -> !partition.jumps.limits.getHistory().equals(StepHistory.EMPTY))
            .map(
                partition ->
                    new PartitionHistory(partition.index, partition.jumps.limits.getHistory()))
            .toList();
    if (!histories.isEmpty()) {
      snapshot.putSection(HISTORY_SECTION, Histories.class, new Histories(histories));
    }
    var evidence = new TreeMap<Integer, JumpLimits.Evidence>();
    partitions.forEach(
        partition -> evidence.put(partition.index, partition.jumps.limits.getEvidence()));
    evidence.values().removeIf(JumpLimits.Evidence.NONE::equals);
    var runs = new ArrayList<>(restoredRuns);
    for (SourcePartition partition : partitions) {
      if (!partition.jumps.getRun().isEmpty()) {
        runs.add(new Run(partition.index, partition.jumps.getRun()));
      }
    }
    if (!evidence.isEmpty()) {
      snapshot.putSection(EVIDENCE_SECTION, EvidenceState.class, new EvidenceState(evidence));
    }
    if (!runs.isEmpty()) {
      boolean hasValues =
          runs.stream()
              .flatMap(run -> run.entries().stream())
              .anyMatch(entry -> entry.record() != null && entry.record().decodedValue() != null);
      snapshot.putSection(
          SECTION, State.class, new State(hasValues ? Codecs.getSchema(recordType) : "", runs));
    }
  }

  /**
   * Returns what converts a held record from the stored {@code schema}. Throws an
   * IllegalArgumentException if that needs an override that the job lacks.
   */
  static UnaryOperator<HeldRecord> createMigration(
      String sourceId, String schema, Class<Object> recordType, Map<String, String> jobParameters) {
    if (schema.equals(Codecs.getSchema(recordType))) {
      return UnaryOperator.identity();
    }
    // A plan of an earlier release does not show whether its source held records.
    var refusals = new UpdateRefusals(jobParameters);
    new RetentionRules(null, refusals).checkHeldRecords(sourceId, schema, recordType);
    refusals.throwIfRefused();
    Codec<Object> codec = Codecs.forStoredSchema(recordType, schema);
    return record ->
        record.decodedValue() == null
            ? record
            : record.withDecodedValue(codec.toBytes(codec.fromBytes(record.decodedValue())));
  }

  private Run migrateRun(
      Run run, String schema, String sourceId, Map<String, String> jobParameters) {
    UnaryOperator<HeldRecord> migration =
        createMigration(sourceId, schema, recordType, jobParameters);
    return new Run(
        run.partition(),
        run.entries().stream()
            .map(
                entry ->
                    entry.record() == null
                        ? entry
                        : new Entry(entry.time(), migration.apply(entry.record())))
            .toList());
  }
}

package io.weir.coordinator.state;

import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.Repair;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a job's repairs from one record to the next. */
public final class RepairLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepairLog.class);
  private static final int MAX_ENTRY_COUNT = 100;

  /** With the longest ids, these fit in the third of a record that {@link RecordSizes} leaves. */
  private static final int MAX_PENDING_COUNT = 10_000;

  private final RegionRecord record;
  private final List<Repair> pending;
  private final List<RegionRecord.RepairEntry> entries;

  public RepairLog(RegionRecord record) {
    this.record = record;
    pending = new ArrayList<>(record.deployment().repairs());
    entries = new ArrayList<>(record.repairs());
    // The repair of a trial has no entry.
    Set<Repair> logged =
        entries.stream().map(RegionRecord.RepairEntry::repair).collect(Collectors.toSet());
    pending.removeIf(repair -> !logged.contains(repair) && !repair.isBaseAdvance());
  }

  /** Marks the pending repairs as applied if the record's attempt wrote the checkpoint. */
  public RepairLog applyCheckpoint(long checkpointId) {
    if (CheckpointIds.getAttempt(checkpointId) == record.deployment().attempt()) {
      pending.removeIf(Repair::isBaseAdvance);
      List.copyOf(pending)
          .forEach(repair -> endRepair(repair.id(), RegionRecord.RepairState.APPLIED, ""));
    }
    return this;
  }

  /**
   * Withdraws the repair that {@code error} refuses, if any. A source still raises its offset bases
   * if its other copies do, since retained records with ordered offsets can move between regions.
   */
  void applyError(JobError error) {
    List<String> sharedIds = record.deployment().job().region().sharedSourceIds();
    List<Repair> baseAdvances =
        pending.stream()
            .filter(repair -> repair.id() == error.refusedRepairId())
            .filter(
                repair -> repair.advancesOtherCopies() && sharedIds.contains(repair.getVertexId()))
            .map(Repair::createBaseAdvance)
            .toList();
    endRepair(error.refusedRepairId(), RegionRecord.RepairState.REFUSED, error.message());
    pending.addAll(baseAdvances);
  }

  /** Its id is the next attempt's number, which increases across savepoints too. */
  void addRepair(Repair repair, long epochMillis) {
    String jobName = record.deployment().job().name();
    if (pending.size() >= MAX_PENDING_COUNT) {
      throw new RefusalException(
          "job %s has pendingRepairCount=%d, which is the limit: resume or update it so that it applies them, or submit its savepoint, which does not contain them"
              .formatted(jobName, pending.size()));
    }
    LOGGER.warn("job={} gets repair={}: {}", jobName, repair.id(), repair.formatCommand(jobName));
    pending.add(repair);
    entries.add(
        new RegionRecord.RepairEntry(repair, epochMillis, RegionRecord.RepairState.PENDING, ""));
    // The constructor would drop a pending repair without an entry.
    var iterator = entries.iterator();
    while (entries.size() > MAX_ENTRY_COUNT && iterator.hasNext()) {
      if (iterator.next().state() != RegionRecord.RepairState.PENDING) {
        iterator.remove();
      }
    }
  }

  public List<Repair> listPending() {
    return List.copyOf(pending);
  }

  List<RegionRecord.RepairEntry> listEntries() {
    return List.copyOf(entries);
  }

  private void endRepair(int id, RegionRecord.RepairState state, String reason) {
    pending.removeIf(repair -> repair.id() == id);
    entries.replaceAll(
        entry ->
            entry.repair().id() == id
                ? new RegionRecord.RepairEntry(entry.repair(), entry.epochMillis(), state, reason)
                : entry);
  }
}

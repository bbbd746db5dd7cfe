package io.weir.coordinator.job;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.planning.RegionPlans;
import io.weir.coordinator.region.HaltRequest;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.Repair;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Applies a repair to every copy of its operator. */
public final class JobRepairs {
  private JobRepairs() {}

  /** Implements {@code Leader.repairJob}. */
  public static CompletableFuture<RegionRecord.RepairEntry> repairJob(
      JobSupervisor job, Repair repair) {
    var plans = new HashMap<String, JobPlan>();
    job.listRegions()
        .forEach(
            region -> plans.put(region.getRole().name(), region.getRecord().deployment().plan()));
    try {
      repair.checkArguments(
          requireNonNull(new RegionPlans(plans).mergePlans(RegionRole.MAIN.name())));
    } catch (IllegalArgumentException exception) {
      throw new RefusalException(String.valueOf(exception.getMessage()));
    }
    List<RegionSupervisor> copies =
        job.listRegions().stream()
            .filter(
                region ->
                    region.getRecord().deployment().plan().findVertex(repair.getVertexId()) >= 0)
            .toList();
    List<RegionSupervisor> selected =
        copies.stream().filter(region -> repair.coversRegion(region.getRole())).toList();
    if (selected.isEmpty()) {
      throw new RefusalException(
          "operator=\"%s\" names none of that source's regions %s"
              .formatted(
                  repair.operatorId(),
                  copies.stream().map(region -> region.getRole().name()).toList()));
    }
    // The log time decides which records are late, so all copies or none must reset it.
    boolean unanimous = copies.size() > 1 && repair.action() == Repair.Action.RESET_TIME;
    if (unanimous && copies.getFirst().getRecord().getTargetState() == RegionRecord.State.STOPPED) {
      throw new RefusalException(
          "job "
              + job.getName()
              + " has several regions, which must run to reset a time: resume it first");
    }
    return job.requestHalt(
            unanimous ? job.listRegions() : copies,
            _ -> new HaltRequest.ApplyRepair(repair, unanimous),
            unanimous ? CutPolicy.EQUAL_OFFSETS : CutPolicy.UNUSED,
            RecordFactory.UNCHANGED_REGIONS)
        .thenApply(_ -> combineResults(job, selected, repair));
  }

  /** A copy that is past the cause may refuse a repair that another copy needs. */
  private static RegionRecord.RepairEntry combineResults(
      JobSupervisor job, List<RegionSupervisor> copies, Repair requested) {
    RegionRecord.RepairEntry entry =
        copies.stream()
            .map(
                region ->
                    findLastEntry(
                        region.readHistory().createCurrentRecord(), requested.operatorId()))
            .reduce(RegionRecord.RepairEntry::mergeWith)
            .orElseThrow();
    if (entry.state() == RegionRecord.RepairState.REFUSED) {
      throw new RefusalException(
          "job "
              + job.getName()
              + " refuses the repair, and continues without it: "
              + entry.reason());
    }
    return entry;
  }

  /** After a lost checkpoint, one request resets all sinks of the region. */
  private static RegionRecord.RepairEntry findLastEntry(RegionRecord record, String operatorId) {
    return record.repairs().reversed().stream()
        .filter(entry -> entry.repair().operatorId().equals(operatorId))
        .findFirst()
        .orElse(record.repairs().getLast());
  }
}

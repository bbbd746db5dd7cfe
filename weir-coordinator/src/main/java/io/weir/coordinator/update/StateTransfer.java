package io.weir.coordinator.update;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.planning.RegionChange;
import io.weir.coordinator.planning.RegionPlans;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.Placement;
import io.weir.protocol.job.Retention;
import io.weir.protocol.update.UpdateRefusals;
import io.weir.state.checkpoint.CheckpointAssembler;
import io.weir.state.checkpoint.WaitingRecordCheck;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Moves operators between regions. A region that gains or loses some gets a new base, which is
 * assembled under its own prefix from the checkpoints of one cut.
 */
public final class StateTransfer {

  private final LeadershipPeriod period;
  private final JobStore store;
  private final RegionPlans plans;
  private final Map<String, SourceCheckpoint> sourceCheckpoints;
  private final long checkpointId;

  /**
   * {@code sourceCheckpoints} are by region name, and {@code checkpointId} is that of the new
   * bases.
   */
  public StateTransfer(
      LeadershipPeriod period,
      JobStore store,
      RegionPlans plans,
      Map<String, SourceCheckpoint> sourceCheckpoints,
      long checkpointId) {
    this.period = period;
    this.store = store;
    this.plans = plans;
    this.sourceCheckpoints = sourceCheckpoints;
    this.checkpointId = checkpointId;
  }

  /**
   * Returns the new bases by region name. The result completes in the mailbox.
   *
   * @param sameCode true if the targets are known to have the code that wrote the state
   */
  public CompletableFuture<Map<String, Deployment.Base>> transferState(
      List<RegionChange> targets, boolean sameCode) {
    plans.checkRemovedSources(
        targets.stream().filter(target -> !canRegainSources(target)).toList());
    var switches = new ArrayList<BroadcastSwitch>();
    for (SourceCheckpoint checkpoint : sourceCheckpoints.values()) {
      targets.forEach(
          target -> switches.addAll(BroadcastSwitch.listSwitches(checkpoint, target.plan())));
    }
    List<Map.Entry<WaitingRecordCheck, SourceCheckpoint>> recordChecks =
        targets.stream().flatMap(target -> listRecordChecks(target, sameCode).stream()).toList();
    List<SinkBuffers> sinkBuffers =
        SinkBuffers.listAffectedBuffers(plans, sourceCheckpoints, targets);
    var mergedBases = new HashMap<String, Deployment.Base>();
    if (sinkBuffers.isEmpty() && switches.isEmpty() && recordChecks.isEmpty()) {
      return assembleBases(targets);
    }
    return period
        .runInStore(
            () -> {
              for (BroadcastSwitch broadcastSwitch : switches) {
                broadcastSwitch.checkBuffer();
              }
              runRecordChecks(recordChecks, targets.getFirst().spec().parameters());
              for (SinkBuffers buffers : sinkBuffers) {
                buffers.checkRecords();
              }
              for (SinkBuffers buffers : sinkBuffers) {
                buffers
                    .mergeShards(checkpointId)
                    .ifPresent(base -> mergedBases.put(buffers.regionName(), base));
              }
            })
        .thenComposeAsync(_ -> assembleBases(targets), period)
        .<Map<String, Deployment.Base>>thenApply(
            bases -> {
              mergedBases.putAll(bases);
              return mergedBases;
            })
        .whenCompleteAsync((_, _) -> {}, period);
  }

  private List<Map.Entry<WaitingRecordCheck, SourceCheckpoint>> listRecordChecks(
      RegionChange target, boolean sameCode) {
    var checks = new ArrayList<Map.Entry<WaitingRecordCheck, SourceCheckpoint>>();
    JobPlan previous = plans.mergePlans(target.spec().region().name());
    for (RegionPlans.Selection selection : plans.selectVertices(target)) {
      SourceCheckpoint checkpoint = sourceCheckpoints.get(selection.regionName());
      if (checkpoint != null) {
        WaitingRecordCheck.listChecks(
                selection.vertex(), requireNonNull(previous), target.plan(), sameCode)
            .forEach(check -> checks.add(Map.entry(check, checkpoint)));
      }
    }
    return checks;
  }

  /** Blocking. */
  private static void runRecordChecks(
      List<Map.Entry<WaitingRecordCheck, SourceCheckpoint>> checks, Map<String, String> parameters)
      throws IOException {
    var refusals = new UpdateRefusals(parameters);
    for (Map.Entry<WaitingRecordCheck, SourceCheckpoint> entry : checks) {
      SourceCheckpoint checkpoint = entry.getValue();
      entry
          .getKey()
          .checkBase(checkpoint.store(), checkpoint.regionId(), checkpoint.base(), refusals);
    }
    if (refusals.findMessage() instanceof String message) {
      throw new RefusalException(message);
    }
  }

  private CompletableFuture<Map<String, Deployment.Base>> assembleBases(
      List<RegionChange> targets) {
    var bases = new HashMap<String, Deployment.Base>();

    List<RegionChange> changed =
        targets.stream().filter(target -> plans.needsTransfer(target, targets)).toList();
    if (changed.isEmpty() || sourceCheckpoints.isEmpty()) {
      return CompletableFuture.completedFuture(bases);
    }
    // The selection is right only if no region has gained state since it was made.
    sourceCheckpoints.keySet().forEach(this::checkPlan);
    changed.stream()
        .filter(target -> !canRegainSources(target))
        .flatMap(target -> plans.selectVertices(target).stream())
        .forEach(selection -> checkSourceCheckpoint(selection.regionName()));
    return period
        .callStore(
            () -> {
              for (RegionChange target : changed) {
                bases.put(target.spec().region().name(), assembleBase(target));
              }
              return bases;
            })
        .<Map<String, Deployment.Base>>thenApply(Map::copyOf)
        .whenCompleteAsync((_, _) -> {}, period);
  }

  /**
   * Returns true if {@code target} takes only sources that its last attempt has removed at a cut,
   * and takes them from regions that are still at that cut. Those have the positions that it had.
   */
  private boolean canRegainSources(RegionChange target) {
    String name = target.spec().region().name();
    SourceCheckpoint own = sourceCheckpoints.get(name);
    Deployment.Base cut = own == null || own.base().unaligned() ? null : own.attemptBase();
    List<String> removedIds = plans.listRemovedSourceIds(target);
    if (cut == null || !isAtCut(cut) || removedIds.isEmpty()) {
      return false;
    }
    var gainedIds = new TreeSet<String>();
    for (RegionPlans.Selection selection : plans.selectVertices(target)) {
      if (!selection.regionName().equals(name)) {
        if (!isAtCut(checkPlan(selection.regionName()).base())) {
          return false;
        }
        gainedIds.addAll(selection.vertex().listOperatorIds());
      }
    }
    return gainedIds.equals(Set.copyOf(removedIds))
        && cut.plan().listOperatorIds().containsAll(removedIds);
  }

  private static boolean isAtCut(Deployment.Base base) {
    return !base.unaligned() && !base.unequalOffsets();
  }

  private SourceCheckpoint checkPlan(String regionName) {
    SourceCheckpoint checkpoint = sourceCheckpoints.get(regionName);
    JobPlan expected = plans.findPlan(regionName);
    if (checkpoint == null
        || !checkpoint.base().plan().adoptDescriptions(expected).equals(expected)) {
      throw new RefusalException(
          "region "
              + regionName
              + " has written other state since the request was planned: repeat it");
    }
    return checkpoint;
  }

  private void checkSourceCheckpoint(String regionName) {
    SourceCheckpoint checkpoint = checkPlan(regionName);
    if (!isAtCut(checkpoint.base())) {
      throw new RefusalException(
          "operators can move between regions only at equal offsets and with empty channels, which region %s has not reached: keep the regions, and change them with job update once the job runs"
              .formatted(regionName));
    }
  }

  private Deployment.Base assembleBase(RegionChange target) throws IOException {
    var assembler =
        new CheckpointAssembler(store.getObjectStore(), target.spec().id(), checkpointId);
    var sinkBases = new ArrayList<Deployment.Base>();
    for (RegionPlans.Selection selection : plans.selectVertices(target)) {
      SourceCheckpoint checkpoint = requireNonNull(sourceCheckpoints.get(selection.regionName()));
      assembler.addVertex(
          checkpoint.store(), checkpoint.regionId(), checkpoint.base(), selection.vertexIndex());
      if (selection.vertex().kind() == JobPlan.VertexKind.SINK) {
        sinkBases.add(checkpoint.base());
      }
    }
    if (sinkBases.isEmpty()) {
      sinkBases.add(sourceCheckpoints.values().iterator().next().base().withUnpublished(false));
    }
    Deployment.Base first = sinkBases.getFirst();
    if (sinkBases.stream().anyMatch(base -> base.savepoint() != first.savepoint())) {
      throw new RefusalException(
          "a region has committed no checkpoint since the savepoint: keep the regions until it has");
    }
    JobPlan plan = plans.describeSelection(target);
    if (Retention.hasMergedPaths(plan) || Retention.hasMergedPaths(target.plan())) {
      checkStamps(target, assembler);
    }
    inheritOffsetBases(target, assembler);
    assembler.writeCheckpoint();
    return new Deployment.Base(
        checkpointId,
        plan,
        Placement.ofObjects(
            plan.vertices().stream()
                .map(vertex -> Collections.nCopies(vertex.parallelism(), 0))
                .toList()),
        first.savepoint(),
        sinkBases.stream()
            .filter(Deployment.Base::savepoint)
            .map(Deployment.Base::origin)
            .filter(Objects::nonNull)
            .reduce(StateTransfer::mergeOrigins)
            .orElse(null),
        false,
        sinkBases.stream().anyMatch(Deployment.Base::unpublished),
        canRegainSources(target));
  }

  /**
   * The retained records of a source checkpoint have the offset bases of its own copy of a source,
   * which are higher than those of the selected copy if only that source checkpoint has applied a
   * repair.
   */
  private void inheritOffsetBases(RegionChange target, CheckpointAssembler assembler)
      throws IOException {
    List<RegionPlans.Selection> selections = plans.selectVertices(target);
    for (String name :
        selections.stream().map(RegionPlans.Selection::regionName).distinct().toList()) {
      SourceCheckpoint checkpoint = requireNonNull(sourceCheckpoints.get(name));
      for (int index = 0; index < selections.size(); index++) {
        RegionPlans.Selection selection = selections.get(index);
        if (checkpoint.base().plan().findVertex(selection.vertex().id()) >= 0
            && selection.vertex().kind() == JobPlan.VertexKind.SOURCE
            && !selection.regionName().equals(name)) {
          assembler.inheritOffsetAdjustments(index, checkpoint.readVertex(selection.vertex().id()));
        }
      }
    }
  }

  /**
   * The stamps of different regions are not comparable. With empty channels, a reorder buffer holds
   * records only while others wait in a join.
   */
  private void checkStamps(RegionChange target, CheckpointAssembler assembler) {
    var regionNames = new TreeSet<String>();
    Set<String> stampedIds = Retention.listStampedIds(target.plan());
    var waitingJoinIds = new TreeSet<String>();
    List<RegionPlans.Selection> selections = plans.selectVertices(target);
    for (int index = 0; index < selections.size(); index++) {
      JobPlan.Vertex vertex = selections.get(index).vertex();
      if (Retention.findValues(vertex, Retention.STAMPS) != null
          || !Collections.disjoint(stampedIds, vertex.listOperatorIds())) {
        regionNames.add(selections.get(index).regionName());
        if (assembler.hasBlobs(index)) {
          vertex.states().stream()
              .map(JobPlan.StateSchema::findJoinId)
              .filter(Objects::nonNull)
              .forEach(waitingJoinIds::add);
        }
      }
    }
    if (regionNames.size() > 1 && !waitingJoinIds.isEmpty()) {
      throw new RefusalException(
          "records wait in the joins %s, and would lose their order with those that reach an operator on another path if the regions %s were combined: keep the regions, or repeat the command once the versions have passed all records"
              .formatted(waitingJoinIds, regionNames));
    }
  }

  private static Deployment.Origin mergeOrigins(Deployment.Origin first, Deployment.Origin second) {
    return new Deployment.Origin(
            first.jobName(),
            first.jobSequence(),
            Math.max(first.attempt(), second.attempt()),
            first.published() && second.published(),
            first.destinationBySinkId())
        .addDestinations(second.destinationBySinkId());
  }
}

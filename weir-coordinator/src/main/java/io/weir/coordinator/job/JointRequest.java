package io.weir.coordinator.job;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.region.HaltRequest;
import io.weir.coordinator.region.Outcome;
import io.weir.coordinator.region.RegionSupervisor;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RegionRole;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One operation on some regions of a job. Each takes its own {@link HaltRequest} up to the
 * transition that would complete it, and waits there with its attempt fenced. One stored record
 * then changes all of them. If one refuses, the others continue unchanged. Once the write of that
 * record has begun, the request cannot be refused.
 */
final class JointRequest {
  /** After this time, a request that can do without a cut accepts unequal offsets. */
  private static final long OPTIONAL_CUT_MILLIS = 15_000;

  /** How long an update first halts a healthy region for a slower one, before it releases it. */
  private static final long MAX_WAIT_MILLIS = 500;

  /** The state of the record that puts the request into effect. */
  private enum WriteState {
    UNSTARTED,
    IN_PROGRESS,
    /** A repair still waits for its first commit. A failure only ends that wait. */
    COMPLETE
  }

  /** Has the checkpoints of a pin, and is otherwise empty. */
  final CompletableFuture<Map<RegionSupervisor, Deployment.Base>> result =
      new CompletableFuture<>();

  private final LongSupplier clockMillis;
  private final JobSupervisor job;
  private final Map<RegionSupervisor, HaltRequest> requests;
  private final CutPolicy cut;
  private final CutSearch search;
  private final RecordFactory recordFactory;
  private final long startMillis;
  private final Queue<RegionSupervisor> unstartedRegions;
  private final Set<RegionSupervisor> pendingRegions = new LinkedHashSet<>();
  private final Queue<Outcome> outcomes = new ArrayDeque<>();
  private final Map<RegionSupervisor, Deployment.Base> pins = new HashMap<>();
  private @Nullable Throwable failure;
  private WriteState writeState = WriteState.UNSTARTED;

  /** True while released regions continue until the others have halted. */
  private boolean deferred;

  private long maxWaitMillis = MAX_WAIT_MILLIS;
  private long waitStartMillis;

  JointRequest(
      LongSupplier clockMillis,
      JobSupervisor job,
      Map<RegionSupervisor, HaltRequest> requests,
      CutPolicy cut,
      RecordFactory recordFactory) {
    this.clockMillis = clockMillis;
    this.job = job;
    this.requests = requests;
    this.cut = cut;
    this.recordFactory = recordFactory;
    search =
        new CutSearch(
            cut == CutPolicy.UNUSED ? List.of() : List.copyOf(requests.keySet()),
            cut != CutPolicy.EQUAL_OFFSETS);
    unstartedRegions = new ArrayDeque<>(requests.keySet());
    startMillis = clockMillis.getAsLong();
    waitStartMillis = startMillis;
  }

  CutSearch getSearch() {
    return search;
  }

  /** Returns true while the request cannot take effect before {@code region} has read further. */
  boolean requiresCatchUp(RegionRole region) {
    return cut.requiresEqualOffsets() && search.isBehind(region);
  }

  boolean isCancellation() {
    return requests.containsValue(new HaltRequest.Cancel());
  }

  boolean isPreemptible() {
    return requests.values().stream()
        .anyMatch(request -> request instanceof HaltRequest.Pin pin && pin.preemptible());
  }

  /** A fenced region publishes nothing, so an update fences none before all are ready. */
  boolean allowsTransition() {
    return !isUpdate()
        || (unstartedRegions.isEmpty()
            && pendingRegions.stream().allMatch(RegionSupervisor::isReadyForTransition));
  }

  void addOutcome(Outcome outcome) {
    outcomes.add(outcome);
    advanceRequest();
  }

  /** Ends the request early. It fails with {@code cause} only if it takes no effect. */
  void failRequest(Throwable cause) {
    failure = failure == null ? cause : failure;
    advanceRequest();
  }

  /** Takes the steps that are possible now. Regions call it again from within those steps. */
  void advanceRequest() {
    if (writeState == WriteState.IN_PROGRESS) {
      return;
    }
    if (failure == null && search.isSearching()) {
      advanceSearch();
    }
    if (failure == null && isUpdate()) {
      advanceDeferral();
    }
    if (failure == null && search.getState() != CutSearch.State.CATCHING_UP && !deferred) {
      startRequests();
    }
    if (failure != null) {
      withdrawRequests();
    } else if (!outcomes.isEmpty()
        && unstartedRegions.isEmpty()
        && outcomes.size() == pendingRegions.size()) {
      saveOutcomes();
    }
    if (unstartedRegions.isEmpty() && pendingRegions.isEmpty()) {
      var _ =
          failure == null || writeState == WriteState.COMPLETE
              ? result.complete(search.markCut(pins))
              : result.completeExceptionally(failure);
    }
  }

  private boolean isUpdate() {
    return requests.values().stream().anyMatch(request -> request instanceof HaltRequest.Update);
  }

  private void advanceDeferral() {
    boolean waitsForNone =
        pendingRegions.stream()
            .allMatch(
                region ->
                    search.isSearching()
                        ? region.findAligned() != null
                        : region.isReadyForTransition());
    long nowMillis = clockMillis.getAsLong();
    if (deferred) {
      if (waitsForNone) {
        deferred = false;
        // The limit grows, since two slow regions could otherwise release each other for ever.
        maxWaitMillis = 2 * (nowMillis - waitStartMillis);
        waitStartMillis = nowMillis;
        // A released region has also left a cut that was reached before.
        if (search.getState() != CutSearch.State.ABANDONED) {
          search.restartSearch();
          releaseRegions(List.copyOf(pendingRegions));
        }
      }
      return;
    }
    List<RegionSupervisor> waiting =
        pendingRegions.stream()
            .filter(region -> region.findAligned() != null && !region.isStoppedOrFailing())
            .filter(region -> search.isSearching() || region.isReadyForTransition())
            .toList();
    if (waitsForNone || waiting.isEmpty()) {
      waitStartMillis = nowMillis;
    } else if (nowMillis - waitStartMillis > maxWaitMillis) {
      deferred = true;
      search.suspendSearch();
      releaseRegions(waiting);
    }
  }

  /** Lets halted {@code regions} continue until their requests start again. */
  private void releaseRegions(List<RegionSupervisor> regions) {
    regions.forEach(pendingRegions::remove);
    unstartedRegions.addAll(regions);
    regions.forEach(RegionSupervisor::withdrawRequest);
  }

  private void advanceSearch() {
    long nowMillis = clockMillis.getAsLong();
    search.advanceSearch(nowMillis);
    if (nowMillis - startMillis
        > (cut.requiresEqualOffsets() ? HaltRequest.TIMEOUT_MILLIS : OPTIONAL_CUT_MILLIS)) {
      search.abandonSearch();
    }
    if (search.getState() == CutSearch.State.ABANDONED) {
      failure =
          checkOffsets(
              requests.keySet().stream()
                  .map(region -> region.readHistory().findLastCheckpoint())
                  .filter(Objects::nonNull)
                  .toList());
    } else if (search.isAwaitingRecords()) {
      releaseRegions(List.copyOf(pendingRegions));
    }
  }

  private @Nullable RefusalException checkOffsets(Collection<Deployment.Base> bases) {
    return cut.requiresEqualOffsets() && bases.stream().anyMatch(Deployment.Base::unequalOffsets)
        ? new RefusalException(
            "the regions of job "
                + job.getName()
                + (search.isAwaitingRecords()
                    ? " have unequal log times in a partition, as after skip-record in one of them, so they would apply the change to different records: repeat the command once that partition has a later record"
                    : " are at unequal offsets, since one is stopped, failing or far behind, so they would apply the change to different records: repeat the command once they run and have caught up")
                + (isUpdate() ? ", or use job update with --allow-unequal-offsets" : ""))
        : null;
  }

  private void startRequests() {
    List<RegionSupervisor> regions = List.copyOf(unstartedRegions);
    unstartedRegions.clear();
    for (RegionSupervisor region : regions) {
      if (!region.getRecord().isActive()) {
        failure =
            new RefusalException("job " + job.getName() + " is " + region.getRecord().state());
        return;
      }
      pendingRegions.add(region);
      var _ =
          region
              .requestHalt(requireNonNull(requests.get(region)))
              .whenComplete((pin, error) -> handleResult(region, pin, error));
    }
    regions.forEach(RegionSupervisor::reconcileRegion);
  }

  private void handleResult(
      RegionSupervisor region, Deployment.@Nullable Base pin, @Nullable Throwable error) {
    if (!pendingRegions.remove(region)) {
      return; // It has been released.
    }
    if (pin != null) {
      pins.put(region, pin);
    }
    failure = failure == null ? error : failure;
    advanceRequest();
  }

  private void withdrawRequests() {
    search.abandonSearch();
    unstartedRegions.clear();
    for (Outcome outcome = outcomes.poll(); outcome != null; outcome = outcomes.poll()) {
      outcome.region().discardOutcome(outcome);
    }
    List.copyOf(pendingRegions).forEach(RegionSupervisor::withdrawRequest);
  }

  private void saveOutcomes() {
    var bases = new HashMap<RegionSupervisor, Deployment.Base>();
    outcomes.stream()
        .filter(outcome -> outcome.base() != null)
        .forEach(outcome -> bases.put(outcome.region(), outcome.base()));
    Map<RegionSupervisor, Deployment.Base> marked = search.markCut(bases);
    List<Outcome> decided =
        outcomes.stream().map(outcome -> outcome.withBase(marked.get(outcome.region()))).toList();
    outcomes.clear();
    RefusalException refusal = checkOffsets(marked.values());
    CompletableFuture<Integer> attempt =
        refusal == null
            ? CompletableFuture.completedFuture(job.getNextAttempt())
            : CompletableFuture.failedFuture(refusal);
    var _ =
        attempt
            .thenCompose(number -> recordFactory.createRecords(decided, number))
            .thenApply(job::checkSize)
            .whenComplete(
                (records, error) -> {
                  Throwable cause = failure == null ? error : failure;
                  if (cause == null) {
                    writeRecords(records, decided);
                  } else {
                    outcomes.addAll(decided);
                    failRequest(cause);
                  }
                });
  }

  private void writeRecords(List<RegionRecord> records, List<Outcome> decided) {
    writeState = WriteState.IN_PROGRESS;
    search.abandonSearch();
    job.saveRecords(
        records,
        () -> {
          decided.forEach(Outcome::notifySaved);
          writeState = WriteState.COMPLETE;
          advanceRequest();
        });
  }
}

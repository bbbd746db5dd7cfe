package io.weir.coordinator.health;

import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.net.NodeAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds workers that pass {@link StoreProber}'s probe and cannot write a larger object. In a round,
 * a reference worker and then a suspect write the size of the suspect's stalled write. So a store
 * that refuses that size from all blames none, and a slow one extends the suspect's timeout. One
 * round runs at a time.
 */
public final class LargeWriteProber {
  private static final long MIN_ROUND_DELAY_MILLIS = 1000;
  private static final long MAX_ROUND_DELAY_MILLIS = 300_000;

  /** Multiplies the duration of a probe that finds no fault, to limit the load on a slow store. */
  private static final int IDLE_DELAY_FACTOR = 9;

  private static final long REPORT_LIFETIME_MILLIS = 15_000;
  private static final long REFERENCE_TIMEOUT_MILLIS = 30_000;
  private static final long MIN_SUSPECT_TIMEOUT_MILLIS = 10_000;

  /**
   * Multiplies the reference's duration, and exceeds the uploads that can share a suspect's link.
   */
  private static final int SUSPECT_TIMEOUT_FACTOR = 100;

  private static final long RECOVERY_INTERVAL_MILLIS = 30_000;

  /** A worker that reports a stalled write. */
  private static final class Suspect {
    long sizeBytes;
    long reportMillis;
    int referenceIndex;

    /** Consecutive failed probes, each after a success of the reference worker. */
    int failureCount;
  }

  /** The write of {@code writer}, which is the reference worker or {@code suspect}. */
  private record Probe(
      NodeAddress writer,
      NodeAddress suspect,
      long sizeBytes,
      long startMillis,
      long timeoutMillis) {}

  private final WorkerTable workers;
  private final WorkerLinks links;

  /** In the order of their next rounds. */
  private final SequencedMap<NodeAddress, Suspect> suspects = new LinkedHashMap<>();

  private @Nullable Probe pendingProbe;
  private long nextRoundMillis = Long.MIN_VALUE;
  private long nextRecoveryMillis = Long.MIN_VALUE;

  public LargeWriteProber(WorkerTable workers, WorkerLinks links) {
    this.workers = workers;
    this.links = links;
  }

  public void handleReport(NodeAddress sender, long stalledWriteBytes) {
    WorkerTable.Worker worker = workers.getWorker(sender);
    if (stalledWriteBytes == 0 || worker == null || worker.unwritableBytes > 0) {
      suspects.remove(sender);
      return;
    }
    Suspect suspect = suspects.computeIfAbsent(sender, _ -> new Suspect());
    suspect.sizeBytes = stalledWriteBytes;
    suspect.reportMillis = workers.getMillis();
  }

  public void handleResult(NodeAddress sender, ControlMessage.LargeWriteResult result) {
    WorkerTable.Worker worker = workers.getWorker(sender);
    if (result.stored() && worker != null && result.sizeBytes() >= worker.unwritableBytes) {
      worker.unwritableBytes = 0;
    }
    // A success counts after its timeout too.
    Suspect suspect = suspects.get(sender);
    if (result.stored() && suspect != null && result.sizeBytes() >= suspect.sizeBytes) {
      suspect.failureCount = 0;
    }
    Probe probe = pendingProbe;
    if (probe != null && probe.writer().equals(sender) && probe.sizeBytes() == result.sizeBytes()) {
      finishProbe(probe, result.stored());
    }
  }

  public void advanceRound() {
    long nowMillis = workers.getMillis();
    suspects
        .values()
        .removeIf(suspect -> nowMillis - suspect.reportMillis > REPORT_LIFETIME_MILLIS);
    if (pendingProbe != null) {
      if (!suspects.containsKey(pendingProbe.suspect())
          || nowMillis - pendingProbe.startMillis() > pendingProbe.timeoutMillis()) {
        finishProbe(pendingProbe, false);
      }
    } else if (!suspects.isEmpty() && nowMillis >= nextRoundMillis) {
      startRound();
    }
    if (nowMillis >= nextRecoveryMillis) {
      nextRecoveryMillis = nowMillis + RECOVERY_INTERVAL_MILLIS;
      workers.listResponsive().stream()
          .filter(worker -> worker.unwritableBytes > 0)
          .forEach(worker -> sendProbe(worker.address, worker.unwritableBytes));
    }
  }

  private void startRound() {
    Map.Entry<NodeAddress, Suspect> entry = suspects.firstEntry();
    NodeAddress address = entry.getKey();
    Suspect suspect = entry.getValue();
    suspects.putLast(address, suspect);
    // If all workers have stalled writes, the store is the cause.
    List<NodeAddress> references =
        workers.listAvailableAddresses().stream()
            .filter(worker -> !suspects.containsKey(worker))
            .toList();
    if (references.isEmpty()) {
      suspect.failureCount = 0;
      delayRound(0);
      return;
    }
    NodeAddress reference = references.get(suspect.referenceIndex % references.size());
    startProbe(reference, address, suspect.sizeBytes, REFERENCE_TIMEOUT_MILLIS);
  }

  private void startProbe(
      NodeAddress writer, NodeAddress suspect, long sizeBytes, long timeoutMillis) {
    pendingProbe = new Probe(writer, suspect, sizeBytes, workers.getMillis(), timeoutMillis);
    sendProbe(writer, sizeBytes);
  }

  private void sendProbe(NodeAddress writer, long sizeBytes) {
    links.sendMessage(writer, new ControlMessage.ProbeLargeWrite(sizeBytes).encodeMessage());
  }

  private void finishProbe(Probe probe, boolean stored) {
    pendingProbe = null;
    long durationMillis = workers.getMillis() - probe.startMillis();
    Suspect suspect = suspects.get(probe.suspect());
    WorkerTable.Worker worker = workers.getWorker(probe.suspect());
    boolean fromReference = !probe.writer().equals(probe.suspect());
    if (suspect == null || worker == null) {
      delayRound(IDLE_DELAY_FACTOR * durationMillis);
    } else if (fromReference && stored) {
      startProbe(
          probe.suspect(),
          probe.suspect(),
          probe.sizeBytes(),
          Math.max(MIN_SUSPECT_TIMEOUT_MILLIS, SUSPECT_TIMEOUT_FACTOR * durationMillis));
    } else if (fromReference || stored || !workers.isReachable(worker)) {
      suspect.failureCount = 0;
      suspect.referenceIndex++;
      delayRound(IDLE_DELAY_FACTOR * durationMillis);
    } else {
      if (++suspect.failureCount > WorkerTable.MAX_MISSED_PROBE_COUNT) {
        worker.unwritableBytes = probe.sizeBytes();
        suspects.remove(probe.suspect());
      }
      delayRound(0);
    }
  }

  private void delayRound(long delayMillis) {
    nextRoundMillis =
        workers.getMillis()
            + Math.clamp(delayMillis, MIN_ROUND_DELAY_MILLIS, MAX_ROUND_DELAY_MILLIS);
  }
}

package io.weir.runtime.session;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.control.KeepaliveHistory;
import io.weir.protocol.control.StallMeter;
import io.weir.protocol.job.JobHost;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends keepalives while this worker runs a region that has a standby, or is that standby. It uses
 * only the timer, so busy event loops do not delay it. Thread-safe.
 */
final class KeepaliveSender {
  private static final long INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(KeepaliveHistory.INTERVAL_MILLIS);

  private final Scheduler scheduler;
  private final StallMeter stallMeter;
  private final Consumer<byte[]> messageSender;
  private final Map<String, Long> requestNanosByRegion = new TreeMap<>();
  private final Set<String> deployedRegionIds = new HashSet<>();
  private boolean scheduled;

  KeepaliveSender(Scheduler scheduler, StallMeter stallMeter, Consumer<byte[]> messageSender) {
    this.scheduler = scheduler;
    this.stallMeter = stallMeter;
    this.messageSender = messageSender;
  }

  synchronized void handleRequest(String regionId) {
    requestNanosByRegion.put(regionId, scheduler.getNanoTime());
    if (!scheduled) {
      scheduled = true;
      scheduler.scheduleAction(0, this::sendKeepalive);
    }
  }

  /** A request does not expire while the region has tasks here, and ends with them. */
  synchronized void setDeployed(String regionId, boolean deployed) {
    if (deployed) {
      deployedRegionIds.add(regionId);
    } else if (deployedRegionIds.remove(regionId)) {
      requestNanosByRegion.remove(regionId);
    }
  }

  private void sendKeepalive() {
    List<String> regionIds = advanceRequests();
    messageSender.accept(
        new ControlMessage.Keepalive(regionIds, stallMeter.getRepeatedScore()).encodeMessage());
    if (!regionIds.isEmpty()) {
      scheduler.scheduleAction(INTERVAL_NANOS, this::sendKeepalive);
    }
  }

  /** Returns the regions whose requests have not expired. */
  private synchronized List<String> advanceRequests() {
    requestNanosByRegion
        .entrySet()
        .removeIf(
            request ->
                !deployedRegionIds.contains(request.getKey())
                    && scheduler.getNanoTime() - request.getValue()
                        > JobHost.WARM_UP_LIFETIME_NANOS);
    scheduled = !requestNanosByRegion.isEmpty();
    stallMeter.setContinuous(scheduled);
    return List.copyOf(requestNanosByRegion.keySet());
  }
}

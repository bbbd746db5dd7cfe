package io.weir.protocol.net;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The replicas whose links are silent now. A link retains every message until its peer answers, so
 * a sender must not repeat a large one meanwhile. Thread-safe.
 */
public final class SilentPeers implements PeerListener {
  private static final long REPORT_LIFETIME_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * Network.TICK_MILLIS);

  private static final int MAX_SMALL_BYTES = 1024;

  private final LongSupplier clockNanos;
  private final Map<String, Long> reportNanosById = new ConcurrentHashMap<>();

  public SilentPeers(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  public boolean allowsRepetition(String replicaId, int messageBytes) {
    return messageBytes <= MAX_SMALL_BYTES || !isSilent(replicaId);
  }

  public boolean isSilent(String replicaId) {
    Long reportNanos = reportNanosById.get(replicaId);
    return reportNanos != null && clockNanos.getAsLong() - reportNanos < REPORT_LIFETIME_NANOS;
  }

  @Override
  public void handlePeerSilence(Link link, long silenceMillis) {
    if (link.getPeer().incarnation() == 0) {
      reportNanosById.put(link.getPeer().id(), clockNanos.getAsLong());
    }
  }

  @Override
  public void handleLinkFailure(Link link, boolean processEnded) {
    reportNanosById.remove(link.getPeer().id());
  }
}

package io.weir.connector.kafka.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.requests.MetadataResponse;

/** While a broker is silent, asks the others which brokers the cluster has not fenced. */
final class FencingProbes {
  private static final long INTERVAL_MILLIS = 200;

  /** The {@code brokers} that were not fenced at some time after {@code startMillis}. */
  record Result(InetSocketAddress source, long startMillis, Set<InetSocketAddress> brokers) {
    boolean showsFenced(InetSocketAddress broker, long silentSinceMillis) {
      return silentSinceMillis <= startMillis && !brokers.contains(broker);
    }
  }

  private record Probe(InetSocketAddress address, long startMillis, PendingRequest request) {}

  private final BrokerAddresses addresses;
  private final Function<InetSocketAddress, PendingRequest> metadataSender;
  private final List<Probe> probes = new ArrayList<>();
  private long nextProbeMillis;
  private int probeCount;

  FencingProbes(
      BrokerAddresses addresses, Function<InetSocketAddress, PendingRequest> metadataSender) {
    this.addresses = addresses;
    this.metadataSender = metadataSender;
  }

  /**
   * Returns the time of the next probe, if a broker counts as silent from {@code silenceMillis}.
   */
  long getDeadline(long silenceMillis) {
    return Math.max(silenceMillis, nextProbeMillis);
  }

  /** Asks the brokers in turn, since one that is cut off from the controller has stale metadata. */
  void startProbe(long nowMillis) {
    nextProbeMillis = nowMillis + INTERVAL_MILLIS;
    var candidates = new ArrayList<>(addresses.listAddresses());
    probes.forEach(probe -> candidates.remove(probe.address()));
    if (!candidates.isEmpty()) {
      InetSocketAddress address = candidates.get(Math.floorMod(probeCount++, candidates.size()));
      probes.add(new Probe(address, nowMillis, metadataSender.apply(address)));
    }
  }

  /** Returns the results that have arrived since the last call. */
  List<Result> takeResults() {
    if (probes.isEmpty()) {
      return List.of();
    }
    List<Probe> completed = probes.stream().filter(probe -> probe.request().isDone()).toList();
    probes.removeAll(completed);
    var results = new ArrayList<Result>();
    for (Probe probe : completed) {
      try {
        MetadataResponse metadata = probe.request().getResponse();
        results.add(
            new Result(
                probe.address(),
                probe.startMillis(),
                metadata.brokers().stream()
                    .map(BrokerAddresses::getAddress)
                    .collect(Collectors.toSet())));
      } catch (IOException | RuntimeException _) {
        // The next probe asks another broker.
      }
    }
    return results;
  }
}

package io.weir.connector.kafka.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * The id of the Kafka cluster that one {@link ClientSettings} may use. Once known, it never
 * changes. Thread-safe. See journal/kafka-cluster-identity.md.
 */
final class ClusterIdentity {
  static final String SETTING = "cluster.id";

  private final AtomicReference<@Nullable String> id;

  /** {@code knownId} is null if the bootstrap servers must tell it. */
  ClusterIdentity(@Nullable String knownId) {
    id = new AtomicReference<>(knownId);
  }

  /** Returns "" for a cluster without an id. */
  static String getId(MetadataResponse response) {
    return Objects.requireNonNullElse(response.clusterId(), "");
  }

  static IOException createMismatchError(Endpoint endpoint, String actualId) {
    return new IOException(
        "address=%s belongs to the Kafka cluster with id=%s, and the job uses id=%s; to move the job there, update it with --param kafka.%s=%s"
            .formatted(endpoint, actualId, endpoint.clusterId(), SETTING, actualId));
  }

  @Nullable String findId() {
    return id.get();
  }

  /** Takes {@code storedId}, unless the id is known. */
  void adoptStoredId(@Nullable String storedId) {
    id.compareAndSet(null, storedId);
  }

  /** Takes the id on which the bootstrap servers agree, unless another thread was first. */
  void adoptId(Map<InetSocketAddress, MetadataResponse> responses) throws IOException {
    var ids = new TreeMap<String, String>();
    responses.forEach(
        (address, response) -> ids.put(BrokerAddresses.formatAddress(address), getId(response)));
    if (Set.copyOf(ids.values()).size() > 1) {
      throw new IOException(
          "bootstrap-servers belong to different Kafka clusters, with the ids %s: correct them, or choose one with --param kafka.%s=ID"
              .formatted(ids, SETTING));
    }
    id.compareAndSet(null, ids.firstEntry().getValue());
  }
}

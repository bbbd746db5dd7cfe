package io.weir.api.connector;

import java.util.List;

/**
 * Distinguishes destinations with the same {@link Sink#getDestination} on different servers.
 *
 * @param serverId equal for all addresses and replicas of a server, also after its progress is
 *     deleted, or "" if unknown. It must contain no secret.
 * @param jobIds the {@link ConnectorContext#jobId}s with progress in the destination, as far as
 *     known. They identify output that was migrated from a server with another id.
 */
public record DestinationIdentity(String serverId, List<String> jobIds) {
  public static final DestinationIdentity UNKNOWN = new DestinationIdentity("", List.of());

  /** Returns false if the job has written to another server, which had {@code jobServerId}. */
  public boolean mayHoldOutputOf(String jobId, String jobServerId) {
    return serverId.isEmpty()
        || jobServerId.isEmpty()
        || serverId.equals(jobServerId)
        || jobIds.contains(jobId);
  }
}

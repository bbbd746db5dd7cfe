package io.weir.protocol.net;

import java.util.Map;

/**
 * One process of the cluster.
 *
 * @param incarnation distinguishes the processes that have used {@code id}; 0 addresses whichever
 *     is running
 * @param hostLabel equal for nodes that share a machine
 * @param endpoints by transport name; {@code tcp} is {@code host:port}
 */
public record NodeAddress(
    String id, long incarnation, String hostLabel, Map<String, String> endpoints) {
  /** Returns true if the nodes have the same host label or the same TCP host. */
  public boolean sharesMachineWith(NodeAddress other) {
    return hostLabel.equals(other.hostLabel)
        || (!getTcpHost().isEmpty() && getTcpHost().equals(other.getTcpHost()));
  }

  private String getTcpHost() {
    String endpoint = endpoints.getOrDefault("tcp", "");
    return endpoint.substring(0, Math.max(0, endpoint.lastIndexOf(':')));
  }
}

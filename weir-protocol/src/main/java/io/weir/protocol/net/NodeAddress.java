package io.weir.protocol.net;

import io.weir.codec.DefaultFor;
import io.weir.protocol.format.Release;
import java.util.Map;

/**
 * One process of the cluster.
 *
 * @param incarnation distinguishes the processes that have used {@code id}; 0 addresses whichever
 *     is running
 * @param hostLabel equal for nodes that share a machine
 * @param zone equal for nodes that can fail together, such as those of one data centre
 * @param endpoints by transport name; {@code tcp} is {@code host:port}
 */
public record NodeAddress(
    String id,
    long incarnation,
    String hostLabel,
    String zone,
    Release release,
    Map<String, String> endpoints) {
  /** The zone of a node that declares none. */
  @DefaultFor("zone")
  public static final String NO_ZONE = "";

  @DefaultFor("release")
  static final Release DEFAULT_RELEASE = Release.UNKNOWN;

  public NodeAddress(
      String id, long incarnation, String hostLabel, String zone, Map<String, String> endpoints) {
    this(id, incarnation, hostLabel, zone, DEFAULT_RELEASE, endpoints);
  }

  public NodeAddress(String id, long incarnation, String hostLabel, Map<String, String> endpoints) {
    this(id, incarnation, hostLabel, NO_ZONE, endpoints);
  }

  /** Returns true if the nodes have the same host label or the same TCP host. */
  public boolean sharesMachineWith(NodeAddress other) {
    return hostLabel.equals(other.hostLabel)
        || (!getTcpHost().isEmpty() && getTcpHost().equals(other.getTcpHost()));
  }

  /** Also returns true for nodes whose host labels simulate several machines on loopback. */
  public boolean sharesProcessorsWith(NodeAddress other) {
    return sharesMachineWith(other)
        || (getTcpHost().startsWith("127.") && other.getTcpHost().startsWith("127."));
  }

  private String getTcpHost() {
    String endpoint = endpoints.getOrDefault("tcp", "");
    return endpoint.substring(0, Math.max(0, endpoint.lastIndexOf(':')));
  }
}

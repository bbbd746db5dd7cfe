package io.weir.connector.kafka.client;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/** One socket of a {@link ConnectionSet}. A broker answers its requests one at a time, in order. */
final class Connection {
  enum State {
    /** Until the response to {@link #clusterRequest}. */
    CONNECTING,
    ESTABLISHED,
    /** The states below are final. */
    REFUSED,
    SETUP_TIMED_OUT,
    OTHER_CLUSTER,
    REQUEST_TIMED_OUT,
    CLOSED
  }

  /** Its id is unique in the set. */
  final Node node;

  final Endpoint endpoint;
  final long setupTimeoutMillis;
  final long openMillis = Time.SYSTEM.milliseconds();
  final PendingRequest clusterRequest =
      new PendingRequest(new MetadataRequest.Builder(List.of(), false));

  /** A failed setup leaves them to the connection's owner. */
  final ArrayDeque<PendingRequest> unsent = new ArrayDeque<>();

  final ArrayDeque<PendingRequest> inFlight = new ArrayDeque<>();
  State state = State.CONNECTING;

  /** The cause of a final state. */
  @Nullable Exception failure;

  /** The time of the last received byte, or of the request that ended an idle period. */
  long activityMillis = openMillis;

  /** The time of the last response, or 0. */
  long responseMillis;

  /** The length of the incomplete response at the last poll. */
  int receivedBytes;

  @Nullable InetSocketAddress resolvedAddress;

  Connection(int id, Endpoint endpoint, long setupTimeoutMillis) {
    node = new Node(id, endpoint.address().getHostString(), endpoint.address().getPort());
    this.endpoint = endpoint;
    this.setupTimeoutMillis = setupTimeoutMillis;
  }

  boolean isOpen() {
    return state == State.CONNECTING || state == State.ESTABLISHED;
  }

  /** Returns true if it is established, and has no request. */
  boolean isIdle() {
    return state == State.ESTABLISHED && unsent.isEmpty() && inFlight.isEmpty();
  }
}

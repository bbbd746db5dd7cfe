package io.weir.protocol.net;

/** Authenticated messaging between nodes. Thread-safe and non-blocking. */
public interface Network {
  /**
   * Selects {@code local} in a process, {@code shm} on a machine and {@code tcp} between machines.
   */
  String AUTO_TRANSPORT = "auto";

  /** The first byte of messages between a worker and a coordinator. */
  byte COORDINATOR_PROTOCOL = 0;

  /** The first byte of messages between the tasks or workers of a job. */
  byte JOB_PROTOCOL = 1;

  /** The first byte of messages between coordinator replicas. */
  byte RAFT_PROTOCOL = 2;

  /** The first byte of messages between two workers with one id. */
  byte DUPLICATE_ID_PROTOCOL = 3;

  /** The first byte of messages that find a better leader among the replicas. */
  byte HANDOVER_PROTOCOL = 4;

  /** The period of pings and of the reports of a silent peer. */
  long TICK_MILLIS = Long.getLong("weir.network-tick-ms", 250);

  NodeAddress getLocalAddress();

  /** Returns the reach of a direct transport. An unknown one causes an IllegalArgumentException. */
  TransportScope getScope(String transport);

  /**
   * Returns the shared link to {@code peer}, which may be this node. Replaces a link that has
   * failed.
   */
  Link getLink(NodeAddress peer, String transport);

  /**
   * Returns the number of workers to which this node has a link in use, or 0 if that is unknown.
   */
  default int countLinkedWorkers() {
    return 0;
  }

  /** Sets the receiver of the messages whose first byte is {@code protocol}. */
  void setReceiver(byte protocol, MessageReceiver receiver);

  void addPeerListener(PeerListener listener);
}

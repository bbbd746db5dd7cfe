package io.weir.coordinator.health;

import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;

/** Sends control messages to workers. Any message can be lost, so its sender repeats it. */
public final class WorkerLinks {
  private final Network network;

  public WorkerLinks(Network network) {
    this.network = network;
  }

  public void sendMessage(NodeAddress worker, byte[] message) {
    network.getLink(worker, Network.AUTO_TRANSPORT).sendMessage(message);
  }
}

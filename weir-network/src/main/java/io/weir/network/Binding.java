package io.weir.network;

import java.net.InetSocketAddress;

/**
 * Where a node listens.
 *
 * @param listenAddress the local address of its TCP socket, which may be the wildcard address
 * @param advertisedAddress the address that peers connect to. Port 0 stands for the bound port.
 * @param sharedMemory false if the workers with one host label cannot share memory
 */
public record Binding(
    InetSocketAddress listenAddress, InetSocketAddress advertisedAddress, boolean sharedMemory) {
  /** Returns the binding of a node that peers reach at the address of its socket. */
  public static Binding ofAddress(InetSocketAddress address) {
    return new Binding(address, address, true);
  }
}

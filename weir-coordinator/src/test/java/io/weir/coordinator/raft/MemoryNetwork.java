package io.weir.coordinator.raft;

import io.weir.protocol.net.Link;
import io.weir.protocol.net.MessageReceiver;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.PeerListener;
import io.weir.protocol.net.TransportScope;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Delivers messages to the running node of the same id, and drops the others. */
final class MemoryNetwork implements Network {
  /** The limit of a real connection. */
  private static final int MAX_MESSAGE_BYTES = 16 << 20;

  private final NodeAddress address;
  private final List<PeerListener> listeners = new CopyOnWriteArrayList<>();
  private final Map<String, MemoryNetwork> nodesById;
  private volatile MessageReceiver receiver = (_, _) -> {};

  /** Selects outgoing messages. */
  volatile Predicate<byte[]> dropsMessage = _ -> false;

  /** Returns the delay of an outgoing message. */
  volatile ToLongFunction<byte[]> delayMillis = _ -> 0;

  MemoryNetwork(NodeAddress address, Map<String, MemoryNetwork> nodesById) {
    this.address = address;
    this.nodesById = nodesById;
  }

  @Override
  public NodeAddress getLocalAddress() {
    return address;
  }

  @Override
  public TransportScope getScope(String transport) {
    return TransportScope.CLUSTER;
  }

  @Override
  public Link getLink(NodeAddress peer, String transport) {
    return new Link() {
      @Override
      public NodeAddress getPeer() {
        return peer;
      }

      @Override
      public String getTransportName() {
        return "memory";
      }

      @Override
      public void sendMessage(byte[] message) {
        if (message.length > MAX_MESSAGE_BYTES) {
          throw new IllegalArgumentException(
              "messageBytes=%d exceeds %d".formatted(message.length, MAX_MESSAGE_BYTES));
        }
        MemoryNetwork target = nodesById.get(peer.id());
        if (target != null && nodesById.containsKey(address.id()) && !dropsMessage.test(message)) {
          long millis = delayMillis.applyAsLong(message);
          Executor executor =
              millis == 0
                  ? Runnable::run
                  : CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS);
          executor.execute(() -> target.receiver.receiveMessage(address, message));
        }
      }
    };
  }

  @Override
  public void setReceiver(byte protocol, MessageReceiver next) {
    receiver = next;
  }

  @Override
  public void addPeerListener(PeerListener listener) {
    listeners.add(listener);
  }

  void reportEndedProcess(String id) {
    listeners.forEach(
        listener ->
            listener.handleLinkFailure(
                getLink(new NodeAddress(id, 0, id, Map.of()), AUTO_TRANSPORT), true));
  }
}

package io.weir.network;

import static java.util.Objects.requireNonNull;

import io.weir.api.transport.ByteStream;
import io.weir.api.transport.StreamListener;
import io.weir.api.transport.Transport;
import io.weir.network.tls.TlsTransport;
import io.weir.network.transport.ShmTransport;
import io.weir.network.transport.TcpTransport;
import io.weir.protocol.format.Release;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.MessageReceiver;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.PeerListener;
import io.weir.protocol.net.TransportScope;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's links, over {@code local}, {@code shm}, {@code tcp} and the transports on the class
 * path.
 */
public final class NodeNetwork implements Network, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeNetwork.class);

  private static final String LOCAL = "local";

  private record LinkKey(String peerId, long incarnation, String transport) {}

  final EventLoop loop = new EventLoop();
  final PingBudget pingBudget = new PingBudget();
  final ClusterSecret secret;
  final Set<InboundConnection> inboundConnections = new HashSet<>();
  final Map<InboundConnection.SessionKey, InboundConnection.Session> inboundSessions =
      new HashMap<>();
  private final Map<String, Transport> transports = new LinkedHashMap<>();
  private final List<StreamListener> streamListeners = new ArrayList<>();
  private final List<SelectionKey> acceptKeys = new ArrayList<>();
  private final Map<LinkKey, OutboundLink> links = new ConcurrentHashMap<>();
  private final Map<Byte, MessageReceiver> receivers = new ConcurrentHashMap<>();
  private final List<PeerListener> peerListeners = new CopyOnWriteArrayList<>();
  private final AtomicLong sessionCount = new AtomicLong();
  private final boolean worker;
  private final NodeAddress localAddress;
  private final Link localLink = new LocalLink();

  /**
   * Listens on {@code tcpAddress}, which peers must be able to reach, and for a worker on all other
   * transports too.
   */
  public NodeNetwork(
      String nodeId,
      String hostLabel,
      InetSocketAddress tcpAddress,
      ClusterSecret secret,
      boolean worker)
      throws IOException {
    this(
        nodeId,
        hostLabel,
        NodeAddress.NO_ZONE,
        Binding.ofAddress(tcpAddress),
        secret,
        worker,
        null);
  }

  /** Creates a network that uses mutual TLS between machines, unless {@code tls} is null. */
  public NodeNetwork(
      String nodeId,
      String hostLabel,
      String zone,
      Binding binding,
      ClusterSecret secret,
      boolean worker,
      @Nullable SSLContext tls)
      throws IOException {
    this.secret = secret;
    this.worker = worker;
    transports.put(TcpTransport.NAME, new TcpTransport());
    if (worker && binding.sharedMemory()) {
      transports.put(ShmTransport.NAME, new ShmTransport());
    }
    if (worker) {
      ServiceLoader.load(Transport.class)
          .forEach(transport -> transports.putIfAbsent(transport.getName(), transport));
    }
    if (tls != null) {
      transports.replaceAll(
          (_, transport) -> transport.isHostLocal() ? transport : new TlsTransport(transport, tls));
    }
    var endpoints = new TreeMap<String, String>();
    InetSocketAddress advertised = binding.advertisedAddress();
    for (Transport transport : transports.values()) {
      boolean tcp = transport.getName().equals(TcpTransport.NAME);
      StreamListener listener = openListener(transport, tcp ? binding.listenAddress() : advertised);
      if (listener == null) {
        continue;
      }
      if (advertised.getPort() == 0) {
        advertised =
            new InetSocketAddress(
                advertised.getAddress(),
                Integer.parseInt(listener.getEndpoint().replaceAll(".*:", "")));
      }
      streamListeners.add(listener);
      endpoints.put(
          transport.getName(),
          tcp ? advertised.getHostString() + ":" + advertised.getPort() : listener.getEndpoint());
      acceptKeys.add(
          loop.registerChannel(
              listener.getChannel(),
              SelectionKey.OP_ACCEPT,
              () -> acceptStreams(transport.getName(), listener)));
    }
    localAddress =
        new NodeAddress(
            nodeId,
            new SecureRandom().nextLong(1, Long.MAX_VALUE),
            hostLabel,
            zone,
            Release.CURRENT,
            endpoints);
  }

  /** Starts sending and delivering, once the receivers are set. */
  public void startNetwork() {
    loop.startThread(localAddress.id() + "-network", this::handleTick);
  }

  @Override
  public NodeAddress getLocalAddress() {
    return localAddress;
  }

  @Override
  public Link getLink(NodeAddress peer, String transport) {
    if (peer.equals(localAddress)
        && (transport.equals(AUTO_TRANSPORT) || transport.equals(LOCAL))) {
      return localLink;
    }
    String name = resolveTransport(peer, transport);
    Transport chosen = transports.get(name);
    if (chosen == null || !peer.endpoints().containsKey(name)) {
      throw new IllegalArgumentException(
          "transport=" + name + " cannot connect " + localAddress.id() + " to " + peer.id());
    }
    Transport fallback =
        name.equals(ShmTransport.NAME) && peer.endpoints().containsKey(TcpTransport.NAME)
            ? requireNonNull(transports.get(TcpTransport.NAME))
            : chosen;
    return links.computeIfAbsent(
        new LinkKey(peer.id(), peer.incarnation(), name),
        _ -> new OutboundLink(this, peer, chosen, fallback, sessionCount.incrementAndGet()));
  }

  @Override
  public int countLinkedWorkers() {
    return (int)
        links.values().stream()
            .filter(OutboundLink::isActive)
            .map(OutboundLink::getPeer)
            .filter(peer -> peer.incarnation() != 0)
            .map(NodeAddress::id)
            .distinct()
            .count();
  }

  @Override
  public TransportScope getScope(String transport) {
    Transport found = transports.get(transport);
    if (found != null) {
      return found.isHostLocal() ? TransportScope.HOST : TransportScope.CLUSTER;
    }
    return switch (transport) {
      case AUTO_TRANSPORT -> TransportScope.CLUSTER;
      case LOCAL -> TransportScope.PROCESS;
      default ->
          throw new IllegalArgumentException(
              "there is no such transport; this worker has local, "
                  + String.join(", ", transports.keySet())
                  + " and its log transports");
    };
  }

  @Override
  public void setReceiver(byte protocol, MessageReceiver receiver) {
    receivers.put(protocol, receiver);
  }

  @Override
  public void addPeerListener(PeerListener listener) {
    peerListeners.add(listener);
  }

  /** Closes the listeners and connections of a started network. */
  @Override
  public void close() {
    var closed = new CompletableFuture<Boolean>();
    peerListeners.clear();
    loop.executeAction(
        () -> {
          try {
            for (StreamListener listener : streamListeners) {
              listener.close();
            }
            links.values().forEach(link -> link.failLink(false));
            List.copyOf(inboundConnections)
                .forEach(
                    connection ->
                        connection.closeConnection(new IOException("the node is stopping")));
            loop.stopLoop();
          } catch (IOException exception) {
            LOGGER.warn("the network failed to close", exception);
          }
          closed.complete(true);
        });
    closed.completeOnTimeout(false, 5, TimeUnit.SECONDS).join();
  }

  void deliverMessage(NodeAddress sender, byte[] message) {
    MessageReceiver receiver = receivers.get(message[0]);
    if (receiver != null) {
      receiver.receiveMessage(sender, message);
    }
  }

  void removeLink(OutboundLink link) {
    links.remove(
        new LinkKey(
            link.getPeer().id(), link.getPeer().incarnation(), link.getRequestedTransportName()),
        link);
  }

  void notifyListeners(Consumer<PeerListener> notification) {
    peerListeners.forEach(notification);
  }

  /** Returns null if shared memory is unavailable, since TCP can replace it. */
  private static @Nullable StreamListener openListener(
      Transport transport, InetSocketAddress tcpAddress) throws IOException {
    try {
      return transport.openListener(tcpAddress);
    } catch (IOException exception) {
      if (!(transport instanceof ShmTransport)) {
        throw exception;
      }
      LOGGER.warn("cannot listen on shm, so peers use tcp: {}", exception.toString());
      return null;
    }
  }

  private String resolveTransport(NodeAddress peer, String transport) {
    boolean sameHost = worker && peer.hostLabel().equals(localAddress.hostLabel());
    String name =
        transport.equals(AUTO_TRANSPORT)
            ? sameHost ? ShmTransport.NAME : TcpTransport.NAME
            : transport;
    return name.equals(ShmTransport.NAME)
            && !(transports.containsKey(name) && peer.endpoints().containsKey(name))
        ? TcpTransport.NAME
        : name;
  }

  private void acceptStreams(String transportName, StreamListener listener) {
    try {
      for (ByteStream stream = listener.acceptStream();
          stream != null;
          stream = listener.acceptStream()) {
        inboundConnections.add(new InboundConnection(this, stream));
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot accept a {} connection: {}", transportName, exception.toString());
      // Without a free file descriptor the channel stays ready, so it waits for the next tick.
      acceptKeys.get(streamListeners.indexOf(listener)).interestOps(0);
    }
  }

  private void handleTick() {
    acceptKeys.stream()
        .filter(SelectionKey::isValid)
        .forEach(key -> key.interestOps(SelectionKey.OP_ACCEPT));
    pingBudget.startTick(links.size());
    links.values().forEach(OutboundLink::handleTick);
    List.copyOf(inboundConnections).forEach(InboundConnection::handleTick);
  }

  private final class LocalLink implements Link {
    @Override
    public NodeAddress getPeer() {
      return localAddress;
    }

    @Override
    public String getTransportName() {
      return LOCAL;
    }

    @Override
    public void sendMessage(byte[] message) {
      deliverMessage(localAddress, message);
    }
  }
}

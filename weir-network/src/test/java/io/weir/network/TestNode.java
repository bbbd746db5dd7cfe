package io.weir.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.PeerListener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A started network on a loopback port that records messages and peer events. */
final class TestNode implements AutoCloseable, PeerListener {
  static final ClusterSecret SECRET = new ClusterSecret("a-cluster-secret-used-only-by-tests");
  private static final long TIMEOUT_SECONDS = 30;

  record LinkFailure(Link link, boolean processEnded) {}

  final NodeNetwork network;
  final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
  final BlockingQueue<LinkFailure> failures = new LinkedBlockingQueue<>();
  final BlockingQueue<Link> silentLinks = new LinkedBlockingQueue<>();
  private boolean closed;

  TestNode(String nodeId) throws IOException {
    this(nodeId, 0, SECRET);
  }

  TestNode(String nodeId, int port, ClusterSecret secret) throws IOException {
    this(nodeId, port, secret, null);
  }

  TestNode(String nodeId, int port, ClusterSecret secret, @Nullable SSLContext tls)
      throws IOException {
    this(
        nodeId,
        Binding.ofAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)),
        secret,
        tls);
  }

  TestNode(String nodeId, Binding binding) throws IOException {
    this(nodeId, binding, SECRET, null);
  }

  private TestNode(String nodeId, Binding binding, ClusterSecret secret, @Nullable SSLContext tls)
      throws IOException {
    network = new NodeNetwork(nodeId, "host", NodeAddress.NO_ZONE, binding, secret, true, tls);
    network.setReceiver(Network.JOB_PROTOCOL, (_, message) -> messages.add(message));
    network.addPeerListener(this);
    network.startNetwork();
  }

  /** Returns {@code length} bytes that are a function of {@code index}. */
  static byte[] createMessage(int index, int length) {
    var message = new byte[length];
    new SplittableRandom(index).nextBytes(message);
    message[0] = Network.JOB_PROTOCOL;
    return message;
  }

  static <T> T takeElement(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(element)
        .as("the next element within timeoutSeconds=%d", TIMEOUT_SECONDS)
        .isNotNull();
    return element;
  }

  static int getTcpPort(NodeAddress address) {
    String endpoint = address.endpoints().get("tcp");
    return Integer.parseInt(endpoint.substring(endpoint.lastIndexOf(':') + 1));
  }

  NodeAddress getAddress() {
    return network.getLocalAddress();
  }

  void expectMessage(byte[] expected) throws InterruptedException {
    assertThat(Arrays.mismatch(takeElement(messages), expected))
        .as("index of the first differing byte")
        .isEqualTo(-1);
  }

  @Override
  public void handlePeerSilence(Link link, long silenceMillis) {
    silentLinks.add(link);
  }

  @Override
  public void handleLinkFailure(Link link, boolean processEnded) {
    failures.add(new LinkFailure(link, processEnded));
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      network.close();
    }
  }
}

package io.weir.network;

import static io.weir.network.TestNode.createMessage;
import static io.weir.network.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class PeerFailureTest {
  @ParameterizedTest
  @ValueSource(strings = {"shm", "tcp"})
  void reportsAPeerKilledDuringATransferAndDeliversOnlyWholeMessages(String transport)
      throws Exception {
    int messageBytes = 100_000;
    try (var node = new TestNode("node");
        var peer = new EchoProcess(transport, 0)) {
      Link link = node.network.getLink(peer.address, transport);
      IntStream.range(0, 200)
          .forEach(index -> link.sendMessage(createMessage(index, messageBytes)));
      node.expectMessage(createMessage(0, messageBytes));

      peer.killProcess();

      assertThat(takeElement(node.failures)).isEqualTo(new TestNode.LinkFailure(link, true));
      assertThat(node.network.getLink(peer.address, transport)).isNotSameAs(link);
      for (int index = 1; !node.messages.isEmpty(); index++) {
        node.expectMessage(createMessage(index, messageBytes));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shm", "tcp"})
  void reportsAPeerKilledWhileASenderBuffersMessages(String transport) throws Exception {
    byte[] message = createMessage(0, 1024);
    try (var node = new TestNode("node");
        var peer = new EchoProcess(transport, 0);
        var executor = Executors.newSingleThreadExecutor()) {
      Link link = node.network.getLink(peer.address, transport);
      Future<?> sending =
          executor.submit(
              () -> {
                for (int index = 0; index < 50_000 && node.failures.isEmpty(); index++) {
                  link.bufferMessage(message);
                  link.flushMessages();
                  LockSupport.parkNanos(1000);
                }
              });
      node.expectMessage(message);

      peer.killProcess();

      sending.get();
      assertThat(takeElement(node.failures)).isEqualTo(new TestNode.LinkFailure(link, true));
      while (!node.messages.isEmpty()) {
        node.expectMessage(message);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shm", "tcp"})
  void reportsAPausedPeerAsSilentAndResumes(String transport) throws Exception {
    try (var node = new TestNode("node");
        var peer = new EchoProcess(transport, 0)) {
      Link link = node.network.getLink(peer.address, transport);
      link.sendMessage(createMessage(0, 32_768));
      node.expectMessage(createMessage(0, 32_768));

      peer.sendSignal("STOP");
      node.silentLinks.clear();
      IntStream.range(1, 200).forEach(index -> link.sendMessage(createMessage(index, 32_768)));
      assertThat(takeElement(node.silentLinks)).isSameAs(link);
      peer.sendSignal("CONT");

      for (int index = 1; index < 200; index++) {
        node.expectMessage(createMessage(index, 32_768));
      }
      assertThat(node.failures).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shm", "tcp"})
  void deliversNothingToAnotherIncarnation(String transport) throws Exception {
    try (var node = new TestNode("node");
        var peer = new TestNode("peer")) {
      NodeAddress current = peer.getAddress();
      Link link =
          node.network.getLink(
              new NodeAddress(
                  current.id(),
                  current.incarnation() - 1,
                  current.hostLabel(),
                  current.endpoints()),
              transport);

      link.sendMessage(createMessage(0, 16));

      assertThat(takeElement(node.failures)).isEqualTo(new TestNode.LinkFailure(link, true));
      assertThat(peer.messages).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shm", Network.AUTO_TRANSPORT})
  void usesTcpIfThePeersSocketFileWasDeleted(String transport) throws Exception {
    try (var node = new TestNode("node");
        var peer = new TestNode("peer")) {
      Files.delete(Path.of(peer.getAddress().endpoints().get("shm")));
      Link link = node.network.getLink(peer.getAddress(), transport);
      link.sendMessage(createMessage(0, 100_000));
      peer.expectMessage(createMessage(0, 100_000));
      assertThat(link.getTransportName()).isEqualTo("tcp");
      assertThat(node.failures).isEmpty();
    }
  }

  @Test
  void usesTcpIfThePeerCannotListenOnSharedMemory() throws Exception {
    NodeAddress address;
    try (var former = new TestNode("peer")) {
      address = former.getAddress();
    }
    // The next node cannot replace a directory that has an entry.
    Path socketFile = Path.of(address.endpoints().get("shm"));
    Path entry = Files.createDirectories(socketFile.resolve("entry"));
    try (var peer = new TestNode("peer", TestNode.getTcpPort(address), TestNode.SECRET);
        var node = new TestNode("node")) {
      Link link = node.network.getLink(peer.getAddress(), "shm");
      link.sendMessage(createMessage(0, 16));
      peer.expectMessage(createMessage(0, 16));
      assertThat(link.getTransportName()).isEqualTo("tcp");
    } finally {
      Files.delete(entry);
      Files.delete(socketFile);
    }
  }

  @Test
  void reachesARestartedPeerThroughIncarnationZero() throws Exception {
    try (var node = new TestNode("node");
        var first = new EchoProcess("tcp", 0)) {
      var anyIncarnation =
          new NodeAddress(
              first.address.id(), 0, "", Map.of("tcp", first.address.endpoints().get("tcp")));
      node.network
          .getLink(anyIncarnation, Network.AUTO_TRANSPORT)
          .sendMessage(createMessage(0, 16));
      node.expectMessage(createMessage(0, 16));
      first.killProcess();
      assertThat(takeElement(node.failures).processEnded()).isTrue();

      try (var _ = new EchoProcess("tcp", TestNode.getTcpPort(first.address))) {
        node.network
            .getLink(anyIncarnation, Network.AUTO_TRANSPORT)
            .sendMessage(createMessage(1, 16));
        node.expectMessage(createMessage(1, 16));
      }
    }
  }
}

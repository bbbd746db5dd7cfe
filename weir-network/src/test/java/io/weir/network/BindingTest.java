package io.weir.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class BindingTest {
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @Test
  void advertisesAnotherAddressThanItsSocketHas() throws Exception {
    var advertised = InetSocketAddress.createUnresolved("worker.example", 7410);
    try (var node = new TestNode("a", new Binding(LOOPBACK, advertised, false))) {
      assertThat(node.getAddress().endpoints()).isEqualTo(Map.of("tcp", "worker.example:7410"));
    }
  }

  @Test
  void usesTcpWithinAHostUnlessBothSidesShareMemory() throws Exception {
    try (var isolated = new TestNode("a", new Binding(LOOPBACK, LOOPBACK, false));
        var other = new TestNode("b")) {
      checkTcpLink(isolated, other);
      checkTcpLink(other, isolated);
    }
  }

  private static void checkTcpLink(TestNode sender, TestNode receiver) throws InterruptedException {
    Link link = sender.network.getLink(receiver.getAddress(), Network.AUTO_TRANSPORT);
    link.sendMessage(TestNode.createMessage(1, 100));
    receiver.expectMessage(TestNode.createMessage(1, 100));
    assertThat(link.getTransportName()).isEqualTo("tcp");
  }
}

package io.weir.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@Tag("process")
final class DescriptorLimitTest {
  private static final int MAX_DESCRIPTOR_COUNT = 100;

  @Test
  void waitsForAFreeDescriptorWithoutSpinning() throws Exception {
    var sockets = new ArrayList<Socket>();
    try (var peer = new EchoProcess("tcp", 0, "ulimit -n " + MAX_DESCRIPTOR_COUNT + "; ")) {
      // The peer needs descriptors to load the classes that handle a connection.
      try (var socket =
          new Socket(InetAddress.getLoopbackAddress(), TestNode.getTcpPort(peer.address))) {
        Thread.sleep(1000);
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      }
      for (int index = 0; index < MAX_DESCRIPTOR_COUNT; index++) {
        sockets.add(
            new Socket(InetAddress.getLoopbackAddress(), TestNode.getTcpPort(peer.address)));
      }
      Thread.sleep(1000);
      Duration startCpuTime = peer.getCpuTime();
      Thread.sleep(4000);
      assertThat(peer.getCpuTime().minus(startCpuTime)).isLessThan(Duration.ofSeconds(1));

      for (Socket socket : sockets) {
        socket.shutdownOutput();
      }
      // The peer closes the last connection only after it has accepted it.
      sockets.getLast().setSoTimeout(30_000);
      sockets.getLast().getInputStream().readAllBytes();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}

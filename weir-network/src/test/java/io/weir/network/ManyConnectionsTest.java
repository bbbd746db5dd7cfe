package io.weir.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class ManyConnectionsTest {
  private static final int CONNECTION_COUNT = 600;
  private static final int MESSAGE_COUNT = 50;

  /** A commit passes the leader's network thread four times. */
  @Test
  void coordinatorSleepsOnlyInItsSelector() throws Exception {
    var sockets = new ArrayList<Socket>();
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    BlockingQueue<Long> sleepCounts = new LinkedBlockingQueue<>();
    try (var coordinator = new NodeNetwork("coordinator", "host", address, TestNode.SECRET, false);
        var worker = new TestNode("worker")) {
      coordinator.setReceiver(Network.JOB_PROTOCOL, (_, _) -> sleepCounts.add(countSleeps()));
      coordinator.startNetwork();
      int port = TestNode.getTcpPort(coordinator.getLocalAddress());
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
      }
      Thread.sleep(2 * Network.TICK_MILLIS);

      Link link = worker.network.getLink(coordinator.getLocalAddress(), "tcp");
      var counts = new ArrayList<Long>();
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        link.sendMessage(TestNode.createMessage(index, 1));
        counts.add(TestNode.takeElement(sleepCounts));
      }
      // A contended lock counts as a sleep too.
      assertThat(counts.getLast() - counts.getFirst()).isLessThan(MESSAGE_COUNT / 2);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static long countSleeps() {
    return ManagementFactory.getThreadMXBean()
        .getThreadInfo(Thread.currentThread().threadId())
        .getWaitedCount();
  }
}

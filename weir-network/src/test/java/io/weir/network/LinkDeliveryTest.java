package io.weir.network;

import static io.weir.network.TestNode.createMessage;
import static io.weir.network.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.protocol.net.Link;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkDeliveryTest {
  private TestNode sender;
  private TestNode receiver;

  @BeforeEach
  void startNodes() throws IOException {
    sender = new TestNode("sender");
    receiver = new TestNode("receiver");
  }

  @AfterEach
  void closeNodes() {
    sender.close();
    receiver.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"local", "shm", "tcp"})
  void deliversMessagesOfAllSizesInOrder(String transport) throws InterruptedException {
    var random = new SplittableRandom(1);
    var expected = new ArrayList<byte[]>();
    for (int index = 0; index < 2000; index++) {
      expected.add(createMessage(index, 1 + random.nextInt(1 << random.nextInt(18))));
    }
    for (int length = 128 * 1024 - 10; length <= 128 * 1024 + 2; length++) {
      expected.add(createMessage(length, length));
    }
    expected.add(createMessage(0, Connection.MAX_MESSAGE_BYTES));
    expected.add(createMessage(0, 1));

    expected.forEach(openLink(transport)::sendMessage);

    for (byte[] message : expected) {
      getDestination(transport).expectMessage(message);
    }
    assertThat(sender.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"local", "shm", "tcp"})
  void keepsTheOrderOfEachSendingThread(String transport) throws InterruptedException {
    int threadCount = 4;
    int messageCount = 20_000;
    startThreads(
        threadCount,
        threadIndex -> {
          for (int sequence = 0; sequence < messageCount; sequence++) {
            openLink(transport)
                .sendMessage(
                    ByteBuffer.allocate(9)
                        .put(Network.JOB_PROTOCOL)
                        .putInt(threadIndex)
                        .putInt(sequence)
                        .array());
          }
        });

    var nextSequences = new int[threadCount];
    for (int index = 0; index < threadCount * messageCount; index++) {
      ByteBuffer message = ByteBuffer.wrap(takeElement(getDestination(transport).messages));
      assertThat(message.getInt(5)).isEqualTo(nextSequences[message.getInt(1)]++);
    }
  }

  /** The messages exceed the ring, so that senders and the network thread share the writing. */
  @ParameterizedTest
  @ValueSource(strings = {"shm", "tcp"})
  void keepsTheOrderOfBufferedAndSentMessagesOfEachThread(String transport)
      throws InterruptedException {
    int threadCount = 4;
    int messageCount = 1000;
    Link link = openLink(transport);
    link.sendMessage(createMessage(0, 16));
    receiver.expectMessage(createMessage(0, 16));
    startThreads(
        threadCount,
        threadIndex -> {
          for (int sequence = 0; sequence < messageCount; sequence++) {
            if (sequence % 50 == threadIndex) {
              link.sendMessage(createThreadMessage(threadIndex, sequence));
            } else {
              link.bufferMessage(createThreadMessage(threadIndex, sequence));
            }
          }
          link.flushMessages();
        });

    var nextSequences = new int[threadCount];
    for (int index = 0; index < threadCount * messageCount; index++) {
      byte[] message = takeElement(receiver.messages);
      byte[] expected = createThreadMessage(message[1], nextSequences[message[1]]++);
      assertThat(Arrays.mismatch(message, expected)).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shm", "tcp"})
  void deliversABufferedMessageWithoutFurtherCalls(String transport) throws InterruptedException {
    for (int index = 0; index < 2; index++) {
      openLink(transport).bufferMessage(createMessage(index, 4096));
      receiver.expectMessage(createMessage(index, 4096));
    }
  }

  /** Waiting for the network's tick instead would take over 8 minutes. */
  @ParameterizedTest
  @ValueSource(strings = {"shm", "tcp"})
  @Timeout(60)
  void deliversBufferedMessagesOnAFlush(String transport) throws InterruptedException {
    for (int index = 0; index < 2000; index++) {
      openLink(transport).bufferMessage(createMessage(index, 4096));
      openLink(transport).flushMessages();
      receiver.expectMessage(createMessage(index, 4096));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shm", "tcp"})
  void wakesAnIdleReceiverForEachMessage(String transport) throws InterruptedException {
    receiver.network.setReceiver(
        Network.JOB_PROTOCOL,
        (origin, message) -> receiver.network.getLink(origin, transport).sendMessage(message));
    for (int index = 0; index < 2000; index++) {
      byte[] message = createMessage(index, 16);
      openLink(transport).sendMessage(message);
      sender.expectMessage(message);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"shm", "tcp"})
  void rejectsAMessageAboveTheLimit(String transport) {
    assertThatThrownBy(
            () -> openLink(transport).sendMessage(new byte[Connection.MAX_MESSAGE_BYTES + 1]))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("16777217");
  }

  @Test
  void selectsTheTransportByPlacement() {
    NodeAddress sameHost = receiver.getAddress();
    var otherHost = new NodeAddress("remote", 1, "other-host", sameHost.endpoints());

    assertThat(List.of(sender.getAddress(), sameHost, otherHost))
        .extracting(peer -> sender.network.getLink(peer, Network.AUTO_TRANSPORT).getTransportName())
        .containsExactly("local", "shm", "tcp");
  }

  @Test
  void leavesNoSharedMemoryFiles() throws Exception {
    Path socketFile = Path.of(receiver.getAddress().endpoints().get("shm"));
    openLink("shm").sendMessage(createMessage(0, 16));
    receiver.expectMessage(createMessage(0, 16));
    assertThat(listFilesWithPrefix(socketFile)).containsExactly(socketFile);

    closeNodes();

    assertThat(listFilesWithPrefix(socketFile)).isEmpty();
  }

  private static void startThreads(int threadCount, IntConsumer action) {
    IntStream.range(0, threadCount)
        .forEach(index -> Thread.ofPlatform().daemon().start(() -> action.accept(index)));
  }

  private static byte[] createThreadMessage(int threadIndex, int sequence) {
    byte[] message = createMessage(sequence, 2 + sequence * 7919 % 20_000);
    message[1] = (byte) threadIndex;
    return message;
  }

  private static List<Path> listFilesWithPrefix(Path prefix) throws IOException {
    try (var files = Files.list(prefix.getParent())) {
      return files.filter(file -> file.toString().startsWith(prefix.toString())).toList();
    }
  }

  private TestNode getDestination(String transport) {
    return transport.equals("local") ? sender : receiver;
  }

  private Link openLink(String transport) {
    return sender.network.getLink(getDestination(transport).getAddress(), transport);
  }
}

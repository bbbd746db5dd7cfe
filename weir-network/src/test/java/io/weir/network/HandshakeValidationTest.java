package io.weir.network;

import static io.weir.network.TestNode.createMessage;
import static io.weir.network.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.net.Link;
import io.weir.protocol.net.NodeAddress;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeValidationTest {
  private static final Handshake HELLO = new Handshake.Hello("nonce");

  private TestNode node;

  @BeforeEach
  void startNode() throws IOException {
    node = new TestNode("node");
  }

  @AfterEach
  void closeNode() {
    node.close();
  }

  @Test
  void rejectsANodeWithAnotherSecret() throws Exception {
    try (var other = new TestNode("other", 0, new ClusterSecret(ClusterSecret.generateText()))) {
      Link link = other.network.getLink(node.getAddress(), "tcp");
      link.sendMessage(createMessage(1, 16));
      assertThat(takeElement(other.silentLinks)).isSameAs(link);
    }
    assertOnlyAuthenticatedDelivery();
  }

  /** The greeting of releases up to 0.3.0 starts with the byte 1. */
  @ParameterizedTest
  @ValueSource(bytes = {1, Byte.MAX_VALUE})
  void rejectsANodeOfAnUnsupportedFormatVersion(byte version) throws Exception {
    byte[] frame = Handshake.CODEC.toBytes(HELLO);
    frame[0] = version;
    try (Socket socket = openSocket()) {
      writeFrame(socket, frame);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void rejectsTheNodesOwnProof() throws Exception {
    try (Socket first = openSocket();
        Socket second = openSocket()) {
      String nonce = requestChallenge(first, HELLO).nonce();
      String proof = requestChallenge(second, new Handshake.Hello(nonce)).proof();

      writeFrame(first, Handshake.CODEC.toBytes(new Handshake.Resume(proof, node.getAddress(), 1)));

      assertThat(first.getInputStream().read()).isEqualTo(-1);
    }
    assertOnlyAuthenticatedDelivery();
  }

  @Test
  void acceptsOnlyAProofThatNamesThisProcess() throws Exception {
    long incarnation = node.getAddress().incarnation();
    assertThat(isProofAccepted("node", incarnation)).isTrue();
    assertThat(isProofAccepted("other", incarnation)).isFalse();
    assertThat(isProofAccepted("node", incarnation - 1)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 4097, Integer.MAX_VALUE})
  void closesAConnectionWithAnInvalidFrameLength(int frameLength) throws Exception {
    try (Socket socket = openSocket()) {
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(Integer.BYTES).putInt(frameLength).array());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertOnlyAuthenticatedDelivery();
  }

  @Test
  void decodesMutatedFramesOrThrowsIoException() {
    var random = new SplittableRandom(1);
    int rejectedCount = 0;
    for (int index = 0; index < 100_000; index++) {
      byte[] frame = createMutatedFrame(random);
      try {
        assertThat(Connection.decodeHandshake(frame))
            .as(() -> HexFormat.of().formatHex(frame))
            .isNotNull();
      } catch (IOException _) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isPositive();
  }

  @Test
  void keepsServingAfterMutatedFrames() throws Exception {
    var random = new SplittableRandom(2);
    for (int index = 0; index < 1000; index++) {
      try (Socket socket = openSocket()) {
        if (random.nextBoolean()) {
          requestChallenge(socket, HELLO);
        }
        writeFrame(socket, createMutatedFrame(random));
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      }
    }
    assertOnlyAuthenticatedDelivery();
  }

  private boolean isProofAccepted(String acceptorId, long incarnation) throws IOException {
    try (Socket socket = openSocket()) {
      String nonce = requestChallenge(socket, HELLO).nonce();
      String proof =
          TestNode.SECRET.createProof(
              Handshake.describeProof(Handshake.CONNECTOR, acceptorId, incarnation, nonce));
      writeFrame(
          socket, Handshake.CODEC.toBytes(new Handshake.Resume(proof, node.getAddress(), 1)));
      return socket.getInputStream().read() >= 0;
    }
  }

  private byte[] createMutatedFrame(SplittableRandom random) {
    var sender = new NodeAddress("sender", 1, "host", Map.of("tcp", "endpoint"));
    List<Handshake> templates =
        List.of(
            HELLO,
            new Handshake.Challenge("nonce", "proof", "node", 1),
            new Handshake.Resume("proof", sender, 1),
            new Handshake.Received(1));
    byte[] frame = Handshake.CODEC.toBytes(templates.get(random.nextInt(templates.size())));
    for (int count = random.nextInt(4); count > 0; count--) {
      int start = random.nextInt(frame.length);
      int end = Math.min(frame.length, start + 1 + random.nextInt(5));
      Arrays.fill(
          frame,
          start,
          end,
          (byte) (random.nextBoolean() ? random.nextInt(-1, 3) : random.nextInt()));
    }
    return random.nextBoolean() ? frame : Arrays.copyOf(frame, random.nextInt(frame.length + 8));
  }

  private void assertOnlyAuthenticatedDelivery() throws Exception {
    try (var member = new TestNode("member")) {
      member.network.getLink(node.getAddress(), "tcp").sendMessage(createMessage(0, 16));
      node.expectMessage(createMessage(0, 16));
    }
    assertThat(node.messages).isEmpty();
  }

  private Socket openSocket() throws IOException {
    var socket =
        new Socket(InetAddress.getLoopbackAddress(), TestNode.getTcpPort(node.getAddress()));
    socket.setSoTimeout(30_000);
    return socket;
  }

  private static Handshake.Challenge requestChallenge(Socket socket, Handshake hello)
      throws IOException {
    writeFrame(socket, Handshake.CODEC.toBytes(hello));
    var input = new DataInputStream(socket.getInputStream());
    return (Handshake.Challenge) Connection.decodeHandshake(input.readNBytes(input.readInt()));
  }

  private static void writeFrame(Socket socket, byte[] frame) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + frame.length)
                .putInt(frame.length)
                .put(frame)
                .array());
  }
}

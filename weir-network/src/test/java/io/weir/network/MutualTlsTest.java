package io.weir.network;

import static io.weir.network.TestNode.createMessage;
import static io.weir.network.TestNode.takeElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.network.tls.ClusterKeyStore;
import io.weir.protocol.net.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MutualTlsTest {
  private static final String PASSWORD = "a-password-used-only-by-tests";

  @TempDir static Path directory;
  private static Path keyStoreFile;
  private static SSLContext context;

  private TestNode receiver;

  @BeforeAll
  static void createKeyStore() throws Exception {
    keyStoreFile = directory.resolve("cluster.p12");
    ClusterKeyStore.createKeyStore(keyStoreFile, PASSWORD);
    context = ClusterKeyStore.loadContext(keyStoreFile, PASSWORD);
  }

  @BeforeEach
  void startReceiver() throws IOException {
    receiver = new TestNode("receiver", 0, TestNode.SECRET, context);
  }

  @AfterEach
  void closeReceiver() {
    receiver.close();
  }

  @Test
  void deliversOnceEachAcrossResetsInsideRecords() throws Exception {
    try (var sender = new TestNode("sender", 0, TestNode.SECRET, context);
        var proxy = new FaultProxy(receiver.getAddress())) {
      var offsets = new Random(1);
      proxy.resetOffsets = () -> 1 + offsets.nextInt(offsets.nextInt(4) == 0 ? 2000 : 500_000);
      Link link = sender.network.getLink(proxy.getAddress(), "tcp");

      IntStream.range(0, 200).forEach(index -> link.sendMessage(createMessage(index, 30_000)));

      for (int index = 0; index < 200; index++) {
        receiver.expectMessage(createMessage(index, 30_000));
      }
      assertThat(proxy.connectionCount).hasValueGreaterThan(10);
    }
  }

  @Test
  void rejectsSendersWithoutTheClusterKey() throws Exception {
    Path otherFile = directory.resolve("other.p12");
    ClusterKeyStore.createKeyStore(otherFile, PASSWORD);
    SSLContext otherKey = ClusterKeyStore.loadContext(otherFile, PASSWORD);

    for (SSLContext senderContext : Arrays.asList(null, otherKey, createContextWithoutKey())) {
      try (var sender = new TestNode("sender", 0, TestNode.SECRET, senderContext)) {
        Link link = sender.network.getLink(receiver.getAddress(), "tcp");
        link.sendMessage(createMessage(1, 16));
        assertThat(takeElement(sender.silentLinks)).isSameAs(link);
      }
    }

    assertOnlyAuthenticatedDelivery();
  }

  /** Each pair of neighbouring rounds must connect, and the first and the last state must not. */
  @Test
  void connectsTheNodesOfConsecutiveRotationRounds() throws Exception {
    Path newFile = directory.resolve("new.p12");
    ClusterKeyStore.createKeyStore(newFile, PASSWORD);
    String oldText = ClusterSecret.generateText();
    String newText = ClusterSecret.generateText();
    List<ClusterSecret> secrets =
        List.of(
            new ClusterSecret(oldText),
            new ClusterSecret(oldText, new ClusterSecret(newText)),
            new ClusterSecret(newText, new ClusterSecret(oldText)),
            new ClusterSecret(newText));
    List<SSLContext> contexts =
        List.of(
            context,
            ClusterKeyStore.loadContext(keyStoreFile, PASSWORD, exportCertificate(newFile)),
            ClusterKeyStore.loadContext(newFile, PASSWORD, exportCertificate(keyStoreFile)),
            ClusterKeyStore.loadContext(newFile, PASSWORD));
    for (int round = 1; round <= 3; round++) {
      try (var earlier =
              new TestNode(
                  "a", 0, secrets.get(round - 1).deriveSecret("x"), contexts.get(round - 1));
          var later =
              new TestNode("b", 0, secrets.get(round).deriveSecret("x"), contexts.get(round))) {
        earlier.network.getLink(later.getAddress(), "tcp").sendMessage(createMessage(0, 16));
        later.network.getLink(earlier.getAddress(), "tcp").sendMessage(createMessage(1, 16));
        later.expectMessage(createMessage(0, 16));
        earlier.expectMessage(createMessage(1, 16));
      }
    }
    try (var rotated = new TestNode("rotated", 0, secrets.getLast(), contexts.getLast());
        var oldSecret = new TestNode("a", 0, secrets.getFirst(), contexts.getLast());
        var oldKey = new TestNode("b", 0, secrets.getLast(), contexts.get(1))) {
      for (TestNode sender : List.of(oldSecret, oldKey)) {
        Link link = sender.network.getLink(rotated.getAddress(), "tcp");
        link.sendMessage(createMessage(1, 16));
        assertThat(takeElement(sender.silentLinks)).isSameAs(link);
      }
      assertThat(rotated.messages).isEmpty();
    }
  }

  private static Path exportCertificate(Path keyStore) throws IOException {
    return Files.writeString(
        Path.of(keyStore + ".pem"), ClusterKeyStore.exportCertificate(keyStore, PASSWORD));
  }

  @Test
  void keepsServingAfterMutatedClientHellos() throws Exception {
    var random = new SplittableRandom(1);
    for (int index = 0; index < 300; index++) {
      byte[] hello = createClientHello();
      for (int count = 1 + random.nextInt(4); count > 0; count--) {
        hello[random.nextInt(random.nextBoolean() ? 12 : hello.length)] = (byte) random.nextInt();
      }
      try (var socket =
          new Socket(
              InetAddress.getLoopbackAddress(), TestNode.getTcpPort(receiver.getAddress()))) {
        socket.getOutputStream().write(hello);
      }
    }

    assertOnlyAuthenticatedDelivery();
  }

  @Test
  void protectsTheKeyStoreFile() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keyStoreFile)))
        .isEqualTo("rw-------");
    assertThatThrownBy(() -> ClusterKeyStore.createKeyStore(keyStoreFile, PASSWORD))
        .hasMessageContaining("already exists");
    assertThatThrownBy(() -> ClusterKeyStore.loadContext(keyStoreFile, "another-text"))
        .hasMessageContaining("password was incorrect")
        .hasMessageNotContaining("another-text");
  }

  private void assertOnlyAuthenticatedDelivery() throws Exception {
    try (var member = new TestNode("member", 0, TestNode.SECRET, context)) {
      member.network.getLink(receiver.getAddress(), "tcp").sendMessage(createMessage(0, 16));
      receiver.expectMessage(createMessage(0, 16));
    }
    assertThat(receiver.messages).isEmpty();
  }

  private static byte[] createClientHello() throws IOException {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer output = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), output);
    return Arrays.copyOf(output.array(), output.position());
  }

  private static SSLContext createContextWithoutKey() throws Exception {
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray()));
    SSLContext withoutKey = SSLContext.getInstance("TLSv1.3");
    withoutKey.init(null, trust.getTrustManagers(), null);
    return withoutKey;
  }
}

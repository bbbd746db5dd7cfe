package io.weir.connector.kafka.client;

import static io.weir.connector.kafka.TestSettings.unwrapSettings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.connector.kafka.FakeBroker;
import io.weir.connector.kafka.KafkaSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.memory.SimpleMemoryPool;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("process")
final class BootstrapAddressTest {
  private static final byte[] TLS_ALERT = HexFormat.of().parseHex("15030300020250");

  /** Runs in its own JVM, since a JVM chooses its name service once. */
  static final class PartitionCountClient {
    static void main(String[] arguments) throws IOException {
      var settings = KafkaSettings.fromParameters(Map.of("bootstrap-servers", arguments[0]));
      System.exit(BrokerClient.fetchPartitionCount(unwrapSettings(settings), FakeBroker.TOPIC));
    }
  }

  @Test
  void triesEachAddressOfAName(@TempDir Path directory) throws Exception {
    Path hosts = directory.resolve("hosts");
    Files.writeString(hosts, "127.0.0.2 kafka.test\n127.0.0.1 kafka.test\n");
    try (var broker = new FakeBroker(1)) {
      broker.partitionCount = 7;
      Process client =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Djdk.net.hosts.file=" + hosts,
                  "-cp",
                  System.getProperty("java.class.path"),
                  PartitionCountClient.class.getName(),
                  "kafka.test:" + broker.node.port())
              .redirectErrorStream(true)
              .start();
      String output = client.inputReader().readAllAsString();
      assertThat(client.waitFor()).as(output).isEqualTo(7);
    }
  }

  @Test
  void allocatesNoBufferForATlsAlert() throws IOException {
    var maxBytes = new AtomicInteger();
    var pool =
        new SimpleMemoryPool(Long.MAX_VALUE, Integer.MAX_VALUE, false, null) {
          @Override
          public ByteBuffer tryAllocate(int sizeBytes) {
            maxBytes.accumulateAndGet(sizeBytes, Math::max);
            return ByteBuffer.allocate(Math.min(sizeBytes, 1024));
          }
        };
    try (var server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        var client =
            new BrokerClient(
                ClientSettings.fromParameters(
                    Map.of("bootstrap-servers", "127.0.0.1:" + server.getLocalPort())),
                pool)) {
      Thread.ofPlatform().daemon().start(() -> sendAlert(server));

      assertThatIOException()
          .isThrownBy(() -> client.fetchLeaders("topic"))
          .withMessageContaining("kafka.security.protocol");
      Thread.ofPlatform().daemon().start(() -> sendAlert(server));
      var broker = new Node(1, "127.0.0.1", server.getLocalPort());
      assertThatIOException()
          .isThrownBy(
              () ->
                  client.sendRequest(
                      broker, LogRequests.createFetch("topic", Map.of(0, 0L), 0, 1)));
      assertThat(maxBytes).hasValue(0);
    }
  }

  private static void sendAlert(ServerSocket server) {
    try (Socket socket = server.accept()) {
      socket.getOutputStream().write(TLS_ALERT);
      var _ = socket.getInputStream().readAllBytes();
    } catch (IOException _) {
      // The client has disconnected.
    }
  }
}

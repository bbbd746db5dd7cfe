package io.weir.network;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.network.transport.ShmTransport;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** A child JVM whose node returns each message to its sender. */
final class EchoProcess implements AutoCloseable {
  private static final String NODE_ID = "echo";

  final NodeAddress address;
  private final Process process;

  /**
   * Starts the process on {@code port}, or on any free port for 0. It replies over {@code
   * transport}.
   */
  EchoProcess(String transport, int port) throws IOException {
    this(transport, port, "");
  }

  /** Runs {@code shellPrefix} in the shell that the process replaces. */
  EchoProcess(String transport, int port, String shellPrefix) throws IOException {
    String launcher = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    process =
        new ProcessBuilder(
                "sh",
                "-c",
                shellPrefix + "exec \"$0\" \"$@\"",
                launcher,
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                EchoProcess.class.getName(),
                transport,
                Integer.toString(port))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String[] fields =
        requireNonNull(process.inputReader().readLine(), "the child process printed no address")
            .split(" ", -1);
    address =
        new NodeAddress(
            NODE_ID, Long.parseLong(fields[0]), "host", Map.of("tcp", fields[1], "shm", fields[2]));
  }

  /** Prints the node's address and runs until standard input ends. */
  public static void main(String[] arguments) throws IOException {
    try (var node = new TestNode(NODE_ID, Integer.parseInt(arguments[1]), TestNode.SECRET)) {
      node.network.setReceiver(
          Network.JOB_PROTOCOL,
          (origin, message) -> node.network.getLink(origin, arguments[0]).sendMessage(message));
      NodeAddress local = node.getAddress();
      System.out.println(
          local.incarnation()
              + " "
              + local.endpoints().get("tcp")
              + " "
              + local.endpoints().get("shm"));
      System.in.readAllBytes();
    }
  }

  void sendSignal(String signalName) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid())
                .start()
                .waitFor())
        .isZero();
  }

  Duration getCpuTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  void killProcess() {
    // For an ended process whose pid was reused, onExit would wait for the new owner.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  @Override
  public void close() throws IOException {
    killProcess();
    ShmTransport.deleteFiles(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), TestNode.getTcpPort(address)));
  }
}

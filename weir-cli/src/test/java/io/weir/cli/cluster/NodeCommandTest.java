package io.weir.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeCommandTest {
  private static final String EXIT_MESSAGE = "coordinator-2 ended at startup: fatal error";

  @TempDir Path directory;

  @Test
  void reportsACoordinatorThatEndsAtItsFirstHeartbeatAfterCatchingUp() throws IOException {
    LocalNode node = createNode();
    var exitNanos = new AtomicLong(Long.MAX_VALUE);
    assertThatIOException()
        .isThrownBy(
            () ->
                NodeCommand.waitUntilStable(
                    node,
                    () -> System.nanoTime() < exitNanos.get(),
                    () -> {
                      exitNanos.set(System.nanoTime() + Duration.ofMillis(1500).toNanos());
                      return true;
                    }))
        .withMessage(EXIT_MESSAGE);
  }

  @Test
  void reportsACoordinatorThatEndsBeforeCatchingUp() throws IOException {
    LocalNode node = createNode();
    var running = new AtomicBoolean(true);
    assertThatIOException()
        .isThrownBy(
            () ->
                NodeCommand.waitUntilStable(
                    node,
                    running::get,
                    () -> {
                      running.set(false);
                      return false;
                    }))
        .withMessage(EXIT_MESSAGE);
  }

  private LocalNode createNode() throws IOException {
    var node =
        new LocalNode(
            directory,
            "coordinator-2",
            "coordinator",
            null,
            InetAddress.getLoopbackAddress(),
            0,
            List.of(),
            List.of());
    Files.createDirectories(node.getLogFile().getParent());
    Files.writeString(node.getLogFile(), "fatal error\n");
    return node;
  }
}

package io.weir.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.weir.protocol.concurrent.ThreadScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProcessPriorityTest {
  /** Prints its autogroup before and after the first use of the priority scheduler. */
  static final class Worker {
    private Worker() {}

    static void main() throws IOException {
      Path file = Path.of("/proc/self/autogroup");
      try (var scheduler = new ThreadScheduler("worker", 1)) {
        var restored = scheduler.getPriorityUse().thenRun(ProcessPriority::restorePriority);
        System.out.print(Files.readString(file));
        var _ = scheduler.getPriorityScheduler();
        restored.toCompletableFuture().join();
        System.out.print(Files.readString(file));
      }
    }
  }

  @Test
  void restoresThePriorityForADeclaredRegion() throws IOException {
    var command = new ArrayList<>(List.of("setsid", "--wait"));
    command.addAll(ProcessPriority.LOW_PRIORITY_PREFIX);
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Worker.class.getName()));
    List<String> lines;
    try (var reader = new ProcessBuilder(command).start().inputReader()) {
      lines = reader.lines().toList();
    }

    assumeTrue(Files.exists(Path.of("/proc/self/autogroup")), "the kernel has no autogroups");
    assertThat(lines).hasSize(2);
    assumeTrue(lines.getFirst().endsWith("nice 19"), "the kernel refused the lower priority");
    assertThat(lines.getLast()).endsWith("nice 0");
  }
}

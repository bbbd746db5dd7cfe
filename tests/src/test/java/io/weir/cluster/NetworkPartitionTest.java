package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the audit's network partitions, in a process that has a private network namespace. */
@Tag("process")
final class NetworkPartitionTest {
  private static final long TIMEOUT_MINUTES = 15;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsTheOutputExactWhileAnIsolatedRackReturns() throws IOException, InterruptedException {
    assumeTrue(
        runInNamespace(
                "sh",
                "-c",
                "ip link add type bridge && ip link add type veth && unshare --net nsenter --net --target $$ true")
            == 0,
        "this test needs the program ip, and the permission to create network namespaces");

    int exitCode =
        runInNamespace(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx1g",
            "-XX:+UseSerialGC",
            "--enable-native-access=ALL-UNNAMED",
            "-Dweir.root=" + TestCluster.ROOT,
            "-cp",
            "%1$s/benchmarks/tools/audit/target/audit.jar:%1$s/weir-cli/target/lib/*"
                .formatted(TestCluster.ROOT),
            "io.weir.audit.Main",
            "partitions",
            "--directory=" + directory.resolve("audit"),
            "--kinds=RACK",
            "--faults=1",
            "--rate=500");

    String report = Files.readString(directory.resolve("output.log"));
    assertThat(exitCode).as(report).isZero();
    assertThat(report).contains("P2 a record is no duplicate", "P5 nothing");
  }

  private int runInNamespace(String... arguments) throws IOException, InterruptedException {
    var command =
        new ArrayList<>(
            List.of("sh", "-c", "PATH=$PATH:/usr/sbin:/sbin exec unshare \"$@\"", "sh", "--net"));
    if (!System.getProperty("user.name").equals("root")) {
      command.add("--map-root-user");
    }
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile())
            .start();
    try {
      assertThat(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES))
          .as("the end of %s", command)
          .isTrue();
      return process.exitValue();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }
}

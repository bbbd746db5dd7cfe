package io.weir.cli.cluster;

import io.weir.cli.Main;
import io.weir.cli.process.ErrorFile;
import io.weir.cli.process.LogRotation;
import io.weir.cli.process.ProcessPriority;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One node's process on this machine.
 *
 * @param zone null if the cluster has no zones
 */
record LocalNode(
    Path root,
    String id,
    String role,
    @Nullable String zone,
    InetAddress host,
    int port,
    List<String> jvmOptions,
    List<String> arguments) {
  Path getDataDirectory() {
    return root.resolve("nodes").resolve(id);
  }

  Path getLogFile() {
    return root.resolve("logs").resolve(id + ".log");
  }

  @Nullable String getHttpUrl() {
    return role.equals("coordinator") ? "http://127.0.0.1:" + (port + 1) : null;
  }

  List<Integer> listPorts() {
    return getHttpUrl() == null ? List.of(port) : List.of(port, port + 1);
  }

  @Nullable Long readPid() {
    try {
      return Long.valueOf(Files.readString(getPidFile()).strip());
    } catch (IOException | NumberFormatException _) {
      return null;
    }
  }

  /** Returns the running process, having checked that its pid has not been reused. */
  Optional<ProcessHandle> findProcess() {
    return Optional.ofNullable(readPid())
        .flatMap(ProcessHandle::of)
        .filter(process -> process.info().commandLine().orElse("").contains(getMarker()));
  }

  /** Returns the error message, with the log's last lines, for a process that did not stay up. */
  String describeExit() throws IOException {
    List<String> log =
        new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
    return id
        + " ended at startup: "
        + String.join("\n", log.subList(Math.max(0, log.size() - 5), log.size()));
  }

  /** Starts the process in its own session, so that it outlives the terminal. */
  Process startProcess(boolean lowPriority) throws IOException {
    Files.createDirectories(getLogFile().getParent());
    Files.createDirectories(getPidFile().getParent());
    Files.createDirectories(getDataDirectory());
    var command = new ArrayList<String>();
    if (Files.isExecutable(Path.of("/usr/bin/setsid"))) {
      command.add("/usr/bin/setsid");
      command.addAll(lowPriority ? ProcessPriority.LOW_PRIORITY_PREFIX : List.of());
    }
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            getMarker().strip(),
            "-D" + LogRotation.FILE_PROPERTY + "=" + getLogFile()));
    command.addAll(jvmOptions);
    if (role.equals("worker")) {
      command.addAll(ErrorFile.getJvmOptions(getDataDirectory()));
    }
    Pattern.compile("\\s+")
        .splitAsStream(System.getenv().getOrDefault("WEIR_JAVA_OPTIONS", ""))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    command.addAll(
        List.of(
            Main.class.getName(),
            role,
            "run",
            "--id",
            id,
            "--data-directory",
            getDataDirectory().toString()));
    if (zone != null) {
      command.addAll(List.of("--zone", zone));
    }
    command.addAll(arguments);
    var builder =
        new ProcessBuilder(command)
            .directory(root.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    Files.writeString(getPidFile(), process.pid() + "\n");
    return process;
  }

  private String getMarker() {
    return "-Dweir.node=" + getDataDirectory() + " ";
  }

  private Path getPidFile() {
    return root.resolve("pids").resolve(id + ".pid");
  }
}

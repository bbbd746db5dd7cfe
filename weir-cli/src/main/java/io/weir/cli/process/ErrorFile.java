package io.weir.cli.process;

import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.AttemptId;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The file that a JVM writes when it crashes or has exhausted its heap. */
public record ErrorFile(String text) {
  private static final int MAX_STACK_TRACE_LENGTH = 8 * 1024;

  /**
   * Suspends the worker, which must commit nothing more, while another JVM reports the crash. The
   * JVM would split the command at a semicolon.
   */
  private static final String REPORT_COMMAND =
      "kill -STOP %p && /proc/%p/exe -Xmx64m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
          + " --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow"
          + " io.weir.cli.node.CrashReporter %p || true && kill -KILL %p";

  /** Returns the options that make a worker write the file and report it. */
  public static List<String> getJvmOptions(Path dataDirectory) {
    return List.of(
        "-XX:+CrashOnOutOfMemoryError",
        "-XX:-CreateCoredumpOnCrash",
        "-XX:ErrorFile="
            + dataDirectory.toAbsolutePath().toString().replace("%", "%%")
            + "/"
            + getName("%p"),
        "-XX:OnError=" + REPORT_COMMAND);
  }

  public static String getName(String pid) {
    return "hs_err_pid" + pid + ".log";
  }

  /** Returns null if another process has sent the fatal signal. */
  public ControlMessage.@Nullable CrashReport createReport(String workerId) {
    if (text.contains("(sent by kill)")) {
      return null;
    }
    String memory = findGroup("^#  fatal error: OutOfMemory encountered: (.*)");
    String signal = findGroup("^#  (SIG[A-Z]+) ");
    String cause =
        !memory.isEmpty()
            ? "java.lang.OutOfMemoryError: " + memory
            : "a crash of the JVM" + (signal.isEmpty() ? "" : " by " + signal);
    String frames = findGroup("^((?:Java|Native) frames:(?s:.*?))\\n\\n");
    if (!memory.isEmpty()) {
      // The JVM's own frames only report the failed allocation.
      frames = frames.replaceAll("(?m)^V .*\\n", "");
    }
    return new ControlMessage.CrashReport(
        workerId,
        AttemptId.parseThreadName(findGroup("^Current thread .*JavaThread \"(.*)\"")),
        List.of(),
        List.of(),
        !memory.isEmpty() || signal.isEmpty(),
        cause,
        frames.substring(0, Math.min(frames.length(), MAX_STACK_TRACE_LENGTH)));
  }

  private String findGroup(String pattern) {
    Matcher matcher = Pattern.compile(pattern, Pattern.MULTILINE).matcher(text);
    return matcher.find() ? matcher.group(1) : "";
  }
}

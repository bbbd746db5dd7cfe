package io.weir.cli.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The scheduling weight of a worker that shares its machine with many others. It starts low, and
 * becomes normal once the worker runs a declared region. The kernel's autogroups schedule each
 * session as a unit, whose nice value any user may set back to 0, unlike that of a thread.
 */
public final class ProcessPriority {
  /** Precedes the command of a process that has its own session. */
  public static final List<String> LOW_PRIORITY_PREFIX =
      List.of(
          "sh",
          "-c",
          "echo 19 2>/dev/null >/proc/self/autogroup; WEIR_LOW_PRIORITY=1 exec nice -n 19 \"$@\"",
          "sh");

  private static final Path AUTOGROUP_FILE = Path.of("/proc/self/autogroup");

  /** The kernel accepts one write in this time from all users without privileges together. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_WRITE_COUNT = 100;

  private ProcessPriority() {}

  /** Undoes {@link #LOW_PRIORITY_PREFIX}, if the kernel has autogroups. Blocks. */
  public static void restorePriority() {
    if (System.getenv("WEIR_LOW_PRIORITY") == null) {
      return;
    }
    for (int count = 0; count < MAX_WRITE_COUNT; count++) {
      try {
        Files.writeString(AUTOGROUP_FILE, "0");
        return;
      } catch (IOException _) {
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }
}

package io.weir.protocol.concurrent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sums the kernel's scheduler statistics of the event-loop threads. Unlike a task's busy time, they
 * tell the wait for a processor from a blocking call. Thread-safe.
 */
final class LoopTimeMeter {
  private record ThreadTimes(long runNanos, long waitNanos) {}

  private final Map<Thread, Path> pathsByThread = new ConcurrentHashMap<>();
  private Map<Thread, ThreadTimes> countedTimes = Map.of();
  private long runNanos;
  private long waitNanos;

  /** Runs the body of a thread, which counts until that returns. */
  void runThread(Runnable body) {
    try {
      pathsByThread.put(
          Thread.currentThread(), Path.of("/proc/thread-self/schedstat").toRealPath());
    } catch (IOException _) {
      // Only Linux has the file.
    }
    try {
      body.run();
    } finally {
      pathsByThread.remove(Thread.currentThread());
    }
  }

  /** Omits what a thread used between the previous call and its end. */
  synchronized CpuTimes measureTimes() {
    var current = new HashMap<Thread, ThreadTimes>();
    for (Map.Entry<Thread, Path> entry : pathsByThread.entrySet()) {
      ThreadTimes counted = countedTimes.getOrDefault(entry.getKey(), new ThreadTimes(0, 0));
      ThreadTimes times = readTimes(entry.getValue(), counted);
      runNanos += times.runNanos() - counted.runNanos();
      waitNanos += times.waitNanos() - counted.waitNanos();
      current.put(entry.getKey(), times);
    }
    countedTimes = current;
    long processNanos =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    return new CpuTimes(
        System.nanoTime(), processNanos, runNanos, waitNanos, MachineTimes.readTimes());
  }

  private static ThreadTimes readTimes(Path path, ThreadTimes counted) {
    try {
      String[] fields = Files.readString(path).split(" ", -1);
      return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException _) {
      // The thread has just ended.
      return counted;
    }
  }
}

package io.weir.protocol.concurrent;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cumulative times of all processors of a machine, whichever process has used them.
 *
 * @param stealMillis the time in which a virtual processor was runnable, and its hypervisor did not
 *     run it
 */
public record MachineTimes(long busyMillis, long stealMillis, long idleMillis) {
  private static final long MILLIS_PER_TICK = 10;

  /** Returns null unless the system is Linux. */
  static @Nullable MachineTimes readTimes() {
    try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
      return reader.readLine() instanceof String line ? parseLine(line) : null;
    } catch (IOException _) {
      return null;
    }
  }

  /** The fields are cpu, user, nice, system, idle, iowait, irq, softirq, steal and others. */
  static MachineTimes parseLine(String line) {
    long[] millis =
        Arrays.stream(line.split(" +", -1), 1, 9)
            .mapToLong(ticks -> MILLIS_PER_TICK * Long.parseUnsignedLong(ticks))
            .toArray();
    return new MachineTimes(
        millis[0] + millis[1] + millis[2] + millis[5] + millis[6],
        millis[7],
        millis[3] + millis[4]);
  }
}

package io.weir.cli.process;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.state.memory.NativeMemory;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Compensates for native memory that the {@link MemoryPlan} cannot predict, such as that of
 * compilations, threads, native libraries and the allocator's free lists. Near the limit, it
 * returns free pages to the system, and lowers the state's budget by what remains in excess.
 */
public final class MemoryGuard {
  private static final String STATUS_FILE = "/proc/self/status";
  private static final String RESIDENT_FIELD = "VmRSS:";

  /** Resident memory is assumed to grow by at most 500 MB/s. */
  private static final long MIN_NANOS_PER_BYTE = 2;

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final long thresholdBytes;
  private final NativeMemory stateMemory;
  private final LongSupplier residentBytesReader;
  private long trimmedResidentBytes;
  private long trimmedStateBytes;

  MemoryGuard(MemoryPlan plan, NativeMemory stateMemory, LongSupplier residentBytesReader) {
    this.thresholdBytes = plan.totalBytes() / 8 * 7;
    this.stateMemory = stateMemory;
    this.residentBytesReader = residentBytesReader;
  }

  /** Does nothing on a system that does not report a process's resident memory. */
  public static void startGuard(MemoryPlan plan, NativeMemory stateMemory, Scheduler scheduler) {
    if (Files.exists(Path.of(STATUS_FILE))) {
      // Hundreds of lean workers may share a machine.
      long minIntervalNanos = plan.isLean() ? MAX_INTERVAL_NANOS : MIN_INTERVAL_NANOS;
      new MemoryGuard(plan, stateMemory, MemoryGuard::readResidentBytes)
          .scheduleChecks(scheduler, minIntervalNanos, minIntervalNanos);
    }
  }

  static long readResidentBytes() {
    try (var input = new FileInputStream(STATUS_FILE)) {
      var status = new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
      int start = status.indexOf(RESIDENT_FIELD) + RESIDENT_FIELD.length();
      return 1024 * Long.parseLong(status.substring(start, status.indexOf("kB", start)).strip());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the least time in which the process could reach the threshold. */
  long checkMemory() {
    long residentBytes = residentBytesReader.getAsLong();
    long stateBytes = stateMemory.getUsedBytes();
    // Trimming costs page faults, so it waits until enough can have been freed since the last time.
    long freedBytes =
        Math.max(0, residentBytes - trimmedResidentBytes) + trimmedStateBytes - stateBytes;
    if (residentBytes > thresholdBytes && freedBytes > thresholdBytes / 64) {
      NativeMemory.releaseFreePages();
      residentBytes = residentBytesReader.getAsLong();
      trimmedResidentBytes = residentBytes;
      trimmedStateBytes = stateBytes;
    }
    stateMemory.limitBudget(
        residentBytes > thresholdBytes
            ? thresholdBytes - (residentBytes - stateBytes)
            : Math.max(
                stateMemory.getBudgetBytes(), thresholdBytes - (residentBytes - stateBytes)));
    return Math.max(0, thresholdBytes - residentBytes) * MIN_NANOS_PER_BYTE;
  }

  private void scheduleChecks(Scheduler scheduler, long intervalNanos, long minIntervalNanos) {
    scheduler.scheduleAction(
        intervalNanos,
        () ->
            scheduler.executeBlocking(
                () -> {
                  long nextNanos = Math.clamp(checkMemory(), minIntervalNanos, MAX_INTERVAL_NANOS);
                  scheduleChecks(scheduler, nextNanos, minIntervalNanos);
                }));
  }
}

package io.weir.cli.process;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Divides a node's memory among the heap, off-heap state and the JVM itself, and chooses the JVM's
 * options.
 */
public record MemoryPlan(long totalBytes) {
  public static final String DEFAULT_COORDINATOR_SIZE = "1280m";

  private static final long MIB = 1024 * 1024;
  private static final long MIN_BYTES = 96 * MIB;

  /** The heap of the JVM, the libraries, the links, and the buffers that have a minimum size. */
  private static final long FIXED_HEAP_BYTES = 16 * MIB;

  private static final long LEAN_LIMIT_BYTES = 256 * MIB;
  private static final long COMPILER_SHARE_BYTES = 384 * MIB;
  private static final long DEFAULT_CODE_CACHE_BYTES = 240 * MIB;
  private static final long FULL_INLINING_BYTES = 2048 * MIB;

  /**
   * Small workers are many, and each compiles the same code for few records. Less inlining halves
   * that time. See journal/light-workers.md.
   */
  private static final List<String> SMALL_COMPILER_OPTIONS =
      List.of(
          "-XX:Tier4InvocationThreshold=20000",
          "-XX:Tier4MinInvocationThreshold=2000",
          "-XX:Tier4CompileThreshold=40000",
          "-XX:Tier4BackEdgeThreshold=40000",
          "-XX:InlineSmallCode=600",
          "-XX:FreqInlineSize=70",
          "-XX:CompileCommand=quiet");

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData");

  /** Parses a size such as {@code 512m} or {@code 2g}. */
  public static MemoryPlan parseSize(String text) {
    String size = text.strip().toLowerCase(Locale.ROOT);
    long bytes =
        size.matches("[0-9]{1,7}[mg]")
            ? Long.parseLong(size.substring(0, size.length() - 1))
                * (size.endsWith("g") ? 1024 : 1)
                * MIB
            : 0;
    if (bytes < MIN_BYTES) {
      throw new IllegalArgumentException(
          "memory=" + text + " is not a size of at least 96m, such as 512m or 2g");
    }
    return new MemoryPlan(bytes);
  }

  public List<String> getCoordinatorOptions() {
    long heapMib = totalBytes / MIB * 3 / 5;
    long initialMib = Math.min(96, heapMib);
    var options = new ArrayList<>(COMMON_OPTIONS);
    options.addAll(
        List.of(
            "-XX:+UseSerialGC",
            "-Xmx" + heapMib + "m",
            "-Xms" + initialMib + "m",
            "-Xmn" + initialMib / 2 + "m",
            "-XX:TieredStopAtLevel=1"));
    return options;
  }

  public List<String> getWorkerOptions(int threadCount) {
    var options = new ArrayList<>(COMMON_OPTIONS);
    options.add("-Xmx" + getHeapBytes());
    options.add("-XX:SweeperThreshold=" + getSweeperPercent());
    if (isLean()) {
      options.addAll(
          List.of(
              "-XX:+UseSerialGC",
              "-Xms8m",
              "-Xss256k",
              "-XX:TieredStopAtLevel=1",
              "-XX:ActiveProcessorCount=1",
              "-XX:ReservedCodeCacheSize=24m",
              // Compiles less of the code that runs only at startup.
              "-XX:CompileThresholdScaling=4",
              // Relocating the class archive would make each process copy its pages.
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:ArchiveRelocationMode=0"));
    } else {
      // Records die young, so the collector with the cheapest barriers and a fixed young generation
      // pause least.
      options.addAll(
          List.of(
              "-XX:+UseParallelGC",
              "-XX:ParallelGCThreads=" + threadCount,
              // The default grows with the machine's cores, and a usual compilation takes 60
              // MiB.
              "-XX:CICompilerCount="
                  + Math.clamp(totalBytes / COMPILER_SHARE_BYTES, 2, threadCount + 1),
              "-Xms" + getHeapBytes(),
              // Page faults would lengthen the pauses that first promote objects.
              "-XX:+AlwaysPreTouch",
              "-Xmn" + getHeapBytes() * 2 / 5,
              "-XX:-UseAdaptiveSizePolicy",
              "-XX:SurvivorRatio=4",
              // What outlives a few checkpoints would otherwise be copied 15 times.
              "-XX:MaxTenuringThreshold=3",
              // Class metadata would otherwise cause several full collections as it grows.
              "-XX:MetaspaceSize=96m",
              "-XX:+UseTransparentHugePages"));
      options.addAll(
          totalBytes < FULL_INLINING_BYTES
              ? SMALL_COMPILER_OPTIONS
              : CompilerOptions.listOptions());
      // A compilation beyond this is abandoned, and its method keeps its less optimized code.
      options.add("-XX:CompileCommand=MemLimit,*::*," + totalBytes / 8);
    }
    return options;
  }

  /** Returns true if the JVM's options trade speed for memory. */
  public boolean isLean() {
    return totalBytes <= LEAN_LIMIT_BYTES;
  }

  /**
   * Channels, connectors, operators and a write group each size their buffers by this figure, so
   * together they can take several times as much.
   */
  public long getBufferBytes() {
    return (getHeapBytes() - FIXED_HEAP_BYTES) / 4;
  }

  /**
   * Leaves room for code, threads and rings, and for tables that grow between two checks of the
   * budget.
   */
  public long getStateBytes() {
    return (totalBytes - getHeapBytes() - Math.min(224 * MIB, totalBytes / 2)) * 4 / 5;
  }

  /**
   * Each growth of the compiled code by this share of its cache causes a full collection. At the
   * JVM's 15%, a standby reaches that as it takes over. See journal/real-zones.md.
   */
  private long getSweeperPercent() {
    return isLean() ? 60 : Math.clamp(100 * (totalBytes / 16) / DEFAULT_CODE_CACHE_BYTES, 15, 60);
  }

  private long getHeapBytes() {
    return totalBytes / 3 / MIB * MIB;
  }
}

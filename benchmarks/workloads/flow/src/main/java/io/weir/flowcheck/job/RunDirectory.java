package io.weir.flowcheck.job;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The files through which the driver and a job's functions and connectors communicate. */
public final class RunDirectory {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final String COMMIT_TIMES = "commit-times";

  /** A flag is set while its file exists. */
  public enum Flag {
    SLOW_TASK,
    STOP_TASK,
    SLEEP_IN_CALLS,
    STOP_SINK,
    SILENCE_PARTITION,
    END_INPUT,
    DELAY_CONNECTIONS,
    RESET_CONNECTIONS
  }

  /** Reads one flag, cheaply enough for a call per record. Not thread-safe. */
  public static final class FlagReader {
    private final Path file;
    private long nextPollNanos = System.nanoTime();
    private boolean set;

    private FlagReader(Path file) {
      this.file = file;
    }

    public boolean isSet() {
      long nowNanos = System.nanoTime();
      if (nowNanos - nextPollNanos >= 0) {
        nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
        set = Files.exists(file);
      }
      return set;
    }

    /** Blocks the calling thread while the flag is set. */
    void waitUntilCleared() {
      while (isSet()) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    }
  }

  private final Path path;

  public RunDirectory(Path path) {
    this.path = path;
  }

  public FlagReader createReader(Flag flag) {
    return new FlagReader(path.resolve(flag.name()));
  }

  public void setFlag(Flag flag) throws IOException {
    Files.createFile(path.resolve(flag.name()));
  }

  public void clearFlag(Flag flag) throws IOException {
    Files.delete(path.resolve(flag.name()));
  }

  /** Returns the epoch milliseconds at which a source learned of each commit. */
  public long[] readCommitTimes() {
    return readNumbers(COMMIT_TIMES);
  }

  void appendCommitTime() {
    appendNumber(COMMIT_TIMES, System.currentTimeMillis());
  }

  /** Appends {@code number} to the file {@code name}. */
  public void appendNumber(String name, long number) {
    try {
      Files.writeString(
          path.resolve(name), number + " ", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the numbers in the file {@code name}, or none if it does not exist. */
  public long[] readNumbers(String name) {
    Path file = path.resolve(name);
    try {
      return Files.exists(file)
          ? Arrays.stream(Files.readString(file).split(" "))
              .filter(text -> !text.isEmpty())
              .mapToLong(Long::parseLong)
              .toArray()
          : new long[0];
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Replaces the file {@code name} atomically. */
  void writeNumbers(String name, long... numbers) throws IOException {
    Path temporary = Files.createTempFile(path, name, null);
    Files.writeString(
        temporary, String.join(" ", Arrays.stream(numbers).mapToObj(Long::toString).toList()));
    Files.move(temporary, path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}

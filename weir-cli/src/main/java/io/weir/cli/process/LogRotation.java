package io.weir.cli.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the file that a detached node's standard output and standard error are appended to. */
public final class LogRotation {
  /** The system property that names the file. */
  public static final String FILE_PROPERTY = "weir.log";

  private static final Logger LOGGER = LoggerFactory.getLogger(LogRotation.class);
  private static final long MAX_BYTES = 16 * 1024 * 1024;
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  private LogRotation() {}

  /** Never returns. */
  public static void rotateUntilExit() throws InterruptedException {
    String file = System.getProperty(FILE_PROPERTY);
    while (true) {
      Thread.sleep(CHECK_INTERVAL);
      try {
        if (file != null) {
          rotateIfLarger(Path.of(file), MAX_BYTES);
        }
      } catch (IOException exception) {
        LOGGER.warn("cannot rotate file={}: {}", file, exception.toString());
      }
    }
  }

  /** Copies and truncates, since the JVM cannot reopen its standard streams. */
  static void rotateIfLarger(Path file, long maxBytes) throws IOException {
    if (Files.size(file) > maxBytes) {
      Files.copy(file, Path.of(file + ".1"), StandardCopyOption.REPLACE_EXISTING);
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.truncate(0);
      }
    }
  }
}

package io.weir.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * Appends the last restarts and their causes to the failure message of a test that has a {@link
 * TestCluster}, so that they appear in Maven's summary. JUnit loads it as a service.
 */
public final class RestartReporter
    implements BeforeEachCallback,
        TestExecutionExceptionHandler,
        LifecycleMethodExecutionExceptionHandler {
  private static final int MAX_LINE_COUNT = 8;
  private static final Pattern RESTART_PATTERN =
      Pattern.compile("MigrationPolicy - | - job=.*attempt=");
  private static final ThreadLocal<Path> LOG_DIRECTORY = new ThreadLocal<>();

  static void setLogDirectory(Path logDirectory) {
    LOG_DIRECTORY.set(logDirectory);
  }

  @Override
  public void beforeEach(ExtensionContext context) {
    LOG_DIRECTORY.remove();
  }

  @Override
  public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw appendRestarts(failure);
  }

  @Override
  public void handleTestExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw appendRestarts(failure);
  }

  @Override
  public void handleAfterEachMethodExecutionException(ExtensionContext context, Throwable failure)
      throws Throwable {
    throw appendRestarts(failure);
  }

  private static Throwable appendRestarts(Throwable failure) {
    Path logDirectory = LOG_DIRECTORY.get();
    if (logDirectory == null || failure instanceof TestAbortedException) {
      return failure;
    }
    try {
      var extended =
          new AssertionError(failure + "\nlast restarts:" + readRestarts(logDirectory), failure);
      extended.setStackTrace(failure.getStackTrace());
      return extended;
    } catch (IOException exception) {
      failure.addSuppressed(exception);
      return failure;
    }
  }

  private static String readRestarts(Path logDirectory) throws IOException {
    var lines = new ArrayList<String>();
    try (var logFiles = Files.newDirectoryStream(logDirectory, "coordinator-*.log")) {
      for (Path logFile : logFiles) {
        lines.addAll(
            Files.readString(logFile).lines().filter(RESTART_PATTERN.asPredicate()).toList());
      }
    }
    return lines.stream()
        .sorted()
        .skip(Math.max(0, lines.size() - MAX_LINE_COUNT))
        .map(line -> "\n" + line)
        .collect(Collectors.joining());
  }
}

package io.weir.cli.process;

import sun.misc.Signal;

/**
 * Delays the exit after SIGTERM. A shutdown hook could not: it also runs after a job's call of
 * {@code System.exit}, and while the JDK's own hook closes the log.
 */
public final class TerminationSignal {
  /** That of a JVM without a handler: 128 and the signal's number. */
  private static final int EXIT_CODE = 143;

  private TerminationSignal() {}

  /** Each SIGTERM runs {@code action} in a new thread, and then exits. */
  public static void runBeforeExit(Runnable action) {
    Signal.handle(
        new Signal("TERM"),
        _ -> {
          try {
            action.run();
          } finally {
            System.exit(EXIT_CODE);
          }
        });
  }
}

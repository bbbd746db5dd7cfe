package io.weir.cli.node;

import java.util.function.Consumer;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Receives each call of {@link Runtime#exit} in the calling thread, through the JDK's log. */
final class ExitListener extends Handler {
  /** The log manager keeps only a weak reference. */
  private static final Logger RUNTIME_LOGGER = Logger.getLogger(Runtime.class.getName());

  private final Consumer<Throwable> listener;

  private ExitListener(Consumer<Throwable> listener) {
    this.listener = listener;
  }

  /** {@code listener} receives the stack trace of the call. */
  static void addListener(Consumer<Throwable> listener) {
    RUNTIME_LOGGER.setLevel(Level.FINE);
    RUNTIME_LOGGER.setUseParentHandlers(false);
    RUNTIME_LOGGER.addHandler(new ExitListener(listener));
  }

  @Override
  public void publish(LogRecord record) {
    listener.accept(record.getThrown());
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}

package io.weir.api.io;

import org.jspecify.annotations.Nullable;

/**
 * Replaces the current thread's context class loader until it is closed. A job's threads have the
 * loader of its JAR, so a connector on the workers' class path sets its own around the library
 * calls that load classes by name.
 */
public final class ContextClassLoader implements AutoCloseable {
  private final @Nullable ClassLoader previous = Thread.currentThread().getContextClassLoader();

  /** Sets the loader of {@code owner}. */
  public ContextClassLoader(Class<?> owner) {
    this(owner.getClassLoader());
  }

  public ContextClassLoader(@Nullable ClassLoader loader) {
    Thread.currentThread().setContextClassLoader(loader);
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(previous);
  }
}

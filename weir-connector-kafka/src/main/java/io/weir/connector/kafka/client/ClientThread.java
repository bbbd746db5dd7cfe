package io.weir.connector.kafka.client;

import io.weir.api.io.Backoff;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that runs a session on a {@link BrokerClient}, and on a new one after a transient error.
 */
public final class ClientThread {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientThread.class);
  public static final Backoff BACKOFF = new Backoff(5, 250);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  public interface Session {
    /** Returns once {@link ClientThread#isStopped} is true. */
    void runSession(BrokerClient client) throws IOException;
  }

  public final ResponseBuffers responseBuffers = new ResponseBuffers();

  private final ClientSettings settings;
  private final String name;
  private final Session session;
  private final Consumer<RuntimeException> failureHandler;
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile @Nullable BrokerClient activeClient;
  private final AtomicLong totalFailureCount = new AtomicLong();
  private volatile boolean stopped;
  private volatile String stallCause = "";
  private long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

  /** A permanent error ends the thread and goes to {@code failureHandler}. */
  public ClientThread(
      ClientSettings settings,
      String name,
      Session session,
      Consumer<RuntimeException> failureHandler) {
    this.settings = settings;
    this.name = name;
    this.session = session;
    this.failureHandler = failureHandler;
  }

  /** Starts the thread, or ends its current or next wait for responses. */
  public void wakeUp() {
    if (!started.get() && started.compareAndSet(false, true)) {
      Thread.ofPlatform()
          .daemon()
          .inheritInheritableThreadLocals(false)
          .name(name)
          .start(this::runSessions);
    }
    endWait();
  }

  /** Like {@link #wakeUp}, but starts no thread. */
  public void endWait() {
    BrokerClient client = activeClient;
    if (client != null) {
      client.wakeUp();
    }
  }

  /** Does not wait for the thread. */
  public void requestStop() {
    stopped = true;
    if (activeClient instanceof BrokerClient client) {
      client.requestStop();
    }
    if (started.get()) {
      wakeUp();
    }
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Returns the last transient error, or "" if the session has cleared it since. */
  public String getStallCause() {
    return stallCause;
  }

  /** Returns the number of transient errors so far. */
  long getFailureCount() {
    return totalFailureCount.get();
  }

  /** The session passes "" once the work that has failed succeeds, or is no longer needed. */
  public void setStallCause(String cause) {
    stallCause = cause;
  }

  /** Only the session's thread calls it. */
  public void reportFailure(Exception exception) {
    totalFailureCount.incrementAndGet();
    stallCause = String.valueOf(exception.getMessage());
    long nowNanos = System.nanoTime();
    if (nowNanos - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
      lastWarningNanos = nowNanos;
      LOGGER.warn("{} retries: {}", name, stallCause);
    }
  }

  private void runSessions() {
    int failureCount = 0;
    while (!stopped) {
      long startNanos = System.nanoTime();
      try (var client = new BrokerClient(settings, responseBuffers)) {
        activeClient = client;
        session.runSession(client);
      } catch (IOException | CorruptRecordException exception) {
        reportFailure(exception);
        long nowNanos = System.nanoTime();
        if (TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos) > BACKOFF.maxMillis()) {
          failureCount = 0;
        }
        LockSupport.parkNanos(
            TimeUnit.MILLISECONDS.toNanos(BACKOFF.computeDelayMillis(failureCount++)));
      } catch (RuntimeException exception) {
        failureHandler.accept(exception);
        return;
      }
    }
  }
}

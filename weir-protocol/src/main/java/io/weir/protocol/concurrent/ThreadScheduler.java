package io.weir.protocol.concurrent;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs actions on a few event-loop threads that park when idle. While an action overruns, as in a
 * blocking user function, an extra thread replaces the one it occupies.
 *
 * <p>While the threads are mostly idle, actions pass through a {@link SerialQueue}.
 *
 * <p>An exception from an action goes to the default uncaught exception handler. No thread inherits
 * the context class loader or the thread-local values of the job whose action has started it.
 */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
  private static final long MAX_CHECK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long SHRINK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_TIMEOUT_SECONDS = 10;

  /**
   * Only {@code threadCount} actions that have allocated more are replaced before {@link
   * #LARGE_OVERRUN_NANOS}. Otherwise each further thread would start a similar action, until the
   * heap is exhausted.
   */
  private static final long LARGE_ACTION_BYTES = 4 * 1024 * 1024;

  private static final long LARGE_OVERRUN_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The serial queue is for a load below one busy thread in this many. */
  private static final int ELAPSED_TIME_PER_SERIAL_TIME = 10;

  /** The work in excess of that load from which all threads are used. */
  private static final long MAX_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final int threadCount;
  private final LoopTimeMeter timeMeter;

  /** Null in the priority scheduler itself. Its threads start with its first actions. */
  private final @Nullable ThreadScheduler priorityScheduler;

  private final Set<LoopThread> loopThreads = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean overrunCheckScheduled = new AtomicBoolean();
  private final CompletableFuture<@Nullable Void> priorityUse = new CompletableFuture<>();
  private final ThreadPoolExecutor loopPool;
  private final ThreadPoolExecutor blockingPool;
  private final ScheduledThreadPoolExecutor timer;
  private final SerialQueue serialQueue;
  private volatile boolean lightlyLoaded;
  private long lastCheckNanos = System.nanoTime();
  private long excessNanos;
  private long lastOverrunNanos;
  private boolean skippedCheck;

  public ThreadScheduler(String name, int threadCount) {
    this(name, threadCount, new ThreadScheduler(name + "-priority", threadCount, null));
  }

  private ThreadScheduler(
      String name, int threadCount, @Nullable ThreadScheduler priorityScheduler) {
    this.priorityScheduler = priorityScheduler;
    this.timeMeter = priorityScheduler == null ? new LoopTimeMeter() : priorityScheduler.timeMeter;
    this.threadCount = threadCount;
    var discardAfterClose = new ThreadPoolExecutor.DiscardPolicy();
    var loopIndex = new AtomicInteger();
    loopPool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            body -> new LoopThread(body, name + "-loop-" + loopIndex.getAndIncrement()),
            discardAfterClose) {
          @Override
          protected void beforeExecute(Thread thread, Runnable action) {
            ((LoopThread) thread).startAction();
          }

          @Override
          protected void afterExecute(Runnable action, @Nullable Throwable failure) {
            ((LoopThread) Thread.currentThread()).finishAction();
          }
        };
    serialQueue =
        new SerialQueue(
            loopPool, action -> ((LoopThread) Thread.currentThread()).runSerially(action));
    blockingPool =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform()
                .daemon()
                .inheritInheritableThreadLocals(false)
                .name(name + "-io-", 0)
                .factory(),
            discardAfterClose);
    timer =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform()
                .daemon()
                .inheritInheritableThreadLocals(false)
                .name(name + "-timer")
                .factory(),
            discardAfterClose);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getEpochMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void executeAction(Runnable action) {
    if (lightlyLoaded) {
      // If the caller is the timer, this spares it a wake-up by the thread that starts the action.
      scheduleOverrunCheck();
      serialQueue.addAction(action);
    } else {
      loopPool.execute(action);
    }
  }

  @Override
  public void continueAction(Runnable action) {
    if (Thread.currentThread() instanceof LoopThread thread
        && !thread.inBurst
        && thread.continuation == null
        && loopPool.getQueue().isEmpty()
        && !loopPool.isShutdown()) {
      thread.continuation = action;
    } else {
      executeAction(action);
    }
  }

  @Override
  public void executeBlocking(Runnable action) {
    blockingPool.execute(action);
  }

  @Override
  public void scheduleAction(long delayNanos, Runnable action) {
    var _ = timer.schedule(() -> runTimerAction(action), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public Scheduler getPriorityScheduler() {
    priorityUse.complete(null);
    return priorityScheduler == null ? this : priorityScheduler;
  }

  /** Returns a stage that the first call of {@link #getPriorityScheduler} completes. */
  public CompletionStage<@Nullable Void> getPriorityUse() {
    return priorityUse;
  }

  @Override
  public CpuTimes getCpuTimes() {
    return timeMeter.measureTimes();
  }

  @Override
  public void close() {
    if (priorityScheduler != null) {
      priorityScheduler.close();
    }
    timer.shutdownNow();
    loopPool.shutdownNow();
    blockingPool.shutdownNow();
  }

  private static void runTimerAction(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error failure) {
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), failure);
    }
  }

  private void scheduleOverrunCheck() {
    if (!overrunCheckScheduled.get() && overrunCheckScheduled.compareAndSet(false, true)) {
      long dueNanos = System.nanoTime() + OVERRUN_NANOS;
      scheduleAction(OVERRUN_NANOS, () -> checkOverruns(dueNanos));
    }
  }

  private void checkOverruns(long dueNanos) {
    overrunCheckScheduled.set(false);
    long nowNanos = System.nanoTime();
    int requiredCount = threadCount;
    boolean anyBusy = false;
    int largeCount = 0;
    for (LoopThread thread : loopThreads) {
      long actionBytes = thread.measureActionBytes();
      if (thread.busy) {
        anyBusy = true;
        long durationNanos = nowNanos - thread.actionStartNanos;
        if (durationNanos >= OVERRUN_NANOS) {
          boolean isLarge = actionBytes > LARGE_ACTION_BYTES && durationNanos < LARGE_OVERRUN_NANOS;
          requiredCount += !isLarge || ++largeCount <= threadCount ? 1 : 0;
        }
      }
    }
    // After a collector pause every action seems to overrun, and more threads would not help.
    skippedCheck = !skippedCheck && nowNanos - dueNanos > MAX_CHECK_DELAY_NANOS;
    if (!skippedCheck) {
      resizeLoopPool(requiredCount, nowNanos);
    }
    updateLoad(nowNanos, !skippedCheck && requiredCount > threadCount);
    if (anyBusy) {
      scheduleOverrunCheck();
    }
  }

  private void updateLoad(long nowNanos, boolean hasOverrun) {
    excessNanos =
        Math.max(0, excessNanos - (nowNanos - lastCheckNanos) / ELAPSED_TIME_PER_SERIAL_TIME);
    lastCheckNanos = nowNanos;
    for (LoopThread thread : loopThreads) {
      excessNanos = Math.min(2 * MAX_EXCESS_NANOS, excessNanos + thread.busyNanos.getAndSet(0));
    }
    lightlyLoaded =
        threadCount > 1
            && priorityScheduler != null
            && !hasOverrun
            && excessNanos < MAX_EXCESS_NANOS;
    if (!lightlyLoaded) {
      serialQueue.releaseActions();
    }
  }

  private void resizeLoopPool(int requiredCount, long nowNanos) {
    int currentCount = loopPool.getCorePoolSize();
    if (requiredCount >= currentCount) {
      lastOverrunNanos = nowNanos;
    }
    if (requiredCount > currentCount) {
      loopPool.setMaximumPoolSize(requiredCount);
      loopPool.setCorePoolSize(requiredCount);
    } else if (nowNanos - lastOverrunNanos > SHRINK_DELAY_NANOS) {
      loopPool.setCorePoolSize(requiredCount);
      loopPool.setMaximumPoolSize(requiredCount);
    }
  }

  /** Each lookup of the bean searches all providers, and the first one loads their classes. */
  private static final class ThreadCounters {
    static final ThreadMXBean BEAN = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private ThreadCounters() {}
  }

  private final class LoopThread extends Thread {
    /** The duration of the actions that have ended since the last overrun check. */
    final AtomicLong busyNanos = new AtomicLong();

    volatile long actionStartNanos;
    volatile boolean busy;
    long checkedAllocatedBytes;
    long baselineAllocatedBytes;
    @Nullable Runnable continuation;

    /** A continuation would wait for the burst's other actions, which may block. */
    boolean inBurst;

    LoopThread(Runnable body, String name) {
      super(null, () -> timeMeter.runThread(body), name, 0, false);
      setDaemon(true);
    }

    void startAction() {
      actionStartNanos = System.nanoTime();
      busy = true;
      scheduleOverrunCheck();
    }

    /** Returns what the thread has allocated since the last check before its current action. */
    long measureActionBytes() {
      if (actionStartNanos - lastCheckNanos >= 0) {
        baselineAllocatedBytes = checkedAllocatedBytes;
      }
      checkedAllocatedBytes = ThreadCounters.BEAN.getThreadAllocatedBytes(threadId());
      return checkedAllocatedBytes - baselineAllocatedBytes;
    }

    void runSerially(Runnable action) {
      restartAction();
      inBurst = true;
      action.run();
      inBurst = false;
    }

    void restartAction() {
      long previousStartNanos = actionStartNanos;
      startAction();
      busyNanos.addAndGet(actionStartNanos - previousStartNanos);
    }

    void finishAction() {
      for (Runnable action; (action = continuation) != null; ) {
        continuation = null;
        restartAction();
        action.run();
      }
      busyNanos.addAndGet(System.nanoTime() - actionStartNanos);
      busy = false;
    }

    @Override
    public void run() {
      loopThreads.add(this);
      try {
        super.run();
      } finally {
        loopThreads.remove(this);
      }
    }
  }
}

package io.weir.runtime.worker;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.AttemptId;
import io.weir.runtime.channel.LargeValueBudget;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the actions of one attempt with the job's context class loader, and marks their threads and
 * the threads that they start as the job's. Thread-safe.
 */
public final class JobScope implements Scheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobScope.class);

  /** Is told, repeatedly, that a job's class is in use and that the job creates a thread. */
  public interface UsageListener {
    void recordUsage(String jobId, Class<?> jobClass, boolean startsThread);
  }

  private static volatile UsageListener usageListener = (_, _, _) -> {};

  /** {@code inherited} is true in a thread that the job has started. */
  private record Binding(JobScope scope, boolean inherited) {}

  private static final InheritableThreadLocal<@Nullable Binding> BINDING =
      new InheritableThreadLocal<>() {
        @Override
        protected @Nullable Binding childValue(@Nullable Binding parent) {
          if (parent == null) {
            return null;
          }
          parent.scope().handleThreadCreation();
          return new Binding(parent.scope(), true);
        }
      };

  private final Scheduler scheduler;
  private final AttemptId attemptId;
  private final String threadNameSuffix;
  private final Binding binding = new Binding(this, false);
  private final LargeValueBudget largeValues =
      new LargeValueBudget(Runtime.getRuntime().maxMemory());

  /** Separate, since a publication keeps its reservation while the destination is slow. */
  private final LargeValueBudget blockingLargeValues =
      new LargeValueBudget(Runtime.getRuntime().maxMemory() / 2);

  /** Weak, since scheduled actions keep the scope of a stopped attempt reachable for a time. */
  private volatile WeakReference<Class<?>> jobClass = new WeakReference<>(null);

  private volatile boolean hasCreatedThread;
  private volatile @Nullable Consumer<Throwable> failureListener;

  /** The attempt is 0 for planning and the other calls outside an attempt. */
  JobScope(Scheduler scheduler, AttemptId attemptId) {
    this.scheduler = scheduler;
    this.attemptId = attemptId;
    threadNameSuffix = attemptId.formatThreadNameSuffix();
  }

  /** Sets the listener of this process. */
  public static void setUsageListener(UsageListener listener) {
    usageListener = listener;
  }

  /** Returns the attempt that the current thread works for or has failed in, or null. */
  public static @Nullable AttemptId findCurrentAttempt() {
    Binding current = BINDING.get();
    return current == null ? null : current.scope().attemptId;
  }

  /**
   * Takes an uncaught exception of the current thread, and fails the running attempt that has
   * started the thread. Returns false if the thread is one of the worker's own.
   */
  public static boolean handleUncaughtException(Throwable failure) {
    Thread thread = Thread.currentThread();
    Binding current = BINDING.get();
    if (current == null
        ? !(thread instanceof ForkJoinWorkerThread || startsInJobCode(failure))
        : !current.inherited()) {
      return false;
    }
    Consumer<Throwable> listener = current == null ? null : current.scope().failureListener;
    if (listener != null) {
      listener.accept(failure);
    } else {
      // The message may contain secret parameters.
      LOGGER.warn(
          "thread={}, which belongs to no running attempt, failed with {} at {}",
          thread.getName(),
          failure.getClass().getName(),
          failure.getStackTrace());
    }
    return true;
  }

  /** {@code listener} receives the uncaught exceptions of the threads that the job has started. */
  void setFailureListener(@Nullable Consumer<Throwable> listener) {
    failureListener = listener;
  }

  /** Applies to the current action, which must be one of this scope, and to all later ones. */
  void setJobClass(Class<?> loadedClass) {
    jobClass = new WeakReference<>(loadedClass);
    Thread.currentThread().setContextClassLoader(loadedClass.getClassLoader());
    reportUsage(false);
  }

  @Override
  public long getNanoTime() {
    return scheduler.getNanoTime();
  }

  @Override
  public long getEpochMillis() {
    return scheduler.getEpochMillis();
  }

  @Override
  public void executeAction(Runnable action) {
    scheduler.executeAction(() -> largeValues.runAction(() -> runAction(action)));
  }

  @Override
  public void continueAction(Runnable action) {
    scheduler.continueAction(() -> largeValues.runAction(() -> runAction(action)));
  }

  @Override
  public void executeBlocking(Runnable action) {
    scheduler.executeBlocking(
        () -> {
          String name = Thread.currentThread().getName();
          blockingLargeValues.runAction(() -> runAction(action));
          if (scheduler instanceof ThreadScheduler) {
            Thread.currentThread().setName(name);
          }
        });
  }

  @Override
  public void scheduleAction(long delayNanos, Runnable action) {
    scheduler.scheduleAction(delayNanos, action);
  }

  /** Returns true if the outermost frame outside the JDK is not from the worker's class path. */
  private static boolean startsInJobCode(Throwable failure) {
    String workerLoaderName = JobScope.class.getClassLoader().getName();
    return List.of(failure.getStackTrace()).reversed().stream()
        .filter(frame -> frame.getModuleName() == null)
        .limit(1)
        .anyMatch(frame -> !Objects.equals(frame.getClassLoaderName(), workerLoaderName));
  }

  /** Ignores the threads of Weir's connectors. */
  private void handleThreadCreation() {
    ClassLoader workerLoader = JobScope.class.getClassLoader();
    if (!hasCreatedThread
        && StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(
                frames ->
                    frames
                        .map(StackWalker.StackFrame::getDeclaringClass)
                        .dropWhile(type -> type.getNestHost().equals(JobScope.class))
                        .filter(type -> !type.getModule().isNamed())
                        .limit(1)
                        .anyMatch(type -> !workerLoader.equals(type.getClassLoader())))) {
      hasCreatedThread = true;
      reportUsage(true);
    }
  }

  private void reportUsage(boolean startsThread) {
    Class<?> loadedClass = jobClass.get();
    if (loadedClass != null) {
      usageListener.recordUsage(attemptId.jobId(), loadedClass, startsThread);
    }
  }

  /**
   * An event-loop thread keeps the name after the action, since each change is a system call. An
   * exception leaves the binding to the uncaught exception handler.
   */
  private void runAction(Runnable action) {
    Thread thread = Thread.currentThread();
    if (scheduler instanceof ThreadScheduler && !thread.getName().endsWith(threadNameSuffix)) {
      thread.setName(AttemptId.removeThreadNameSuffix(thread.getName()) + threadNameSuffix);
    }
    ClassLoader previous = thread.getContextClassLoader();
    Class<?> loadedClass = jobClass.get();
    if (loadedClass != null) {
      thread.setContextClassLoader(loadedClass.getClassLoader());
    }
    BINDING.set(binding);
    action.run();
    BINDING.set(null);
    thread.setContextClassLoader(previous);
  }
}

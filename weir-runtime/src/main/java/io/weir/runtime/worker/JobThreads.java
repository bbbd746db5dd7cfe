package io.weir.runtime.worker;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Queue;
import java.util.Set;
import java.util.Timer;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads, timers and executors that one copy of a JAR's classes has created. A live thread
 * keeps that copy and all its static fields loaded. Thread-safe.
 */
final class JobThreads {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobThreads.class);

  private final ClassLoader loader;
  private final Set<Reference<?>> owners = ConcurrentHashMap.newKeySet();
  private final ReferenceQueue<Object> collectedOwners = new ReferenceQueue<>();

  /** The thread of a timer or of a wrapped executor does not keep its owner reachable. */
  private final Queue<Object> staticOwners = new ConcurrentLinkedQueue<>();

  JobThreads(ClassLoader loader) {
    this.loader = loader;
  }

  /** {@code isStatic} is true during a static initializer, which runs once. */
  void addOwner(Object owner, boolean isStatic) {
    for (var each = collectedOwners.poll(); each != null; each = collectedOwners.poll()) {
      owners.remove(each);
    }
    if (isStatic) {
      staticOwners.add(owner);
    } else {
      owners.add(new WeakReference<>(owner, collectedOwners));
    }
  }

  /** Waits for no thread. No task may use the classes afterwards. */
  void stopThreads() {
    staticOwners.forEach(JobThreads::stopOwner);
    owners.forEach(reference -> stopOwner(reference.get()));
    // A thread of the JDK, such as that of an HttpClient, ends once its client is unreachable.
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (loader.equals(thread.getContextClassLoader())) {
        thread.setContextClassLoader(loader.getParent());
      }
    }
  }

  private static void stopOwner(@Nullable Object owner) {
    try {
      switch (owner) {
        case Thread thread -> thread.interrupt();
        case Timer timer -> timer.cancel();
        case ExecutorService executor -> executor.shutdownNow();
        case null, default -> {}
      }
    } catch (RuntimeException | LinkageError failure) {
      // A subclass of the job has thrown, and its message may contain secret parameters.
      LOGGER.warn("cannot stop the threads of replaced classes: {}", failure.getClass().getName());
    }
  }
}

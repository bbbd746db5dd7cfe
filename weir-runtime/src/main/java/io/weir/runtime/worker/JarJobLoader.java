package io.weir.runtime.worker;

import io.weir.api.Job;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.ClassScope;
import io.weir.protocol.job.JarObjects;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Loads job JARs from the store, once for each {@link ClassScope}. Classes stay loaded while they
 * have a lease. So do the last few without one, whose compiled code may serve a later attempt,
 * until another copy replaces them. Their threads end with them.
 */
public final class JarJobLoader implements JobLoader {
  /** The manifest attribute that names the job's class. */
  public static final String JOB_ATTRIBUTE = "Weir-Job";

  private static final int MAX_UNUSED_SCOPES = 8;
  private static final String UPLOAD_ADVICE = ". Upload the JAR again with job update --jar";

  /** The loader's lock guards the fields that are not volatile. */
  private static final class Entry {
    /** Held during a download and a job's static initializer, which can block indefinitely. */
    final Object loadLock = new Object();

    int leaseCount;

    /** Set only while there is a lease. */
    @Nullable JobClasses classes;

    /** Soft, so that the static fields of a job that no longer runs cannot exhaust the heap. */
    volatile SoftReference<JobClasses> unusedClasses = new SoftReference<>(null);

    /** Outlasts {@code unusedClasses} if a thread keeps the classes loaded. */
    volatile WeakReference<JobThreads> threads = new WeakReference<>(null);

    /** Can run the job's code, so the caller must not hold the loader's lock. */
    void discardClasses() {
      unusedClasses.clear();
      if (threads.get() instanceof JobThreads started) {
        started.stopThreads();
      }
    }
  }

  private final ObjectStore store;
  private final Path directory;
  private final Map<ClassScope, Entry> entries = new HashMap<>();
  private final SequencedSet<ClassScope> unusedScopes = new LinkedHashSet<>();

  public JarJobLoader(ObjectStore store, Path directory) {
    this.store = store;
    this.directory = directory;
  }

  @Override
  public Job loadJob(JobSpec job) throws IOException {
    ClassScope scope = ClassScope.of(job);
    Entry entry = retainEntry(scope);
    try {
      return loadClasses(scope, entry).createJob();
    } finally {
      releaseEntry(scope, entry);
    }
  }

  /** Returns an instance of the job in a local JAR. */
  public static Job loadJob(Path file) throws IOException {
    return new JobClasses(file).createJob();
  }

  @Override
  public Lease retainClasses(JobSpec job) {
    ClassScope scope = ClassScope.of(job);
    Entry entry = retainEntry(scope);
    var isReleased = new AtomicBoolean();
    return () -> {
      if (!isReleased.getAndSet(true)) {
        releaseEntry(scope, entry);
      }
    };
  }

  /**
   * The JVM never repeats a static initializer that has failed, and names the error in the trace of
   * each later use. The present leases keep their classes.
   */
  @Override
  public void handleFailure(JobSpec job, JobError error) {
    if (error.stackTrace().contains(ExceptionInInitializerError.class.getName())) {
      removeEntries(List.of(ClassScope.of(job))).forEach(Entry::discardClasses);
    }
  }

  /** Returns those without a lease, whose classes the caller must discard. */
  private synchronized List<Entry> removeEntries(List<ClassScope> scopes) {
    scopes.forEach(unusedScopes::remove);
    return scopes.stream()
        .map(entries::remove)
        .filter(entry -> entry != null && entry.leaseCount == 0)
        .toList();
  }

  /** Like {@link #removeEntries}, for the unused classes of the same job or the same JAR. */
  private synchronized List<Entry> removeReplacedEntries(ClassScope next) {
    return removeEntries(
        unusedScopes.stream()
            .filter(
                scope ->
                    scope.submissionId().equals(next.submissionId())
                        || scope.jarObject().equals(next.jarObject()))
            .toList());
  }

  private synchronized Entry retainEntry(ClassScope scope) {
    Entry entry = entries.computeIfAbsent(scope, _ -> new Entry());
    if (entry.leaseCount++ == 0) {
      unusedScopes.remove(scope);
      entry.classes = entry.unusedClasses.get();
      if (entry.classes != null) {
        entry.classes.setDriversRegistered(true);
      }
    }
    return entry;
  }

  private void releaseEntry(ClassScope scope, Entry entry) {
    removeLease(scope, entry).forEach(Entry::discardClasses);
  }

  /** Returns the entries that this discards. */
  private synchronized List<Entry> removeLease(ClassScope scope, Entry entry) {
    if (--entry.leaseCount > 0) {
      return List.of();
    }
    if (entry.classes != null) {
      entry.classes.setDriversRegistered(false);
    }
    entry.unusedClasses = new SoftReference<>(entry.classes);
    entry.classes = null;
    if (!entry.equals(entries.get(scope))) {
      return List.of(entry);
    }
    unusedScopes.add(scope);
    return unusedScopes.size() > MAX_UNUSED_SCOPES
        ? removeEntries(List.of(unusedScopes.getFirst()))
        : List.of();
  }

  private JobClasses loadClasses(ClassScope scope, Entry entry) throws IOException {
    synchronized (entry.loadLock) {
      synchronized (this) {
        if (entry.classes != null) {
          return entry.classes;
        }
      }
      // Under memory pressure, the entry can have lost its former classes but not their threads.
      entry.discardClasses();
      removeReplacedEntries(scope).forEach(Entry::discardClasses);
      JobClasses classes = downloadClasses(scope.jarObject());
      entry.threads = new WeakReference<>(classes.getThreads());
      synchronized (this) {
        entry.classes = classes;
      }
      return classes;
    }
  }

  /**
   * The class loader keeps the file open, so it is deleted at once and a crash leaves nothing
   * behind.
   */
  private JobClasses downloadClasses(String jarObject) throws IOException {
    ObjectInfo jar =
        store.listObjects(jarObject, "").stream()
            .filter(object -> object.name().equals(jarObject))
            .findFirst()
            .orElseThrow(
                () ->
                    new IOException("the store lacks the JAR object=" + jarObject + UPLOAD_ADVICE));
    try {
      return loadThroughFile(jar, directory);
    } catch (IOException _) {
      // The data directory is full, or this attempt fails too and reports the cause.
      return loadThroughFile(jar, Path.of(System.getProperty("java.io.tmpdir")));
    }
  }

  private JobClasses loadThroughFile(ObjectInfo jar, Path parent) throws IOException {
    Path file = Files.createTempFile(Files.createDirectories(parent), "job-", ".jar");
    try {
      MessageDigest digest = JarObjects.createDigest();
      try (var channel =
          Channels.newChannel(new DigestOutputStream(Files.newOutputStream(file), digest))) {
        ObjectContent.wrapObject(store, jar).writeTo(channel);
      }
      if (!JarObjects.formatName(digest.digest()).equals(jar.name())) {
        throw new IOException(
            "object "
                + jar.name()
                + " is corrupt: its bytes do not match the SHA-256 in its name"
                + UPLOAD_ADVICE);
      }
      return new JobClasses(file);
    } finally {
      Files.deleteIfExists(file);
    }
  }
}

package io.weir.runtime.worker;

import io.weir.api.Job;
import io.weir.api.io.ContextClassLoader;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.JarObjects;
import io.weir.protocol.job.JobSpec;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.sql.Driver;
import java.sql.DriverManager;
import java.util.LinkedHashMap;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads job JARs from the store. The last few stay loaded, so that their compiled code serves later
 * attempts and jobs.
 */
public final class JarJobLoader implements JobLoader {
  /** The manifest attribute that names the job's class. */
  public static final String JOB_ATTRIBUTE = "Weir-Job";

  private static final Logger LOGGER = LoggerFactory.getLogger(JarJobLoader.class);
  private static final int MAX_LOADED_JARS = 8;
  private static final String UPLOAD_ADVICE = ". Upload the JAR again with job update --jar";

  /** Has its own lock, since a download or a job's static initializer can block indefinitely. */
  private final class LoadedJar {
    private final String jarObject;

    /** Soft, so that the static fields of a job that no longer runs cannot exhaust the heap. */
    private SoftReference<Class<? extends Job>> reference = new SoftReference<>(null);

    LoadedJar(String jarObject) {
      this.jarObject = jarObject;
    }

    synchronized Class<? extends Job> getJobClass() throws IOException {
      Class<? extends Job> jobClass = reference.get();
      if (jobClass == null) {
        jobClass = loadJobClass(jarObject);
        reference = new SoftReference<>(jobClass);
      }
      return jobClass;
    }
  }

  private final ObjectStore store;
  private final Path directory;
  private final LinkedHashMap<String, LoadedJar> jarsByName = new LinkedHashMap<>();

  public JarJobLoader(ObjectStore store, Path directory) {
    this.store = store;
    this.directory = directory;
  }

  @Override
  public Job loadJob(JobSpec job) throws IOException {
    return createJob(getJar(job.jarObject()).getJobClass());
  }

  /** Returns an instance of the job in a local JAR. */
  public static Job loadJob(Path file) throws IOException {
    return createJob(openJobClass(file));
  }

  private static Job createJob(Class<? extends Job> jobClass) {
    try (var _ = new ContextClassLoader(jobClass)) {
      return jobClass.getConstructor().newInstance();
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException(
          "cannot call the public constructor of " + jobClass.getName() + " without parameters",
          exception);
    }
  }

  private synchronized LoadedJar getJar(String jarObject) {
    LoadedJar jar = jarsByName.computeIfAbsent(jarObject, LoadedJar::new);
    jarsByName.putLast(jarObject, jar);
    if (jarsByName.size() > MAX_LOADED_JARS) {
      jarsByName.pollFirstEntry();
    }
    return jar;
  }

  /**
   * The class loader keeps the file open, so it is deleted at once and a crash leaves nothing
   * behind.
   */
  private Class<? extends Job> loadJobClass(String jarObject) throws IOException {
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

  private Class<? extends Job> loadThroughFile(ObjectInfo jar, Path parent) throws IOException {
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
      return openJobClass(file);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private static Class<? extends Job> openJobClass(Path file) throws IOException {
    String className = readJobClassName(file);
    var loader = new OpenJarClassLoader(file);
    try {
      Class<? extends Job> jobClass = loader.loadClass(className).asSubclass(Job.class);
      if (loader.findResource("META-INF/services/java.sql.Driver") != null) {
        registerDrivers(loader);
      }
      try (var _ = new ContextClassLoader(jobClass)) {
        Class.forName(className, true, loader);
      }
      return jobClass;
    } catch (ClassNotFoundException | ClassCastException exception) {
      throw new IllegalArgumentException(
          JOB_ATTRIBUTE
              + "="
              + className
              + " is not a class of the JAR that implements "
              + Job.class.getName(),
          exception);
    }
  }

  /** DriverManager looks for drivers only once, and only in its first caller's context. */
  private static void registerDrivers(ClassLoader loader) {
    try (var _ = new ContextClassLoader(JarJobLoader.class)) {
      var _ = DriverManager.getDrivers();
      ServiceLoader.load(Driver.class, loader).forEach(_ -> {});
    } catch (ServiceConfigurationError | LinkageError failure) {
      LOGGER.warn("cannot load a JDBC driver of the job's JAR: {}", failure.toString());
    }
  }

  private static String readJobClassName(Path file) throws IOException {
    try (var jar = new JarFile(file.toFile())) {
      Manifest manifest = jar.getManifest();
      String className =
          manifest == null ? null : manifest.getMainAttributes().getValue(JOB_ATTRIBUTE);
      if (className == null) {
        throw new IllegalArgumentException(
            "the JAR's manifest has no attribute "
                + JOB_ATTRIBUTE
                + ": add it, or pass --class to the job command");
      }
      return className;
    }
  }
}

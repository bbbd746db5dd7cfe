package io.weir.runtime.worker;

import io.weir.api.Job;
import io.weir.api.io.ContextClassLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Driver;
import java.sql.DriverManager;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy of the classes of a job's JAR. Its JDBC drivers are registered at first. */
final class JobClasses {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobClasses.class);

  private final Class<? extends Job> jobClass;
  private final OpenJarClassLoader loader;
  private @Nullable Consumer<Boolean> driverRegistration;

  /** Keeps {@code file} open, so it can be deleted afterwards. Runs static initializers. */
  JobClasses(Path file) throws IOException {
    String className = readJobClassName(file);
    loader = new OpenJarClassLoader(file);
    try {
      jobClass = loader.loadClass(className).asSubclass(Job.class);
      if (loader.findResource("META-INF/services/java.sql.Driver") != null) {
        loadDrivers();
      }
      try (var _ = new ContextClassLoader(jobClass)) {
        Class.forName(className, true, loader);
      } catch (Error failure) {
        setDriversRegistered(false);
        loader.threads.stopThreads();
        throw failure;
      }
    } catch (ClassNotFoundException | ClassCastException exception) {
      throw new IllegalArgumentException(
          "%s=%s is not a class of the JAR that implements %s"
              .formatted(JarJobLoader.JOB_ATTRIBUTE, className, Job.class.getName()),
          exception);
    }
  }

  JobThreads getThreads() {
    return loader.threads;
  }

  Job createJob() {
    try (var _ = new ContextClassLoader(jobClass)) {
      return jobClass.getConstructor().newInstance();
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException(
          "cannot call the public constructor of " + jobClass.getName() + " without parameters",
          exception);
    }
  }

  /**
   * Covers the drivers that the job has loaded itself too. Calls must alternate, starting with
   * false.
   */
  @SuppressWarnings("unchecked")
  void setDriversRegistered(boolean isRegistered) {
    if (!loader.hasResolvedClass(DriverManager.class)) {
      return;
    }
    try (var _ = new ContextClassLoader(JobClasses.class)) {
      if (driverRegistration == null) {
        driverRegistration =
            (Consumer<Boolean>) loader.defineCopy(JarDrivers.class).getConstructor().newInstance();
      }
      driverRegistration.accept(isRegistered);
    } catch (IOException | LinkageError | ReflectiveOperationException failure) {
      LOGGER.warn("cannot change the JDBC drivers of the job's JAR: {}", failure.toString());
    }
  }

  /** DriverManager looks for drivers only once, and only in its first caller's context. */
  private void loadDrivers() {
    try (var _ = new ContextClassLoader(JobClasses.class)) {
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
          manifest == null
              ? null
              : manifest.getMainAttributes().getValue(JarJobLoader.JOB_ATTRIBUTE);
      if (className == null) {
        throw new IllegalArgumentException(
            "the JAR's manifest has no attribute "
                + JarJobLoader.JOB_ATTRIBUTE
                + ": add it, or pass --class to the job command");
      }
      return className;
    }
  }
}

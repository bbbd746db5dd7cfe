package io.weir.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weir.api.io.ContextClassLoader;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.JarObjects;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.RegionRole;
import io.weir.runtime.task.Failures;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which jobs share the classes of a JAR, and for how long. */
final class JobClassesTest {
  private static final String JOB_SOURCE =
      """
      import java.nio.file.*;
      import java.sql.*;
      public class Main implements io.weir.api.Job, java.util.function.Function<String, Object> {
        static Path file;
        static class Settings {
          static final String TEXT = readFile();
        }
        static String readFile() {
          try { return Files.readString(file); }
          catch (java.io.IOException exception) { throw new IllegalStateException(exception); }
        }
        public void buildGraph(io.weir.api.Graph graph, io.weir.api.Parameters parameters) {}
        public Object apply(String path) {
          if (path.isEmpty()) {
            return DriverManager.drivers().filter(OwnDriver.class::isInstance).count();
          }
          file = Path.of(path);
          return Settings.TEXT;
        }
      }
      """;
  private static final String DRIVER_SOURCE =
      """
      import java.sql.*;
      import java.util.Properties;
      public class OwnDriver implements Driver {
        static {
          try { DriverManager.registerDriver(new OwnDriver()); }
          catch (SQLException exception) { throw new IllegalStateException(exception); }
        }
        public Connection connect(String url, Properties properties) { return null; }
        public boolean acceptsURL(String url) { return false; }
        public DriverPropertyInfo[] getPropertyInfo(String url, Properties properties) { return null; }
        public int getMajorVersion() { return 1; }
        public int getMinorVersion() { return 0; }
        public boolean jdbcCompliant() { return false; }
        public java.util.logging.Logger getParentLogger() { return null; }
      }
      """;

  private static final MemoryStore STORE = new MemoryStore(() -> {});
  @TempDir static Path directory;
  private static String jarObject;

  private record Holder(JobSpec job, JobLoader.Lease lease) {}

  private final JarJobLoader loader = new JarJobLoader(STORE, directory);

  @BeforeAll
  static void storeJar() throws IOException {
    byte[] jar =
        Files.readAllBytes(
            TestJars.buildJar(
                directory,
                Map.of(
                    "Main.java", JOB_SOURCE,
                    "OwnDriver.java", DRIVER_SOURCE,
                    "META-INF/services/java.sql.Driver", "OwnDriver")));
    jarObject = JarObjects.formatName(JarObjects.createDigest().digest(jar));
    STORE.putIfAbsent(jarObject, jar);
  }

  @Test
  void givesEachJobAndParameterValueItsOwnClassesAndDriversWhileItRuns() throws IOException {
    var random = new Random(1);
    var holders = new ArrayList<Holder>();
    var classesByJob = new HashMap<JobSpec, Class<?>>();
    for (int step = 0; step < 200; step++) {
      if (holders.isEmpty() || random.nextInt(5) < 3) {
        JobSpec job =
            createJob("job-" + random.nextInt(8), Map.of("price", "" + random.nextInt(3)));
        holders.add(new Holder(job, loader.retainClasses(job)));
      } else {
        Holder ended = holders.remove(random.nextInt(holders.size()));
        Function<String, Object> instance = loadJob(ended.job());
        ended.lease().releaseClasses();
        if (holders.stream().noneMatch(holder -> holder.job().equals(ended.job()))) {
          classesByJob.remove(ended.job());
          assertThat(instance.apply("")).as("drivers of an ended job").isEqualTo(0L);
        }
      }
      for (Holder holder : holders) {
        Function<String, Object> instance = loadJob(holder.job());
        assertThat(classesByJob.computeIfAbsent(holder.job(), _ -> instance.getClass()))
            .isSameAs(instance.getClass());
        assertThat(instance.apply("")).as("drivers of a running job").isEqualTo(1L);
      }
      assertThat(classesByJob.values()).doesNotHaveDuplicates();
    }
    holders.forEach(holder -> holder.lease().releaseClasses());
  }

  @Test
  void keepsTheClassesAcrossRegionsRescalesAndRuntimeParameters() throws IOException {
    JobSpec job = createJob("job", Map.of("price", "1"));
    JobSpec region =
        job.withParameters(Map.of("price", "1", "weir.standby", "false"))
            .withParallelism(7)
            .withRegion(job.createRegionId("alerts", 1), new RegionRole("alerts", List.of()));
    assertThat(loadJob(job)).hasSameClassAs(loadJob(region));
  }

  @Test
  void repeatsAFailedInitializerInTheNextAttempt() throws IOException {
    JobSpec job = createJob("job", Map.of());
    Path file = directory.resolve("settings");
    Function<String, Object> first = loadJob(job);
    assertThat(catchThrowable(() -> first.apply(file.toString())))
        .isInstanceOf(ExceptionInInitializerError.class);
    Files.writeString(file, "present");
    loader.handleFailure(job, Failures.describeFailure(new IllegalStateException(), ""));
    assertThat(loadJob(job)).hasSameClassAs(first);

    Throwable laterFailure = catchThrowable(() -> first.apply(file.toString()));
    assertThat(laterFailure).isInstanceOf(NoClassDefFoundError.class);
    loader.handleFailure(job, Failures.describeFailure(laterFailure, ""));
    assertThat(loadJob(job).apply(file.toString())).isEqualTo("present");
  }

  @Test
  void deregistersADriverThatHasNoServiceFile(@TempDir Path sourceDirectory) throws Exception {
    Map<String, String> sources = Map.of("Main.java", JOB_SOURCE, "OwnDriver.java", DRIVER_SOURCE);
    var classes = new JobClasses(TestJars.buildJar(sourceDirectory, sources));
    @SuppressWarnings("unchecked")
    var instance = (Function<String, Object>) classes.createJob();
    Class.forName("OwnDriver", true, instance.getClass().getClassLoader());
    for (boolean isRegistered : List.of(false, true, false)) {
      classes.setDriversRegistered(isRegistered);
      assertThat(instance.apply("")).isEqualTo(isRegistered ? 1L : 0L);
    }
  }

  @Test
  void unloadsTheClassesWhileTheScopeOfTheirAttemptIsReachable(@TempDir Path sourceDirectory)
      throws IOException {
    Path jar =
        TestJars.buildJar(
            sourceDirectory, Map.of("Main.java", JOB_SOURCE, "OwnDriver.java", DRIVER_SOURCE));
    try (var scheduler = new ThreadScheduler("test", 1)) {
      var scope = new JobScope(scheduler, new AttemptId("job", 1));
      WeakReference<Class<?>> jobClass = bindJobClass(scope, jar);
      System.gc();
      assertThat(jobClass.refersTo(null)).isTrue();
      Reference.reachabilityFence(scope);
    }
  }

  private static WeakReference<Class<?>> bindJobClass(JobScope scope, Path jar) throws IOException {
    Class<?> jobClass = JarJobLoader.loadJob(jar).getClass();
    try (var _ = new ContextClassLoader(jobClass)) {
      scope.setJobClass(jobClass);
    }
    return new WeakReference<>(jobClass);
  }

  private static JobSpec createJob(String id, Map<String, String> parameters) {
    return new JobSpec(id, 1, id, jarObject, parameters, List.of(), 1);
  }

  @SuppressWarnings("unchecked")
  private Function<String, Object> loadJob(JobSpec job) throws IOException {
    return (Function<String, Object>) loader.loadJob(job);
  }
}

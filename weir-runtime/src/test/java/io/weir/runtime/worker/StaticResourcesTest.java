package io.weir.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ContextClassLoader;
import io.weir.protocol.job.JarObjects;
import io.weir.protocol.job.JobSpec;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates a parameter of a job whose static fields hold a thread or a native library. */
final class StaticResourcesTest {
  private static final String JOB_SOURCE =
      """
      import java.util.*;
      import java.util.concurrent.*;
      public class Main implements io.weir.api.Job, Callable<Object> {
        static final ExecutorService POOL =
            new ThreadPoolExecutor(1, 1, 0L, TimeUnit.SECONDS, new LinkedBlockingQueue<>());
        static ExecutorService lazyPool;
        static void sleep() {
          try { Thread.sleep(Long.MAX_VALUE); } catch (InterruptedException _) {}
        }
        static class Scheduled { static {
          Executors.newSingleThreadScheduledExecutor()
              .scheduleAtFixedRate(() -> {}, 1, 1, TimeUnit.DAYS);
        }}
        static class Timed { static {
          new Timer(true).schedule(new TimerTask() { public void run() {} }, 0, 86_400_000);
        }}
        static class Subclass { static { new Thread("job") { public void run() { Main.sleep(); } }.start(); }}
        static class Built { static { Thread.ofPlatform().daemon().start(Main::sleep); }}
        static class Client { static final Object CLIENT = java.net.http.HttpClient.newHttpClient(); }
        static class Named { static { System.loadLibrary("prefs"); }}
        static class Absolute { static {
          System.load(System.getProperty("java.home") + "/lib/" + System.mapLibraryName("prefs"));
        }}
        public void buildGraph(io.weir.api.Graph graph, io.weir.api.Parameters parameters) {}
        public Object call() throws Exception {
          lazyPool = lazyPool == null ? Executors.newFixedThreadPool(1) : lazyPool;
          return POOL.submit(() -> 1).get() + lazyPool.submit(() -> 1).get();
        }
      }
      """;

  private static final MemoryStore STORE = new MemoryStore(() -> {});
  @TempDir static Path directory;
  private static String jarObject;

  private final JarJobLoader loader = new JarJobLoader(STORE, directory);

  @BeforeAll
  static void storeJar() throws IOException {
    byte[] jar = Files.readAllBytes(TestJars.buildJar(directory, Map.of("Main.java", JOB_SOURCE)));
    jarObject = JarObjects.formatName(JarObjects.createDigest().digest(jar));
    STORE.putIfAbsent(jarObject, jar);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Scheduled", "Timed", "Subclass", "Built", "Client", "Named", "Absolute"})
  void unloadsReplacedClassesAndKeepsTheRunningOnesWorking(String className) throws Exception {
    JobLoader.Lease firstLease = loader.retainClasses(createJob(1));
    WeakReference<ClassLoader> firstClasses = runJob(1, className);
    JobLoader.Lease secondLease = loader.retainClasses(createJob(2));
    runJob(2, className);
    runJob(1, className);
    firstLease.releaseClasses();

    runJob(3, className);
    runJob(2, className);

    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!firstClasses.refersTo(null) && System.nanoTime() - deadlineNanos < 0) {
      System.gc();
      Thread.sleep(20);
    }
    assertThat(firstClasses.refersTo(null)).as("the replaced classes are unloaded").isTrue();
    secondLease.releaseClasses();
    var _ = loader.loadJob(createJob(4));
  }

  private WeakReference<ClassLoader> runJob(int price, String className) throws Exception {
    var job = (Callable<?>) loader.loadJob(createJob(price));
    try (var _ = new ContextClassLoader(job.getClass())) {
      Class.forName("Main$" + className, true, job.getClass().getClassLoader());
      assertThat(job.call()).isEqualTo(2);
    }
    return new WeakReference<>(job.getClass().getClassLoader());
  }

  private static JobSpec createJob(int price) {
    return new JobSpec("job", 1, "job", jarObject, Map.of("price", "" + price), List.of(), 1);
  }
}

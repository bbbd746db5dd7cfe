package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.protocol.job.JarObjects;
import io.weir.protocol.job.JobSpec;
import io.weir.runtime.worker.JarJobLoader;
import io.weir.store.MemoryStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JarJobLoaderTest {
  private static final CompletableFuture<Boolean> INITIALIZER_START = new CompletableFuture<>();
  private static final CompletableFuture<Boolean> INITIALIZER_END = new CompletableFuture<>();

  /** A job without operators. */
  public static class EmptyJob implements Job {
    @Override
    public void buildGraph(Graph graph, Parameters parameters) {}
  }

  /** A job whose static initializer blocks. */
  public static final class BlockingJob extends EmptyJob {
    static {
      INITIALIZER_START.complete(true);
      INITIALIZER_END.join();
    }
  }

  private final MemoryStore store = new MemoryStore(() -> {});

  @Test
  void loadsAJobWhileTheInitializerOfAnotherBlocks(@TempDir Path directory) throws Exception {
    var loader = new JarJobLoader(store, directory);
    try (var executor = Executors.newCachedThreadPool()) {
      Future<Job> blocked = executor.submit(() -> loader.loadJob(storeJar(BlockingJob.class)));
      try {
        INITIALIZER_START.get(30, TimeUnit.SECONDS);
        Future<Job> other = executor.submit(() -> loader.loadJob(storeJar(EmptyJob.class)));
        assertThat(other.get(30, TimeUnit.SECONDS)).isExactlyInstanceOf(EmptyJob.class);
      } finally {
        INITIALIZER_END.complete(true);
      }
      assertThat(blocked.get()).isInstanceOf(BlockingJob.class);
    }
  }

  /** The class comes from the parent of the JAR's class loader. */
  private JobSpec storeJar(Class<? extends Job> jobClass) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().putValue("Weir-Job", jobClass.getName());
    var bytes = new ByteArrayOutputStream();
    new JarOutputStream(bytes, manifest).close();
    String name = JarObjects.formatName(JarObjects.createDigest().digest(bytes.toByteArray()));
    store.putIfAbsent(name, bytes.toByteArray());
    return new JobSpec("job-1", 1, "job", name, Map.of(), List.of(), 1);
  }
}

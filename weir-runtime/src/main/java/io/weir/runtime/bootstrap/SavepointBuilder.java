package io.weir.runtime.bootstrap;

import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.state.Bootstrap;
import io.weir.api.state.StateWriter;
import io.weir.api.store.ObjectStore;
import io.weir.codec.Codecs;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.protocol.job.Savepoint;
import io.weir.protocol.job.SavepointClaim;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.StateCatalog;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.keyed.BulkLoader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Runs a job's {@link Bootstrap}, and writes the result as a savepoint or as a part of one. */
public final class SavepointBuilder implements Bootstrap.Operators {
  static final long CHECKPOINT_ID = 1;

  /** A parallel stream would add a thread for each blocked upload, and fail at 256 of them. */
  private static final int UPLOAD_THREAD_COUNT = 16;

  /**
   * How to build.
   *
   * @param parallelism the task count that the state is divided for
   * @param directory for temporary files
   * @param memoryBytes the off-heap memory for sorting
   */
  public record Settings(int parallelism, Path directory, long memoryBytes) {}

  private final PhysicalGraph graph;
  private final Settings settings;
  private final String filePrefix;
  private final StateBackend backend;
  private final JobStorage storage;
  private final Map<String, OperatorWriter<?>> writers = new LinkedHashMap<>();

  private SavepointBuilder(
      PhysicalGraph graph, Settings settings, int partIndex, StateBackend backend) {
    // Each run has its own files, and the merge deletes those of the runs that did not finish.
    filePrefix = "p%d-%08x-".formatted(partIndex, new SecureRandom().nextInt());
    this.graph = graph;
    this.settings = settings;
    this.backend = backend;
    this.storage = backend.openJob(Savepoint.JOB_ID);
  }

  /** Writes the savepoint into the empty store {@code target}. */
  public static void buildSavepoint(
      Job job, Map<String, String> parameters, ObjectStore target, Settings settings)
      throws IOException {
    if (!target.listObjects("", "").isEmpty()) {
      throw new IllegalArgumentException("the savepoint's location is not empty");
    }
    buildPart(job, parameters, target, settings, 0);
    SavepointMerger.mergeParts(target, 1, settings.directory());
  }

  /**
   * Writes one part for {@link SavepointMerger}. Different parts may be written concurrently, and a
   * part that has failed may be repeated.
   */
  public static void buildPart(
      Job job, Map<String, String> parameters, ObjectStore target, Settings settings, int partIndex)
      throws IOException {
    if (!(job instanceof Bootstrap bootstrap)) {
      throw new IllegalArgumentException(
          job.getClass().getName() + " does not implement " + Bootstrap.class.getName());
    }
    if (settings.parallelism() < 1 || settings.parallelism() > KeyGroupRange.ALL.end()) {
      throw new IllegalArgumentException(
          "parallelism="
              + settings.parallelism()
              + " is outside [1, "
              + KeyGroupRange.ALL.end()
              + "]");
    }
    checkPartAbsent(target, partIndex);
    var graph = new PhysicalGraph(job, parameters);
    try (var scheduler = new ThreadScheduler("bootstrap", 1)) {
      var backend =
          new StateBackend(target, settings.directory(), settings.memoryBytes(), 0, scheduler);
      var builder = new SavepointBuilder(graph, settings, partIndex, backend);
      try {
        bootstrap.writeState(builder, new Parameters(parameters));
        SavepointPart part = builder.finishPart(job.getClass().getSimpleName());
        if (!createClaim(target).tryAcquire()) {
          throw new IllegalArgumentException("a job's savepoint has been written to the location");
        }
        part.writeTo(target, partIndex);
        // A merge deletes the parts, so it may have used another run of this one.
        checkUnfinished(target);
      } catch (UncheckedIOException exception) {
        throw exception.getCause();
      } finally {
        builder.listLoaders().forEach(BulkLoader::close);
      }
    }
  }

  static void checkUnfinished(ObjectStore target) throws IOException {
    if (Savepoint.existsIn(target)) {
      throw new IllegalArgumentException("the location holds a finished savepoint");
    }
  }

  /** All parts share the claim, since they write no common object. */
  static SavepointClaim createClaim(ObjectStore target) {
    return new SavepointClaim(target, "build");
  }

  private static void checkPartAbsent(ObjectStore target, int partIndex) throws IOException {
    checkUnfinished(target);
    if (partIndex < 0 || SavepointPart.readFrom(target, partIndex) != null) {
      throw new IllegalArgumentException("part=" + partIndex + " is negative or exists");
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public <K> StateWriter<K> getOperator(String id, Class<K> keyType) {
    PhysicalGraph.Vertex vertex = findVertex(id);
    Class<?> declaredType = StateCatalog.getKey(vertex.head(), 0).type();
    if (!Codecs.getKeySchema(declaredType).equals(Codecs.getKeySchema(keyType))) {
      throw new IllegalArgumentException(
          "operator %s is keyed by %s, not by keyType=%s"
              .formatted(id, declaredType.getName(), keyType.getName()));
    }
    return (StateWriter<K>) writers.computeIfAbsent(id, _ -> createWriter(vertex, keyType));
  }

  private PhysicalGraph.Vertex findVertex(String id) {
    List<PhysicalGraph.Vertex> keyed =
        graph.getVertices().stream()
            .filter(
                vertex ->
                    !(vertex.head().operation() instanceof Operation.Read
                        || vertex.head().operation() instanceof Operation.Write))
            .toList();
    return keyed.stream()
        .filter(vertex -> vertex.head().name().equals(id))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "id=%s is not among the keyed operators %s"
                        .formatted(
                            id, keyed.stream().map(vertex -> vertex.head().name()).toList())));
  }

  private <K> OperatorWriter<K> createWriter(PhysicalGraph.Vertex vertex, Class<K> keyType) {
    int parallelism = settings.parallelism();
    var planned =
        new JobPlan.Vertex(
            vertex.head().name(),
            JobPlan.VertexKind.KEYED,
            parallelism,
            0,
            vertex.nodes().stream().map(Node::name).toList(),
            StateCatalog.createBootstrapSchemas(graph, vertex));
    List<BulkLoader> loaders =
        IntStream.range(0, parallelism)
            .mapToObj(
                index ->
                    storage.createBulkLoader(
                        CHECKPOINT_ID,
                        KeyGroupRange.getTaskRange(index, parallelism),
                        filePrefix + writers.size() + "-" + index))
            .toList();
    return new OperatorWriter<>(planned, Codecs.forType(keyType), loaders, this::flushIfFull);
  }

  private void flushIfFull() {
    if (backend.getUsedMemoryBytes() > settings.memoryBytes()) {
      var _ =
          runConcurrently(
              listLoaders(),
              loader ->
                  () -> {
                    loader.flushTables();
                    return loader;
                  });
    }
  }

  private List<BulkLoader> listLoaders() {
    return writers.values().stream().flatMap(writer -> writer.loaders.stream()).toList();
  }

  private SavepointPart finishPart(String jobName) {
    return new SavepointPart(
        jobName,
        writers.values().stream()
            .map(
                writer ->
                    new SavepointPart.OperatorState(
                        writer.vertex,
                        runConcurrently(writer.loaders, loader -> loader::finishManifest)))
            .toList());
  }

  /** Returns or throws once all tasks have ended, so that the loaders can be closed. */
  private static <T> List<T> runConcurrently(
      List<BulkLoader> loaders, Function<BulkLoader, Callable<T>> taskFactory) {
    try (var executor = Executors.newFixedThreadPool(UPLOAD_THREAD_COUNT)) {
      List<Future<T>> futures = loaders.stream().map(taskFactory).map(executor::submit).toList();
      try {
        var results = new ArrayList<T>();
        for (Future<T> future : futures) {
          results.add(future.get());
        }
        return results;
      } finally {
        futures.forEach(future -> future.cancel(false));
      }
    } catch (ExecutionException exception) {
      throw switch (exception.getCause()) {
        case IOException cause -> new UncheckedIOException(cause);
        case RuntimeException cause -> cause;
        case null, default -> new IllegalStateException(exception.getCause());
      };
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while writing state files", exception);
    }
  }
}

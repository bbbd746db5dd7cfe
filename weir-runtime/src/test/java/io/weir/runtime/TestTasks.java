package io.weir.runtime;

import io.weir.api.Job;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.api.connector.Source;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.Placement;
import io.weir.protocol.net.Link;
import io.weir.protocol.net.NodeAddress;
import io.weir.protocol.net.TransportScope;
import io.weir.runtime.channel.TaskSignals;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.Planner;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.task.TaskHost;
import io.weir.runtime.task.TaskSetup;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.keyed.KeyedStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds the surroundings of a single task from stubs. */
public final class TestTasks {
  public static final int KEYED_VERTEX = 1;

  private TestTasks() {}

  /** Returns the setup of the only task of vertex {@code vertexIndex}. */
  public static TaskSetup createSetup(
      Job job, int vertexIndex, @Nullable KeyedStore store, Scheduler scheduler, long memoryBytes) {
    var graph = new PhysicalGraph(job, Map.of());
    TaskHost host =
        createStub(
            TaskHost.class, Map.of("getLink", createStub(Link.class, Map.of("hashCode", 0))));
    OperatorContext context =
        createContext(
            graph,
            vertexIndex,
            new RestoredState(List.of(), false),
            createStub(JobStorage.class, Map.of()),
            scheduler,
            memoryBytes);
    return new TaskSetup(host, graph, vertexIndex, context, () -> memoryBytes, store, 0);
  }

  /** Returns a context for an operator that does not depend on the job's graph. */
  public static OperatorContext createContext(
      RestoredState restored, JobStorage storage, Scheduler scheduler, long memoryBytes) {
    return createContext(
        new PhysicalGraph(createKeyedJob(), Map.of()),
        KEYED_VERTEX,
        restored,
        storage,
        scheduler,
        memoryBytes);
  }

  private static OperatorContext createContext(
      PhysicalGraph graph,
      int vertexIndex,
      RestoredState restored,
      JobStorage storage,
      Scheduler scheduler,
      long memoryBytes) {
    Deployment deployment = createDeployment(graph);
    return new OperatorContext(
        deployment,
        deployment.plan().vertices().get(vertexIndex),
        new CurrentRecord(0),
        new TaskSignals(),
        restored,
        storage,
        scheduler,
        Runnable::run,
        () -> {},
        () -> memoryBytes,
        () -> Long.MAX_VALUE);
  }

  /** Returns a job with a source, and a process function at {@link #KEYED_VERTEX}. */
  public static Job createKeyedJob() {
    return (graph, _) ->
        graph
            .readFrom("source", createSource())
            .keyBy(String.class, text -> text)
            .<String>process("forward", String.class, (text, context) -> context.emit(text))
            .writeTo("sink", createSink());
  }

  /** Returns a sink that suffices for planning. */
  @SuppressWarnings("unchecked")
  public static Sink<String> createSink() {
    return createStub(
        Sink.class,
        Map.of(
            "getShardCount",
            1,
            "fetchPartitionCount",
            1,
            "createChunkBuilder",
            ChunkBuilder.createConcatenating(new byte[0])));
  }

  @SuppressWarnings("unchecked")
  public static Source<String> createSource() {
    return createStub(
        Source.class, Map.of("fetchPartitionCount", 1, "getRecordType", String.class));
  }

  /**
   * Its abstract methods return their value in {@code resultsByName}, or else false or null. A
   * value that is an {@link InvocationHandler} is called instead.
   */
  public static <T> T createStub(Class<T> type, Map<String, Object> resultsByName) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.isDefault() && !resultsByName.containsKey(method.getName())) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          if (method.getName().equals("hashCode")) {
            return System.identityHashCode(proxy);
          }
          Object result =
              resultsByName.getOrDefault(
                  method.getName(), method.getReturnType() == boolean.class ? false : null);
          return result instanceof InvocationHandler body
              ? body.invoke(proxy, method, arguments)
              : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Deployment createDeployment(PhysicalGraph graph) {
    var spec = new JobSpec("id", 1, "job", "", Map.of(), List.of(), 1);
    try {
      JobPlan plan = new Planner(graph, spec, null).createPlan(1, (_, _) -> TransportScope.CLUSTER);
      var placement =
          new Placement(
              List.of(new NodeAddress("worker", 1, "host", Map.of())),
              Collections.nCopies(plan.vertices().size(), List.of(0)));
      return new Deployment(spec, 1, plan, placement, null);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}

package io.weir.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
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
import io.weir.state.JobStorage;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Checks what the edges of a source, a window and a sink keep on the heap between markers. */
final class OutputEdgeMemoryTest {
  private static final int MEMORY_BYTES = 64 * 1024;
  private static final int WINDOW_EDGE = 0;
  private static final int SINK_EDGE = 1;

  /** The lengths of the arrays that the sink's chunk builder has read. */
  private final List<Integer> bufferLengths = new ArrayList<>();

  /** Each change of the accumulator's length leaves an unused entry in the combiner's array. */
  @Test
  void flushesAFullCombinerWhoseBatchesNeverFill() throws IOException {
    OutputEdge edge = createEdge(WINDOW_EDGE);
    for (int checkpoint = 0; checkpoint < 1000; checkpoint++) {
      edge.accept("x".repeat(400 + checkpoint % 2));
      edge.prepareSnapshot(false);
    }
    assertThat(edge.channels[0].hasRecords()).isTrue();
  }

  @Test
  void releasesTheBufferOfALargeSinkRecord() throws IOException {
    OutputEdge edge = createEdge(SINK_EDGE);
    edge.accept("x".repeat(100 * MEMORY_BYTES));
    edge.accept("x".repeat(MEMORY_BYTES));
    assertThat(bufferLengths).hasSize(2);
    assertThat(bufferLengths.getLast()).isLessThan(4 * MEMORY_BYTES);
  }

  /** Edge {@code edgeIndex} starts at the vertex with the same index. */
  private OutputEdge createEdge(int edgeIndex) throws IOException {
    var graph = new PhysicalGraph(createJob(), Map.of());
    var spec = new JobSpec("id", 1, "job", "", Map.of(), List.of(), 1);
    JobPlan plan = new Planner(graph, spec, null).createPlan(1, (_, _) -> TransportScope.CLUSTER);
    var placement =
        new Placement(
            List.of(new NodeAddress("worker", 1, "host", Map.of())),
            Collections.nCopies(plan.vertices().size(), List.of(0)));
    var context =
        new OperatorContext(
            new Deployment(spec, 1, plan, placement, null),
            plan.vertices().get(edgeIndex),
            new CurrentRecord(0),
            new TaskSignals(),
            new RestoredState(List.of(), false),
            createStub(JobStorage.class, Map.of()),
            createStub(Scheduler.class, Map.of("getNanoTime", 0L)),
            Runnable::run,
            () -> {},
            MEMORY_BYTES);
    TaskHost host =
        createStub(
            TaskHost.class, Map.of("getLink", createStub(Link.class, Map.of("hashCode", 0))));
    return OutputEdge.createEdge(
        new TaskSetup(host, graph, edgeIndex, context, MEMORY_BYTES, null, 0),
        edgeIndex,
        createStub(OutputEdge.ProgressSource.class, Map.of("getTime", 0L)));
  }

  @SuppressWarnings("unchecked")
  private Job createJob() {
    Source<String> source =
        createStub(Source.class, Map.of("fetchPartitionCount", 1, "getRecordType", String.class));
    return (graph, _) -> {
      SourceStream<String> texts =
          graph.readFrom(
              "source", source, EventTime.withinLogTime(_ -> 0L, Duration.ZERO, Duration.ZERO));
      texts.getRejects().discard();
      texts
          .keyBy(Integer.class, _ -> 0)
          .window(Windows.tumbling(Duration.ofDays(1)))
          .aggregate(Aggregation.reduce(String.class, (_, latest) -> latest))
          .<String>process("latest", String.class, (_, text, context) -> context.emit(text))
          .writeTo("sink", createSink());
    };
  }

  @SuppressWarnings("unchecked")
  private Sink<String> createSink() {
    SinkEncoder<String> encoder =
        (text, output) -> {
          output.writeBytes(new byte[text.length()]);
          return 0;
        };
    var builder =
        new ChunkBuilder() {
          @Override
          public void addRecord(byte[] array, int offset, int length) {
            bufferLengths.add(array.length);
          }

          @Override
          public byte[] finishChunk() {
            return new byte[1];
          }
        };
    return createStub(
        Sink.class,
        Map.of(
            "getShardCount",
            1,
            "fetchPartitionCount",
            1,
            "createEncoder",
            encoder,
            "createChunkBuilder",
            builder));
  }

  /** Its abstract methods return their value in {@code resultsByName}, or null. */
  private static <T> T createStub(Class<T> type, Map<String, Object> resultsByName) {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            method.isDefault()
                ? InvocationHandler.invokeDefault(proxy, method, arguments)
                : resultsByName.get(method.getName());
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}

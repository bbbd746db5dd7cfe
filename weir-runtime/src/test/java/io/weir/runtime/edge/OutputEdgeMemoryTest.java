package io.weir.runtime.edge;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.channel.ChannelId;
import io.weir.runtime.channel.Frames;
import io.weir.runtime.channel.OutputChannel;
import io.weir.runtime.record.Records;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks what the edges of a source, a window and a sink keep on the heap between markers. */
final class OutputEdgeMemoryTest {
  private static final int MEMORY_BYTES = 64 * 1024;
  private static final int WINDOW_EDGE = 0;
  private static final int SINK_EDGE = 1;

  /** The lengths of the arrays that the sink's chunk builder has read. */
  private final List<Integer> bufferLengths = new ArrayList<>();

  /** Each change of the accumulator's length leaves an unused entry in the combiner's array. */
  @Test
  void flushesAFullCombinerWhoseBatchesNeverFill() {
    OutputEdge edge = allowFullBatches(createEdge(WINDOW_EDGE));
    for (int checkpoint = 0; checkpoint < 1000; checkpoint++) {
      edge.accept("x".repeat(400 + checkpoint % 2));
      edge.prepareSnapshot(false);
    }
    assertThat(edge.channels[0].hasRecords()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "10, true"})
  void keepsALargeCombinerAtASnapshotOnlyIfKeysRepeatOften(int recordsPerKey, boolean expected) {
    OutputEdge edge = allowFullBatches(createEdge(WINDOW_EDGE, 16 << 20));
    long initialBytes = edge.estimateOutputBytes();
    int keyCount = 10_000;

    for (int index = 0; index < recordsPerKey * keyCount; index++) {
      edge.accept(Character.toString(index % keyCount).repeat(30));
    }
    edge.prepareSnapshot(false);

    assertThat(edge.estimateOutputBytes() == initialBytes && !edge.channels[0].hasUnsentFrames())
        .isEqualTo(expected);
  }

  @Test
  void releasesTheBufferOfALargeSinkRecord() {
    OutputEdge edge = createEdge(SINK_EDGE);
    // A longer record would bypass the buffer.
    edge.accept("x".repeat(Records.LARGE_RECORD_BYTES - 100));
    edge.accept("x".repeat(MEMORY_BYTES));
    assertThat(bufferLengths).hasSize(2);
    assertThat(bufferLengths.getLast()).isLessThan(4 * MEMORY_BYTES);
  }

  @Test
  void sendsBufferedSinkRecordsAtASnapshotAndPacksOnlyLargeBuffers() {
    OutputEdge edge = createEdge(SINK_EDGE);
    edge.accept("x".repeat(4000));
    assertThat(edge.channels[0].hasRecords() || edge.channels[0].hasUnsentFrames()).isFalse();
    edge.prepareSnapshot(false);
    edge.flushChannels(true);
    assertThat(edge.channels[0].hasUnsentFrames()).isTrue();
    assertThat(bufferLengths).isEmpty();

    edge.accept("x".repeat(4096));
    edge.prepareSnapshot(false);
    assertThat(bufferLengths).hasSize(1);
  }

  @Test
  void packsTheRecordsOfASourceWithAsManyTasksAsShards() {
    Job job =
        (graph, _) ->
            graph.readFrom("source", TestTasks.createSource()).writeTo("sink", createSink());
    OutputEdge edge = createEdge(job, 0, MEMORY_BYTES);

    edge.accept("x".repeat(4096));
    edge.prepareSnapshot(false);

    assertThat(bufferLengths).hasSize(1);
  }

  @Test
  void dividesTheMemoryOfATaskAmongItsSinks() {
    int sinkCount = 4;
    Job job =
        (graph, _) -> {
          SourceStream<String> texts = graph.readFrom("source", TestTasks.createSource());
          for (int index = 0; index < sinkCount; index++) {
            texts.writeTo("sink" + index, createSink());
          }
        };
    OutputEdge edge = createEdge(job, 0, MEMORY_BYTES);

    edge.accept("x".repeat(MEMORY_BYTES / sinkCount));

    assertThat(bufferLengths).hasSize(1);
  }

  @Test
  void countsBufferedSinkRecordsAsOutput() {
    OutputEdge edge = createEdge(SINK_EDGE);
    long initialBytes = edge.estimateOutputBytes();

    edge.accept("x".repeat(40_000));

    assertThat(bufferLengths).isEmpty();
    assertThat(edge.estimateOutputBytes() - initialBytes).isEqualTo(40_000 + Integer.BYTES);
  }

  /** Grants a large window, and no credit. */
  private static OutputEdge allowFullBatches(OutputEdge edge) {
    for (OutputChannel channel : edge.channels) {
      channel.acceptGrant(Frames.createGrant(new ChannelId(1, 1, 0, 0, 0), 0, 1 << 20));
    }
    return edge;
  }

  /** Edge {@code edgeIndex} starts at the vertex with the same index. */
  private OutputEdge createEdge(int edgeIndex) {
    return createEdge(edgeIndex, MEMORY_BYTES);
  }

  private OutputEdge createEdge(int edgeIndex, int memoryBytes) {
    return createEdge(createJob(), edgeIndex, memoryBytes);
  }

  private static OutputEdge createEdge(Job job, int edgeIndex, int memoryBytes) {
    Scheduler scheduler = createStub(Scheduler.class, Map.of("getNanoTime", 0L));
    return OutputEdge.createEdge(
        TestTasks.createSetup(job, edgeIndex, null, scheduler, memoryBytes)
            .createEdgeSetup(edgeIndex),
        createStub(OutputEdge.ProgressSource.class, Map.of("getTime", 0L)));
  }

  private Job createJob() {
    return (graph, _) -> {
      SourceStream<String> texts =
          graph.readFrom(
              "source",
              TestTasks.createSource(),
              EventTime.withinLogTime(_ -> 0L, Duration.ZERO, Duration.ZERO));
      texts.getRejects().discard();
      texts
          .keyBy(Integer.class, text -> text.codePointAt(0))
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
}
